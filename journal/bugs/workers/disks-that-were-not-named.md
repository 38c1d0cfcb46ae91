# A hung disk was not named, a full one did not block, and an advised one was too small

**Found by** a tester of workers' disks, and one who played a new user.

**How it showed.** A disk froze while lanes wrote to it, and `status` never said so. A job waited for ever on a full disk, with `next.blocked` empty. The `--disk` that an error asked for failed again.

**Causes.** The watchdog timed only tasks. Only a short `--disk` or memory counted as blocked. Before any goal, the figure for "its slice and its validation part" had no slice.

**Fix.** The watchdog times the oldest write of a lane too. A disk's problem blocks the job once it has let no sample in for 10 s while trainers wait. With a validation split, the figure is at least the disk that holds both in all but freak epochs.

**Tests.** `a_lane_hangs_only_if_one_write_lasts`, `test_a_disk_that_cannot_hold_the_slice_blocks_the_job_until_it_has_room` and `test_the_disk_that_is_asked_for_holds_the_slice_beside_the_validation_part`.

**What that fix missed**, found by a tester of the data path. A disk that died or hung while its trainer read an epoch never blocked the job. The count needed a request that had been passed on, which takes a write to the lease file, and a slice that was not ready. It now also runs while trainers wait and the lease file or the record cannot be written. The test is `test_a_disk_that_dies_under_a_worker_that_has_its_next_slice_blocks_the_job`.
