# Open bugs

[The known issues](../docs/known-issues.md) say when each strikes and how to avoid it. Most are what a fix left over, and that fix's entry tells the rest.
This page leads from each test in [the list](../tests/bugs/open.txt) to its cause.

## Trainers

| test | cause |
|---|---|
| `test_one_rank_may_peek_before_the_others_have_come_to_the_epoch` | A peek needs the epoch, which is released only once all ranks have asked for it, and [it makes the same call as training](bug-batches-fetched-ahead.md#a-peek-on-one-rank). |
| `test_lightning_may_validate_on_the_training_loader` | [An evaluation would move the position](bug-lightning-evaluated-on-the-training-loader.md#still-open). To let it run made a resume miss the rest of an epoch, so it raises. |
| `test_an_iterable_with_a_seed_for_each_rank_may_end_half_way`, `test_a_loop_with_no_loader_and_a_seed_for_each_rank_may_stop_half_way` | A division with a seed for each rank [reads the same](bug-checks-guessed-from-one-rank.md), and that must raise. No fix is possible. |
| `test_a_division_that_only_its_end_shows_raises_in_a_jobs_only_epoch` | Until the loop ends, [its reads are those of a whole shuffled pass](the-position-is-committed.md#a-division-in-a-jobs-only-epoch). |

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
| `test_a_newcomer_that_was_removed_stays_out_though_the_master_has_restarted` | That [looks like a joining that was lost](bug-run-undid-a-removal.md), which must be repeated. |
| `test_elastic_torchrun_takes_in_a_machine_that_comes_after_the_job_was_suspended` | [Torchrun forgets its agents](bug-torchrun-forgets-its-agents.md), and `run` makes the newcomer a member all the same. No fix has been tried. |

## A worker, its disk and the corpus

| test | cause |
|---|---|
| `a_read_in_an_early_start_does_not_wait_long_after_a_wipe_and_a_reset` | A relay that had no sender [wins its rate back slowly](bug-long-waits-in-the-simulation.md#a-relay-that-had-lost-its-sender), while urgent fetches queue there. No fix has been tried. |
| `a_read_in_an_early_start_does_not_wait_long_after_a_reset_that_only_the_relay_has_seen` | The worker [finds out only after 10 s](bug-long-waits-in-the-simulation.md#a-reset-that-only-the-relay-saw). No fix has been tried. |
| `a_read_in_an_early_start_does_not_wait_long_for_a_fetch_that_is_made_twice`, `a_read_in_an_early_start_does_not_wait_long_behind_two_relays` | An urgent fetch [waits behind the stream](bug-long-waits-in-the-simulation.md#an-urgent-fetch-that-was-made-twice) at the sender and at the relay, and is made again only once it has ended. No fix has been tried. |
| `test_a_sender_with_no_manifest_waits_for_a_mount_while_no_master_runs` | [With nobody to ask](bug-a-sender-waited-for-the-wrong-corpus.md), a late mount and a typo look the same, and a typo must be refused. |
| `test_a_sender_with_no_manifest_waits_until_its_own_copy_is_put_back` | [A changed copy and another corpus look the same](bug-the-manifest-of-a-refused-attempt.md), and another corpus must be refused. No fix is possible. |
| `test_after_a_wipe_a_new_rank_waits_for_one_that_is_paused_in_a_container` | [The rank's mark](bug-a-request-taken-back.md) is a name in its own network namespace. A lock in the worker's folder would go with the wipe. No other sign has been tried. |
| `one_epochs_cuts_keep_a_long_slice_with_long_keys_and_no_spare_within_its_allowance` | [A long key leaves a record no room for more pieces](bug-an-index-past-its-allowance.md), and a repack comes only between epochs. |
| `a_repack_with_little_room_takes_few_steps_though_some_samples_are_large` | [A repack's steps grow tiny](bug-a-repack-of-thousands-of-syncs.md) if its room is not much more than the largest samples, and each syncs. |
| `test_a_shard_whose_long_record_starts_like_damage_is_read` | [A damaged shard has the same bytes](bug-damaged-shards-lost-samples.md). No fix is possible. |
| `test_a_download_that_stopped_within_its_last_record_is_refused` | A sound shard has the same bytes. It now lies outside the fault model, unless a list counts the shard's samples. |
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
| `test_a_new_seed_keeps_the_samples_with_a_small_spare` | Not traced. [It grows with how much of its last epoch the first job had read](runs-of-the-promise-check.md#launches-with-readers-and-streams). |
