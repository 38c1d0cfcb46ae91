# Tests that changed since 0.5.0

A developer who had written none of these changes read each one. They are all since `7d75c460`, and five from before it that nobody had checked.

## Looser, and restored

| Test | How | Now |
|---|---|---|
| Three tests of `test_senders_disks.py`: the check of an uploaded corpus, a shared staging folder, sources of one file | They had `--senders 4` in place of `auto`. The last counted copies, and no longer what each machine reads. | Each runs with both, and `auto` is marked slow, as it was. The bytes are counted again. |
| `test_mirrors_leave_room_for_a_checkpoint_under_a_quota` | It had `relay` in place of the default transport. | It has both. It is stricter too: mirrors must exist, and get no 8 s to give way. |
| The same, under `peers` | After 2 failures in 26 runs, its checkpoint was put under `bug_shows`, and both cases were marked `+chance`. | A developer who had not written that read it. It was honest, since the failure was the product's and was listed. But no fix had been tried, and a test that may pass or fail guards nothing: with the default transport, mirrors could have kept the whole quota unnoticed. Both cases must pass again, [after a fix](limits-that-free-bytes-hide.md). They seldom fail without it, so two more tests do so every time. |
| `test_a_job_goes_on_though_a_damaged_mirror_cannot_be_deleted` | It retried the remount after the damage, so the sender could mend the mirror first. | The damage comes last, through another mount. It fails on `7d75c460`. |
| `test_a_download_that_outlasts_the_launch_timeout_is_no_standstill` | It had one sender for four, after two failures in 115 runs. | Four are back, as a slow case. It passed 4 runs, which are too few to show that it is mended. |
| `a_fetch_that_waits_only_for_the_link_is_not_repeated_at_another_sender` | Twenty courses replaced the seed's own. | All 21 must pass. |
| `test_a_woken_master_steps_down_…` | By the new rule, a master that hears the leader is not blocked. No test then read the advice "superseded". | `standing_by.rs` demands it of a former leader that a worker reaches while the leader is silent. |

## Looser, and left so

