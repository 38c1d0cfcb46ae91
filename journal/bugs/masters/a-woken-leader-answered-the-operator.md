# A leader that woke answered for the job

Found by the check of promises (seed 961001). Case: `woken_leader_answers_the_operator`. 0.1.0 did it too.

**How it showed.** A leader was cut off and then paused. A standby took over, and confirmed a removal. For some seconds after the first woke, commands that were given both addresses could go by it.
`slice` exited with 0 and the keys of the old members, `status` showed an old epoch, and `members` waited there in vain.

**Cause.** A command takes the first master that says that it leads. A master said so on heartbeats, and it does not count its own pause against those.

**Fix.** If it has stood still for over 1 s and its workers list other masters, it says so only once a quorum has answered a round that began since. Commands meanwhile wait for the other masters, as they do for any that does not lead.
To have every command wait for every master would cost a second whenever a standby is silent, and not help a command that was given only the first one's address.

**Cost.** A round of votes after such a pause, until which `leads` is false.

**Test.** `a_leader_that_wakes_says_that_it_leads_only_once_the_workers_have_voted_again` in `crates/node/tests/quorums.rs`.

## Many short pauses

Found by a tester of that fix. Case: `stalling_leader_answers_the_operator`.

The bound was 2 s at first, while a pause of over 1 s is not counted against heartbeats. A leader that was cut off and stalled for 1.6 s again and again, as on a machine that thrashes, therefore said for good that it led.
Both now have the same bound (`a_leader_that_stalls_again_and_again_says_that_it_leads_only_once_the_workers_have_voted_again`).

## A pause in every round

Found by a tester of both fixes. Case: `a_stalling_leader_never_releases`.

A leader that stalled for 1.3 s again and again, and ran for 10 ms in between with a round trip of 20 ms, released nothing in 45 s. Before the fixes it took 4 s. Each pause began a new round, so the votes that it then read were for the one before.
The workers heard it often enough to stay.

An open round now finishes, and only then does the one that `leads` needs begin (`a_master_that_stalls_in_every_round_still_counts_the_votes`).
