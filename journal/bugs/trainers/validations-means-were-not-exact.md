# Validation's means were not exact

**Found by** a tester.

**How it showed.** Under Lightning, a mean of ones was 1.05 if it was logged at the epoch's end, or with no data module of ours.
The Trainer's `eval_loss` was off by 0.1 to 0.9% for `BartForCausalLM`, and for a language model of one's own.

**Cause.** Lightning averages the ranks' counts as integers. Our callback made them floats, but ran before the module's hook, and only our data module added it.
The Trainer counts a batch's labels only for a model that takes the count, and goes by the model's class for whether it shifts them.

**Fix.** The count becomes a float where Lightning computes the mean, once a validation split is in use. The callback is gone.
In the Trainer's evaluation we watch the model call `cross_entropy`. If its loss is that very mean, the batch's weight is what that call divided by, so nothing is guessed.

**Still open** for a compiled model, whose calls a `TorchFunctionMode` does not see, and for a loss with further terms. Those keep the earlier weight.

**Tests.** `test_lightnings_means_are_exact_on_an_uneven_split_with_no_data_module`, `test_the_trainers_loss_is_over_all_tokens_whether_or_not_a_model_shifts_them`.
