# Frameworks commit at their step

## The problem

Under Lightning, the Hugging Face Trainer and Accelerate, 0.2.0 worked out which batches a wrapper held from their identities, frames and lengths.
Seven known issues came of that and of Accelerate's retries, and six of them were silent wrong resumes. The loader now moves only at a commit.
Ordinary programs of these frameworks must not need one, so our modules make it for them. They must also know when they cannot.

## What says that a batch is done

| | commits | has no position |
|---|---|---|
| Lightning | at the optimizer's step, or when `global_step` rises without one. The batch is Lightning's count, looked up in the iterator that it holds | in mid-epoch behind another's wrapper; with `dataloader_iter`; under manual optimization before the first step, or between optimizers |
| Trainer | in `on_optimizer_step`, if the batches trained on are all that our iterator has handed out | in mid-epoch otherwise |
| Accelerate | once all prepared optimizers have stepped under `sync_gradients`: the batch of the last `accelerator.backward` | for good, once two batches have gone by with no backward pass |

A step whose batch is unknown puts the state in doubt, and the next commit lifts that.

## Choices

**When to gather.** Behind a filter, ranks stand at different batches, and one rank writes the checkpoint.
Gathering in the save would hang: the Trainer asks for callbacks' states on rank 0 only, `if accelerator.is_main_process: accelerator.save_state()` is common,
and an exception's checkpoint is one rank's. So we gather at the step, which all ranks take together. That costs one `all_gather_object` for each step,
and only behind a stage that may drop or merge, or if the program commits marks. The cost was not measured. The Lightning and Accelerate tests on two ranks save on one only.

**One rank loses count, and another saves.** If rank 1 passes over a batch with no commit, rank 0's count is false for it, and rank 0 has seen nothing odd.
A collective at every step would tax all ordinary programs. A file for each rank needs every rank to save, on one file system.
So the rank sets a flag in the process group's store before the gradients are exchanged, and the rank that saves looks it up.

**Whether a program's commit turns ours off.** It does not. A module may call `commit_current` only for the batches on which one optimizer rests,
and would then be left with a stale position. Only `ahead=True` or a mark does, since those say that our batch in hand is not the program's. Each step then leaves the state in doubt until the program commits.

**Several loaders under Accelerate.** `load_state` needs as many registered objects as the checkpoint has files. 0.2.0 looked for `find_executable_batch_size` on the stack, to drop failed tries.
Now one object holds a slot for each name. For an earlier checkpoint it is registered once for each loader's file, and each job takes its last state.

**Lightning's count of batches.** It is `whole - rest`, unless a stage regroups batches. Then the checkpoint holds the count at the last commit.

## What failed

- The first version took a closed iterator at its last batch for one that had run out. An exception closes it too, so an ordinary Accelerate checkpoint was refused. Seed 3 of `test_stop_and_resume.py` found it.
- A program's `commit(1)` after our commit of the same batch looked like a second iterator, and raised `EpochRepeated`.
- A module that steps before its backward pass lost the previous epoch's last mark, and trained on that batch twice.
- A resumed rest of only batches that raise had no commit, so the next pass was refused.
- The modules were meant to shrink below 1,000 lines. They grew from 1,280 to about 1,870. Keeping each framework's own counts true did not get shorter,
  and the steps that one shared inference had followed are now followed for each framework.

## What remains

Preparing an optimizer under Accelerate is taken to say that it changes the weights. A loop that never steps it is refused from its second batch on.
At its first it can look like an ordinary loop before its first step, so [a checksum of the weights](loops-that-could-mean-two-things.md) tells them apart.

A step is taken to cover the batch in hand. A module that keeps its batch for a later step must commit with `ahead=True`.
DeepSpeed's step inside `backward` follows its source in Accelerate, and has not been run.

## Earlier checkpoints

Once, outside the suite, the Python packages of both releases ran programs from the tables, and this version resumed from each checkpoint.
All 184 of 0.2.0 from twelve programs were exact, and all 86 of 0.1.0 from five. Two kinds were not exact, and are not counted there, since the state is loaded as it was saved:
0.1.0's from the middle of an accumulation, and 0.2.0's from the Trainer behind a prefetcher that copies.

## From the old tests to the new

All were in `test_epoch_loader.py`, unless named. A table's row is resumed from every save point, and the samples that reached the weights must match in order.
With its commit no resume may be refused. Without, each is exact or raises `PositionUnknown`. The rows have 7 batches to an epoch, where most old tests had 13 and tried a few steps.

