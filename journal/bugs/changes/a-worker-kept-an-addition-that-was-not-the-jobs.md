# A worker kept an addition that was not the job's

**Found by** looking for the mistake of [a new job's disks](a-new-job-took-the-last-ones-ids.md) elsewhere, and from a tester's leads.

**How it showed.** A worker with a damaged header joined a job that had been founded again with another addition, and served the old one's samples. In tests of the worker alone, the same data under another source name kept its old keys, and a slice that trainers read outlived an overruled addition whose ids had gone to other samples.

**Cause.** With no record of its own, the worker judged its disk by the master's settings. Additions were compared without their names. A slice in hand was kept through any change of history.

**Fix.** Only settings that were saved with the store vouch for added samples, and names count. A slice ends with an addition that it reads.

**Left.** The worker's note that ids may have changed their meaning is never cleared, so each later restart fetches all added samples again: 116 kB where a sound worker took 2 kB. No fix was tried. To clear it, the worker must know that no record of the overruled addition can be recovered from its disk.

**Tests.** `test_a_worker_that_has_lost_its_record_trusts_no_added_sample`, `the_same_data_under_another_name_is_another_addition` and `a_slice_ends_with_an_addition_that_it_reads`.
