# Tests that changed since 0.3.0

A developer who had written none of these changes read each one to an existing test, judge or rig, also in Rust's unit tests. No test that passed in 0.3.0 has been deleted or marked as expected to fail.

## Looser

| Test | How | Now |
|---|---|---|
| `test_a_mixture_in_rounds_…` | No longer asks that a resume on as many new machines skips earlier rounds. With no process group it does not: a cost in bytes that the changelog has, and no test had. | **Open.** That check is a test of its own, expected to fail. Another holds a process group to it. |
| `test_the_known_issues_tell_of_every_open_bug_…` | Every issue had to name a test. Those under "With no test yet" need not. | That section is gone, and every issue must name one again. |
| `lives/life.py` | Draws another transport only once the job has had a change, since nothing tells new machines its scheme before. | **Left so.** The test is newer than 0.3.0. |
| `loop_judge.py`, `stop_and_resume.py`, `test_accelerate.program` | Called `set_epoch` after every resume, so resumes without it went unjudged, though most states allow them. | Call it only where the loader would raise. |
| `needs_operator` of the fault run | Under etcd, a master's lost record excused a missing eviction, though that folder is no ledger. | Strict again. |
| `stays_down` of the check of promises | In a job of three, one restart excused a missing eviction. Larger jobs are held to more than before. | Strict again. |
| `test_machines_that_remember_the_same_names_…` | Its new names [are right](bugs/launches/outdated-machines-outvoted-a-survivor.md), but it no longer reached the count by membership. | The next test does. |
| `test_a_card_that_holds_nothing_out_…` | All seven cards lost their equal rows, though [only one needs that](bugs/corpus/configurations-that-share-rows.md). | Six have them again. |
| `test_with_no_place_for_a_change_…` | No longer asked that the warning names a remedy. | Asks again. |
| `test_drawn_training.py` | Released epoch 0 first, so no addition came before a first epoch. | Strict again. |
| `test_no_file_comes_twice_…` | No longer asked for the refusal's exit status. | Asks again. |
| `RESHUFFLE_ON_DISKS_ONLY` in `conftest.py` | It also hid any needless refusal of a change to a job with `--manifest`. | Unset in `test_lives.py`, and for the pinned jobs of `test_confirmed_changes.py`. |

## Follow a change that was meant

| Tests | Change |
|---|---|
| Two on `drop_last` in `test_dataset.py` | The last full batch ends the epoch. A loop that saves there and then reads the rest by hand used to work, and now raises. The changelog says so. |
| Four in `test_epoch_loader.py`, three programs of `test_loops.py`, one test in `test_accelerate.py`, `torch_trainer.py` | [Owed batches need `set_epoch`](bugs/trainers/reading-next-epoch-lost-an-epoch.md). The samples expected are the same. |
| `--force` in `test_elastic.py`, the fault run, `evictions.rs` and `removing_a_majority.rs` | [A plain removal passes only where an eviction would](bugs/masters/a-removal-undid-a-confirmed-change.md). |
| `test_a_newcomer_that_was_removed_leaves_…` | It asserted [the bug](bugs/masters/a-reboot-undid-a-removal.md). |
| The file that keeps its size in `test_run.py` | It asserted [the bug](bugs/corpus/a-new-job-trained-on-old-bytes.md). |
| `a_vote_waits_until_its_save_has_succeeded` | It asserted [the bug](bugs/masters/a-failed-save-counted-as-a-vote.md). |
| `test_a_machine_that_cannot_read_its_masters_record_…` | Its fault is a looping link, since [a master now outlives a bad sector](bugs/masters/a-bad-sector-kept-a-master-down.md). |
| `test_drawn_training.py` | A job with `--manifest` takes no addition before its first release, so that draw gives none. |
| Two in `test_stored_state.py` | They name the stored `--corpus`, since [another place that is out of sight is unknown](which-job-is-this.md). |
| `--on-disks-only` in the other tests and rigs | [A change with no place is refused](bugs/changes/changes-were-confirmed-with-no-place.md). The flag only lifts that refusal. |
| `test_a_checkpoint_is_refused_once_…`, `test_an_addition_that_is_repeated_…` | They got their mismatch from [a bug](bugs/changes/an-addition-rewrote-released-epochs.md), and now from a second job. |
| `test_the_samples_of_an_addition_that_was_overruled_…`, `test_between_peers_a_repeated_source_…` | [An exact copy cannot be added](bugs/changes/an-addition-doubled-files.md), so the bytes differ. |
| `test_etcd_is_no_place_for_an_unnamed_job_…` | It gives `--etcd-job`. The next test refuses more without. |

## As strict, or stricter

| Tests | Why |
|---|---|
| The model of agreement | Every case now has an operator who removes workers, so the cases that went lie within others. A removal has left the list of what forks a job. |
| The simulation's judges | A removal excuses no fork, and a failed disk no vote. The wider late quorum is the one that the model checks, and `eviction.rs` still judges silence. |
| `a_record_is_confirmed_without_a_stopped_master_…` | Moved. It asks twenty times as often, and accepts an answer to any question of the latter second, since answers now wait for a quorum. |
| [Two whose premises failed](two-tests-whose-premises-failed.md) | The assertions are the same, and the slower disk asks more. The first no longer has a sender that ran through the deletion. |
| `test_lightning_takes_a_state_of_0_1_0_…`, `test_a_stream_that_is_copied_…`, one seed of `seeds.rs` | More is checked. |
| `test_a_launch_that_is_cut_off_from_etcd_…` | It has a second form. |
| `test_new_job_writes_nothing_beside_…` | Allows `MANIFEST.reached-ID`, which a job writes only if it may. |
| Thirteen tests of copies in `corpus add` | [Replaced with the design](how-an-addition-knows-the-jobs-samples.md). |
| All others | New fields, arguments and helpers. |

