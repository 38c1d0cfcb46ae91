# A skipping stream hung behind unequal prefetchers

**Found by** a tester of load.

**How it showed.** With prefetchers of one and three batches, neither rank finished its first step.

**Cause.** A rank begins a batch only when it knows every rank's epoch after the one before. A rank in a collective call makes no batch.

**Fix.** A rank that waits says so. One whose trainer has been idle for 20 s then makes those batches on a thread, and from then on does so at once. The first wait is long so that an ordinary program's stages stay on its own thread.
Going by an earlier meeting would need no thread, but would change which samples stored jobs skip, and any fixed slack is a whole epoch of a small corpus.

**Test.** `test_skipping_ranks_may_read_unequally_far_ahead`.
