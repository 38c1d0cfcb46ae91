# A stranger stopped a node that restarted

Found in the review of 0.1.0.

**How it showed.** A stranger answered on a dead master's port with a TLS alert. A worker that restarted exited with 2, which systemd takes as final, before it had tried the leader.

**Cause.** Until a process had reached any peer, the first mismatch of credentials was taken for its own mistake.

**Fix.** A node exits only once every master's address has mismatched, and a worker whose folder has served a job never does. A sender or a relay has no folder, so
with a stranger at its only address it cannot tell that from wrong credentials. It exits unless it has `--keep-trying`, which the systemd units set. `run` starts it again.

**Cost.** Wrong credentials are a warning each minute, and no exit, for such a worker, or while one of the masters does not answer.

**Tests.** `test_a_stranger_at_one_address_stops_no_node_that_restarts` in `tests/test_security.py`, and `test_a_unit_that_starts_outlasts_a_stranger_at_its_masters_address` in `tests/test_deploy.py`.

**Cases.** `security/stranger_stops_restarted_worker`.
