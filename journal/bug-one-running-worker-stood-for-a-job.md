# One worker that was left running stood for a whole job

Left over by [an earlier fix](bug-records-of-other-runs.md). Case: `_leftover`, with a worker that runs.

**How it showed.** A job of three was stopped, but for one worker. A new one with the same corpus and settings was started in empty folders. It had the earlier job's `Job.epoch` and members.

**Cause.** A blank master took one worker that had run throughout for proof that the job was under way.

**Fix.** Such a worker counts as one folder does, so it takes half of the voters (`may_be_left_over`). With fewer the job waits, and `status` says what to do for a new job and for the old.

The twin is a live job that loses its master's record and more than half of its workers' disks at once. We first kept that going, at the price of this bug. But it takes three lost disks or more,
where one forgotten process is enough for the wrong answer, and the same loss already took an operator if the other workers had restarted.

**Cost.** `keep --force` after that loss. With no etcd, a standby that has never led has no record either. Trainers that have their slices read on.

**Test.** `a_new_job_does_not_resume_one_that_has_left_a_minority_of_its_workers_running` in `crates/node/tests/quorums.rs`.
