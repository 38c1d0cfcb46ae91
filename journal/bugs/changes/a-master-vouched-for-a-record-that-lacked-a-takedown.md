# A master vouched for a record that lacked a takedown

Testers found it with a record of requests. A restarted trainer got samples that had been taken down 15 s before, if its master had been down or paused, or had read the takedown and could not commit it, for want of a worker or a disk.

The roll call showed that no other master had committed anything, which says nothing of a takedown. An answer now [waits for a look, and for its commit](../../one-gate-with-a-lease.md).

Tests: `crates/master/tests/takedown_gate.rs`, and `test_a_trainer_that_restarts_with_its_master_lacks_it`.
