# Open bugs

[The known issues](../README.md#known-issues) say when each strikes and how to avoid it. Most are what a fix left over, and that fix's entry tells the rest.
This page leads from a case or test to its cause. Bugs whose own entry names their case or test are not repeated.

## Trainers

| case or test | cause |
|---|---|
| `trainers/blind_second_pass_of_a_short_epoch` | If processes read a whole epoch ahead, [a peek and a pass make the same calls](bug-checks-guessed-from-one-rank.md). |
| `test_a_division_by_hand_raises_in_a_jobs_only_epoch` | There is no next `set_epoch`, and [the dataset gets no call when a sampler runs out](bug-checks-guessed-from-one-rank.md). |
| `test_a_position_from_before_the_first_gradient_leaves_out_its_batch` | Until then [nothing tells a loop that will step from one that never does](bug-position-counted-batches-handed-out.md). |
| `test_one_rank_may_peek_before_the_others_have_come_to_the_epoch` | A peek needs the epoch, which is released only once all ranks have asked for it. |
| `test_a_position_leaves_out_a_batch_that_a_wrapper_has_fetched_ahead` | It [looks like a first step on two batches](bug-position-at-its-edges.md). |
| `test_a_position_follows_updates_by_hand_beside_a_prepared_optimizer` | It [looks like a long accumulation](bug-position-at-its-edges.md). |
| `test_a_loop_that_counts_epochs_itself_may_log_the_next_epoch_on_all_ranks` | Reading `next_epoch` on all ranks [is taken for starting there](bug-a-resume-cost-an-epoch.md). |
| `test_a_peek_at_all_that_a_resume_left_does_not_use_it_up` | It [looks like a short rest whose batches the loop skips](bug-position-at-its-edges.md). |
| `test_a_sampler_with_no_length_and_a_seed_for_each_rank_may_stop_half_way`, `test_an_iterable_with_a_seed_for_each_rank_may_end_half_way` | A division with a seed for each rank reads the same, and that must raise. |
| `trainers/unequal_ranks_repeat_many_samples` | Machines get equal slices whatever their ranks, and all ranks must take the same number of steps. |

## Masters, security and launches

| case or test | cause |
|---|---|
| `masters/lost_worker_takes_an_operator` | A worker that has just started cannot vouch for the past, since [its disk may be an old one](bug-quorums-that-had-forgotten.md). |
| `masters/everything_put_back_together` | The master sees just what it would after a power cut before that release, from which it must go on by itself. No fix is possible. |
| `a_forced_removal_does_not_split_a_job_whose_other_side_runs` | No master can tell a side that is cut off from a dead one, which is why [it takes `--force`](bug-removing-a-majority.md). |
| `a_wiped_first_master_and_first_members_do_not_begin_the_job_again` | They are [message for message a new job](bug-quorums-that-had-forgotten.md) whose standby is not running. |
| `a_new_job_does_not_resume_a_leftover_that_began_with_the_same_workers` | It [cannot be told from a job that has lost its other disks](bug-records-of-other-runs.md). |
| `test_a_release_that_no_worker_could_save_outlives_the_masters_record` | [A release that cannot be saved is served anyway](bug-releases-forgotten-in-a-crash.md), since a full disk may get room only once trainers move on. |
| `a_blank_standby_that_only_a_liar_has_come_to_believes_no_forgery` | Disks of 0.1.0 must resume, so [a blank master believes an unsealed copy](bug-forged-records.md) until its first election. |
| `test_with_no_etcd_a_launch_stops_once_there_is_a_later_one_that_cannot_know_of_it` | The later one [sees just what it would if there were no other](bug-an-earlier-launch-went-on.md). |

## A worker, its disk and the corpus

| case or test | cause |
|---|---|
| `test_a_shard_whose_long_record_starts_like_damage_is_read` | [A damaged shard has the same bytes](bug-damaged-shards-lost-samples.md). |

## Bytes

| case or test | cause |
|---|---|
| `shuffle/first_epoch` | Disks start empty, so every byte must cross the link once. No fix is possible. |
| `shuffle/samples_of_several_slices` | A sample that the disks have no room to keep [must cross the link when it changes owner](bug-heavy-tails-over-half.md). |
| `shuffle/rows_below_their_labels` | [Ids, keys and framing](bug-tiny-rows-over-half.md) outweigh the rows. |
| `shuffle/kept_spare_above_the_disk` | [The spare fixes the slices](bug-a-spare-above-the-disk.md), so a job that has begun cannot take a smaller one. |
| `shuffle/structured_over_half` | It is [the published scheme](the-structured-cover.md), and its layout is dealt afresh every 1,024 epochs. |

## Suspected, and still without a test

- A loop that reads `next_epoch` on one rank and broadcasts it [may run one epoch too many](bug-a-resume-cost-an-epoch.md) after a resume whose last batches took no step.
- A Parquet file that lies alike in its footer, a page's header and a delta run can probably reserve gigabytes.
