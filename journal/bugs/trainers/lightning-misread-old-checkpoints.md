# Lightning misread checkpoints of 0.1.0 and 0.2.0

**Found by** a developer, who tried [an earlier fix](batches-that-had-no-step.md) on checkpoints that the old releases had really saved.

**How it showed.** One of 0.1.0 from mid-accumulation still lost its waiting batches. One of 0.2.0 repeated three batches, if it was resumed under another `accumulate_grad_batches` by a module that reads `estimated_stepping_batches`.

**Cause.** Lightning saves the loader's state a second time, and loaded that copy over the corrected one. The test's checkpoint had been aged by hand, in only one place.
0.1.0 was known by the lack of a key that 0.2.0 lacks too. And the last step was worked out from today's accumulation.

**Fix.** Both copies are corrected, and only where the key that 0.2.0 added is missing. Lightning's count of `zero_grad` calls shows whether gradients were waiting.
If its counts rule out today's accumulation and allow several others, the resume asks for `untrained`.

**What was left.** After 7 batches and one step, the counts are the same for 4, 5 and 6 batches a step. A resume that changes from one of those to another cannot be told from one that does not. `untrained` overrules it. Such a checkpoint [is now refused until the user vouches for it](../../a-missing-field-is-never-guessed.md).

**Test.** `test_unstepped_batches.py`.
