# A loop that only logged `next_epoch` lost an epoch

**Found by** an earlier review; it was a known issue.

**How it showed.** A resumed loop with its own count spent a whole epoch on a few owed batches.

**Cause.** Reading `next_epoch` was taken to say where the loop starts.

**Fix.** Only `set_epoch` says that, and every documented loop calls it. The earlier form of that loop is now refused at such a state, as behind a prefetcher. This replaces the choice in [loops that could mean two things](../../loops-that-could-mean-two-things.md). The first attempt also refused plain loops, through a stale note from the epoch before.

**Test.** `test_a_loop_with_its_own_count_of_epochs_may_log_next_epoch`.
