# A start of `up` that failed undid a change of membership

**How it showed.** `members RUN remove w2` exited with 0. A later start of `up` was interrupted, or refused by a worker. The start after that made w2 a member again.
Found by a tester of the operator's tools.

**Cause.** `up` sets the membership when `--workers` is not what it was. Only `cluster.json` said what it was, and each start deletes that.

**Fix.** The number has a file of its own, `worker-count`, which is synced and never deleted. It holds 0 while `up` changes the membership, so that the next start
finishes or undoes a change that was cut short. For a folder of 0.1.0 it is taken from `cluster.json`, before that goes.

**Cost.** Two syncs whenever the number changes.

**Test.** `test_a_change_of_membership_outlives_a_start_that_failed` in `tests/test_one_fault.py`.

**Later.** With its master's folder lost and twice the `--workers` or more, `up` never came up: the workers that had the record were too few of the blank master's members. That master now starts with the earlier number,
and `up` adds the rest (`test_up_takes_more_workers_though_its_master_has_lost_the_record`).

With fewer `--workers`, and the folders of the master and of half of those lost, `up` waited in silence. Starting the master with the earlier number here too was undone: a tester of the operator's tools found
that a job whose members had changed then never came up after the loss of the master's folder alone (`test_up_takes_fewer_workers_after_a_removal_though_its_master_has_lost_the_record`).
Now, if at most half of the workers have a record, the master starts with the members that the latest of those names (`test_up_takes_fewer_workers_though_its_master_and_one_of_them_have_lost_their_folders`).

**Cases.** `up_interrupted_undoes_members`, also with `--refused`, `up_grows_after_a_lost_master`, `up_shrinks_after_two_losses`, `up_shrinks_after_a_change`, `up_hangs_silently_after_a_shrink`.
