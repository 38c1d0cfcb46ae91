# Tests that changed since 0.4.0

Developers and testers who had written none of these changes read each one. The verdicts come from reading, and from replays of seeds.

## Looser

| Test | How | Now |
|---|---|---|
| `etcd_stays_down`, a new round of the check of promises | After a breach, it got a wait of 5 s before its outage. That changes a fault test's timing so that it passes. See below. | Undone, and the product is fixed. |
| The check of promises, in one job of five | Its corpus is JSONL with malformed lines. Rows compress by a fifth, so the limits on bytes and disks are that much looser there. No rule changed. | Left so, and its README says it. |
| Two limits that `seeds.rs` showed | Scripts replace the seeds 413195002658, 13196008529 and 513445001076, which no test runs now. The seeds still fail, with the scripts' two breaches. | As strict on those limits. Each script also has a control, and asserts its breach. |
| `test_a_state_of_0_3_0_holds_in_an_epoch_that_was_begun_anew_after_a_drop` | It demands the refusal. With the switch, it checks only that nothing is lost. | Weaker by the new rule itself. |
| `test_a_shard_is_not_held_to_another_files_checksum` | It drops the case of a line for an absent file, which is now refused. | Weaker by the new rule itself. |

**The two outages of etcd.** They lasted 19 s and 18 s, under a `--launch-timeout` of 30 s. Between them a master led for under 2 s, and training finished two epochs.
Three machines still exited with "no master of the launch has answered for --launch-timeout", since they look only every 5 s. That message was false, and no guide says that outages add up.
Nothing is lost, and under the default timeout the outages must last 15 minutes together. But it is a fault of the product, and with the wait no test shows it.
The wait is now gone, and a machine that finds no leader looks every second. Outages that are under a second apart can still count as one.

## The simulation and the model

| Test or judge | Change | Verdict |
|---|---|---|
| `judge/ballot.rs` | A record in another master's report counts as known, and a ballot must build on it unless the master hung up on that report. | Stricter. |
| `judge/master.rs` | It fails a goal that no stream leads to. | Stricter. The other judges got only marks. |
| The simulated operator | It empties a master when `status` advises that, if the ledger has at most an unfinished founding. | As strict. That wipe excuses nothing. |
| The tests of fixed seeds | [They demand marks](seeds-name-their-situations.md). | Stricter. Every old seed but the three above still runs. A release build evaluates no mark. |
| The model of agreement | It has a guest. One new case went from those that must survive to those that must fork. | No bound or case of 0.4.0 changed. That case restores a ledger and workers together, which is the first limit. |
| `test_init_founds_nothing_while_a_master_shows_the_record` | It compares run ids, and no longer only what `init` prints. | Stricter. Another test checks what `init` prints. |

The model runs its guest only with wipes, with faults of the ledgers, and for two ballots with old disks.
With three ballots a forgotten proposal can outrank a connected guest's record. `docs/promises.md` says that such a record is kept, and does not name this exception.

## Follow a change that was meant