| Test | How | Why |
|---|---|---|
| The straggler seeds | The twin with no cap gets 60 steps more, and its bytes are compared only in jobs of one pass. | The twin is only a measure, and with several legs it is no fair one. With both undone, 680 seeds passed; the seeds that had failed were not found again. |
| The same | Slow ports end with the faults, and the deadline runs from their last packet. | The deadline is for a job with no fault. Jobs with no other fault keep their slow ports to the end. With ports that stay slow, 500 seeds passed. |
| `test_plan_holds_for_a_fractional_repeat_of_many_samples` | It compares a large job's forecast with a small job's. The script that it replaces ran the job. | Other tests hold small jobs' forecasts to real runs. That large job [runs again](#a-third-reading). |
| The lives of a manifest | A slice may lack what was taken down where the job's link once led. | By the new rule. The judge allows that and does not demand it; `test_links.py` does. |
| `test_a_record_that_an_earlier_release_laid_out_is_saved_on_a_full_btrfs` | It is marked `+chance`. | [One pass is unexplained](bugs/tests/tests-that-failed-by-chance.md#not-explained). |

## As strict, or stricter

| Test or judge | Change | Verdict |
|---|---|---|
| The other tests that left `test_open_stores.py`, `test_open_senders.py` and `test_open_links.py` | They must pass. | The same limits, or lower ones, and more cases. |
| The store that takes uploads | It can answer with a page and other headers. | The same for the earlier tests. |
| `wall_off`, in the simulation | A later, shorter cut no longer ends a breakdown. No blind majority is excused. | Stricter. |
| The lives of a manifest | A `--new-job` launch gets 60 s for its first slice, and not 12. | As strict: that wait gave no verdict. No life stops such a launch early now. |
| `a_late_request_is_overtaken_…` | 64 reads come first, and not 100. | Stricter: two repeats are paid for, and both are needed. |
| `test_a_listed_shard_that_the_job_began_without_stops_no_addition`; the least disk of a repeat; three in `situations.rs`; room just taken on btrfs; silent senders; an early start's passes | They were expected to fail, and must pass. | Stricter. Shards with no numbers keep an expected failure. |
| `test_a_launch_begins_again_on_a_full_btrfs` | It must pass, within the rig's 120 s and not 25. | As strict on the hang. It now checks the bytes too. |
| Two tests of `test_changed_job_identity.py`; a replacement in `test_store_passes.py`; the head's unit tests | A new head fetches the manifest, and a replacement takes the vacant share. | By the new rules, with the same limits on bytes. A unit test keeps the head that can get no manifest. |
| `test_a_move_leaves_no_takedown_where_a_link_led_before_a_copy` | Another name for the link's target is no longer refused. | As strict: a new test demands that such a job heeds the takedowns. |
| `test_a_loader_from_before_the_process_group_…` | A state that was loaded before the group must resume exactly, where it had to be refused. | Stricter. Ranks with their own states had come to load them at once, and in mid-epoch do so in turn again. A rank at its epoch's end waits for the others as it loads, so that case cannot. |
| `test_it_takes_no_lock_and_changes_no_file_of_a_job` | Its set-up looks for the fetched manifest, since downloads have no lock file. | The same: it locks and compares every file. |
| `test_refill.py`, `test_lying_head.py`, the device with bad sectors, one planted bug | A new parameter, a moved field, a moved line. | The same. |
| `test_plan_holds_for_short_rounds_under_multicast` | It was an expected failure by chance. It must pass now, and is marked slow. | Stricter, but it needs a quiet machine. A quick test counts the same orders. |

## A third reading

Another developer, who had written none of them, went through the checks that were left looser, and those that 0.5.0 had left so.

| Check | Outcome |
|---|---|
| A large job with a fractional repeat | **Restored,** as the slow `test_a_large_job_with_a_fractional_repeat_sends_what_plan_says`. It runs the script's job, and allows 2% where that allowed 5. |
| The number of probes in `test_machines_that_did_not_index_a_job_read_nothing_when_it_resumes` | **Restored:** one for each machine, if the launch trains within 5 s. A probe is repeated only after that, and each further second allows three more. |
| The judge of `breakdowns.rs` | [Restored earlier](bugs/masters/a-minority-left-for-no-gain.md). |
| No judge timed a takedown | `judge/takedowns.rs` in the simulation does now. |
| Serials across a launch that went back | [Checked earlier](a-launch-needs-every-ledger.md#the-checks): the judge of ballots catches it. |
| A `--launch-timeout` of 10 s in `test_a_launch_goes_on_while_an_automatic_sender_refuses_to_start` | As strict. It counts nine restarts, and the eight pauses between them add up to at least 16 s. |
| The lives of a manifest | Right as it is. The earlier judge demanded samples that the job must now lack. Only confirmed takedowns, at places where the job's link has led, are excused. |
| The straggler seeds' deadlines | Right as they are. Nothing promises that a job is faster with no cap, or that it keeps a deadline while a port is slow. A twin that stands still fails as before. |
| The straggler seeds' bytes in jobs with rounds or mixes | **Still looser.** Those jobs get the judges of any job with no fault, and no twin. The twin's bytes depend on the cap there, so the comparison needs another measure. |
| Three bounds in `test_file_order.py` | **Still looser on a busy machine,** and as strict on a quiet one: they widen only if the kernel says that a node waited 0.25 s for a core. To restore them would fail a right job under load. |
| `test_read_ahead.py` | **Still narrower.** Hints yield to a late read by design, so what quick reads leave unread depends on timing. |

## Tests that joined CI

The tests of the guides, of a job's lives and passes over a store, and of quotas are no longer marked slow. Each passed three or four runs, with two to four workers a core for the stores and up to two for the guides. These stay slow:

- `test_the_image_job_goes_on_without_a_lost_machine` relies on torchrun's own timers.
- Three early starts with a manifest took 1.00 to 1.08 passes, by how soon trainers asked. Their limit is 1.2, which they missed before.
- The download with four senders, as above.
