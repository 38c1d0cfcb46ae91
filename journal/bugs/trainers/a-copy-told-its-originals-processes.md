# A dataset's copy told its ranks to the original's processes

**Found by** a tester's reading of [the fix for persistent processes](a-loader-kept-the-ranks-that-it-had-guessed.md), which bred it.

**How it showed.** A `copy.copy` of a validation dataset was given another `dp_rank`. The original's persistent processes then read other samples.

**Cause.** Ranks reach those processes through a log, under the dataset's key. A shallow copy shared both. A deep copy or a pickle has a log of its own, and was right.

**Fix.** A shallow copy gets a new key, unless a loader's process makes it.

**Test.** `test_persistent_processes_do_not_follow_the_ranks_of_their_datasets_copy`.
