# A position skipped the batches that a wrapper had fetched ahead

Who found it was not recorded.

**How it showed.** Under a CUDA prefetcher, each resume missed a batch. So did a state from before the job's first backward pass, one from just after the empty step that
`torch.distributed.checkpoint` takes, and one of a loop that steps before its backward pass or fetches between the two. A resume after an evaluation on the training loader trained on that epoch again.

**Cause.** [The position at a step](position-counted-batches-handed-out.md) counted every batch that had been handed out by then. Steps alone cannot tell a batch that is held from one that is accumulated.

**Fix.** The loader also counts backward passes. PyTorch has no hook for them, so `torch/_private.py` wraps the function that they all end in.
A batch counts only once work has followed it. With F for a fetch, B for a backward pass and S for a step (`torch/_pace.py`):

| loop | calls | bursts of fetches | held |
|---|---|---|---|
| accumulates | FB FB S FB FB S | 1, 1, 1, 1 | 0 |
| gathers a step's batches | FFBB S FFBB S | 2, 2 | 0 |
| fetches one ahead | FFB S FB S FB S | 2, 1, 1 | 1 |

A wrapper holds as many batches as its first burst is longer than the usual one. Once nothing more comes it hands them over, at the rate of work seen so far. One that goes straight on into the next epoch keeps its count.
The bursts are asked only if batches are [known to be held](batches-passed-over.md).

A thread that fetches ahead has no such order, so `state_dict` raises and names the remedy. It does not if the thread has never been ahead, or if the pass is over and each batch has had the same number of backward passes.

Before the first step, a living optimizer whose weights have not changed shows that the loop will step, unless the weights that the first backward pass reached have changed. A whole pass with no backward pass is an evaluation if it ran under `no_grad` or on the epoch just trained on, and nothing of it waits.

Two other ways were weighed. Comparing the batches between steps fails when a `GradScaler` skips the first ones. Autograd's count of nodes also rises when a loss is scaled after the next fetch.

**Cost.** A call before each backward pass, by way of a private name of PyTorch. Without that name, only steps are seen. A state from before the first backward pass collects garbage once.
Under a thread, an epoch's end [may raise too](a-threads-pass-was-refused.md) if batches had unequal numbers of backward passes.

**Tests.** `test_stop_and_resume.py` now has wrappers, two optimizers, closures, skipped steps, steps inside the backward pass, compiled steps and updates by hand. In `test_epoch_loader.py`:
`test_a_position_leaves_out_a_batch_that_a_wrapper_has_fetched_ahead`, `test_a_position_from_before_the_first_gradient_leaves_out_its_batch`, and those from
`test_every_position_is_exact_under_a_wrapper_that_fetches_ahead` on.

## Still open

**None of this is open now.** [The program now commits its position](../../the-position-is-committed.md), and the loader guesses nothing.

Each pair makes the same calls, and needs opposite answers. The loader gives the right-hand one.

| this | looks like |
|---|---|
| a first step on a copy of a held batch, while `enumerate` keeps that batch | a step on a mix of two gathered batches |
| the steps on a first group that was copied into a list | steps on the last batch, after a filter has dropped the others |
| a wrapper that keeps only numbers, a future or a merger of its batches | a filter, or one that gathers |
| a wrapper that begins to fetch ahead in mid-pass | a loop that passes over a batch there |
| a batch of a group that the loop passes over | one that waits for its turn |
| a loop that calls `next`, passes over its first batch and reads the one before | one that fetches a batch ahead, to see whether it is at the last |
| a step on other data while gradients accumulate | a GAN's, which leaves gradients on the other model that no step will use |
| a wrapper in a loop with no backward pass and no step | a loop with no wrapper |
| the first three batches of a loop with no backward pass, outside `no_grad` and beside an idle optimizer | a state from before the first gradient |

The last pair was right on the left before this fix, and wrong on the right. No rule serves both: `for batch in loader: save(); train(batch)` and `for batch in loader: extract(batch); save()` are the same at their first `save`.
An error there would refuse the first of them. The fix stays, since a miss is worse than a repeat of three batches.

Nor does the place of the `save` settle it. A loop that puts its first batch in a list and saves may be extracting, or gathering for its first step.
Nor does a forward pass since the fetch: a loop that evaluates and saves before its first step has run one too.

Another optimizer's step could be made to wait for any backward pass that reached only other weights. But a model that steps on each batch, beside a probe that accumulates on the same ones, makes the same calls, and the model would then repeat batches.

To raise wherever two readings differ would refuse the right-hand column, which has the commonest loops. And the choice cannot be left to the resume, which must hand out a batch before it sees any work.

A pass with only one or two bursts shows too little of the rate of work, if that varies from batch to batch.
The opposite answers were tried for wrappers, and [put plain loops wrong](batches-passed-over.md). Only following each batch's data through the wrapper's copies could part them. A tensor subclass that did so was tried. It lost the batch in a `copy_` into a buffer and in a trip through numpy, as prefetchers make them,
and `torch.compile` crashed on it.

## A peek on one rank

A peek needs its epoch, and an epoch is released only once every rank has asked. It makes the same call as the first batch of training, which must wait.
The other ranks could ask from a thread, but that would take their present slice from them whenever one rank is merely early. Asking when the loader is made would fetch epoch 0 before each resume.
So it stayed open, until [the other ranks learnt to ask for a peek](../../a-peek-on-one-rank.md). `next_pass_length()` on all ranks asks for the epoch, as our modules for Lightning and the Trainer do.
