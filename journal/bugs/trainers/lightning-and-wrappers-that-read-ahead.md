# Lightning, and wrappers that read ahead

The first bug was found by a tester of training loops, and the others by the authors of its fixes. Cases: `lightning_wrapper_reads_at_iter` and `split_model_behind_an_eager_thread`.

## How they showed

1. Our data module's loader was wrapped, and the wrapper read more than three batches as soon as its iterator was made, as `BackgroundGenerator` can. The fit raised that the epoch was set in mid-pass. On a thread it could hang, and a split model's ranks could crash. 0.1.0 ran it.
2. A wrapper that fetched ahead only once a batch was wanted did run. But a resume from mid-epoch missed the batches that it held, and nothing raised.
3. A wrapper with no length ended the fit with a `TypeError`. 0.1.0 ran it.

## Causes

1. Lightning makes two iterators as it sets up the data, one only to see that it can, and names the epoch later. Naming it begins again a pass that has gone beyond a peek. In later epochs the name comes first.
2. If a trainer counted its own steps, every batch that had been taken was put down to the next step.
3. To ask whether Lightning's `CombinedLoader` was there took its length.

## Fixes

They had to come together: to mend only the first traded an error for the second.

1. Lightning's check makes no iterator of our data module's loaders, and its other one is of a stand-in. The wrapper's own is made as the epoch's loop starts.
2. `Lead` is told of each batch that the wrapper takes, and each that Lightning gets. A step counts the batches up to the one that Lightning has:
   - If that is the very object which the loader gave, its number is known.
   - Else, if the wrapper has the loader's length, it hands over one for one. On the loop's thread it holds no more than it did at first, and has passed over any others.
   - Else, if it has no length, it holds as many as it took for its first batch beyond those for its second. Lightning then fetches one ahead itself, which is left out too.
   - Behind a thread those counts depend on timing. With neither the object nor the length, a checkpoint in mid-epoch raises.

So no answer depends on a rank's timing. With no wrapper, none of this runs.

**Cost.** A wrapper no longer fills up during the hooks before the first batch. We rely on three more private names of Lightning's.
A wrapper that passes over a pass's first batch and copies the others now has one batch repeated by a resume, as below. That is rarer than one which copies what it has fetched ahead, as to a GPU.

**Tests.** `test_lightning_may_be_given_a_wrapper_that_reads_ahead_as_its_iterator_is_made` and the next three in `test_epoch_loader.py`.

## Wrappers that hide the sampler, or merge batches

Found by the author of those fixes, in a sweep of wrappers. 0.1.0 ran both rightly, if there was no resume.

**How they showed.** Behind a wrapper with no `sampler`, as most have none, the second epoch raised `EpochRepeated`. Behind one that had it and merged batches in pairs, half of each epoch was missed, and nothing raised.

**Causes.** Lightning names an epoch only to a sampler. And its count of the wrapper's batches was taken for `limit_train_batches`, which ends our pass.

**Fixes.** If nobody has named the epoch as its loop starts, and the loader has been through the one before, it goes on by itself. A program that names epochs itself is left alone.
Behind a wrapper of another length our pass is whole. A resume scales Lightning's count if that was below ours, and keeps ours if the wrapper only stops early.

**Cost.** None.

**Tests.** `test_lightning_goes_on_to_the_next_epoch_behind_a_wrapper_with_no_sampler` and the next four.

## What those fixes broke

Found by a tester of the trainers' fixes. Case: `diff_lightning`.

**A wrapper that merges pairs, and gives the loader's length,** passed for one that holds a batch, so each resume from mid-epoch repeated one. Now it holds none for as long as it has taken the same number for each of two or more batches. One that fetches ahead and passes over just as many each time is taken for it, and misses what it holds, as before the fixes. Test: `test_under_lightning_a_wrapper_that_merges_may_give_the_loaders_length`.
The repeat remains at a pass's first batch, where a prefetcher has made the same calls, and after a merge of another size, such as a short last one. We keep the fix, since prefetchers are far commoner, and they missed samples.

**A thread that hands over copies, behind another length than the loader's,** is refused a checkpoint in mid-epoch, also one after `max_steps` that is never resumed. That cost stays: a resume from it was wrong.

**A wrapper that ends each epoch early,** under a module that steps by hand and leaves gradients at an epoch's end, resumed with the whole rest of that epoch in place of most of the next. Case: `cut_wrapper_by_hand`. Now the batches that lead a pass end at the wrapper's length, if they begin within it. Behind one that merges, a step in the epoch's second half lies beyond. Test: `test_lightning_keeps_waiting_gradients_batches_behind_a_wrapper_that_ends_early`.
A checkpoint does not say which kind of wrapper it had. So a resume with another batch size may read on past the early end, with no sample repeated or missed.
It also reads past the end if such a wrapper fetches ahead as well, under a module that steps by hand, and then samples are missed too, as some were before these fixes. No fix was tried for either. `test_under_lightning_a_wrapper_that_ends_early_may_fetch_ahead_of_waiting_gradients` and the next showed them, until commits replaced the guesses.

## The Hugging Face Trainer

Behind a wrapper the loader follows the steps itself, as in any loop, and was right. But a subclass of `EpochLoader` whose `__iter__` fetched ahead has the second bug, which stayed open until then too. Its test was `test_a_trainers_checkpoint_leaves_out_what_a_subclass_has_fetched_ahead`.

We had `get_batch_samples` tell a `Lead` of such a loader's batches, which passed that test. A tester of the trainers' fixes then found two subclasses that had been right, and now repeated batches: one merged pairs and kept the inherited `__len__`, and one copied its batches and passed over the first. Up to their first batch they make the same calls as one that fetches ahead. None of the three is commoner, so the fix was undone. Case: `diff_hf`.

That case also shows, with or without the fix, that a resume reads on past the end of a subclass which ends each epoch early. No fix for that has been tried.

## What stayed open then

**None of this is open now.** [The program now commits its position](../../the-position-is-committed.md), and the loader guesses nothing.

- A wrapper takes two batches and yields a new object, and then one for each. It may hold the second, and then a resume must begin with that. Or it has dropped the first, and then a resume must not. The calls are the same, and we err towards a repeat. On a thread the same goes for any batch that is dropped.
- A wrapper of another length takes four batches and yields a new object. It may have merged all four, or two and hold two. Its later batches need not be as large as its first. All count, as before, and so does a batch of which a wrapper has yielded only a part.
  We tried to raise at a checkpoint in mid-epoch behind a wrapper of another length. That also refused one that only merges pairs, which resumes exactly, and failed `test_lightning_trains_on_all_batches_behind_a_wrapper_that_merges_them`.
- A wrapper that reads before its `__iter__`, as in its constructor, has taken batches before `Lead` follows any. To take its pass over would work on the loop's thread. On another, each rank's timing would decide whether a batch is recognized, and so whether the checkpoint raises. That has not been tried. Such a wrapper serves one epoch only.
  We tried to raise at a checkpoint in mid-epoch if an iterator was open before the pass. That also refused a wrapper which only peeks in its constructor. To raise only if that iterator had read on missed the bug's own test, and refused a wrapper that takes its first batch early and then holds none. Both of those resume exactly.
- A step that takes two batches from its `dataloader_iter`, or from the Trainer's iterator, may train on both, as for a GAN's two halves, or keep the second. Both count. To judge it as in a plain loop, by its variables and its graph, has not been tried.
  We tried to raise at a checkpoint in mid-epoch if Lightning's steps had taken more than one batch each. That also refused a step whose loss is the sum over two batches, which resumes exactly.
