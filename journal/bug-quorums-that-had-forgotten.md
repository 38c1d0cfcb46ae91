# Workers that had forgotten were a quorum

**How it showed.** Wiped or rolled-back workers met a master with an old record or none, behind a cut, and released an epoch again. With etcd too, if that went back with them.

**Cause.** All voters together were a quorum, whatever they had forgotten. Any blank master could begin a job, and its "caught up" then counted in the real one.

**Fix.** `master/roll_call.rs`. While a master lacks a quorum its workers probe the other masters anyway, and now report the answers. Restarted workers count only once each listed master has answered and is
no further, or after `members RUN keep --force`. A standby under etcd answers from its own copy, and the leader makes way for one that is ahead. Only the first listed master, or the one that etcd or a launch
has chosen, begins a job without the others. Catching up holds for one run.

Half of the voters that have run throughout still need no answer, since every earlier majority has one of them. So a job of two outlives one restart beside a dead standby.

At first the master that may begin a job did so without looking at the answers, so a blank leader on a wiped etcd began it again beside a standby that had the record. Now it waits until each worker has asked,
and begins nothing if another is further. A standing also names the roster's last sign-off, so that a standby which knows only of a later change of membership is further too.

**What is left.** A wiped first master and wiped first members that hear from no other master are, message for message, a new job whose standby is not running. That one must start.

**Cost.** A command after a power cut that a listed master does not survive, or if a listed standby is not started. A new job waits 2.5 s for a standby whose machine does not answer.

**Tests.** `test_restarted_workers_wait_for_a_silent_standby_that_may_know_better` and `test_a_blank_standby_begins_no_job_while_the_first_master_is_silent` in `tests/test_two_masters.py`;
`test_restarted_workers_wait_for_a_silent_standby_since_etcd_may_have_gone_back` and `test_a_blank_leader_makes_way_for_a_standby_that_alone_remembers_the_job` in `tests/test_etcd.py`; `a_worker_that_caught_up_in_another_run_must_do_so_again` in `crates/node/tests/quorums.rs`.

**Cases.** `masters/all_voters_wiped`, `masters/blank_standby_founds_a_job`, `masters/blank_standby_vouches`.
