# Workers that had forgotten were a quorum

**How it showed.** Wiped or rolled-back workers met a master with an old record or none, behind a cut, and released an epoch again. With etcd too, if that went back with them.

**Cause.** All voters together were a quorum, whatever they had forgotten. Any blank master could begin a job, and its "caught up" then counted in the real one.

**Fix.** `master/roll_call.rs`. While a master lacks a quorum its workers probe the other masters anyway, and now report the answers. Restarted workers count only once each listed master has answered and is
no further, or after `members RUN keep --force`. A standby under etcd answers from its own copy, and the leader makes way for one that is ahead. Only the first listed master, or the one that etcd or a launch
has chosen, begins a job without the others. Catching up holds for one run.

Half of the voters that have run throughout still need no answer, since every earlier majority has one of them. So a job of two outlives one restart [in the same folder](a-majority-of-replaced-workers.md) beside a dead standby.

At first the master that may begin a job did so without looking at the answers, so a blank leader on a wiped etcd began it again beside a standby that had the record. Now it waits until each worker has asked,
and begins nothing if another is further. A standing also names the roster's last sign-off, so that a standby which knows only of a later change of membership is further too.

Nor did it remember an answer: once the master that was further fell silent, it began the job again. It also began one though a node had told it of another master's term, and could claim a term below one that another had answered with.
Now any of these makes it wait for every master, and roll calls carry the term.

Two rules then kept a new job from starting with two of three masters. Its workers gather at the master that ranks highest, which half of the time is not the first, and only the first could begin it.
Now the first one's answer will do, unless it has heard of another's job. And a blank standby that had restarted answered with term 1, which passed for a sign that the job had begun. That also let a master begin a job on
a corpus that had changed. A master now has no term until it claims one.

**What was left.** A wiped first master and wiped first members that hear from no other master, and from no node that has had one, are a new job whose standby is not running. That one must start, with no flag to say that it is new.
`a_new_job_begins_while_its_standby_is_not_running` and `a_wiped_first_master_and_first_members_do_not_begin_the_job_again` run the same messages, and demand opposite outcomes.
A mark outside the master's folder would be lost with its machine, and would refuse a new job in emptied folders. To hold the other side back does not help, as it has released epochs already.
That is closed, and the second test passes: [a blank node must name its job, and only `init` founds one](../../nodes-that-are-started-by-hand-have-a-name.md).

**Cost.** A command after a power cut that a listed master does not survive, or if a listed standby is not started. A new job waits 2.5 s for a standby whose machine does not answer.

**Tests.** `test_restarted_workers_wait_for_a_silent_standby_that_may_know_better` and `test_a_blank_standby_begins_no_job_while_the_first_master_is_silent` in `tests/test_two_masters.py`;
`test_restarted_workers_wait_for_a_silent_standby_since_etcd_may_have_gone_back` and `test_a_blank_leader_makes_way_for_a_standby_that_alone_remembers_the_job` in `tests/test_etcd.py`; `test_a_leader_on_an_old_etcd_makes_way_for_a_standby_that_is_ahead` there too;
`a_master_that_has_heard_of_another_ones_job_does_not_begin_it_again_when_that_falls_silent`, `a_master_takes_a_term_above_those_that_the_others_have_answered_with` and `a_worker_that_caught_up_in_another_run_must_do_so_again` in `crates/node/tests/quorums.rs`.
For two of three masters, `test_a_new_job_begins_though_its_workers_gather_at_a_standby_and_a_third_master_is_silent`, `a_new_job_begins_beside_one_standby_that_has_restarted_and_one_that_is_not_running`
and `a_standby_that_has_restarted_lets_no_master_begin_a_job_that_it_may_only_take_over`.

**Cases.** `masters/all_voters_wiped`, `masters/blank_standby_founds_a_job`, `masters/blank_standby_vouches`.
`masters/cannot_be_fixed` shows [a limit that must stay](../../what-no-quorum-can-survive.md): `test_no_epoch_is_released_again_after_everything_was_put_back_together`.

## A worker on an old disk believed a master that had been replaced

Found by a sweep of the simulation (seed 60010703 at the time).

**How it showed.** A worker came back on an old disk, and its trainers asked for an earlier epoch. A master woke from a stall, took old heartbeats for a quorum, and told it of an old release of that epoch.
The worker handed that slice out. Had the members changed since, the others would have got another division of the epoch.

**Fix.** A worker that lists several masters hands out no slice and no validation part until it has caught up, which takes a fresh vote of a quorum. Trainers that have their slice read on.
To hold back the whole directive was tried first, and left files over their budget meanwhile.

**Cost.** One round of votes after such a worker restarts.

**Test.** `a_worker_that_lists_several_masters_hands_out_no_slice_before_it_has_caught_up` in `crates/node/src/worker/tests.rs`.

## The first master never knew that the job had begun

Found by a tester of recent fixes.

**How it showed.** A new job's workers gathered at the second master, which began it. Later they came back with empty disks while that one was away, and the first master began the job again, though it had lost nothing.
A confirmed removal was undone, or an epoch went to two memberships.

**Cause.** The first master's answer let another begin the job, and it saved nothing of that.

**Fix.** A master begins a job only once every master that answers has saved that it does. That is [the voiding of votes](a-majority-of-replaced-workers.md), for term 0, so nodes also pass it on to one that starts later or is wiped.
To be listed first then lets a master begin no other run. Making the workers gather at the first master instead would not do, as they may list the masters in different orders, or not all reach it.

A tester of that fix found that the note made a record pass for a job that had begun. So after one master had refused a changed corpus, the other vouched for the old manifest at its next start.
Such a record now counts as blank, and a master that will refuse sends no note.

The same tester had a standby take over before the first release, which needs no note, and the first master later began the job again. So probes now name the term of the asker's master, and a master with no release saves that it has heard of a later one.
We first let no master that has had a term begin a job alone. But then a new job whose workers restart before its first epoch waited for a standby that was not running, and that one must start.
So a first master that has heard from no node since is as good as wiped.

With four masters, one of them not running, one new job in 300 hung: its workers left the master that had sent the note for one that ranked higher. They now stay for 5 s (`nodes_stay_for_a_while_with_a_master_that_is_about_to_begin_the_job`).
To stay for good left them divided between two such masters in the simulation. A worker that leaves in the very moment of the note still made such a job wait for every master.
The master that it left may have other workers and be about to claim a term, so its answer cannot take the note back. So the worker goes back: a node at an unused master goes to one that has sent such a note, once for each note, and stays for 5 s.
That changes only where nodes are, and no rule for beginning a job (`nodes_go_back_once_to_a_master_that_they_left_as_it_was_about_to_begin_the_job`, `a_new_job_begins_though_its_workers_have_left_the_master_that_was_about_to_begin_it`).
If that master is lost meanwhile, it may have begun the job, so the wait is then right.

**Cost.** A round trip and a sync at each master as a job with standbys begins. A new job in an earlier one's first master's folder waits for every master, or for `keep --force`.

**Tests.** `a_standby_begins_a_job_only_once_the_first_master_has_saved_that_it_does` and the three after it in `quorums.rs`, and `the_first_master_lets_another_begin_the_job_unless_it_has_heard_of_one`.
