# A kill during a save broke the next run of two examples

Found in the review of 0.1.0.

**How it showed.** Every later run of the Accelerate or Transformers example died on half a checkpoint.

**Cause.** One wrote over its only checkpoint, and the other took the newest, whole or not.

**Fix.** The first renames a checkpoint once all ranks have written it. For the second, our Trainer's `resume_from_checkpoint=True` takes the newest
whose state was written to its end.

**Cost.** The Accelerate example's checkpoints are now `checkpoint-N`.

**Tests.** `test_a_kill_during_a_save_costs_only_that_checkpoint`.

**Cases.** `trainers/examples_killed_while_saving`.
