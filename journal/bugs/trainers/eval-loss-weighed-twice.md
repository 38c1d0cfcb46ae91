# The Trainer's `eval_loss` was too high

Found in the review of 0.1.0.

**How it showed.** For a language model, wherever the ranks' batches differed in size.

**Cause.** The stock Trainer had scaled each rank's loss by its share of the step's tokens, and we weighed it by its samples again.

**Fix.** In an evaluation each rank takes the mean over its own labels. Sums and counts are gathered at the end.

**Cost.** `eval_loss` is now the mean over all of the split's tokens. It differs a little from the stock Trainer's mean of batches' means, and no
longer depends on the batch size or the ranks.

**Tests.** `with_a_language_model` in `test_frameworks_count_each_sample_once`.

**Cases.** `trainers/hf_eval_loss_is_too_high`.
