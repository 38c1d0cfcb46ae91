# A worker passed on the word of a master that had been replaced

Found by a tester who tried to break [the fix before it](quorums-that-had-forgotten.md). Cases: `misled_worker` and `misled_loader_expires`.

**How it showed.** A frozen master woke, and a worker that had come back on an old or empty disk heard it first. `Worker.job()` went back by two epochs and a change of members.
A loader process that read the current slice got `SliceExpired`.

**Cause.** Until it had caught up, such a worker held back only slices and validation parts.

**Fix.** It also describes no job, and refuses no reader.

**Cost.** Those answers wait for the same round of votes.

**Test.** `a_worker_that_lists_several_masters_describes_no_job_and_expires_no_slice_before_it_has_caught_up` in `crates/node/src/worker/tests.rs`.
