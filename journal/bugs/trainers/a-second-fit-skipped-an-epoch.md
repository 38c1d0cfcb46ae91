# A second fit of one Trainer skipped an epoch

**Found by** a tester of the Python client. 0.5.0 has it, and so has Lightning with its own loaders.

**How it showed.** A script caught an error, and called `fit(ckpt_path="last")` on the same Trainer. The checkpoint was from the validation at an epoch's end. The next epoch had no step, with no error.

**Cause.** Lightning still noted that a validation had run. So it left the resumed epoch before it had cleared its restart, and the old count of batches ended the next epoch too.

**Fix.** A resume clears that note, under our data module and with a bare `EpochLoader`.

**Test.** `test_the_same_trainer_resumes_from_a_validations_checkpoint`.
