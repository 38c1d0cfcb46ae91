# An epoch began on old damage, in two ways

**Found by** a tester of workers' disks.

**How it showed.** An epoch was released on samples that had been damaged 10 or 16 s before. The trainer's hash caught them, and the read waited for a sender.

**Causes.** A lane's sample was dated when it got its record, which waits for a sender's word on its label. And ext4 with `data=journal` takes `O_DIRECT`, but serves such reads from the page cache.

**Fix.** A hash dates from the round in which the bytes were written. A file has no direct handle if `statx` denies it direct I/O, so the read-back drops the cache first. Kernels before 6.1 do not say, nor do some file systems, and there the flag is still believed.

**Tests.** `a_hash_dates_from_the_landing_however_late_its_sample_is_put` and `test_the_read_back_asks_the_device_where_direct_reads_go_through_the_cache`.
