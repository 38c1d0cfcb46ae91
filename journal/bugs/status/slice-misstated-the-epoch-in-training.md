# `slice` misstated the epoch in training after an eviction

Found by a tester of launches. It printed 60 keys for a worker that had 40.

**Cause.** It took the present members for every epoch.

**Fix.** The released epoch goes by the members that it was released to. The record has none for earlier epochs, which still take `--members`.

**Test.** `test_slice_gives_the_epoch_in_training_as_it_was_released`.
