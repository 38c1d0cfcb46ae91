# Survivors asked a store that was gone

**Found by** a tester.

**How it showed.** One rank skipped a batch, and then a machine was lost. The survivors' state claimed to serve all ranks, and each other rank lost a batch.
With no skip, but the store's machine frozen, `state_dict()` waited 10 s and gave a state that was refused.

**Cause.** The skip was noted only in the store, and a save guessed when that did not answer.

**Fix.** [A state is read from memory](../../a-state-is-read-from-memory.md). The guide's snippet also lacked `commit(0)`, and did not say that a stream must gather after each commit.

**Tests.** `tests/test_skipped_batches.py`, `test_a_save_ends_though_the_groups_store_is_frozen`.
