# A record of another run replaced this one's

**How it showed.** A standby's old folder overwrote the record in etcd, or lured restarted workers for ever. A worker's leftover folder gave a new job its members, or cost a running job its release.

**Cause.** The run's id was compared in one place, and only where both sides had a release.

**Fix.** A standing names its run, and nodes do not rank masters of different runs by progress. A standby refuses a folder of another run than etcd's. A copy of another run replaces nothing at a master
that has a release. The roster keeps a digest of the job's first members, and a blank master takes a copy only if its `--workers` are those, the present members or the released ones, or if most of
its workers bring that run.

A leftover that began with the same `--workers` was still resumed, with its evictions, since a job that has lost its record and its other disks looks the same. Now the master asks. It takes such a copy by itself only
if that has just the given members, so that every slice is a new job's; or if the worker has run throughout; or if most of its workers bring that run. Otherwise it turns the worker away, begins no job either, and `status` says to empty the folder or
give `keep --force`.

One folder with just the given members still gave a new job the earlier one's `Job.epoch`, and a trainer that starts from that skips epochs. Now such a copy is taken, but no worker is told of it and nothing is decided until
half of the voters bring that run, one has run throughout, or the operator gives `keep --force` (`may_be_left_over`). Half is what a job of two has left when it loses its master's machine.
We first tried to turn that worker away too. But then an ordinary restart that meets a blank standby first was told to empty its folder, and the standby learnt nothing.
With etcd the copy is saved there too, so to empty the folders was not enough (`leftover_stays_in_etcd`, found by a tester of the vote). `status` now says so: `the_advice_on_a_leftover_says_that_etcd_has_a_copy_of_it_too`.

**What was left.** A worker of the earlier job that was left running. A job that has shrunk to one worker shows a blank standby just that, and the standby must take over by itself.
`a_replacement_takes_over_a_job_that_has_shrunk_to_one_worker` and `a_new_job_does_not_resume_one_whose_worker_was_left_running` run the same messages, and demand opposite outcomes.
Where that worker is one of several, the twin is a job whose master and other workers have been replaced while its trainers read on. That may cost them only time.
We tried two rules for that minority. To count only the folders stops a takeover by a running majority (`a_worker_that_caught_up_in_another_run_must_do_so_again`).
To count a running worker as one folder passes the tests in `quorums.rs`. But a live job of three that lost its master's disk and two workers' then waited for `keep --force`, where it is promised to resume.
A third rule added to that: a blank worker counted too if its trainers asked for the running one's epoch or the next. A tester of the core found recoveries that it still stopped (`survivor_no_longer_restores_the_job`), so we undid it.
Trainers that restart from an early checkpoint, or wait for `Job.epoch`, say just what a new job's do, so no rule can go by them.
That recovery is promised, and commoner than a forgotten worker beside a job with the same corpus and settings. `one_worker_that_has_run_throughout_restores_a_job_that_has_lost_its_other_disks` holds it.

Half of the folders or more. They are all that a job has left after a power cut that takes the master's record, and a new master must rebuild it from them.
`a_new_job_does_not_resume_one_that_has_left_half_of_its_folders` showed it.

**Both are closed,** and both tests pass: [a blank node must name its job, and only `init` founds one](../../nodes-that-are-started-by-hand-have-a-name.md).

**Cost.** A replacement that is given unrelated `--workers` waits, and the workers' logs say why. A job that has shrunk to half or less takes a command if its record is lost and all its workers restart.
So does any job that loses its record and most of its disks while the other workers restart. A master with no record serves no restarted worker until half of them have come.

**Tests.** In `tests/test_two_masters.py`: `test_a_standby_with_the_record_of_a_longer_run_lures_no_worker`, `test_the_folder_of_a_launch_that_released_nothing_does_not_rewrite_the_job` and
`test_a_new_job_does_not_take_its_members_from_a_leftover_folder`, and the two after it.
In `crates/node/tests/quorums.rs`: `a_new_job_does_not_resume_a_leftover_that_began_with_the_same_workers` and `a_new_job_does_not_resume_a_leftover_that_has_the_same_workers`. In `tests/test_etcd.py`: `test_a_standby_with_the_record_of_another_run_is_refused_before_it_is_needed`.

**Cases.** `masters/standby_with_an_old_record`, `masters/standby_of_another_run_lures`, `masters/folder_of_a_failed_launch`, `masters/leftover_folder_sets_members`.
