# An upgrade waited for an evicted worker

Found by a tester of upgrades. Case: `an_upgrade_waits_for_an_evicted_worker`.

**How it showed.** 0.2.0 evicted one of four workers. After an upgrade in that epoch, the master heard all three members and released nothing.

**Cause.** Under 0.2.0 the evicted vote until the next release, so the converted record lists them. Without etcd, restarted workers needed every voter.

**Fix.** [They no longer do](../../a-quorum-outlasts-one-machine.md). Two workers that are left of three [must still wait](../../waits-that-keep-a-record-safe.md), and `status` gives the command.

**Test.** `an_upgrade_goes_on_without_an_evicted_worker_wherever_a_restart_could_evict_it` in `crates/master/tests/upgrades.rs`.
