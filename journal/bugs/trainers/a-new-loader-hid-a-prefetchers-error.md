# A new loader hid a prefetcher's error

**Found by** a tester of the Python client.

**How it showed.** A program made a loader for each epoch. Its prefetcher swallowed an error, epoch 0 had 5 batches of 52, and the exit status was 0.

**Cause.** Any loader's `set_epoch` counted as dealing with a failed pass.

**Fix.** It counts only if its pass begins in that epoch or before, or after a later state was loaded. So does a later pass that goes on after an error. Otherwise the process exits with 1.

**Test.** `test_a_new_loader_excuses_a_swallowed_error_only_if_it_names_that_epoch`.