| Tests | Change | Verdict |
|---|---|---|
| Every listed Python test | It may fail [only within `bug_shows`](expected-failures-that-could-not-fail.md). | Stricter. No assertion was lost. |
| `test_the_first_epoch_costs_one_pass` | It replaces an expected failure that demanded half a pass. | Stricter: it holds the first epoch to 1.05 passes, and the others to half. |
| `test_a_note_that_would_be_a_sample_is_refused_until_it_is_hidden_as_advised` | It keeps its checks, and also follows the advice. | Stricter. |
| `test_indexing_again_does_not_forget_a_wrong_checksum_that_a_sender_passed_over` | A sender now writes only its cached manifest, so the test waits for that. | As strict. |
| `test_batches_that_a_state_of_0_2_0_owes_…` | It passed on any crash, and now demands the refusal. | Stricter. |
| `promise_check/trainer.py`; `--upgrade-from` | Checkpoints name their job and epoch, with no switch. A job has a name from the start if the earlier version has `init`. | As strict. No judge changed. |
| `test_validation_skips` | A batch of only bad samples is refused, which `test_validation_never_repeats_a_sample` demands. | Stricter. |
| `test_drawn_training.py` | Among bad samples it saves with `batches=`. A draw of a shuffling loader with `tail="uneven"` takes `"pad"`. | As strict. That draw could not make its loader, and no guide promises its length before the first epoch. |
| `validate_with.py`, `test_shared_memory.py` | They check the count that travels with a batch, and a `SharedLog`, since the old ones are gone. | As strict. |
| `test_misplaced_manifests.py`, `test_confirmed_changes.py`, `test_stored_changes.py`, `test_corpus_changes.py`, `test_replacements.py`, `test_other_users.py` | No node writes a manifest at a place that lacks one, and an addition needs a place. | As strict under the new rules. |
| `test_job_names.py`, `cluster/by_hand.py` and their users | Jobs have names, and tests of unnamed jobs give `--allow-unnamed`. | The same. |
| `test_corpus_checks.py`, `test_described_shards.py`, `test_corpus_lists.py`, `test_throttling.py` | A corpus that is in doubt is refused without `--trust-corpus`. | The same. |
| `test_launch_fence.py`, the etcd tests of `test_open_wrong_answers.py`, `test_job_identity.py`, the fault run's `--mtu` | An outage of etcd pauses a command, a note with text is a sample, and only multicast takes `--mtu`. | The same. |
| `test_versions.py`, `test_etcd.py`, `long_job`, `liar.py`, the tests of old hellos and of a long record | The record has a new shape, and hellos of old versions are gone. | The same. |
| `test_ambiguous_resumes.py`, `test_hidden_datasets.py`, `test_replicas.py`, `test_elastic.py`, `test_epoch_loader.py`, `test_accelerate.py`, `loop_judge.py`, `stop_and_resume.py` and other callers | A checkpoint that lacks a field is refused, and a load needs `set_epoch`. | The same. |
| `test_each_sample_reaches_the_weights_once_whatever_changes`, `test_a_streams_processes_need_not_be_forked` | The first shares its body with a test of bad samples, and the second spawns its rank. | The same. |

## With stores, refills, early evictions and views

A reviewer who wrote none of these changes read every change to an existing test or judge from `8c814038` on. These verdicts come from reading alone: no seed was replayed, and no bug was planted.

### Looser, or narrower

