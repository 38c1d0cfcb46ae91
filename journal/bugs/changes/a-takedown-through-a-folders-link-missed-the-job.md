# A takedown through a folder's link missed the running job

**Found by** a tester, before any release had it. [The fix for links that move on](a-link-took-a-job-along.md) bred it.

**How it showed.** A job had `--manifest latest/m`, and `latest` was pointed at the next version's folder. `takedown --manifest latest/m` exited with 0, and the job trained on the sample.

**Cause.** The job kept its names by their real folders, so it no longer read beside the name that it was given.

**Fix.** Takedowns are always read beside the given name too. They bind bytes there, and [their keys cast no doubt](another-folders-key-stopped-a-job.md). Changes still keep to the job's own manifest.

**Test.** `test_a_running_job_heeds_a_takedown_through_its_link_after_that_has_moved_on` in `tests/test_side_files.py`.
