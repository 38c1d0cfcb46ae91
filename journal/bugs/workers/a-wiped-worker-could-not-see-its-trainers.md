# A wiped worker could not see its trainers

**Found by** the developer of [the ranks' marks](a-request-taken-back.md), as two limits.

**How it showed.** A rank that was paused in a container lost its slice after a wipe. And with no trainer left, a read of an expired slice waited for ever.

**Cause.** A mark was a name in the rank's network namespace. The worker could neither see it from outside, nor ask whether there was any.

**A fix that was undone.** A mark became a shared lock on one byte of each folder above the socket. A trainer that can still reach the socket after a wipe shares one of those with the worker, and one query covers all ranks. Both tests passed, ten times of ten.

But a lock needs its folder open. So a process that had once had a slice kept the worker's disk from being unmounted, as when it is replaced. A script that cuts the power showed that.
A paused rank cannot let go, and that disk may be all that its container shares with the worker. Replacing a disk is far more common than either bug, so both are open again.

**The second is fixed in the reader.** A loader's process shares its trainer's network namespace, so it can list the marks there. If the worker has waited 3 s for a trainer's word, and there is no mark, the read raises `SliceExpired`.
To refuse as soon as a master confirms a later release would be wrong: a paused trainer may have gone back to that slice.

**Tests.** `test_after_a_lost_disk_a_read_of_an_expired_slice_raises` and the next. `test_after_a_wipe_a_new_rank_waits_for_one_that_is_paused_in_a_container` is expected to fail.
