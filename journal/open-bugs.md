# Open bugs

[The known issues](../docs/known-issues.md) say when each strikes and how to avoid it. Most are what a fix left over, and that fix's entry tells the rest.
This page leads from each test in [the list](../tests/bugs/open.txt) to its cause.

## Trainers

| test | cause |
|---|---|
| `test_one_rank_may_peek_before_the_others_have_come_to_the_epoch` | A peek needs the epoch, which is released only once all ranks have asked for it, and [it makes the same call as training](bug-batches-fetched-ahead.md#a-peek-on-one-rank). |
| `test_a_first_step_leaves_out_what_is_fetched_ahead_if_the_loop_has_only_a_copy`, `test_a_state_may_lie_within_the_first_group_that_a_wrapper_has_copied`, `test_a_loop_with_no_backward_pass_and_no_step_may_fetch_ahead` | [Other loops make the same calls](bug-batches-fetched-ahead.md#still-open), and need the opposite answer. |
| `test_a_wrapper_may_hold_a_batch_as_plain_numbers`, `test_a_wrapper_may_begin_to_fetch_ahead_in_mid_pass`, `test_a_loop_may_pass_over_batches_beside_a_wrapper_that_fetches_in_groups` | They [look like a filter, or like a loop that gathers](bug-batches-fetched-ahead.md#still-open). |
| `test_another_optimizer_may_step_on_other_data_while_gradients_accumulate` | It [looks like the second optimizer of a GAN](bug-batches-fetched-ahead.md#still-open). |
| `test_a_loop_that_calls_next_may_pass_over_its_first_batch_and_read_the_one_before` | It [looks like a loop that fetches ahead](bug-batches-fetched-ahead.md#still-open), which is commoner and would miss a batch. |
| `test_a_loop_with_no_backward_pass_counts_its_first_batches_beside_an_idle_optimizer` | It [looks like a state from before the first gradient](bug-batches-fetched-ahead.md#still-open), which would miss a batch. |
| `test_a_loop_may_compute_its_start_from_the_next_epoch` | The loader [does not know which epoch is the last](bug-a-resume-cost-an-epoch.md). |
| `test_a_resumed_loop_may_find_its_last_batch_by_the_loaders_length`, `test_a_loop_of_a_fixed_count_gets_the_batches_that_waited_for_a_step` | A loop that counts on from its checkpoint [makes the same calls](bug-a-last-step-never-came.md#no-plain-rule-serves-both), and needs a whole epoch's length. To tell them by the source made replicas part. |
| `test_ranks_that_are_placed_by_hand_get_equal_passes_though_one_lacks_the_source` | Such a dataset [may make no collective call](bug-ranks-without-the-source.md#still-open). An exchange hung a right program, and to go by no source missed a batch. |
| `test_a_new_loader_for_each_stage_does_not_begin_the_shuffles_again_in_silence` | It [looks like a program that means to begin again](bug-every-new-dataset-began-at-epoch-0.md#still-open). To raise and to go on each broke such a program. |
| `test_under_lightning_a_wrapper_that_copies_may_pass_over_its_first_batch`, `test_under_lightning_a_wrapper_may_merge_batches_that_it_has_fetched_ahead` | [Other wrappers make the same calls](bug-lightning-and-wrappers-that-read-ahead.md#still-open), and need another answer. An error for those that merge refused a right one. |
| `test_under_lightning_a_wrapper_that_merges_resumes_from_its_first_batch` | A regression of the fix for prefetchers, which [make the same calls until their second batch](bug-lightning-and-wrappers-that-read-ahead.md#what-those-fixes-broke). Mended for later batches. |
| `test_under_lightning_a_wrapper_that_ends_early_may_fetch_ahead_of_waiting_gradients`, `test_under_lightning_a_wrapper_that_ends_early_may_resume_with_another_batch_size` | Regressions: it [is taken for a wrapper that merges batches](bug-lightning-and-wrappers-that-read-ahead.md#what-those-fixes-broke). No fix has been tried for these two. |
| `test_under_lightning_a_wrapper_may_read_ahead_as_soon_as_it_is_made` | Its first batches are [taken before anything follows them](bug-lightning-and-wrappers-that-read-ahead.md#still-open). An error refused right wrappers too. |
| `test_a_lightning_module_may_fetch_ahead_from_its_dataloader_iter` | It [looks like a step that trains on two batches](bug-lightning-and-wrappers-that-read-ahead.md#still-open), which an error refused too. |
| `test_a_trainers_checkpoint_leaves_out_what_a_subclass_has_fetched_ahead` | A fix [made other subclasses repeat batches](bug-lightning-and-wrappers-that-read-ahead.md#the-hugging-face-trainer), and was undone. |
| `test_lightning_may_validate_on_the_training_loader` | [An evaluation would move the position](bug-lightning-evaluated-on-the-training-loader.md#still-open). To let it run made a resume miss the rest of an epoch, so it raises. |
| `test_accelerate_saves_one_position_after_a_retry_by_hand` | It [looks like a program that goes on with both loaders](bug-accelerate-could-not-load-after-a-retry.md#still-open). |
| `test_a_loop_that_keeps_labels_may_pass_over_an_early_batch_behind_a_prefetcher`, `test_a_prefetcher_may_look_for_the_end_as_soon_as_it_has_the_last_batch`, `test_one_ranks_own_backward_pass_leaves_its_state_alone_behind_a_prefetcher` | [Other loops make the same calls](bug-a-batch-passed-over-at-a-prefetchers-end.md#still-open), and need another answer. |
| `test_a_prefetcher_that_copies_may_read_from_another` | It [looks like one prefetcher behind a filter](bug-a-batch-passed-over-at-a-prefetchers-end.md#still-open), which a fix made miss a batch. |
| `test_a_prefetcher_may_read_from_a_filter_that_drops_the_second_batch` | The search for held batches [stops at one that is gone](bug-a-batch-passed-over-at-a-prefetchers-end.md#still-open). A wider one mends it, but has not been shown to be safe. |
| `test_lightning_takes_no_norm_for_an_update_before_a_jobs_first_step` | It [looks like an update by hand](bug-lightning-took-no-step.md#a-norm-passed-for-an-update). |
| `test_an_epoch_is_over_if_each_next_one_begins_by_dropping_its_gradients` | At the checkpoint it [looks like a loop that carries them on](bug-a-finished-epoch-ran-again.md#still-open). |
| `test_an_epoch_is_over_if_the_scalers_of_several_ranks_skip_its_last_step`, `test_an_epoch_is_over_if_a_scaler_skips_the_last_step_of_a_loop_that_accumulates` | A skipped step calls no hook, and [looks like gradients that wait](bug-a-finished-epoch-ran-again.md#still-open). |
| `test_a_loop_may_read_by_hand_what_drop_last_has_left_after_a_resume`, `test_a_loop_from_the_saved_epoch_may_make_a_loader_that_shuffles_under_drop_last` | Regressions: up to the checkpoint they [make the same calls as a loop whose epoch is over](bug-drop-last-never-ended-an-epoch.md#still-open), which is commoner. |
| `test_a_survivor_with_no_process_group_may_resume_before_the_membership_changes` | It [looks like one of several trainers with no process group](bug-a-lone-survivor-kept-its-old-slice.md#still-open), which needs its old slice. |
| `test_a_lone_member_validates_on_its_part_while_a_removed_one_reads_on`, `test_a_lone_members_trainer_restarts_in_its_own_slice_while_a_removed_one_reads_on`, `test_one_of_a_lone_members_ranks_may_restart_by_itself`, `test_a_lone_members_second_dataset_leaves_the_first_its_slice` | Regressions: a job's only member [is taken for its only reader](bug-a-lone-survivor-kept-its-old-slice.md#what-the-fix-broke). The bug that this fixed was worse. |
| `test_an_epoch_is_over_if_several_ranks_drop_its_last_gradients` | To go by each rank's own gradients [made their states differ](bug-a-finished-epoch-ran-again.md#still-open). |
| `test_several_ranks_get_a_state_after_a_threads_pass_of_which_a_batch_was_passed_over` | What shows the pass's end [depends on each thread's timing](bug-a-threads-pass-was-refused.md#still-open). |
| `test_a_state_is_given_after_a_threads_pass_of_copies_in_futures` | The counts are [those of a loop whose thread still holds a batch](bug-a-threads-pass-was-refused.md#still-open), and nothing else shows. |
| `test_a_state_leaves_out_the_last_batches_of_a_thread_that_a_second_wrapper_holds`, `test_a_state_leaves_out_a_threads_last_batch_until_the_loop_has_trained_on_it` | An empty queue [looks like a pass that the loop has finished](bug-a-threads-pass-was-refused.md#still-open). |
| `test_a_state_has_all_that_was_stepped_on_after_the_pass_of_a_thread_that_fell_behind` | Its lead is guessed, and [the counts may only lower the guess](bug-gradients-waited-behind-a-thread.md#still-open). |
| `test_a_look_of_unknown_length_may_precede_a_loop_that_counts_its_epochs`, `test_a_short_rest_may_be_trained_on_before_the_loop_by_one_that_can_stop` | [Neither the calls nor the source](bug-peeks-and-short-rests.md#still-open) tell a warm-up from training. |
| `test_a_division_with_no_loader_raises_in_a_jobs_only_epoch` | With no loader, [the dataset cannot see a pass end](bug-checks-guessed-from-one-rank.md). No fix is possible. |
| `test_an_iterable_with_a_seed_for_each_rank_may_end_half_way`, `test_a_loop_with_no_loader_and_a_seed_for_each_rank_may_stop_half_way` | A division with a seed for each rank [reads the same](bug-checks-guessed-from-one-rank.md), and that must raise. No fix is possible. |
| `test_unequal_numbers_of_ranks_repeat_at_most_one_sample_each` | [Equal slices and equal steps leave no other way](bug-unequal-ranks.md). |

## Masters, security and launches

| test | cause |
|---|---|
| `test_a_lost_worker_is_evicted_after_the_others_have_restarted` | A worker that has just started cannot vouch for the past, since [its disk may be an old one](bug-quorums-that-had-forgotten.md). |
| `test_workers_that_were_removed_while_down_do_not_vouch_for_a_head_that_is_back_on_an_old_disk` | It [looks like a power cut after which one machine stays down](bug-a-restored-head-served-the-past.md#still-open), when released slices must be served. |
| `test_no_epoch_is_released_again_after_everything_was_put_back_together` | The master sees just what it would after a power cut before that release, from which it must go on by itself. No fix is possible. |
| `test_a_former_leader_gives_no_slice_of_earlier_members_once_the_job_has_stopped` | [Nobody is left to say](bug-slice-of-a-former-leader.md) that it was replaced. |
| `a_forced_removal_does_not_split_a_job_whose_other_side_runs` | No master can tell a side that is cut off from a dead one, which is why [it takes `--force`](bug-removing-a-majority.md). |
| `a_majority_of_replaced_processes_does_not_elect_a_standby_that_has_lost_its_record` | [Nothing on that side remembers](bug-a-majority-of-replaced-workers.md) that they were replaced. No fix is possible. |
| `a_wiped_first_master_and_first_members_do_not_begin_the_job_again` | They are [message for message a new job](bug-quorums-that-had-forgotten.md) whose standby is not running. |
| `a_new_job_begins_without_its_standby_once_an_earlier_job_at_its_addresses_is_stopped` | Its master [cannot be told from a replacement that has guessed at its job](bug-a-standby-began-another-job.md), whose other master has fallen silent. |
| `a_new_jobs_nodes_stay_with_its_master_though_an_earlier_job_runs_at_their_other_address` | A few workers whose names that job misses [cannot be told from its own, wiped](bug-a-new-jobs-workers-served-an-old-one.md), which must go back to it. |
| `the_few_that_a_confirmed_removal_has_left_go_on_under_a_master_that_has_lost_its_record` | [Only the leader's record says that a quorum has saved the removal](bug-removing-a-majority.md#the-leader-lost-its-record). To let the few vouch for it released an epoch twice. |
| `an_empty_disk_counts_beside_one_of_the_few_that_has_the_removal` | A regression: [an empty disk no longer counts](bug-removing-a-majority.md#the-few-forgot-that-the-rest-were-added-back), which had let an epoch be released twice. A mend was left out as too little tested. |
| `a_new_job_does_not_resume_one_that_has_left_half_of_its_folders` | It [cannot be told from a job that has lost its master's machine in a power cut](bug-records-of-other-runs.md). |
| `a_new_job_does_not_resume_one_whose_worker_was_left_running` | It [cannot be told from a job that has shrunk and lost its master](bug-records-of-other-runs.md). |
| `test_a_release_that_no_worker_could_save_outlives_the_masters_record` | [A release that cannot be saved is served anyway](bug-releases-forgotten-in-a-crash.md), since a full disk may get room only once trainers move on. |
| `test_a_worker_on_a_disk_from_just_before_the_rest_were_added_back_elects_no_former_leader`, `test_all_voters_elect_no_former_leader_if_those_that_saw_one_added_back_are_wiped` | The former leader [sees just what it would after a power cut](bug-removing-a-majority.md#the-few-forgot-that-the-rest-were-added-back) in a job that has only shrunk, which must go on by itself. |
| `test_a_master_that_waits_for_its_corpus_does_not_hold_up_another_after_a_power_cut` | Restarted workers need every master's answer, and it [gives none until it has a manifest](bug-a-master-with-no-manifest-exited-on-a-changed-file.md). No fix has been tried. |
| `nodes_leave_a_first_master_that_has_guessed_for_a_later_one_that_awaits_them` | The other [cannot be told from an earlier job's standby](bug-a-standby-began-another-job.md), which a new job's workers must not join. |
| `test_a_blank_master_takes_the_scheme_from_half_of_the_workers` | [One leftover folder of two would choose a new job's shuffle](bug-a-manifest-of-another-day.md). No fix is possible. |
| `test_a_blank_master_with_a_damaged_manifest_takes_over_beside_a_changed_file` | [The damage is reported in place of the change](bug-a-blank-master-was-taken-for-a-typo.md#still-open). No fix has been tried. |
| `test_a_joiner_that_is_the_only_member_redoes_no_epoch_unless_it_names_the_membership` | A joiner's plain request for the current epoch waits for a redo, and only the earlier members hold that back. With none left, the other answer is to wait until the timeout, so it has not been changed. |
| `test_a_standby_takes_over_from_a_leader_that_reaches_etcd_but_that_no_node_reaches` | Workers that call only the standby [may be processes that were replaced](bug-a-leader-out-of-reach-kept-its-lease.md). A fix was undone for that. |
| `test_masters_put_their_record_over_that_of_an_earlier_job_which_a_snapshot_brings_back` | It [looks like the next run in an emptied etcd](bug-a-snapshot-from-before-the-job.md), which a standby that was left over must not overwrite. A fix was undone for that. |
| `wiped_first_members_leave_a_master_that_has_guessed_for_the_one_that_leads_their_job` | They [cannot be told from a new job's workers](bug-a-new-jobs-workers-served-an-old-one.md) whose names an earlier job misses. |
| `no_holder_of_the_key_takes_the_name_of_a_worker_that_stays_down`, `no_holder_of_the_key_elects_a_standby_in_the_name_of_a_worker_that_is_elsewhere` | All workers hold one key, so [a thief looks like a replacement](bug-stolen-name.md). |
| `a_master_may_ignore_a_forged_release_of_an_earlier_generation` | The judge [takes a forged hello at its word](bug-forged-records.md#the-judge-believed-a-forgery), and does not know that a generation overrules releases. The master is right. |
| `test_with_no_etcd_a_launch_stops_once_there_is_a_later_one_that_cannot_know_of_it` | The later one [sees just what it would if there were no other](bug-an-earlier-launch-went-on.md). |
| `test_with_no_etcd_new_machines_take_the_names_of_a_job_that_has_shrunk` | The launch [sees just what a job's first does](bug-a-replacement-took-an-evicted-name.md). |
| `test_a_job_that_has_shrunk_to_one_machine_is_not_taken_for_a_trial_that_was_there_first` | A later line of one machine that is behind [is taken for a trial](bug-run-took-another-jobs-folder.md). |
| `test_a_trial_on_a_copy_leaves_alone_an_original_that_is_out_of_sight` | The copy [has just what a restored backup has](bug-a-copy-stood-for-the-original.md). |
| `test_one_launch_may_be_typed_in_two_of_slurms_jobs_that_have_many_tasks` | It [looks like two jobs that share a node](bug-jobs-met-at-one-port.md), which must not mix. |
| `test_no_machine_takes_the_place_of_one_that_is_in_a_later_launch` | A machine that has moved [looks like one that is only tried](bug-a-successor-revived-an-earlier-launch.md), which must not end the job. |
| `test_a_launch_goes_on_once_the_earlier_one_that_it_waits_for_is_switched_off` | That [looks like a cut](bug-a-leftover-held-a-launch-up.md), behind which the earlier launch could go on. |
| `test_with_etcd_a_leftover_that_has_lost_its_head_and_has_other_credentials_is_not_waited_for` | Its master does not answer those credentials, and [not to wait ended a healthy job](bug-a-trial-stopped-a-job-through-etcd.md). |
| `test_a_launch_of_two_goes_on_once_its_standbys_machine_is_replaced_at_another_address` | The lost standby [looks like one that is cut off and has gone further](bug-a-returning-machine-had-no-master.md). |
| `test_a_machine_that_cannot_read_its_masters_record_takes_its_place_back_as_a_worker` | The launch [tries only whether the folder can be written](bug-a-returning-machine-had-no-master.md). No fix has been tried. |
| `test_a_job_with_a_manifest_resumes_though_the_bare_mount_point_holds_a_file` | [Only an empty folder](bug-a-manifest-hid-a-changed-corpus.md) is taken for one that is unmounted. No fix has been tried. |
| `test_a_newcomer_that_was_removed_stays_out_though_the_master_has_restarted` | That [looks like a joining that was lost](bug-run-undid-a-removal.md), which must be repeated. |
| `test_elastic_torchrun_takes_in_a_machine_that_comes_after_the_job_was_suspended` | [Torchrun forgets its agents](bug-torchrun-forgets-its-agents.md), and `run` makes the newcomer a member all the same. No fix has been tried. |

## A worker, its disk and the corpus

| test | cause |
|---|---|
| `a_read_in_an_early_start_does_not_wait_long_after_a_wipe_and_a_reset` | A relay that had no sender [wins its rate back slowly](bug-long-waits-in-the-simulation.md#a-relay-that-had-lost-its-sender), while urgent fetches queue there. No fix has been tried. |
| `a_read_in_an_early_start_does_not_wait_long_after_a_reset_that_only_the_relay_has_seen` | The worker [finds out only after 10 s](bug-long-waits-in-the-simulation.md#a-reset-that-only-the-relay-saw). No fix has been tried. |
| `a_read_in_an_early_start_does_not_wait_long_for_a_fetch_that_is_made_twice`, `a_read_in_an_early_start_does_not_wait_long_behind_two_relays` | An urgent fetch [waits behind the stream](bug-long-waits-in-the-simulation.md#an-urgent-fetch-that-was-made-twice) at the sender and at the relay, and is made again only once it has ended. No fix has been tried. |
| `loss_that_wavers_at_any_rate_does_not_sink_the_rate` | [Each fall of the loss passes for a cut's effect](bug-congestion-was-put-up-with.md#still-open). No fix has been tried. |
| `the_rate_is_back_soon_after_an_outage_that_ends_while_it_is_held_down` | A loss that ends [while the rate is held down](bug-congestion-was-put-up-with.md#still-open) passes for cured. No fix has been tried. |
| `a_worker_that_hears_no_master_does_not_take_its_name_back_at_a_relay_again_and_again` | [Only a master tells it](bug-a-replaced-worker-starved-its-successor.md) that it was replaced. |
| `test_a_sender_with_no_manifest_waits_for_a_mount_while_no_master_runs` | [With nobody to ask](bug-a-sender-waited-for-the-wrong-corpus.md), a late mount and a typo look the same, and a typo must be refused. |
| `test_a_sender_with_no_manifest_waits_until_its_own_copy_is_put_back` | [A changed copy and another corpus look the same](bug-the-manifest-of-a-refused-attempt.md), and another corpus must be refused. No fix is possible. |
| `test_after_a_wipe_a_new_rank_waits_for_one_that_is_paused_in_a_container` | [The rank's mark](bug-a-request-taken-back.md) is a name in its own network namespace. A lock in the worker's folder would go with the wipe. No other sign has been tried. |
| `one_epochs_cuts_keep_a_long_slice_with_long_keys_and_no_spare_within_its_allowance` | [A long key leaves a record no room for more pieces](bug-an-index-past-its-allowance.md), and a repack comes only between epochs. |
| `a_repack_with_little_room_takes_few_steps_though_some_samples_are_large` | [A repack's steps grow tiny](bug-a-repack-of-thousands-of-syncs.md) if its room is not much more than the largest samples, and each syncs. |
| `test_a_shard_whose_long_record_starts_like_damage_is_read` | [A damaged shard has the same bytes](bug-damaged-shards-lost-samples.md). No fix is possible. |
| `test_a_download_that_stopped_within_its_last_record_is_refused` | A sound shard has the same bytes. No fix is possible. |
| `test_a_new_jobs_master_refuses_a_corpus_at_a_mistyped_port` | It [looks like an outage of the store](bug-nodes-gave-up-for-a-manifest.md), which a job's new master must outlast. |

## Bytes

| test | cause |
|---|---|
| `test_the_first_epoch_costs_at_most_half` | Disks start empty, so every byte must cross the link once. No fix is possible. |
| `test_samples_of_several_slices_cost_at_most_half` | What no disk has room to keep [must cross the link when it changes owner](bug-heavy-tails-over-half.md#what-is-left). |
| `test_a_sample_of_nearly_a_slice_costs_at_most_half` | [Its lane outweighs the others](bug-heavy-tails-over-half.md#what-is-left), and the slices fix the lanes. |
| `test_rows_of_a_few_bytes_cost_at_most_half` | [Hashes, ids and keys](bug-tiny-rows-over-half.md) outweigh the rows. |
| `test_structured_costs_at_most_half_when_it_deals_afresh` | It is [the published scheme](the-structured-cover.md), and its layout is dealt afresh every 1,024 epochs. |
| `test_plan_holds_for_slices_of_a_few_hundred_bytes` | The master's orders [depend on timing](bug-a-forecast-for-large-samples.md#slices-of-a-few-hundred-bytes), and a forecast counts the least. |
