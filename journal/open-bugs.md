# Open bugs

[The known issues](../README.md#known-issues) say when each strikes. A script in [tests/bugs](../tests/bugs) gives its own cause in its first lines.
This page leads from the other tests in [the list](../tests/bugs/open.txt) to theirs. Losses and wrong answers are in [the table of limits](the-limits-and-their-proofs.md) too, and [another page](bugs-that-the-list-lacked.md) has those that were listed last.

| test | cause |
|---|---|
| `test_no_epoch_is_released_again_after_everything_was_put_back_together` | The master sees just what it would after a power cut before that release, from which it must go on by itself. No fix is possible. |
| `test_accelerate_resumes_a_first_batch_that_had_one_of_its_two_steps` | [Both runs make a plain loop's calls](bugs/trainers/a-first-step-did-not-finish-its-batch.md). |
| `test_lightning_overfits_the_data_modules_batches` | [It takes a fit that stays in one epoch](bugs/trainers/overfit-batches-gave-no-advice.md). |
| `test_with_no_etcd_a_launch_stops_once_there_is_a_later_one_on_new_machines` | The two launches share no node and no record, and [the fence](bugs/launches/a-cut-off-launch-overwrote-checkpoints.md) needs etcd. [A marker beside `--manifest`](what-a-launch-cannot-tell.md) ended sweeps. |
| `test_a_download_that_stopped_within_its_last_record_is_refused` | A sound shard has the same bytes. [Only a count beside it](bugs/corpus/faults-that-only-a-neighbour-shows.md) shows the loss. |
| `test_wrong_bytes_under_the_right_headers_are_not_indexed` | [The first reading defines the corpus](bugs/corpus/faults-that-only-a-neighbour-shows.md). |
| `test_a_fault_that_no_file_shows_is_refused` | [A right corpus may have the same files](bugs/corpus/faults-that-only-a-neighbour-shows.md). |
| `test_a_dropped_sample_is_overwritten_in_place_in_an_earlier_releases_copy` | btrfs [turns copy on write off only for an empty file](bugs/security/staged-samples-stayed-on-btrfs.md#copies-of-earlier-releases). |
| `test_a_relaunch_erases_a_takedown_in_the_folders_of_workers_that_it_does_without` | [Only a running worker erases in its folder](bugs/security/a-former-sender-kept-taken-down-samples.md#still-open). |
| `test_up_resumes_a_job_of_0_3_0_that_fails_a_new_check_on_new_disks` | [Nothing says that the job has begun](bugs/upgrades/an-old-job-on-new-disks-looks-new.md). |
| `test_no_holder_of_the_workers_key_takes_the_name_of_a_worker_that_stays_down` | All workers share one key, and a replacement must take the lost one's name. [Only a key for each worker would tell them apart](what-the-guards-leave-open.md). |
| `no_holder_of_the_key_votes_in_the_name_of_a_worker_that_is_not_connected`, `at_an_operators_word_a_blank_master_believes_no_made_up_record`, `a_worker_cannot_seal_a_datagram_that_another_opens` | [All workers share one key](what-the-guards-leave-open.md). |
| `test_a_manifest_does_not_keep_the_key_of_a_dropped_sample` | A job's id rests on its manifest's digest, which [covers every key and hash](a-dropped-key-stays-dropped.md). |
| the two that end in `_before_the_exit`, `test_a_trainer_may_restart_in_its_epoch_though_its_old_process_outlives_the_next_release`, `test_a_stream_with_no_spill_dir_goes_on_though_a_slow_ranks_rest_outgrows_its_memory` | [Each has a twin, or no room](trainers-open-bugs.md). |
| `test_after_a_wipe_a_new_rank_waits_for_one_that_is_paused_in_a_container` | A rank's mark is a name in its own network namespace. [Locks on folders were built and undone](bugs/workers/a-wiped-worker-could-not-see-its-trainers.md). |
| `test_replicas_that_stood_apart_resume_in_another_order` | The order of the machines decides [which readers make up a replica](bugs/trainers/a-split-model-resumed-with-other-turns.md). |
| `test_a_rank_may_fetch_a_batch_before_the_rest_of_its_replica` | A broadcast [waits for the other ranks](a-replicas-ranks-fetch-together.md). |
| `test_a_timers_signal_that_another_process_sends_makes_no_sample_bad`, `test_virtual_ranks_with_no_group_and_no_log_folder_differ_on_unequal_machines` | Python tells a handler [nothing of the sender](bugs/trainers/a-signal-became-a-bad-sample.md#still-open), and torchrun then [tells a rank nothing of its number](bugs/trainers/virtual-local-ranks.md#still-open). |
| `test_a_rank_prints_no_stack_trace_if_rank_0_destroys_its_group_first` | A destroyed group leaves no note, so [the listener](bugs/trainers/what-the-rules-for-trainers-bred.md) calls a store that has gone. |
| `test_an_iterable_with_a_seed_for_each_rank_may_end_half_way`, `test_a_loop_with_no_loader_and_a_seed_for_each_rank_may_stop_half_way` | A division with a seed for each rank [reads the same](bugs/trainers/checks-guessed-from-one-rank.md), and that must raise. No fix is possible. |
| `test_a_machine_that_joins_as_training_ends_holds_up_no_other` | A torchrun that waits for a store [looks like a command that still saves](bugs/launches/a-last-newcomer-held-up-the-end.md). |
| `test_a_shard_whose_long_record_starts_like_damage_is_read` | [A damaged shard has the same bytes](bugs/corpus/damaged-shards-lost-samples.md). No fix is possible. |
| `test_indexing_takes_no_more_memory_for_more_loose_files` | [The list of files is in memory](indexing-in-bounded-memory.md). An attempt saved only a quarter. |
| `test_an_impersonated_google_login_keeps_to_retry_after` | [Google's library retries by itself](waiting-out-throttling.md#googles-tokens), whatever policy it is given. |
| `test_a_sender_refuses_a_corpus_at_a_mistyped_port` | It [looks like an outage of the store](bugs/corpus/a-mistyped-store-was-waited-for.md), which a job's new sender must outlast. |
| `test_with_readers_a_restarted_trainer_gets_its_epoch_while_no_master_answers` | Its worker [may have missed a drop](bugs/masters/a-replaced-master-handed-out-dropped-samples.md), and no job declares that it never drops. |
| `test_with_etcd_a_job_outlives_a_power_cut_that_a_standby_does_not`, `under_etcd_one_of_three_is_evicted_though_another_was_wiped` | Each [looks like a history](waits-that-keep-a-record-safe.md) in which going on would lose a confirmed change. |
| `test_a_job_with_no_spare_takes_short_rows_under_a_long_path_in_capitals` | The allowance for the index leaves out each record's rounding, and there is no spare to take that from. Packing does not shorten such keys. |
| `test_padding_serves_machines_with_unequal_numbers_of_ranks` | Slices are equal, so such machines' ranks get unequal numbers of samples. A fix takes slices that are weighted by ranks. |
| `test_samples_of_several_slices_cost_at_most_half` | What no disk has room to keep [must cross the link when it changes owner](bugs/forecasts/heavy-tails-over-half.md#what-is-left). |
| `test_a_sample_of_nearly_a_slice_costs_at_most_half` | [Its lane outweighs the others](bugs/forecasts/heavy-tails-over-half.md#what-is-left), and the slices fix the lanes. |
| `test_rows_of_a_few_bytes_cost_at_most_half` | [Hashes, ids and keys](bugs/forecasts/tiny-rows-over-half.md) outweigh the rows. |
| `test_structured_costs_at_most_half_when_it_deals_afresh` | It is [the published scheme](the-structured-cover.md), and its layout is dealt afresh every 1,024 epochs. |
| `test_a_worker_keeps_its_room_after_a_snapshot` | A snapshot [holds any reserve too](bugs/workers/room-that-was-not-reserved.md). |
| `test_senders_send_no_sample_of_an_owner_that_only_stands_still` | It [looks like one that is slow or dead](what-a-busy-machine-costs.md). |
| `test_a_first_epoch_under_multicast_costs_one_pass_though_a_worker_stands_still` | [To wait for it](what-a-busy-machine-costs.md) holds up all the others. |
| `test_a_cut_frees_room_that_an_earlier_release_reserved_on_btrfs` | btrfs [frees only whole extents](bugs/workers/a-cut-freed-nothing-on-btrfs.md). |
| `test_a_record_that_an_earlier_release_laid_out_is_saved_on_a_full_btrfs` | To lay those files out anew [takes a free block](bugs/workers/no-save-on-a-full-btrfs.md). |
| `test_replace_goes_ahead_though_another_versions_job_has_a_dead_launchs_port` | [Another version's answer names no job](bugs/upgrades/replace-waits-for-another-versions-job.md). No fix was tried. |
| `test_a_job_with_no_spare_goes_on_after_a_drop_on_a_full_disk` | The worker [gives back room that it may not take again](bugs/workers/a-drop-stops-a-job-on-a-full-disk.md). |
| `test_many_reads_of_repeats_leave_the_link_to_an_early_starts_stream` | All awaited repeats are fetched. [To fetch fewer starved the loaders](bugs/transports/many-reads-of-repeats-took-the-link.md). |
| `test_a_small_mixture_with_no_spare_costs_no_more_than_the_job_says` | [Reads run ahead of the rounds](small-rounds-of-a-mixture.md), which then fetch the same samples. |
| `test_plan_holds_under_the_grid_on_small_disks_for_many_rounds`, `test_plan_holds_under_the_grid_on_small_disks_in_rounds`, `test_plan_holds_for_rounds_of_less_than_a_sample_for_each_worker` | [To follow the disks](bugs/forecasts/plan-overstated-rounds-and-repeats.md) takes too long for the first, and the others depend on timing. |
| `test_plan_holds_for_an_uncoded_repeat_in_rounds` | [Its bytes depend on the trainers' pace](bugs/forecasts/uncoded-repeats-in-rounds-were-not-foretold.md). |
| `test_plan_holds_for_readers_whose_disks_just_hold_an_uneven_corpus` | [Such disks are not followed](bugs/forecasts/disks-that-just-hold-the-corpus.md). No fix was tried. |
| `test_plan_holds_for_slices_of_a_few_hundred_bytes` | The master's orders [depend on timing](bugs/forecasts/a-forecast-for-large-samples.md#slices-of-a-few-hundred-bytes), and a forecast counts the least. |
| `test_a_dropped_file_can_be_corrected_and_added_under_its_own_name` | The record has no kind of change that brings a key back or moves a source. [A trial of the first failed](a-dropped-key-stays-dropped.md). |
| `a_worker_that_is_behind_and_has_to_fetch_keeps_the_next_stream` | A fetch's answer comes behind the next stream on the same link, so the worker [reads past that](running-on.md#the-design). It then cost 11% more than the same damage with no delay. No fix was tried. |
| `bursts_that_are_taken_back_from_a_relay_count_as_link_bytes` | A relay counts a burst only as it passes it on, and [its lag](credits-from-relays.md#the-design) is that of its median worker. It showed in 4 of about 8,000 simulated jobs with slow ports. No fix was tried. |
| `a_read_that_has_waited_for_its_round_is_left_to_the_stream` | Five workers each fetched the first sample of the last round, for which a `Locate` was waiting, as they turned to that round. It was traced no further. |
| `a_slow_port_does_not_have_other_workers_fetch_their_next_round` | A worker cannot tell a stream that waits for a slow port from one that waits for its own trainers, which would never end. So a read is fetched once the stream has stood still for 1.5 s. No fix was tried. |
| `repeats_are_not_fetched_from_senders_while_the_master_is_down` | Only a master can begin the exchange of repeats. Without one, [trainers either wait or are served by the senders](bugs/transports/repeats-were-fetched-though-the-master-was-back.md#what-is-left). |
| `a_pass_in_file_order_does_not_wait_for_a_sender_that_is_slow_to_plan` | The sender kept its segments through over 2 s of planning, and lost only 7% of its weight at a time. No fix was tried. |
| `a_fetch_that_waits_in_a_busy_senders_queue_is_not_made_twice` | A worker that picks its own senders cannot tell one that is slow from one that has many others' fetches and the stream to send at its share of the cap. No fix was tried. |
| `test_scattered_samples_are_read_in_ranges_with_no_room_for_mirrors` | Workers fetch those samples by id, and [only mirrors turn that into ranges](the-store-in-a-whole-life.md#what-is-left). |
| `test_a_small_job_that_loses_a_machine_in_its_first_epoch_takes_a_tenth_of_a_slice` | A sample that stays with its owner for two epochs has [no other copy](a-lost-machines-only-copies.md) unless an earlier slice holds it. |
| `test_a_late_change_sends_no_sample_again_that_a_peer_holds` | A sample's keeper is [found by the present mixes](mixes.md#what-is-left). No fix was tried. |
| `test_a_replacement_at_another_address_takes_over_a_standby_master` | [No list of masters may grow](masters-are-not-replenished.md) while a folder's list shows that a launch has stopped. |
| `test_a_launch_outlasts_a_machine_that_freezes_in_a_rendezvous` | The head's agent waits 60 s for the frozen one, and then [fails, as it does with no `run`](hours-of-churn.md). |
| `test_one_compressed_shard_that_only_all_disks_together_can_hold_is_read_once` | [Only mirrors are cut into stripes](stripes-of-one-large-file.md#what-is-left), and staged copies are not. |
| `test_mirrors_give_way_as_a_quota_fills_that_the_system_does_not_tell` | [No file server is asked for its quota](limits-that-free-bytes-hide.md#what-is-left). |
| `a_slow_fetch_of_the_manifest_does_not_hold_the_start_up` | [The head judges only a sender's pace at the store](bugs/launches/a-slow-fetch-of-the-manifest-holds-the-start-up.md). |
| `test_indexing_does_not_flood_a_server_with_a_short_backlog` | [Nothing shows that a connection was dropped](bugs/corpus/a-short-backlog-slows-indexing.md). |
| `test_senders_with_unequal_disks_that_together_have_room_read_the_store_once` | The deal knows only the number of senders. One small disk of four cost 1.43 passes in three epochs. |
| `owners_that_the_master_hears_and_a_worker_cannot_reach_cost_one_wait` | Only [the master's list of silent owners](bugs/transports/silent-owners-one-after-the-other.md) makes those waits run side by side. A quarter of 64 owners cost 12 s, and of 96, 16 s. |
| `a_new_master_has_nothing_sent_again_that_waits_for_a_slow_worker` | By the code, a worker waits only 500 ms for its relays before it tells a new master what it needs. A tester saw two epochs of six workers cost 0.52 to 0.58 of uncoded, and 0.37 with no such fault. |
| none, since it is a timing | With uneven sizes, [a cold jump between peers](a-cold-jump.md#on-a-quiet-machine) takes a third longer than in 0.4.0. |
