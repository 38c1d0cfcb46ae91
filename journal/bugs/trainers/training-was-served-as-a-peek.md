# A split model's training was served as a peek

Found by a tester of [the fix for peeks on one rank](a-peek-on-one-rank-of-a-replica.md). Case: `split_model_random_collate`.

**How it showed.** With no loader processes and a random `collate_fn`, the ranks of a replica trained on different batches at each epoch's start, if the trainer read through a wrapper.
And if samples could not be pickled, a `collate_fn` that packs got the first three batches twice. 0.1.0 did both right.

**Cause.** A read counted as training only if the framework's own code asked for the batch. Any other was a peek, which each rank collates itself.
Samples that could not be sent were collated for peeks, and once more for training.

**Fix.** Each framework's module says whose read it is. Under Lightning it is the loop's unless the Trainer's thread is in a hook, whichever thread asks. Under the Trainer it is the loop's within `get_batch_samples`.
If samples cannot be sent, training takes the batches that were collated for peeks, and goes on with the iterator that made them.

**Cost.** Samples that cannot be pickled are then read and collated, for three batches, before the epoch's first hooks run.

**Tests.** In `test_epoch_loader.py`, the three named `test_a_split_models_ranks_get_the_same_random_batches_*`, and `test_a_split_models_collate_fn_gets_each_sample_once_that_cannot_be_pickled`.
