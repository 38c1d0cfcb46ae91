# A StatefulDataLoader's state skipped an epoch if it followed `set_epoch`

**How it showed.** Found by a tester of the clients. A loop took `len(loader)` batches with `next`, called `set_epoch` and saved. With no loader processes, a resume skipped the whole of the new epoch.

**Cause.** The iterator had not seen its end. So the loader saved its count beside the dataset's state of the new epoch, and the two were added.

**Fix.** The dataset knows where that iterator last read. If that was another epoch, its state says that nothing has been trained on, and `load_loader_state` drops the count.
With `check_reads=False` this at first missed a loader that reads a wrapper (`stateful_state_after_set_epoch_behind_a_wrapper`, found by a tester of this fix). Now those reads too look up the call stack, if torchdata has been imported.

**Cost.** That look, for each unchecked read. The loader's own `load_state_dict` still goes by the count.

**Tests.** `test_a_stateful_loaders_state_may_follow_set_epoch_after_a_pass_that_saw_no_end`.

**Cases.** `stateful_state_after_set_epoch_skips_the_epoch`.
