# `eval_loss` mixed two units

**Found by** a tester of [the fix for sums](validations-means-were-not-exact.md), which bred it.

**How it showed.** A model adds two cross-entropies whose counts agree in only some batches. `eval_loss` was 1.40 for 7.23.

**Cause.** Each batch chose its own unit, so tokens were added to samples. The code before that fix did so too, for a model that returns its cross-entropy unchanged in only some batches.

**Fix.** Each batch notes its weight in three units: what its cross-entropy divided by, its labels, and its samples. After the one gather, all ranks take the first unit that is known for every batch.
A batch whose labels are all masked has no tokens, even if the model skips its cross-entropy. A sum has a count only if all of the batch's means agree, since a term may be a multiple of one.

Two other choices were each rank's own, and could have left the rest in a collective call. The refusal of an unknown weight now comes after the gather. And a model that takes no count stays uncompiled, whatever its first batch has shown.

**Cost.** That refusal comes only at the evaluation's end. A compiled model with several labels in a row, no count and no cross-entropy evaluates uncompiled throughout.

**Test.** `test_one_unit_weighs_every_batch_of_every_rank_in_the_trainers_loss`.
