# A pickled loader began its epoch again

Found by a tester of the clients. Case: `pickled_loader_starts_its_epoch_again`.

**How it showed.** A checkpoint held the `EpochLoader` itself, from mid-epoch. The copy's state was right, but its pass began at the epoch's first batch. 0.1.0 raised.

**Cause.** The copy got the position, but kept the start of the pass that had been under way.

**Fix.** A copy loads the original's state.

**Cost.** None.

**Test.** `test_a_pickled_loader_goes_on_from_its_position` in `test_epoch_loader.py`.
