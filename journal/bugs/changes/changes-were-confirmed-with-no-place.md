# Changes were confirmed that new machines could not find

**Found by** testers of corpus changes and of upgrades.

**How it showed.** A drop exited with 0, and came back after a requeue: with no `--manifest`, under `up --etcd`, or in an unnamed job whose corpus had grown. A tester of jobs' whole lives then showed that an unnamed job's key in etcd also changes with one new file or another transport, after the change was confirmed. A drop in a copy of `up`'s folder reached the original.

**Cause.** The command only warned, and counted any etcd as a safe place, even under a key that the same line does not give again. `up` filed changes under a random name, which its copies shared.

**Fix.** Such a change needs `--on-disks-only`. The change file is awaited also with etcd. A made-up name is filed as no name, and an unnamed copy writes no files.

**Test.** `test_a_change_that_only_the_disks_keep_is_not_confirmed` and the three after it, in `tests/test_confirmed_changes.py`.
