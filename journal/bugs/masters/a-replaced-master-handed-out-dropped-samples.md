# A replaced master handed out dropped samples

Found by a tester of the masters. Case: `a_replaced_master_hands_out_dropped_samples`.

**How it showed.** The head was cut off, and a new master took its address and confirmed a drop. A trainer that then started on the old head read all the dropped samples.

**Cause.** A master called its record the latest once all other listed masters had answered. With one address there are none.

**Fix.** It says so only once a warm quorum of workers has answered [a roll call](../../a-quorum-outlasts-one-machine.md) that began after the question (`council/roll_call.rs`).

**Tests.** `crates/master/tests/record_checks.rs`.
