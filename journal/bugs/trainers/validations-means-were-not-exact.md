# Validation's means were not exact

**Found by** a tester.

**How it showed.** Under Lightning, a mean of ones was 1.05 if it was logged at the epoch's end, or with no data module of ours.
The Trainer's `eval_loss` was off by 0.1 to 0.9% for `BartForCausalLM`, and for a language model of one's own.

**Cause.** Lightning averages the ranks' counts as integers. Our callback made them floats, but ran before the module's hook, and only our data module added it.
The Trainer counts a batch's labels only for a model that takes the count, and goes by the model's class for whether it shifts them.

**Fix.** The count becomes a float where Lightning computes the mean, once a validation split is in use. The callback is gone.
In the Trainer's evaluation we watch the model call `cross_entropy`. If its loss is that very mean, the batch's weight is what that call divided by, so nothing is guessed.

**Tests.** `test_lightnings_means_are_exact_on_an_uneven_split_with_no_data_module`, `test_the_trainers_loss_is_over_all_tokens_whether_or_not_a_model_shifts_them`, `test_a_sum_has_the_count_of_its_cross_entropies_if_they_agree`.

## Compiled models, and further terms

A compiled model hid its calls. We first made the watcher traceable, so that it became part of the graph. That counted rightly for `functional.cross_entropy`, but saw nothing of a `CrossEntropyLoss()` that is made in `forward`, as Hugging Face's models do: the compiler has a shortcut for it.
So a model that takes no count now evaluates under `set_stance("force_eager")`.

A sum of such a mean and other terms, such as a z-loss, now has that mean's count, as it would if the model took `num_items_in_batch`. That first [mixed two units](eval-loss-mixed-two-units.md).

**Cost.** Those models validate at their uncompiled speed. PyTorch before 2.6 has no such switch, and keeps the earlier weight.

## Still open

These keep the weight of their samples, since each has a twin for which that is right:

| the loss | its twin |
|---|---|
| A sum over tokens, divided by a number | The same, divided by the number of samples |
| A cross-entropy times a number | Times the row's length, which is a mean over samples |
| Two cross-entropies with different counts | None is needed: no one weight fits both |

`test_the_trainers_loss_is_over_all_tokens_if_a_model_takes_that_mean_by_hand` shows the first.