**Moved under their names** to `test_lightning.py`, `test_transformers.py`, `test_accelerate.py` and `test_split_models.py`: all that are not in the table below. Of those, these changed:

- `test_lightning_resumes_gradients_that_wait_for_the_next_epoch`: "wrapped" uses `through`, and "no steps" calls `commit_current`.
- `test_lightning_may_be_given_an_epoch_loader`: as before if the module commits. If not, a checkpoint from a batch's end may be refused.
- `test_accelerate_saves_one_position_after_a_retry_with_another_loader`: its loop has no optimizer, so it calls `set_epoch` and `end_epoch`.
- `stop_and_resume.py`: the manual module calls `commit(0)`. Under Accelerate a new loader is set to epoch 0, and all of a short rest is looked at with `peek`.

| old test | now |
|---|---|
| `lightnings_checkpoint_leaves_out_what_a_wrapper_has_fetched_ahead` | `test_lightning_resumes.py`: "fetches ahead", "fetches copies ahead", "reads as its iterator is made", "a thread", and those with no length |
| `lightning_follows_a_threads_copies_only_by_the_wrappers_length` | "a thread", "a thread, no length". The save warns, where it raised |
| `lightnings_checkpoint_counts_what_a_wrapper_has_merged_or_passed_over`, `..._that_copies_may_pass_over_its_first_batch` | "merges, no length", "drops its first", "drops its second and last" |
| `lightning_goes_on_to_the_next_epoch_behind_a_wrapper_with_no_sampler` | "fetches ahead, no sampler", "no sampler or length" |
| `lightning_trains_on_all_batches_behind_a_wrapper_that_merges_them`, `..._may_merge_batches_that_it_has_fetched_ahead` | "merges, accumulating, no sampler", "merges what it has fetched ahead" |
| `..._that_merges_may_give_the_loaders_length`, `..._resumes_from_its_first_batch` | "merges, with the loader's length" |
| `..._may_end_each_epoch_early`, `..._may_resume_with_another_batch_size` | "ends early", "ends early, another batch size" |
| `lightning_keeps_waiting_gradients_batches_behind_a_wrapper`, `..._that_ends_early`, `..._may_fetch_ahead_of_waiting_gradients` | the three rows "gradients wait behind" |
| `..._may_read_ahead_as_soon_as_it_is_made` | "reads as it is made" |
| `a_lightning_module_may_fetch_ahead_from_its_dataloader_iter` | "dataloader_iter" |
| `lightning_resumes_a_module_that_has_no_optimizer` | "no optimizer" |
| `lightning_follows_updates_by_hand_beside_an_optimizer`, `lightning_resumes_however_seldom_...` | "by_hand" and "clearing_late" at 1, 3 and 9; "manual, at every batch", "gradients wait", "gradients wait a whole epoch" |
| both `lightning_takes_no_norm_for_an_update_...` | "scales a norm" |
| `lightning_may_accumulate_by_hand_through_a_whole_epoch` | "gradients wait a whole epoch", also under `limit_train_batches` |
| both `a_trainers_checkpoint_leaves_out_...` | `test_transformers.py`: the four rows "fetches ahead" |
| `accelerates_position_is_exact_under_a_wrapper_that_fetches_ahead` | `test_accelerate.py`: "1 ahead", "3 ahead", "reads as it is made", "plain", "accumulating" |
| `a_position_follows_updates_by_hand_beside_a_prepared_optimizer` | "by hand, own backward, keeps gradients" |
| `test_loops.py`'s `accelerate_may_pass_over_batches` | both rows "passes over batches" |
| Accelerate's case of `a_loop_may_pass_over_batches_that_raise` | both rows "batches that raise" |
| its case of `a_loop_that_counts_epochs_itself_resumes_after_...` | `test_gradients_may_wait_for_a_step_in_the_next_epoch`. A loop that neither asks for the epoch nor names it is refused |
| both `accelerate_loads_an_earlier_versions_...` | `test_an_earlier_versions_checkpoint_has_a_state_for_each_try` |
| both `accelerate_keeps_the_position_of_...` | `test_loaders_of_one_job_keep_their_positions_only_under_names` |
| `test_ray.py`'s `train_workers_get_the_source_of_the_drivers_script` | deleted, since no source is read |
