# A cut that healed as the replacement started ended both machines

**Found by** a tester of launches. The old worker reached the master first, so the new one was refused and its `run` failed. The old machine then heard that its place was taken.

**Cause.** A blank worker whose name is in use was made to exit, though a launch had given it that name.

**Fix.** A launch's worker waits for its name.

**Tests.** `test_a_replacement_waits_for_its_name_while_the_old_worker_is_back`.
