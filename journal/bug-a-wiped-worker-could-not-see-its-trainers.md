# A wiped worker could not see its trainers

**Found by** the developer of [the ranks' marks](bug-a-request-taken-back.md), as two limits.

**How it showed.** A rank that was paused in a container lost its slice after a wipe. And with no trainer left, a read of an expired slice waited for ever.

**Cause.** A mark was a name in the rank's network namespace. The worker could neither see it from outside, nor ask whether there was any.

**Fix.** A mark is a shared lock on one byte of each folder above the socket. A trainer that can still reach the socket after a wipe shares one of those with the worker. One query covers all ranks, and if it finds none, no earlier slice is in use.

**Cost.** A trainer keeps those folders open. It leaves out the worker's own, unless that is a mount. So a worker whose container has only that folder sees no mark of a trainer on the host, which must then speak within the worker's first second.

**Tests.** `test_after_a_wipe_a_new_rank_waits_for_one_that_is_paused_in_a_container`, `test_after_a_lost_disk_a_read_of_an_expired_slice_raises`.