| Test or judge | How | Verdict |
|---|---|---|
| **fair_eviction**, `judge/eviction.rs` | They accept an eviction after 3 s, if the trainers of all other members have left the worker out. | Looser by the new rule itself. The simulation holds the master to 3 s, less a quarter. The check of promises allows for TCP's back-off and 2 s of slack, so a cut of just over half a second excuses such an eviction there. Its first form accepted three wrong evictions, which a tester found and `selftest.py` now has. |
| `judge/eviction.rs`, "has yet to start" | A member has started if it is among the record's voters. Before, it had to be in the last release. | Looser only before a member's first release, as the master now is. A voter has answered a ballot, so the promise is the same. |
| `breakdowns.rs` in the simulation, a new judge | After seed 16000000177 failed, it lets a minority be told to leave when most workers reach no sender. | **Weaker: the judge gave way, and not the product.** Those machines leave for no gain, and no data is at risk. `docs/monitoring.md` and D231 did not name this limit, and now do. Dead disks are judged as before. |
| `after_a_wipe_an_early_read_does_not_wait_behind_other_fetches` | No seed reached its marks any more, so it is a script, which ends 30 s after the wipe. | The same marks and judge, and the old seed still runs. The script breaks the limit if it runs for 120 s. That is a known issue with a failing test of its own. |
| **known_errors** | It accepts `MachineLost` in a round in which ranks were ended or cut off. | Looser by the new error itself. It does not check the 45 s, which `test_launch_losses.py` does. |
| `judge/link.rs`, `legs.rs`, `waits.rs` | An early start in file order may fetch a twelfth more, and most of its reads may wait for 1.1 passes. What the first epoch leaves of that twelfth is allowed to the second. | Looser only for the new seeds from 30,000,000,000, and as the guides say. Every other seed has an allowance of 0. |
| `test_senders_that_share_a_cache_together_leave_a_tenth_of_its_disk` | Mirrors under `run` may take nine tenths of the disk, and no longer a fifth. | Looser by the new rule itself. The disk is smaller than the corpus, so the limit binds, and its slack of two files is gone. |
| `a_range_of_machines_starts_after_the_last_call_…` | A waiting spare gets a silent machine's place after 35 s, and no longer within 10. | Later by the new rule itself. It now also fails if that comes a second sooner. |
| `assert_read_once` in `test_store_passes.py`, a new test | Under `--senders auto`, two probes a machine do not count as requests. | Looser by those requests. The limit on bytes is the same. |
| `test_going_through_all_items_reads_each_file_once` | On 300 files it allows 9 repeats of late requests, where it allowed none. | Looser there, by the product's own limit. A new case of 60 files with as many rows still allows none, so a file that is always read twice fails both. |
| `judge/worker.rs`, after seed 2500000132 | It compares no serials with a release of an earlier launch that is [not in the present line](#a-launch-that-goes-on-from-an-older-record). | **Weaker, for a sound reason:** serials of two lines cannot be compared. But it asks only whether the launch went back, and not whether a limit was passed. A launch that wrongly goes back is left to the judges of ballots, and no planted bug was run to show that they catch it. |

### Not declared by their authors

| Test | Change | Verdict |
|---|---|---|
| `test_a_band_lies_in_few_runs_after_many_epochs_with_discards`, a new test | Its limit went from 0.5 runs a sample to 0.6 while tiles were being built. | Looser. It injects no fault, and a slice without tiles has about 1. |
| The check of promises, in one job of four | It is on a view, which takes no additions. Five new rounds also change which rounds a seed draws. | No rule changed. A sweep has a quarter fewer jobs that add samples, and an old seed no longer replays its old job. |
| The simulation's workers | Two in three lay their slices out in tiles, but only at a spare under 2. Samples of any size are written by lanes. | Old seeds take other courses under the same judges. Tiles at the default spare are never simulated, and meet no fault in `test_tiles.py` either. |
| `test_machines_with_far_less_room_than_the_first_get_no_automatic_sender`, a new test | It was deleted with the rule that it tested. | `test_room_for_shares.py` holds both kinds of job to one pass, under the rule that replaced it. |
| `tests/conftest.py` | Each run of the tests has a cache of its own. | The same. |

### As strict, or stricter

| Test or judge | Change | Verdict |
|---|---|---|
| `judge/ballot.rs`, `judge/worker.rs` | A member that is evicted early still counts as awaited for a late quorum. A worker may vouch only for members that its trainers name. | Stricter. |
| `test_with_little_spare_a_wiped_worker_costs_under_two_slices_…` | It demands 1 to 2 slices from senders, in place of 1.5 to 2.5. | Stricter on the cost. The lower limit only shows that the wipe took effect. |
| Three tests in `situations.rs` | They have new seeds, since the old ones no longer reached their marks. | The same marks. Two of the old seeds serve other tests, and 1750009297 runs nowhere now. |
| `cache/tests/placement.rs` | It demands each sample's tile, in place of its next owner. | As strict. The limit of 32 runs is the same. |
| `test_status_the_metrics_and_the_report_show_how_long_trainers_waited` | Totals include the waits since the last release. | As strict: the sums must still be equal. |
| `test_a_wait_in_the_only_epoch_shows_while_it_lasts_and_after_the_job` | The text, which is rounded, may say 2.00 s. | As strict. The metrics must still be above 2. |
| `test_drawn_training.py`, `test_drawn_streams.py`, `promise_check/torch_trainer.py`, `test_threads.py` | They also draw `threads`, or also read through `collate_buffer`. | The same judges, and the earlier draws are kept. Only a third of the draws now read with no threads, which is the default. |
| `test_shares_that_prove_larger_than_their_files_are_given_back` | It looks for another line in the log. | As strict: the staged copies must still be gone. |
| `a_fork_that_was_forced_is_still_known_as_such_after_an_upgrade` | A script replaces its seed. | As strict: the same mark and judges, with a control. The old seed still runs. |
| `evicted_early` in `selftest.py` | Its records have an earlier release. | The same: each must still be named as the same breach. |
| `scripted_worker.rs`, `memory_bucket.py` | One passes over the new `Reads` message, and the other caches its ETags by content. | The same. |

## Four seeds that still fail

Each is past a limit of [the fault model](../docs/promises.md#where-that-ends) before its judge objects. None shows a loss or a wrong answer within the model. Times are in simulated seconds.

**513460000976: a worker refuses a lease.** At 16.2 the ledger and two disks are restored, and the third is wiped. That is the first limit, and a confirmed drop is undone.
Both lines of history then reach serial 8, epoch 20, with other drops. At 21.4 more restores bring the first line back, and w0's trainers get its slice. At 21.7 the ledger is wiped, w0 is restored to the second line, and the job is forced.
w0 refuses the first line's lease, which is right, since the slice differs. The judge compares only the releases.

**14220004392: a worker is told of a lower ballot.** At 3.8 every copy is lost, which is the third limit, and the job is founded again. Two disks and the ledger are then restored to the first run, which is the first limit.
The second run has released nothing and confirmed no change, so w0 gives it up. The judge compares the numbers of two runs.

**13470005009: a committed record is undone.** During a partition, at 9.9, the operator forces m0 to go on with w3 alone. m1 goes on with the other three, which still run. That is the second limit.
m1 answered none of m0's forced ballots. But the judge counts a master as heard if it has ever reported another run, as m1 did until 6.7.
The same shortcut in `judge/votes.rs` could let a cold or late quorum pass without such a master. It is as in 0.4.0.

**513480001326: a worker refuses a lease.** An addition is confirmed at 8.2. At 8.4 etcd is restored and all workers are wiped, which is the first limit, and the job goes on to epoch 8 without the addition.
At 13.4 two disks are restored that have it. The master takes the addition back in at its old place, so the slice of the running epoch changes, and w2 refuses the old lease. Again the judge compares only the releases.
This seed comes from the third sweep, and was not run at 0.4.0.

## A launch that goes on from an older record

A change to the worker's fetcher moved the simulation's timing, and seed 2500000132 failed: w1 served serial 1 although its trainers had been given serial 2. A developer who had not written that change replayed it.

**Why the launch went back.** Launch 4 commits serial 2 (epoch 1), and w1 hands it over at 23.8. Launches 5 and 6 follow at 27.7 and 29.0, and by then all four workers have empty disks and m1 has an empty ledger.
At 34.5, m0 is restored to a backup from before serial 2, and m2 to one from launch 1. No copy of serial 2 is left anywhere, so launch 6 goes on from the latest record that exists, which has serial 1.
That is [the first limit](../docs/promises.md#where-that-ends): ledgers are restored and workers are wiped. The product is not at fault.

**Why w1 served serial 1.** Its new trainer asked for epoch 0 at 41.05, while that was the last release that w1 knew as committed. Launch 6 then released epoch 1 as serial 2 again, and w1 answered the request that had come in time.
The judge allows that if the trainers have had no later slice. It compared with the serial 2 of launch 4, whose line was lost. It already leaves out that comparison after a fork, but each launch has a history of its own, so this loss was not known as a fork.

**The change, which accepts more.** `judge/worker.rs` also leaves out the comparison if the release last given was made by an earlier launch and is no ancestor of the worker's present record. The slice must still have been asked for while it was the last release.
Whether a launch chose the right record is judged apart, in `judge/ballot.rs`, as before. Treating every new launch as a fork was rejected, since most launches keep the line and must be held to it. The seed stays in its sweep, and `situations.rs` names its situation.

**A script replaces seed 11220004292,** which no longer reached "a forced fork shows only after an upgrade". One side of a partition is forced and then lost, and the other goes on after an upgrade with an ordinary quorum, so the forced ballot is the fork's only excuse.
The mark and the judges are the same, and without the force the mark must not be hit. The script fails if the judge forgets at the upgrade that a ballot was forced, which was the original bug. The old seed still runs in `seeds_that_once_failed_pass`.

## A wait for a count that passes

`test_an_automatic_sender_that_withdraws_keeps_no_copy_that_a_drop_would_miss` failed once in CI. It held back one file of a sender's share until exactly two others were mirrored, but that share has four files.
If the third was mirrored between two looks, the wait never ended. The launch then rightly went on without that sender, whose read had never been refused. The test now waits for all three, which is a state that lasts.

## Scripts replace two seeds of rare races

Changes of timing moved seeds 10220005007 and 2947000732 off their situations. Neither breaks a promise, and both still run in `seeds_that_once_failed_pass`. A search of 25 minutes on a busy machine found no new seed.
Both tests keep their names, marks and judges, and now run scripts in `crates/sim/src/races.rs`. Each script must hit its mark under all of ten draws of the delays, and then release two more epochs.

**A slice that was released before the last.** A trainer is down as epoch 1 is released, and then asks for epoch 2. It takes that back while word of epoch 2's release is held up. The worker checks its record with the master before it answers, so it hands over epoch 1 after it has heard of epoch 2.
Two earlier scripts took the request back before the master had the worker's vote, and epoch 2 was then not released.

**A founding that lost a race.** A master stops as soon as its ledger has an uncommitted founding, and the other is given `init`. The only worker is then wiped, and reaches only the first master. The old seed's masters raced within a launch; the script's job is started by hand.
The script also demands that no ledger ends with another run than the one that won.

**With the rule undone,** each fails under all ten draws. Without the judge's allowance for a slice in between, the first breaks the barrier. Without the advice to empty the folder, the operator forces the second, and a committed record is undone.

## A script replaces the four seeds that failed

After the same changes of timing, [all four seeds](#four-seeds-that-still-fail) of `seeds_beyond_the_fault_model_keep_the_promises` passed, so that ignored test no longer showed its known issue. Nothing had been fixed. They now run in `seeds_that_once_failed_pass`.
`limits::read_on_after_an_addition_is_back` takes the steps of seed 513480001326, and ends in the same breach: "w2 took its slice away before all its ranks had asked for another". Its trainer is paused from the release until after the restarts, and is not told that the release is overruled.
The ignored test is now `a_worker_serves_its_trainers_slice_after_the_ledger_and_disks_have_gone_back`. A passing test pins the breach's words, and shows that the trainer reads its slice if the ledger is not restored.

**The other three** had no test for a while, and about 12,000 neighbouring seeds all passed. Each now has a script in `limits.rs`, which ended in that seed's kind of breach before any judge was changed.

| seed | script | outcome |
|---|---|---|
| 513460000976 | `read_on_in_another_line` | The worker rightly refuses a lease on the same release with other drops. That is the known issue above. A test pins the breach, and shows that the trainer reads on if neither line has a drop. |
| 14220004392 | `give_up_a_second_run` | The judge was wrong. `judge/master.rs` now passes over an unfinished founding of another run, which a worker may give up. **Looser by that case.** A first script failed to show it, since a worker keeps a founding that it knows as committed. |
| 13470005009 | `split_from_a_master_that_had_another_run` | The judge was wrong. `judge/votes.rs` now goes by the run that a master had last reported when the ballot was proposed. That is **stricter** on every quorum, since an old report no longer stands for a vote. It excuses a forced fork from such a master, as from any other that was not heard. |

## Races found by reading

An engineer who wrote none of the new tests read them for races, logged how near each passing bound came, and ran them while their processes were stopped at random for up to 0.8 s.

| Test | The race | Now, and why it is as strict |
|---|---|---|
| `test_with_little_spare_a_wiped_worker_…` | The cost varied from 1.22 to 1.97 slices with the moment of the wipe, against limits of 1 and 2. | The wipe waits until all spares are full. The upper limit is the same. The lower is 0.5, since the refill alone may rightly cost 0.9: it only shows that the wipe took effect. |
| `test_an_early_start_gets_its_first_samples_at_once_…` | 64 reads had about a second to spare against a timed pass. | The store holds back all ranges after the 15th until the first samples have come. The same limits. |
| `test_an_object_that_changes_stops_the_pass_…` | A sender that was a second ahead had read all of the object before it changed. | The object that is next asked for changes. |
| `test_a_sender_that_slows_to_a_crawl_…` | Checking 300 MB counted towards the store's delay of 20 s. | The counts are taken first. |
| `test_an_object_that_changes_before_it_is_mirrored_…` | A slow handler could change the object again after it was put back. | It changes once, under a lock. |
| `test_a_store_that_throttles_is_read_once` | 13 requests had to come within 3 s. | The store refuses at least 13, for at least 3 s. |
| `test_as_many_mirrors_are_kept_…`, `test_mirrors_give_way_as_the_disk_fills` | The next epoch could come before the counting began, or take room as the test filled the disk. | They wait for a request, and fill until it succeeds. |
| `test_one_large_file_has_many_ranges_in_flight` | Eight requests had to come within 1 s. | The store answers once all have come. |
| `test_a_machine_that_is_not_lost_keeps_its_place_…` | The third machine had 1 s to come, and the spare 1 s to come before the cut. | The last call is the usual 30 s, and the cut waits for the spare. The faults are the same. |
| `test_after_a_failure_a_spare_awaits_the_next_launch` | If another command ended before the head's, the spare rightly took its place. | The head's ends first. |
| `test_launch_losses.py` | The ranks had 2 s to leave a collective call. | It also waits until the master has heard all ask. |
| `test_a_worker_that_is_left_out_stays` | The last look at `status` could come after the other trainer had timed out. | The trainers wait for 5 s and until that look. |
| `test_a_launch_goes_on_while_an_automatic_sender_refuses_to_start` | The whole launch had 5 s to start. | The timeout is 10 s, and the sender fails for 16 s in place of 11. |
| `test_a_refill_does_not_wait_for_a_sender_whose_store_hangs` | The good sender could send all of the refill before the other asked its store. | The good store answers only once the other has been asked. |
| `test_read_ahead.py` | Hints yield to a late read, and the child gave its parent's hints 0.5 s. | Each read waits for its hints' thread to end. The cache must then be full at once, which is stricter. |
| `test_threads.py` | Other reads counted as read-ahead, and earlier tests' threads had to have ended. | It also waits until the threads sleep, and counts only its own. |
| `test_status_and_the_terminal_show_how_far_the_disks_have_filled` | A start that was 1.7 s late spoilt the first mean. | The same limits hold at half of the fill. |
| `test_a_wait_in_the_only_epoch_…` | A rounded wait was compared with an exact time. | Both are rounded. |
| `test_what_was_written_directly_is_durable_…` | A descriptor could close while it was looked at. | It looks again. |
| The tests with `launch_with_a_spare` | A line that comes after 3 s used up half of the launch's timeout. | They wait for the head's port. |
| The bounds on bytes in `test_file_order.py` | At a load of 250 on 32 cores the master gave a sender up as slow, and 1.16 passes were read. Any stall of some seconds near the end can do that. | **Looser on a busy machine:** one sender's read-ahead is allowed for each that the master's log calls slow, if a node's thread has waited 0.25 s for a core. Otherwise the same. |

## With mixes, takedowns and churn

A tester who wrote none of these changes read every change to an existing test or judge from `ecd9039a` to `1cc75b95`, and the master's quorums from `27fc74b5`. No bug was planted.

### Looser, or narrower

| Test or judge | How | Verdict |
|---|---|---|
| **corpus_is_kept**, in `draws.py` | A takedown binds only the epochs that are first asked for after it. The rule on a process that asks again leaves takedowns out. | As strict for `corpus drop`. Narrower than the guide for a takedown: this judge does not check the 10 s in which it reaches the epoch in hand. |
| `judge/eviction.rs`, `judge/legs.rs` | Under a mix, a disk need not hold an even share of the corpus, and a source counts as thinned once any mix has thinned it. | The same for every job without mixes. |
| The check of promises | A third of the `Stream` jobs use `group`, two thirds have `on_error` in place of the filter, and `takedowns` is a new round. | No rule changed. Fewer jobs have a filter stage, and old seeds draw other jobs. |
| Ten tests in `situations.rs` | They have new seeds, since the old ones no longer reached their marks. | The same marks and judges. The old seeds run in no test now. Each was replayed once for this review, and passes. |
| `test_file_order.py` | On a busy machine, each sender that the master calls slow may cost one more read-ahead. The early start's later ranges are held back. | **Looser, also in fault tests:** the product's own verdict widens its limit, after one wait of 0.25 s for a core. The first samples no longer race a pass that runs freely. |
| `test_with_little_spare_a_wiped_worker_costs_under_two_slices_…` | The wipe waits until all spares are full, and the lower limit is 0.5 slices and not 1. | **Narrower: a fault's timing changed so that it passes.** An earlier wipe may cost over two slices, and this test no longer shows that. |
| `test_a_launch_goes_on_while_an_automatic_sender_refuses_to_start` | `--launch-timeout` is 10 s and not 5, and the sender fails once more. | A limit changed. It is as strict if the failures still outlast the timeout. The test counts them, and does not time them. |
| `test_read_ahead.py` | It lets the hints end between reads. | Narrower: reads in quick succession may leave the rest unread, and that is no longer checked. |
| `test_it_outlasts_indexing_anew_and_follows_samples_that_move` | Another row that has moved up to a taken-down key stays. | By the new rule itself, which binds bytes. |
| `test_after_a_failure_a_spare_awaits_the_next_launch`, `test_progress.py` | The head fails first. The pace is read once half has been sent. | Narrower by one order of events, and by the first half of a fill. |

### As strict, or stricter

| Test or judge | Change | Verdict |
|---|---|---|
| Two tests in `situations.rs` | Scripts replace their seeds. | Stricter: ten seeds must each hit the mark, and the old seeds still run. |
| `test_launch_losses.py`, `test_lost_machines.py`, `test_slow_sender.py`, `test_store_passes.py`, `test_ranges.py`, `test_threads.py`, `test_starved_trainers.py`, `start_elastic` | They wait for an event, force an order, or allow for rounding. | As strict: the same things are asserted. |
| `test_mix_jobs.py` | Printed shares leave holes out. | As strict under the new rule. |
| `judge/ballot.rs` | A member whose eviction is still open counts as awaited for a late quorum. | Stricter. |
| `planted_bugs.py` | The late quorum's bug is planted in the new code, and four bugs are new. | As strict: it still excuses an evicted member's absence. |
| Seed 16240000286; `test_machines_with_other_ranks_stage_nothing_again` | Both were expected to fail, and now must pass. The second has another case. | Stricter. |
| The simulation's workers | They use tiles at the default spare too, except in the jobs of a single loss. | Wider, under the same judges. The limit on what one loss takes from the senders is still not simulated with tiles at that spare. |
| `cache/tests/placement.rs` | It works out each tile by the new rule, which looks at later epochs. | As strict: every tile must be equal. |
| `test_what_was_written_directly_is_durable_once_it_is_released`, a new test | It waits for the direct write that it had demanded at once. | As strict: the power is cut only after one, and the same slice must come back. The cut can come later than before. |
| `test_an_automatic_sender_that_withdraws_…` | [It waits for three mirrors](#a-wait-for-a-count-that-passes). | As strict: the same copies must be gone. |
| `store/tests/model.rs`, `test_tiles.py` | They also draw tiles and columns, or also run at the default spare. | Wider. |
| The other tests of the store, the worker, the client, the planner and the change files; `tests/cluster`, `test_shared_homes.py` | New fields, and a function that moved. | The same. |

### The master's quorums

No rule is loosened.

- **A late quorum is harder to get.** Before, any member that the proposal left out was excused, unless this very ballot evicted it early. Now only one that an operator or a launch has removed is excused. A voter of an open eviction must be present, or silent for all of `--evict-after` by the new master's own count.
- **Which quorums need no look at the change files** is the same condition, under a new name. Takedowns add a further wait, to ballots and to releases.
- **A broken machine's 50 s now add up** over one breakdown, and no longer begin anew when a trainer asks again. So it can be told sooner, but only while the others wait and have a warm quorum without it, as before. The ballot that tries all disks needs the usual quorum.

## Two mends that were undone

The reviewer found that two of the mends above changed a fault test's limit or timing. The wipe in `test_peers.py` is as it was, and so are the limits of the fault tests in `test_file_order.py`.
Three tests there that have no fault still allow one read-ahead for a sender that a busy machine has made slow.

## A deleted copy that was still open

`test_copies_that_are_damaged_or_lost_at_their_holder_are_made_again` failed once in CI, and one of 64 runs side by side hung too. Both of its later epochs had ended within 150 ms, and a sender keeps a copy open for 200 ms.
So the deleted copy was served, with the right bytes, and never missed. The test now waits until the sender has closed it. Its faults and assertions are the same. A reviewer has since read the change, and found the test as strict.

## With the last fixes of takedowns

| Test or judge | Change | Verdict |
|---|---|---|
| `test_keys_for_the_manifest_alone_…`, `test_a_job_leaves_a_manifest_that_is_gone_once_we_are_told`, `test_machines_must_have_the_same_rows_…` | They demand a refusal, where they had accepted a warning, a launch or a wait. | Stricter, by the new rules. |
| `test_a_new_head_takes_an_unnamed_jobs_manifest_from_the_cache_with_no_new_checks` | Its job leaves out a `--manifest` that is gone, so it sets `RESHUFFLE_NO_TAKEDOWNS=1`, as the upgrade step says. | The same assertions. |

A developer who had not written them read these changes of the fault checks:

| Check | Change | Verdict |
|---|---|---|
| `lost_at_the_start` | An elastic launch may end if a minority is left, the lost machine had a master, and there is no etcd. | Looser by that known issue alone. The launch must name `--replace`, and the next must go on. |
| The churn's judge | `cut_a_master` has the allowance of `cut`. | The same rule for the same fault, which had none before. |
| `other_job` | The other job reads a copy of the first corpus. | As strict: its corpus no longer has it refused before it meets this job. |
| Injected disk errors | They also hit `io_submit`. | Stricter. |
| Jobs under mixes | **by_mix** replaces the count of each epoch's draws. | The same for every job without mixes. |

## At the release

A reviewer who had written neither read these. The planted bug "keep XORs on top of the budget" follows its line, and the simulation still catches it.
One slow case of `test_a_life_reads_the_store_once` [misses its limit of 1.2 passes](the-store-in-a-whole-life.md#an-early-start-asks-twice). It is now a strict expected failure, and fails outright above 1.3.
