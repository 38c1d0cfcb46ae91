# A pickled loader began its epoch again

Found by a tester of the clients. Case: `pickled_loader_starts_its_epoch_again`.

**How it showed.** A checkpoint held the `EpochLoader` itself, from mid-epoch. The copy's state was right, but its pass began at the epoch's first batch. 0.1.0 raised.

**Cause.** The copy got the position, but kept the start of the pass that had been under way.

**Fix.** A copy loads the original's state.

A tester of the fix found `spawned_readers_reach_the_loader`. A transform referred to the loader, so a spawned process unpickled it while its dataset was still empty, and died. Now the copy makes no call on the dataset.

If the loop had resumed at an epoch's end and named that epoch again, the copy's `next_epoch` was one too high, so its pass was the next epoch's and not an empty one. Now it keeps that start.
In all else a copy is a resume: naming its epoch goes on from its position.

**Cost.** None.

**Tests.** `test_a_pickled_loader_goes_on_from_its_position`, the next, and `test_a_spawned_process_may_get_a_dataset_whose_transform_refers_to_the_loader` in `test_epoch_loader.py`.
