# The limits and their proofs

**The problem.** The list of losses and wrong answers had grown to 50 lines, and each patch bred more. Many patches had been guesses at cases that no rule can tell apart.
Their tests demanded the impossible, and so guarded nothing: had the product got worse at such a limit, the test would have failed just the same.

**The choice.** A line stays on the list only if it is of one of two kinds, and we stop patching those.

- A *proven limit* has two histories that give the product the same bytes and messages. It must go on in one, and must not in the other.
- In a *caller's* case, the program or the operator tells the product something false, and the product has no other source.

Each has two tests. One shows the limit, and is expected to fail. The other passes, and pins what does hold right beside it. `tests/test_open_bugs.py` checks that this page names real tests of the right kinds.

**An arbiter was considered:** one writable home for each job, asked before every release. It would close seven of these lines, but only if it is mandatory and never restored.
Every job would then need a shared place, a store's outage would stop epochs, and promise 4 would depend on it. None of those seven arises in plain use, so it was not built.

## Proven limits

| limit | the twin that must go on | shown by | what holds |
|---|---|---|---|
| A master's record and all workers' disks go back together | [A power cut before the later release](what-no-quorum-can-survive.md#a-ledger-and-workers-go-back-together). No disk has a trace of it. | `test_no_epoch_is_released_again_after_everything_was_put_back_together` | `test_a_change_outlives_a_restore_that_spares_one_disk` |
| Every master's record and a worker's disk go back | The same. | `a_worker_that_was_put_back_while_the_ledgers_were_lost_serves_no_earlier_slice` | `no_fault_that_a_job_must_survive_forks_it` |
| Replaced workers reach a master that has lost its record | [Two paused workers that wake](what-no-quorum-can-survive.md#replaced-workers-still-run-and-reach-a-master-with-no-record). | `test_replaced_workers_release_no_epoch_again_with_a_master_that_has_lost_its_record` | `test_replaced_workers_that_wake_are_no_majority_for_a_standby` |
| A frozen command finishes a write as it wakes | [A short pause with no later launch](bugs/launches/a-cut-off-launch-overwrote-checkpoints.md). Its next instruction runs before any of ours, so only the checkpoints' store can fence it. | `test_with_etcd_an_earlier_launch_never_saves_after_its_successor` | `test_a_paused_command_that_is_woken_is_paused_again_at_once` |
| An addition changes epochs that could not be noted | [A job that never reached them](bugs/changes/an-addition-changed-epochs-that-were-not-noted.md). Nothing was written, and no store may stop an epoch. | `test_an_addition_changes_no_epoch_that_read_only_machines_reached_before_a_rollback` | `test_a_checkpoint_of_an_epoch_that_could_not_be_noted_is_refused_after_an_addition` |
| A row of which only the stored hash is known returns in another shard | [Another row of its length](one-test-for-the-same-sample.md#manifests-of-030), as far as any manifest shows. Only reading all such rows would tell. | `test_a_row_that_could_not_be_read_is_known_in_another_shard` | `test_a_row_of_a_manifest_of_0_3_0_stays_down_under_any_key` |
| Files that look equal swap names | [Two files that were only touched](every-manifest-follows-a-takedown.md#limits). The manifest has the same digest. | `test_a_hole_moves_when_files_that_look_equal_swap_names` | `test_the_right_row_is_down_once_files_that_have_swapped_names_look_different` |
| A renamed file that is read in another way is deleted before its takedown | [Another file of its size](every-manifest-follows-a-takedown.md#limits). | `test_a_former_manifest_has_a_hole_for_a_row_whose_renamed_file_was_deleted_first` | `test_a_takedown_warns_of_a_row_whose_file_has_neither_manifests_name` |
| A takedown behind a job's link has its sample in another encoding | [Another sample with that key](a-jobs-places.md#limits), in the next edition of a corpus. Both tests make the same files and calls. To stop there was built, and left such a job [no way on](bugs/changes/another-folders-key-stopped-a-job.md) but to lose an innocent sample. | `test_a_job_heeds_a_takedown_of_its_sample_in_another_encoding_behind_its_link` | `test_another_manifests_key_stops_neither_a_job_nor_its_move` |
| A takedown lies only where a link once led | [A copy that was made with no takedown](a-jobs-places.md#limits), whose former place has been deleted. No file that the job can find differs. | `test_new_machines_heed_a_takedown_where_a_link_led_before_a_stale_copy`, `test_a_job_heeds_a_takedown_at_an_earlier_place_that_is_not_mounted`, `test_a_job_heeds_a_takedown_where_its_link_led_only_while_it_was_down` | `test_takedowns_count_where_a_link_led_though_the_manifest_has_left` |
| An old job with no `home` is given a stale copy | [The same job at its own place, with no takedown](the-place-is-in-the-record.md#limits). Its records never had the place. | `test_an_old_job_with_no_home_keeps_its_takedowns_though_its_masters_folder_is_new` | `test_a_stored_job_that_is_unpacked_elsewhere_opens_by_the_step_that_the_error_names` |
| etcd and every folder are lost within one permit's term | [A job's first launch](one-claim-in-etcd.md#limits), which finds the same empty etcd and folders, and must not wait. | `test_new_machines_wait_for_a_launch_that_etcd_has_just_forgotten` | `test_a_launch_waits_for_the_one_that_its_folders_remember_though_etcd_is_empty` |
| An earlier launch is the first to reach an etcd that was wiped | [The only launch, after the same outage](one-claim-in-etcd.md#limits). | `test_an_earlier_launch_stays_paused_though_it_is_the_first_to_reach_an_empty_etcd` | `test_a_machine_that_cannot_reach_etcd_has_its_permit_from_the_leader_even_after_a_wipe` |
| `run` and its keeper are killed together, and the next launch is elsewhere | [A machine that has lost power](bugs/launches/a-killed-run-left-processes.md). Nothing of ours is left to run there. | `test_what_a_killed_run_and_its_keeper_have_left_does_not_save_after_a_launch_elsewhere` | `test_the_next_launch_kills_what_is_left_after_run_and_its_keeper_were_killed` |
| The command is a daemon's, or another user's | [A client that does the work itself](bugs/launches/a-pause-that-failed-was-claimed.md). For another user's process, the kernel refuses the signal. | `test_a_command_under_another_user_or_a_daemon_never_saves_after_its_successor` | `test_run_claims_no_pause_of_a_process_that_it_may_not_signal` |
| With no etcd, an earlier launch goes on beside one on new machines | [The only launch](what-a-launch-cannot-tell.md#an-earlier-launch-on-other-machines-with-no-etcd). The two share no node and no record. | `test_with_no_etcd_a_launch_stops_once_there_is_a_later_one_on_new_machines` | `test_a_launch_that_is_cut_off_from_etcd_never_saves_after_its_successor` |
| New machines find no files beside the manifest | [A manifest with no removals](bugs/changes/removals-that-no-file-shows.md). | `test_new_machines_miss_no_removal_though_the_files_beside_the_manifest_are_gone` | `test_harmed_change_files_are_refused_and_the_advice_works` |
| Credentials read only the manifest and `made-0` | [Credentials that may not list](a-denial-needs-a-witness.md), beside no change. S3 denies a missing object to those. | `test_credentials_that_read_only_the_manifest_and_its_first_witness_miss_no_drop` | `test_keys_that_may_read_only_the_manifest_miss_no_change` |
| A cache keeps a 404, heeds nothing and gives no age | [The server itself](bugs/changes/a-cache-with-no-age-hid-a-takedown.md), with no takedown. | `test_a_cache_that_heeds_nothing_and_gives_no_age_hides_no_takedown` | `test_a_cache_hides_no_takedown` |
| A job of 0.4.0 misses a takedown | [That release's job with none](bugs/changes/removals-that-no-file-shows.md). It asks for no such file, and cannot be changed. | `a_job_of_0_4_0_trains_on_a_takedown` | `test_no_epoch_is_released_past_a_damaged_takedown` |
| An addition misses what 0.5.0 noted for another order | [Another job's note](bugs/changes/an-addition-rewrote-another-orders-epochs.md). Its name is a hash, and it holds only a number. | `an_addition_misses_the_epochs_that_0_5_0_noted_for_another_order` | `test_an_addition_changes_no_epoch_of_another_order` |
| Damage leaves a sound record of 0.1.0 | [That record, undamaged](bugs/upgrades/damage-in-a-record-of-0-1-0.md). The format had no checksum. | `test_damage_that_leaves_a_sound_record_of_0_1_0_is_not_believed` | `test_a_flipped_bit_in_a_record_of_0_1_0_changes_no_slice` |

## The caller's

| case | what was said | shown by | what holds |
|---|---|---|---|
| `--force` or `--replace` during a partition | [That the other side has stopped](what-no-quorum-can-survive.md#--force-during-a-partition). | `test_replace_during_a_partition_does_not_split_the_job`, `test_force_during_a_partition_does_not_split_the_job` | `test_a_minority_goes_on_only_by_the_command_that_status_gives`, `test_a_launch_that_was_replaced_behind_a_cut_ends_once_that_heals` |
| One side of a forced split serves what the other has dropped | The same. | `the_other_side_of_a_forced_split_hands_over_no_dropped_sample` | `test_removing_a_majority_while_a_standby_is_silent_takes_force` |
| A program's own packer under Accelerate | [That a step used its whole batch](resumes-that-cannot-be-told-apart.md#a-packer-under-accelerate). | `a_packer_under_accelerate_loses_what_it_holds` | `test_a_programs_own_packer_under_accelerate_loses_only_what_it_holds` |
| A tar download that stopped between entries | [That the file is the shard](bugs/corpus/faults-that-only-a-neighbour-shows.md). It is a valid tar. | `test_a_download_that_stopped_within_its_last_record_is_refused`, `test_a_download_that_stopped_before_its_last_caption_is_refused` | `test_a_download_that_stopped_within_its_last_record_shows_only_by_a_count` |
| A tar download that stopped within its last array | [That the file is the shard](bugs/corpus/damaged-shards-lost-samples.md). A whole array may end in zeros. | `test_a_download_that_stopped_within_its_last_array_is_refused` | `test_a_shard_is_held_to_the_checksum_beside_it` |
| A merge in place, into an object of the program's own class | [That a filter has passed the item](bugs/trainers/keys-missed-merged-samples.md). It is the same object, and its contents are not compared. | `test_a_marks_keys_have_a_sample_that_was_merged_in_place_into_any_object` | `test_a_stage_may_merge_into_its_last_item_in_place` |
| Wrong bytes under the right headers, while indexing | That those bytes are the corpus. The first reading defines it. | `test_wrong_bytes_under_the_right_headers_are_not_indexed` | `test_a_shard_is_held_to_the_checksum_beside_it` |
| A fault that no file shows | That these files are the corpus. A right one may have the same. | `test_a_fault_that_no_file_shows_is_refused` | `test_an_index_shows_that_the_last_shard_is_missing` |
| A commit ahead of a buffer | That those batches have reached the weights. | `test_a_resume_misses_no_sample_that_a_commit_passed_over` | `test_a_loop_that_commits_marks_and_names_no_epoch_is_exact_or_raises` |
| A look through a whole resumed pass of marks | [That a merger holds those batches](only-the-loop-gives-samples-up.md), which the next commit covers. | `test_a_look_through_a_whole_resumed_pass_of_marks_skips_no_batch` | `test_a_look_before_the_loop_never_uses_up_a_resumed_rest`, `test_a_commit_does_not_pass_over_an_epoch_that_was_only_looked_at` |
| A first batch with several steps, under Accelerate | [That one step used it up](bugs/trainers/a-first-step-did-not-finish-its-batch.md). | `test_accelerate_resumes_a_first_batch_that_had_one_of_its_two_steps` | `test_a_resume_is_exact_with_its_commit_and_else_exact_or_refused` |
| A shuffled division by hand in a job's only epoch | [That the pass ended early](trainers-open-bugs.md#three-mistakes-that-show-only-at-the-exit). The process fails at its exit. | `test_a_shuffled_division_in_a_jobs_only_epoch_shows_before_the_exit` | `test_a_division_by_hand_raises_in_a_jobs_only_epoch` |
| Sharding by hand in another fraction than one for each rank | [That the pass stops early](catching-a-second-division.md). | `test_sharding_by_hand_in_another_fraction_is_noticed` | `test_a_division_by_hand_raises_in_a_jobs_only_epoch` |
| A last step that waits for a progress bar's total | That a resumed pass is whole. The process fails at its exit. | `test_a_last_step_that_waits_for_a_progress_bars_total_shows_before_the_exit` | `test_a_last_step_that_waits_for_a_progress_bars_total_fails_the_process` |
