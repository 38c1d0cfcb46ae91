# A drop stops a job with no spare on a full disk

**Found by** a tester of the fixes for btrfs. It is open, and 0.3.0 has it too.

**How it shows.** A job has `--spare 0`, another program fills a worker's disk, and samples are dropped. A few epochs later the worker says "no storage space", and the job waits until room is freed.

**Cause.** A slice with a hole is lighter, so the worker cuts its data file from 2,000,000 to 1,980,000 bytes. A later slice needs those again. On ext4, 20,480 are then free, but `GrowTask::grow` leaves the last 32 KiB to the index. On btrfs so small a cut [frees nothing](a-cut-freed-nothing-on-btrfs.md).

**Why it is open.** To let a needed slice take the last 32 KiB cannot mend it: on btrfs they are not free, and elsewhere the program that filled the disk may take them first.
The worker would have to keep the room of its heaviest slice, which is more than its budget allows today. That would weaken the promise of the budget, and uneven sizes make slices rise and fall with no drop too. So it was not built: a spare is that room.

**Test.** `test_a_job_with_no_spare_goes_on_after_a_drop_on_a_full_disk` is expected to fail. It passes without the drop.
