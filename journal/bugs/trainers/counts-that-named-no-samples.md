# A count or a length stood for the wrong samples

Found in the review of 0.1.0.

**How it showed.** Under `in_order=False`, a resume missed one batch and repeated another. A `StatefulDataLoader` over a wrapper resumed on other
ranks at the wrong samples. A wrapper that was made in a resumed epoch cut every later one as short.

**Cause.** Batches may overtake each other though the indices are in order. A wrapper hides the dataset's state from the loader, which then saves a
bare count. And `len(dataset)` is what a resume leaves, which some wrappers note once.

**Fix.** None of them holds what the right samples would take, so each raises with its remedy. A wrapper's length is stale if it once equalled the
dataset's, which has grown since, or if a `ConcatDataset`'s parts no longer add up to it.

**Cost.** `load_loader_state` refuses a bare count also where the ranks are the same, since it cannot know that. The loader's own `load_state_dict`
still takes it.

**Tests.** `test_a_count_of_batches_that_may_overtake_each_other_is_refused`, `test_a_bare_count_of_a_wrappers_batches_is_refused`,
`test_a_wrapper_that_keeps_a_resumed_length_raises_in_the_next_epoch`.

**Cases.** `trainers/count_of_unordered_batches_resumes_wrongly`, `trainers/stateful_loader_of_a_wrapper_resumes_wrongly`,
`trainers/wrapper_keeps_the_resumed_length`.
