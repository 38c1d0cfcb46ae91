# Where the tests of loops went

With [commits](the-position-is-committed.md), the tests of loops became one judge and tables of programs. The old tests compared a state's number with the samples trained so far, and several left out
the states that were known to be wrong. `loop_judge.py` resumes from every distinct state in a new loader, and wants the unbroken run's samples in order: always with commits, and without them unless it is refused.
Old names are those of 64043b3a, without `test_`. The frameworks' tests have an entry of their own.

## Ported

| old | new |
|---|---|
| `test_loops.py`: `LOOPS`, `PIPELINES`, `prefetcher`, `preloader`, and each `a_wrapper_may_…`, `…fetched_ahead…`, `…group…`, `…join_batches…`, `filters_in_a_generator`, `packs_in_a_generator`, `prefetches_into_buffers` | `wrappers.py`, under `a_loop_may_read_through_any_wrapper`; those that span epochs under `marks_run_on_across_epochs` |
| `SKIPS`, `keeps_an_example`, `skips_by_a_helper`, `keeps_all_labels`, each `…pass_over…` and `…passed_over…` of both files | `a_loop_may_pass_over_batches` |
| `WORK`, `is_compiled`, `updates_by_functions`, `extracts_features`; each `…by_hand…`, `…compiled…`, `…no_backward_pass…`, `…scaler…`, `lbfgs_…`, `another_optimizer_…`, `…saved_on_a_thread`, `…writes_to_its_weights…` | `WORK`, now behind a prefetcher and with skips |
| the other `PROGRAMS`; `an_evaluation_may_draw_…`, `a_forward_pass_may_come_…`, `a_batch_that_is_fetched_between_…`, `a_step_before_the_backward_pass_…`, `…read_the_one_before` | `PROGRAMS` |
| each `…before_the_first_step…`, `…first_gradient…`, `…since_the_last_step` | every program saves before the backward pass, before the step and after it |
| each `…from_the_next_epoch…`, `a_step_after_the_last_epoch_…`, `an_epoch_is_not_over_…` | `carries_gradients_unnamed`, `goes_on_while_epochs_are_left`, and every program with `accumulating` |
| each `…counts_epochs_itself…`, `…log_it`, `batches_that_took_no_step_lead_…` | `counts_its_epochs`; the two `owed_batches_…` |
| each `an_epoch_is_over_if_…` | `a_resume_from_an_epochs_end_does_not_repeat_its_number` |
| each `a_resumed_loop_may_…`, `…length…`, `gradients_that_a_resumed_pass_has_left_…`, `a_loop_of_a_fixed_count_…` | `a_resumed_loop_may_find_its_last_batch`, `…is_exact_or_raises`, `a_loop_of_a_fixed_count_raises_…` |
| `test_epoch_loader.py`: `every_position_is_exact_…`, each `a_prefetcher_…` and `…thread…`, `…fetch_a_whole_epoch…` | `wrappers.PREFETCHERS` and `REGROUPERS`; a thread's states are now exact where they were refused |
| each `ranks_…`, `several_ranks_…`, `one_ranks_own_…`, `an_overflow_on_one_rank_…`, `every_rank_of_a_replica_…` | `test_ranks_resume.py`, where all ranks load rank 0's state |
| peeks, pickles, failing batches, refused loaders and states, following the dataset | the same file, with commits |

## Changed, as the contract orders

| old | now |
|---|---|
| each look, warm-up or uncommitted training on a rest of three batches or fewer was told apart by its source | `peek` is exact. Otherwise the next pass raises until an epoch is named, and is then exact |
| owed batches led the pass of a loop that named no epoch | that raises |
| three or four short passes were allowed if they took no step | the third raises |
| a new loader began at epoch 0 for a new optimizer | it raises for any |
| `drop_last` ended an epoch at its last full batch | `consumed=len(dataset)` does |
| a dataset forgot its resumed state after a step | it does after `load_state_dict({})` |
| unequal ranks warned | they raise; the elastic test's 71 samples are divided under `uneven` |
| `check_reads=False` allowed a count of a divided pass | it raises |
| `a_whole_pass_with_no_loader_may_begin_with_the_very_reads_of_a_division` | deleted: it contradicts raising on the division. Four other whole passes are tested |
| an elastic trainer with no group restarted in its own slice unasked; a survivor was to wait for the membership | both raise, and are exact after the remedy |
| `stop_and_resume.py` sometimes named no epoch while it carried gradients | it always names one |

## Thinned or deleted

The old file crossed 8 loops with 8 sets of skips, and with 11 kinds of work. Now every set of skips runs on two wrappers, and every kind of work on one, since the loader can no longer see either.

These tested only the inference, whose absence `importing_and_training_leave_pytorchs_global_hooks_and_autograd_alone` and `only_the_checks_look_at_frames_source_or_the_collector` now hold:

- Source: loops that are broken over lines or long, and ranks that lack the file or have an old one.
- Variables: `exec`, resized arrays, swapped tensors, large variables, odd mappings, tracers and debuggers.
- Weights and autograd: a frozen collector, odd, sharded or copied weights, dry runs, recorded and threaded backward passes, gradients that a thread might free, batches with no tensors, and PyTorch's private names.
