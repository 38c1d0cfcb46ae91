# Tests that failed by chance

**Found by** CI, and by runs with 16 to 24 pytest workers on 7 cores, in random order.

## The product was at fault

| test | cause |
|---|---|
| `test_other_machines_take_no_addition_until_they_know_how_far_the_job_has_come` | [A release came before its note](../changes/a-release-came-before-its-note.md) |
| `test_a_change_is_confirmed_only_once_it_is_kept` | [A repeated change was refused for an earlier failure](../changes/a-repeated-change-was-refused-for-an-earlier-failure.md) |
| any test that stops a job with etcd | [A master could crash etcd](../masters/a-master-could-crash-etcd.md) |
| `test_of_two_launches_that_start_together_one_waits_for_the_other` | [A launch took its rival for itself](../launches/a-launch-took-its-rival-for-itself.md) |

## The test was at fault

**`test_a_former_head_that_lacks_an_additions_manifest_leaves_the_corpus_to_another`** saw a machine's sender and worker, and not its master. Its last launch lacked the `--moved-from` that it has needed since [the place is in the record](../../the-place-is-in-the-record.md). So that master always refused, and the test passed only by seeing it before it exited. The test now gives the flag, waits until the commands run, and checks both machines.

We guessed wrong twice, for want of the master's log. The first guess was that the master had yet to start, but `run` starts it before the others. The second was that the rig had missed it: `/proc/PID/cmdline` is empty in the second half of an `exec`, as it was just after 6 of 300 starts under load. That is true, and the rig now waits it out, but the test failed again.

**`a_late_request_is_overtaken_once_it_is_known_what_is_usual`** hung in one of 19 runs. It needs two repeats, and its first 100 requests paid for three. Under load, the last 36 of those could be late themselves, and spend them. It now makes the 64 that tell what is usual, of which none can be late. Its store could also give one hang to two requests, and so hang three, which a lock prevents.

**`test_the_report_is_of_whichever_master_led`** failed in 10 of 12 runs with 36 workers. It waited for a master's process, and then asked for a status that fails until the master has posted its address. It now waits for the answer.

**`test_a_download_that_outlasts_the_launch_timeout_is_no_standstill`** failed in 2 of about 115 runs: once with a range read twice, and once with a standstill after senders had hung up on six requests. Its store serves one range at a time, in no fair order. By the code, a master takes the work of a sender that has sent nothing while another is idle, which would explain both; no log showed it. The test now has one sender. Its limits are the same, and nothing but the download moves for its first 17 s, as before.

**`test_a_life_misses_no_takedown_or_drop`** stopped a `--new-job` launch after 12 s with no slice, and its judge then held the disks to the job that this launch had deleted. Such a launch now gets as long as a promised one.

**`a_stripe_is_downloaded_by_its_holder_and_again_once_it_is_damaged`** found no damaged sample in 3 of 16 runs, all at one moment on a busy disk, and then passed over 60. We did not see the cause itself. A holder that its disk holds up for 10 s rightly counts as lost, and its stripe is then read elsewhere; with the disk frozen twice for 12 s, 4 of 12 runs failed, though at other lines. So the tests of sharing now keep their files in memory. The test also emptied the stripe as it damaged it, and now writes one byte.

**`test_machines_that_did_not_index_a_job_read_nothing_when_it_resumes`** allowed one byte for each machine's probe, and once saw two. The logs say that no probe had been answered in time, and such a probe is now repeated. The store counts the probes, and the test allows no other byte. How many there are is no longer checked.

**All tests of a pytest worker shared one cache.** A test that passes gives its `tmp_path` up, so the next may get the same path, and found its manifests. Each now has its own.

## Not explained

**`test_a_record_that_an_earlier_release_laid_out_is_saved_on_a_full_btrfs[w0]`** is expected to fail, and once passed. One free block would be enough for that. None appeared in these trials under load:

| guess | runs |
|---|---|
| load alone | 40 |
| a commit frees room | 14, with a sync every 0.3 s |
| the fill misses a block | 400 fills |
| the worker cuts a data file that has several extents, or cuts it while a master or sender is paused | 16, and it cut nothing |
| a header that is flushed during the fill gets a block of its own | 2,089 fills, and all stayed inline |
| the commit after 30 s, or a late request | 15, with waits of up to 50 s |
| the worker was killed before it had saved the commit, or its lease | 6 |

The test now fills the disk again after each epoch, so a block that comes free late serves only one of three. Since the cause is unknown, it is also marked `+chance`: a pass no longer fails the suite, and so a fix would not be noticed by this test.

**`test_samples_that_fill_holes_do_not_wait_for_their_round`** failed once with about 50 workers, when its set-up too was many times slower than usual. It counts pauses of over 1.4 s, so slow syncs may have been enough. In 56 other runs no pause was as long.
