# Planned bytes counted as repair

Found by a tester of plain use. Case: `status_calls_planned_bytes_repair_under_rounds`.

**How it showed.** With rounds between peers, 87 to 100% of a healthy job's bytes were `repair_bytes`, which the guide calls the sign of a firewall.

**Cause.** A worker fetches from a sender whatever no peer has, and every fetch counted as repair.

**Fix.** A fetch says how many of its samples no peer was to keep, and the sender leaves that share of its bytes out. To go by the plan alone mended only the first epoch, since the plan names a last owner whether or not that had room. So with rounds or weights, a sample also counts if its owner answers that it lacks it.

**Test.** `test_what_no_peer_was_to_keep_is_no_repair` in `tests/test_operators_view.py`.

**Cost.** In such a job, what a wiped peer has lost is not counted as repair either.
