# A master and a worker on old disks served the past

Found by a tester of the core. Case: `restored_head_serves_the_past`.

**How it showed.** After a power cut, the machine of a job's only master and of one worker came back from a snapshot, some seconds before the rest. That worker described the job as it had been, with a member that was since removed,
and handed out a slice of that membership. The others got slices of the present one.

**Cause.** [A worker that has yet to catch up holds such answers back](a-misled-worker.md), but did so only if it listed several masters. The only master was taken to know best.

**Fix.** That holds only once it has won an election since it started, or most voters have shown it their copies. Until then its standing says that it is unproven, and its workers answer as those that list several do.
To make every restarted worker wait for a quorum would have stopped one worker of two from reading on while the other is down, though the master has run throughout.
To count only an election failed `test_after_a_power_cut_released_slices_are_served_and_a_lost_machine_takes_an_operator`, where two workers of three come back.
So if most workers are put back with the master, they still serve the past until another comes, as [when everything in reach has gone back](../../open-bugs.md).

A master with a blank record does not say so, since the workers of a new job describe it before the last of them has come. It has no slice to hand out.

**Cost.** If the only master and a worker have both restarted, that worker serves its slice only once most workers are back, or you have removed those that are lost. One more optional field in a standing.

**Test.** `test_the_only_master_and_a_worker_that_are_back_on_old_disks_serve_nothing_until_the_rest_have_come` in `tests/test_two_masters.py`.

## Still open

A tester of that fix let a machine boot again that had been removed while it was down (`restored_head_and_the_removed_machine`). It had never heard of its removal, so with the restored one it made a majority,
and they served the past. No number short of all would do, since an operator may have left the job to any one worker.

To demand a quorum cured it, and was undone. Two workers of three that are back after a plain power cut send the same messages, and it is promised that those serve the slices that were released.
Nothing in reach remembers the removal, so no rule can keep both. `test_workers_that_were_removed_while_down_do_not_vouch_for_a_head_that_is_back_on_an_old_disk` fails.

Commit 8d9dd1ab deleted that test and its known issue by mistake, with another that restores a worker beside a lost ledger. Both are back as expected failures. The first was given `--force`, on the wrong ground that removing half of the workers needs it.
A second reader saw that any removal did, since the test restarted the head to take its snapshot. With a snapshot of the running head, the bug shows after a plain removal of one worker of three, and the test now does that.
