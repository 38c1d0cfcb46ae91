# Lightning, and wrappers that read ahead

Both bugs are open. The first was found by a tester of training loops, and the second by the author of an attempt to fix it. Cases: `lightning_wrapper_reads_at_iter` and `split_model_behind_an_eager_thread`.

## How they show

1. Our data module's loader is wrapped, and the wrapper reads more than three batches as soon as its iterator is made, as `BackgroundGenerator` can. The fit raises that the epoch was set in mid-pass. On a thread it can hang, and a split model's ranks can crash. 0.1.0 ran it. Test: `test_lightning_may_be_given_a_wrapper_that_reads_ahead_as_its_iterator_is_made`.
2. A wrapper that fetches ahead only once a batch is wanted does run. But a resume from mid-epoch misses the batches that it held, and nothing raises. Test: `test_lightnings_checkpoint_leaves_out_what_a_wrapper_has_fetched_ahead`.

## Causes

1. Lightning makes its first iterator as it sets up the data, and names the epoch later. Naming it begins again a pass that has gone beyond a peek. In later epochs the name comes first.
2. If a trainer counts its own steps, `Readers._add_work` puts every batch that has been taken down to the next step.

## What was tried

The loop's `_load_combined_loader_states` is the last call before that first `iter()`. There, each wrapper was replaced for one `iter()` by a stand-in that returns `itertools.chain(wrapper)`. So the wrapper began to read only when a batch was wanted, on every rank alike.

Both cases then passed, and so did a resume from an epoch's end. But the wrapper now met the second bug. It read five batches, the fit stopped after three, and the resume missed two: 186 samples of 202. That trades an error for a wrong answer, so it was taken out.

## Left to try

- Fix the second bug first. At each step, note how many batches Lightning's fetcher has had in this pass, and count no more than those. That is the same on all ranks, also behind a thread. It is right only for a wrapper that passes batches on one for one: behind one that merges or drops them, a resume would repeat some. A length that differs from the loader's would show most of those.
- Then put off `iter()` as above. That cannot help a wrapper with no length, from which Lightning takes a batch as it makes the iterator. For those, give the first iterator no batches, and make another once the epoch has been named.
