# Ordinary wrappers were misjudged at every step

**How it showed.** Found by a tester of the clients; the last three were known issues. Each resume missed or repeated up to three batches:

- under a prefetcher that reshapes its batch, as for a language model, under two in a row that copy, and under one that fetches in groups;
- in a loop that puts a copy in its batch's place, one that holds its next batch itself, and one that keeps the batch before. The last had been right before [batches fetched ahead](batches-fetched-ahead.md) were left out.

**Cause.** A copy was known only by its shape, and was put down to the latest batch. A batch that was gone had been passed over, whoever had dropped it. And one that was in a variable was taken to be in use.
In a first group, the count stood still, and the next burst then seemed to pass over batches.

**Fix.** Three more facts are asked for, in a pass's first two bursts only (`torch/_held.py`).

- Who drops a batch. One that is passed over is dropped by the code that had it at a fetch. If other code drops it, it had been handed on.
- Where a batch is. A wrapper's new tensors, of any shape, are copies of the batch that has just come to it.
- Which variables the loop can have read since the fetch, by its bytecode. It does not work on a batch that it has not read.

The count in a first burst follows the batch in use. Two equal bursts with a step for each batch are groups, even if their copies cannot be seen.
Nothing else follows from a second burst if the first held nothing: a tester of this fix found groups behind a filter taken for held (`test_a_loop_may_step_on_each_of_a_group_that_a_filter_has_thinned`).

Of 1,596 pairings of wrappers, loops and skipped batches, every state was right in 517 before, and is in 1,241. None has more wrong states than it had. With no batch skipped, nearly all that is left is at a process's first step or group.
[What stayed open](batches-fetched-ahead.md#still-open) ended once programs committed their position.

**Cost.** The looks take longer. At worst, in a pass with no work that keeps every batch behind a generator, its first 64 fetches took 1.7 s in place of 0.6.
Weak references to more tensors, and a callback when one goes, until a pass's second backward pass. Python drops an exception that a signal's handler raises within such a callback, as within any finalizer. One more private name of PyTorch, which may be missing.
A loop that joins n batches and takes n steps on all of them is taken to step on one at a time, so a state between those steps repeats some.

**Tests.** In `test_loops.py`, `test_wrappers_may_reshape_follow_each_other_or_fetch_in_groups`, `test_a_wrapper_may_copy_whole_groups`, `test_later_steps_leave_out_what_is_fetched_ahead_if_the_loop_has_only_a_copy`,
`test_a_for_statement_may_train_on_the_batch_before`, `test_a_loop_may_replace_all_of_a_batch_that_was_fetched_ahead`, `test_a_loops_first_step_leaves_out_a_batch_that_it_has_fetched_ahead_itself` and
`test_a_loop_that_calls_next_may_pass_over_its_first_batch_and_keep_the_one_before`.

**Cases.** `prefetchers_that_the_loader_misjudges`.
