# A machine that woke after the end overwrote the last checkpoint

**Found by** a tester of launches. A replaced machine came back after the launch had succeeded, and saved 295 times. Reading the fix showed the same for an evicted machine, for one that was only silent, and for one whose line lacked `--etcd`.

**Cause.** etcd renewed any machine of the latest launch. Only the head knew who had lost a place.

**Fix.** [The claim](../../one-claim-in-etcd.md) says so. All machines of a launch must agree on having etcd.

**Tests.** `test_a_machine_that_wakes_after_the_launch_has_ended_without_it_saves_nothing`, `test_a_machine_without_etcd_is_kept_out_of_a_launch_that_has_it`.
