# Open bugs

[The known issues](../README.md#known-issues) say when each strikes. A script in [tests/bugs](../tests/bugs) gives its own cause in its first lines.
This page leads from the older tests in [the list](../tests/bugs/open.txt) to theirs.

| test | cause |
|---|---|
| `test_one_rank_may_peek_before_the_others_have_come_to_the_epoch` | A peek needs the epoch, which is released only once all ranks have asked for it, and [it makes the same call as training](bug-batches-fetched-ahead.md#a-peek-on-one-rank). |
| `test_drops_before_and_within_the_saved_epoch_may_be_repeated_as_one` | A state has [only a digest](bug-resumes-beside-the-fixed-ones.md) of the drops that came before its epoch. |
| `test_a_sum_of_lengths_holds_though_a_batchs_worth_was_dropped`, `test_a_state_of_0_3_0_holds_in_an_epoch_that_was_begun_anew_after_a_drop`, `test_a_checkpoint_of_0_1_0_holds_under_a_slightly_other_accumulation`, `test_a_checkpoint_that_names_no_job_is_refused_by_another`, `test_samples_that_a_collator_drops_have_no_weight_in_a_batch_of_unequal_fields` | [A right program looks the same](resumes-that-cannot-be-told-apart.md). |
| `test_lightning_may_validate_on_the_training_loader` | [An evaluation would move the position](bug-lightning-evaluated-on-the-training-loader.md#still-open). To let it run made a resume miss the rest of an epoch, so it raises. |
| `test_an_iterable_with_a_seed_for_each_rank_may_end_half_way`, `test_a_loop_with_no_loader_and_a_seed_for_each_rank_may_stop_half_way` | A division with a seed for each rank [reads the same](bug-checks-guessed-from-one-rank.md), and that must raise. No fix is possible. |
| `test_no_epoch_is_released_again_after_everything_was_put_back_together` | The master sees just what it would after a power cut before that release, from which it must go on by itself. No fix is possible. |
| `test_elastic_torchrun_takes_in_a_machine_that_comes_after_the_job_was_suspended` | [Torchrun forgets its agents](bug-torchrun-forgets-its-agents.md), and `run` makes the newcomer a member all the same. No fix has been tried. |
| `test_after_a_wipe_a_new_rank_waits_for_one_that_is_paused_in_a_container` | [The rank's mark](bug-a-request-taken-back.md) is a name in its own network namespace. A lock in the worker's folder would go with the wipe. No other sign has been tried. |
| `test_a_shard_whose_long_record_starts_like_damage_is_read` | [A damaged shard has the same bytes](bug-damaged-shards-lost-samples.md). No fix is possible. |
| `test_a_download_that_stopped_within_its_last_record_is_refused` | A sound shard has the same bytes. It now lies outside the fault model, unless a list counts the shard's samples. |
| `test_a_new_jobs_master_refuses_a_corpus_at_a_mistyped_port` | It [looks like an outage of the store](bug-nodes-gave-up-for-a-manifest.md), which a job's new master must outlast. |
| `test_the_first_epoch_costs_at_most_half` | Disks start empty, so every byte must cross the link once. No fix is possible. |
| `test_samples_of_several_slices_cost_at_most_half` | What no disk has room to keep [must cross the link when it changes owner](bug-heavy-tails-over-half.md#what-is-left). |
| `test_a_sample_of_nearly_a_slice_costs_at_most_half` | [Its lane outweighs the others](bug-heavy-tails-over-half.md#what-is-left), and the slices fix the lanes. |
| `test_rows_of_a_few_bytes_cost_at_most_half` | [Hashes, ids and keys](bug-tiny-rows-over-half.md) outweigh the rows. |
| `test_structured_costs_at_most_half_when_it_deals_afresh` | It is [the published scheme](the-structured-cover.md), and its layout is dealt afresh every 1,024 epochs. |
| `test_plan_holds_for_slices_of_a_few_hundred_bytes` | The master's orders [depend on timing](bug-a-forecast-for-large-samples.md#slices-of-a-few-hundred-bytes), and a forecast counts the least. |
