# A paused store parted the ranks' counts

**Found by** a tester's reading of the code. It is open, and loses no sample.

**How it shows.** The store was paused while two ranks called `state_dict(consumed=17)`. Each warned, and saved a state for itself alone. `torch.distributed.checkpoint` kept one of them, which the other rank refused, naming the way on.

**Cause.** A count that is not of whole batches may differ among ranks, so they compare it in the store. A save gives that 10 s, since the store may be lost for good. An `EpochLoader` [saves from memory](../../a-state-is-read-from-memory.md).

**Not built.** A longer wait only moves the line, and holds up a save on a signal. To take the count for every rank's is the guess that [once lost samples](a-count-with-no-group.md).

**Test.** The expected failure `test_one_count_of_samples_serves_all_though_the_store_was_paused_in_the_save`.
