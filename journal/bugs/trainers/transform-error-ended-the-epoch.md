# An error in a transform ended the epoch in silence

Found in the review of 0.1.0.

**How it showed.** A `StopIteration` ended a loader's pass, and an `IndexError` a loop over the dataset.

**Cause.** Python's loops take both for the end.

**Fix.** Both become a `reshuffle.Error` that names the sample. `EpochLoader` also raises if it gets fewer batches than it counted, which covers a
`collate_fn`.

**Cost.** Code that catches a transform's `IndexError` outside the dataset must catch `reshuffle.Error`.

**Tests.** `test_an_error_in_a_transform_does_not_pass_for_the_end`.

**Cases.** `trainers/transform_error_ends_the_epoch_quietly`.
