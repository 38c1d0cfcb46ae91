# The validation split was divided again behind a wrapper

Found in the review of 0.1.0.

**How it showed.** Metrics covered one rank's share of the split, with no error.

**Cause.** The check sat in `__getitems__`, which wrappers do not forward, and knew only samplers that name their number of ranks.

**Fix.** Every read looks for its loader, as the training dataset's do. A pass also raises if it reads every n-th sample from this rank's number on,
with n ranks. Other selections are allowed, since validating on a part is common.

**Cost.** A look up the stack for each sample, some microseconds.

**Tests.** `with_pytorch` in `test_frameworks_count_each_sample_once`.

**Cases.** `trainers/validation_divided_again_through_wrapper`.
