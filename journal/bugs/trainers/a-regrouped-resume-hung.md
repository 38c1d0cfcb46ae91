# A regrouped resume hung behind a prefetcher

Found by a tester of [the fix for other turns](a-split-model-resumed-with-other-turns.md). No release has it.

**How it showed.** A split model resumed on its machines in another order. A thread fetched the first batch while the main thread made a `ValidationLoader`, and the ranks hung.

**Cause.** The first batch made a group of all ranks. PyTorch names groups by their order, which then differed between ranks.

**Fix.** Those few batches go through the process group's store, whose host holds them until they are taken. To make the group with each loader would cost every launch a connection between all pairs of ranks.

**Test.** `test_a_regrouped_pass_makes_no_group_since_it_may_run_on_a_thread`.
