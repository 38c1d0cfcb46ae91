# A leader that woke answered for the job

Found by the check of promises (seed 961001). Case: `woken_leader_answers_the_operator`. 0.1.0 did it too.

**How it showed.** A leader was cut off and then paused. A standby took over, and confirmed a removal. For some seconds after the first woke, commands that were given both addresses could go by it.
`slice` exited with 0 and the keys of the old members, `status` showed an old epoch, and `members` waited there in vain.

**Cause.** A command takes the first master that says that it leads. A master said so on heartbeats, and it does not count its own pause against those.

**Fix.** If it has stood still for over 2 s and its workers list other masters, it says so only once a quorum has answered a round that began since. Commands meanwhile wait for the other masters, as they do for any that does not lead.
To have every command wait for every master would cost a second whenever a standby is silent, and not help a command that was given only the first one's address.

**Cost.** A round of votes after such a pause, until which `leads` is false.

**Test.** `a_leader_that_wakes_says_that_it_leads_only_once_the_workers_have_voted_again` in `crates/node/tests/quorums.rs`.
