# One worker that was left running stood for a whole job

Left over by [an earlier fix](bug-records-of-other-runs.md). Case: `_leftover`, with a worker that runs.

**How it showed.** A job of three was stopped, but for one worker. A new one with the same corpus and settings was started in empty folders. It had the earlier job's `Job.epoch` and members.

**Cause.** A blank master took one worker that had run throughout for proof that the job was under way.

**Fix.** Such a worker counts as one folder does, so it takes half of the voters (`may_be_left_over`). With fewer the job waits, and `status` says what to do for a new job and for the old.

The twin is a live job that loses its master's record and more than half of its workers' disks at once. It is promised to resume, and that rule alone failed
`test_after_a_wipe_a_stale_copy_and_empty_workers_evict_nobody[lost]`. But its trainers differ: they ask for the job's epoch or the next, where a new job's ask for epoch 0 or wait to be told.
So while one worker of the run still runs, a blank worker whose trainer asks for either counts too (`let_trainers_vouch`). Epoch 0 counts only if the members are those of a new job, which then gets just what it would have.

A trainer on the worker that was left running gets that one's `Job.epoch` and slice, as it must while a master is away.

**Cost.** `keep --force` after that loss, if the trainers ask for another epoch, or wait to be told which. With no etcd, a standby that has never led has no record either. One more optional field in a blank worker's report.

**Tests.** `a_new_job_does_not_resume_one_that_has_left_a_minority_of_its_workers_running` and the one before it, in `crates/node/tests/quorums.rs`.