A later reader checked two more: the Trainer's test program waits for all ranks before it renames a checkpoint, and `test_no_file_comes_twice_and_no_dropped_one_returns` expects another refusal for a lone equal file in another place.
The first is as strict. The second was looser, and now also checks that no other file counts as new.

## Since 62a43490

A developer who had written none of these read them.

| test | how it changed | verdict |
|---|---|---|
| `test_a_sender_falls_silent_and_says_what_it_waits_for` | Three requests for each range, in place of 200 in all. | As strict as its promise, which is silence after the refusal. It now asks for that, and retries would make eleven. |
| tiny rows under multicast | Fetched bytes are excused once a thread has waited 0.1 s for a core. | **Looser, within a cap.** Under load the excuse is usual. It had no cap, and now covers at most a tenth of uncoded in each epoch. It is for [a cost that stays](what-a-busy-machine-costs.md), which has its own expected failure. Four runs at a load of about 100 fetched nothing, and cost 0.35. |
| `a_release_writes_neither_old_events_nor_unchanged_members` | Its figures lack the members' digest. A real release writes about 35 bytes more, which is over its limit. | Not part of this reading. |
| the tests of the index's allowance | Their keys are in capitals, which are not packed. | As strict: capitals weigh what the old keys did. Packed keys now have such a test too. |
| `test_new_job_writes_nothing_beside…` | It allowed any `manifest.reached-*`. | Was looser. It allows one new one, and every earlier file must keep its bytes. |
| the peers' cap, and `under_a_low_cap_nobody_gives_up_on_a_healthy_owner` | 400 kbit/s again, with the taker at twice the owner's cap. | As strict. An owner that ignored its cap would go at twice that, and no job has a capped owner with an uncapped taker. |
| the simulation's judge of quorums | It accepts the new late quorum under etcd. | It states the code's rule and no wider one. `under_etcd_wiped_workers_may_go_on_without_one_of_four` has it in the model. |
| its judge of eviction | True bytes of the next epoch, with validation, in place of a mean. | Stricter. |
| its judge of forgetting | Converted records are judged too. | Stricter. As before, any harm to a worker's disk excuses all that it forgets later. |
| its `cross_a_fork` | A worker may go from one converted record to a higher one, though that ranked lower before. | Was looser: it also excused a worker that had voted since, and came back with its converted record. It no longer does. |
| its judge of waits | Between peers, with a repeated source, no wait counted until the repeats were copied. | Was looser. It is back as it was, and a read of a repeat now fetches after 1.5 s. |
| `test_added_copies.py` | Replaced thirteen tests. | Was looser. Three cases had gone: an inherited `--train-on` with dropped bytes, the samples after `--train-on '*'`, and a copy with a corrected shard and a grown one of an earlier addition. So had a refusal's exit status. All are back, and pass. |

`slice` now reads the change files, so the check of promises hides those before it asks for slices from before any change.

## Since d9f2ff1b

Testers who had written none of the changes read them. Those that are not named here were as strict or stricter.

| test | how it changed | verdict |
|---|---|---|
| `test_a_launch_outlasts_a_slice_that_takes_longer_than_its_timeout_to_read_back` | It pauses its worker for 1 s, so that the whole slice is read back. | As strict. |
| the fixture `long_job` | It waits until the first epoch's figures are saved. | As strict. |
| `test_a_shard_is_held_to_the_checksum_beside_it` | `--exclude` no longer waives the check. | Was looser, since every passing case had that flag. The case without it is back. |
| a stage that filters and rewrites | It passed for a while, by a trial run that [lost a sample](bugs/trainers/a-trial-run-of-a-stage-lost-a-sample.md). | An expected failure again. |
| seed 13442009424 | It takes another course. | It no longer shows anything. |
| `test_members_that_were_kept_from_long_ago…` | The text names its epoch, until the next begins. | As strict. It keeps its assertion, and has one more. |
| `test_split_models.py` | It patches a function by its new name. | As strict. |
| `test_a_founding_master_that_lacks_the_manifests_share_misses_no_drop` | It was an expected failure that asked for an epoch without the mount. It now asks for none until the share is mounted, and then for one without the dropped sample. | As strict on samples. It accepts a wait. |
| `test_many_reads_of_repeats_leave_the_link_to_an_early_starts_stream` | Its fix [starved loaders, and was undone](bugs/transports/many-reads-of-repeats-took-the-link.md), with its unit test. | Unchanged, but an expected failure. |
| the simulation's judges of handovers, evictions and forgetting | [One was wrong, and two excused too much](a-sweep-after-the-new-evictions.md#three-judges-that-changed). | Those two are stricter. That of evictions allows more, and rightly: a worker stores a repeated sample once. |
