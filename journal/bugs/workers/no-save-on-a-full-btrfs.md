# On a full btrfs no worker could save its record

Found by a tester of the record.

**How it showed.** Another program filled the disk after the workers had reserved their budgets. Every save failed, and the job stopped with all slices delivered. 0.3.0 trained on, but only since [a failed save counted as a vote](../masters/a-failed-save-counted-as-a-vote.md).

**Cause.** btrfs keeps a file of up to 2 KiB among its metadata: `filefrag` shows an `inline` extent, and room set aside only from the second block on. A write to that needs a free block, even with copy on write off. So it is the write that fails, and not the sync.
The workers then cut their data files, which [freed nothing](a-cut-freed-nothing-on-btrfs.md).

**What failed.** Setting the room aside before the first write. Linux 7.3 still made the file inline, and gave its first block up.

**Fix.** On btrfs the header is padded with zeros to a multiple of 4 KiB. The checksum covers them and every release's decoder reads past them, so the version stays. The order of write, sync and swap is as it was, and so are headers on other file systems.
The 32 KiB to grow into are set aside block by block, or a shorter record would cut off room that could not be had again. With no block free, headers of 1, 8, 2, 9, 1 and 5 blocks were saved in turn.

**What is left.** The two header files of an earlier release each need a free block once, which a cut of its data file [may not bring](a-cut-freed-nothing-on-btrfs.md).
So an upgrade on a disk that is already full stops a job that 0.3.0 was training, as a tester of this fix saw with a spare of 0 and of 1. With no block, no write to a header can succeed, and to go on without one is to count a failed save as a vote again.
[A master's record](../masters/a-master-could-not-save-on-a-full-btrfs.md) that an earlier release made is still copied on write. It could be made anew while there is room, which has not been tried.
`test_a_record_that_an_earlier_release_laid_out_is_saved_on_a_full_btrfs` is expected to fail for both.

**Test.** `test_a_worker_with_nothing_to_give_back_saves_its_record_on_a_full_btrfs` in `test_file_systems.py`.
