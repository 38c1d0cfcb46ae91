# A skipping stream hung behind unequal prefetchers

**Found by** a tester of load.

**How it showed.** With prefetchers of one and three batches, neither rank finished its first step.

**Cause.** A rank begins a batch only when it knows every rank's epoch after the one before. A rank in a collective call makes no batch.

**Fix.** A rank that waits says so, with how many collective calls it has begun. One that has begun more, and has been idle for 20 s, makes those batches on a thread. It waits that long once. At first each iterator kept that knowledge, and so paused again; now the stream does.
At first idleness was enough. A tester of the fix showed that a slow evaluation, with gradient accumulation, then moved an ordinary program's transform to the thread, where it raced with dropout.
Going by an earlier meeting would need no thread, but would change which samples stored jobs skip, and any fixed slack is a whole epoch of a small corpus.

**Test.** `test_skipping_ranks_may_read_unequally_far_ahead` and the next; `test_skipping_ranks_behind_unequal_prefetchers_pause_only_once`.
