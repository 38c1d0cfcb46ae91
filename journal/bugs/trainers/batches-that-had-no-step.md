# Checkpoints counted batches that had had no step

**Found by** a tester of the known limits.

**How it showed.** A Lightning module that kept its batch lost it. So did checkpoints of 0.1.0 from mid-accumulation, and of 0.2.0 behind a prefetcher.

**Cause.** The position was that of the last batch read.

**Fix.** A batch with no backward pass waits for a later one's step, so one that was only skipped comes again. Old positions are held to the framework's own counts. Lightning's show the last step. The Trainer's cannot tell a prefetcher from a filter, so it asks for `untrained`.
So does Accelerate, whose count lacks the accumulation that it was made under. States of 0.2.0 that note a step are not asked.

**Test.** `test_unstepped_batches.py`.
