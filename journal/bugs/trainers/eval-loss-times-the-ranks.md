# The Trainer's `eval_loss` was multiplied by the number of ranks

**How it showed.** Found by a tester of the clients. For BERT's classifier, T5 and any other model that is given the count of labels and passes it by, `eval_loss` on two ranks was twice the mean.
GPT-2's was too low by one token a row. With `predict_with_generate`, batches were weighed by their samples.

**Cause.** The stock Trainer multiplies each loss by the number of ranks. [We made up for that](eval-loss-weighed-twice.md) in the count, which such a model never divides by.

**Fix.** `average_tokens_across_devices` is off for the whole of an evaluation's step, so nothing is multiplied. Each batch's labels are counted before the step, whatever that does. A causal model with the default loss has its first label left out, but not one with a loss of the program's own, as a tester of this fix found.

**Cost.** Such a model's `eval_loss` is no longer the stock Trainer's, nor comparable with the `best_metric` of an earlier checkpoint.

**Tests.** `with_a_language_model` in `test_frameworks_count_each_sample_once`.

**Cases.** `hf_eval_loss_times_ranks`.
