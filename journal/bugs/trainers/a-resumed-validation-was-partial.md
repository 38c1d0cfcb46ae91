# A resumed validation read only part of the split

**Found by** a tester of the Python client. 0.5.0 has it, and so has Lightning with its own loaders.

**How it showed.** A checkpoint was saved on an exception in validation batch 6 of 10. The resume validated on the first 4, and logged 22.75 as the split's mean, for 19.5.

**Cause.** Lightning goes on counting from the saved batch, but reads the loader from its start.

**Fix.** Our data module sets that count back to 0 as it loads a checkpoint.

**Test.** `test_a_validation_that_was_cut_short_is_resumed_whole`.
