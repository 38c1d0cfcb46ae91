# A relaunch skipped its wait for a lost machine

**Found by** a tester of launches. An old command saved for up to 8 s after the next launch's first checkpoint, in three forms: its machine had been replaced; a relaunch was stopped in its wait and typed again; etcd had come back empty.

**Cause.** The wait was skipped if all *names* of the last launch in *etcd's record* had come.

**Fix.** It is skipped only if [the claim](../../one-claim-in-etcd.md) is marked clean, and no folder knows a later launch.

**Tests.** `test_a_replaced_machine_that_cannot_ask_the_head_is_waited_out_by_the_next_launch`, `test_a_launch_that_follows_one_that_was_stopped_in_its_wait_waits_too`, `test_a_launch_waits_for_the_one_that_its_folders_remember_though_etcd_is_empty`.
