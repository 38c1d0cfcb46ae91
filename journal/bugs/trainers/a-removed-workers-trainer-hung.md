# With readers, a removed worker's trainer hung

Found by a tester of the masters. Case: `with_readers_a_removed_workers_trainer_hangs`.

**How it showed.** The trainer never got `Removed`.

**Cause.** Every answer waited for the record to be confirmed, but a worker asks for that only if it has a slice to hand over.

**Fix.** Only a slice waits. A refusal goes at once.

**Test.** `test_with_readers_a_removed_workers_trainer_is_told_so` in `tests/test_operators_view.py`.
