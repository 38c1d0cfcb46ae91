# A `chmod` kept a lost manifest from being made again

A known limit of [finding a job's files by their age](../masters/a-job-founded-twice.md).

**How it showed.** The corpus had grown, and an old file had since been touched or copied. A machine without the job's manifest refused the launch.

**Cause.** Only the time of the inode's last change was tried.

**Fix.** The times of birth and of modification are tried too, also for additions. The job's digest checks each result, so a wrong one costs only time.

**Cost.** Up to three listings before a refusal. A copy that keeps no time [is still refused](../../what-a-launch-cannot-tell.md).

**Tests.** `test_a_lost_manifest_is_made_again_though_*` in tests/test_job_identity.py. The one for an excluded file that is gone was listed as a bug, and passed without this change.
