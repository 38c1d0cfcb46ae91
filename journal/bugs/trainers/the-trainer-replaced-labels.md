# The Trainer's evaluation replaced labels, and kept an old collator

Found by a tester of the clients. Cases: `hf_eval_replaces_labels` and `hf_eval_keeps_an_old_collator`.

**How it showed.** A batch's first tensor had no row for each sample, as with a bag of tokens or a graph's nodes. On a validation split, a full batch's labels then all became its first, so metrics and the loss were wrong. If the first field was a list of strings, the evaluation raised. 0.1.0 had both.
And after an evaluation, `predict` on the same split passed over a new `data_collator`.

**Cause.** The stock loop repeats a batch's loss as if the batch were full. We mended that in any tensor of a full batch's shape, and took the number of samples from the first tensor. The split's loader was kept for as long as the dataset was the same.

**Fix.** Only the loss is mended, which is gathered first. The split's loader says how many samples a batch has. The loader is made anew for another collator or batch size.

The first fix counted them by the labels. A tester of the trainers' fixes found that a detector's, which are a list, then weighed a batch's loss by the objects in its first image. Case: `eval_loss_of_a_detector`.

**Cost.** The ranks of a split model exchange a number as a `ValidationLoader` is made. A sample that a collator drops still counts in its batch's weight, as in the stock Trainer, if the batch's fields differ in length and the loss is not weighed by tokens.

**Tests.** `test_the_trainer_needs_no_row_for_each_sample_in_a_batchs_first_field` and the next five in `test_validation.py`.

## What that broke

Taking the count from the loader broke two things. Found by a tester of that fix, on one rank, on several, and on split models.

- The stock loop got a wrapper of the loader, which `num_examples` did not know. So it multiplied the batches by the training batch size: 48 for a split of 23.
- A collator's rows no longer counted. With one that drops every third sample, `eval_loss` was 157 on one rank and 177 on two, where the mean is 169.

Now `num_examples` knows the wrapper, and a batch counts by its rows if all of its fields have as many.
