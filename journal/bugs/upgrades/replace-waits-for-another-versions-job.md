# `--replace` waits for another version's job

**Found by** a tester of the last fixes.

**How it showed.** A launch of 0.3.0 lost power, and another job of 0.3.0 took its master's port.
The first job's next launch, of this release and with `--replace`, waited for that job. With the port free, it went ahead. This refusal is new in this release.

**Cause.** `Reply::OtherVersion` names no job, so `Earlier::objection` takes it for the earlier launch. It is judged before `--replace`, so that does not override it.

**Fix.** None. If `--replace` passed over such an answer, it would also pass over the job's own launch of 0.3.0, and the two would run side by side. That would trade a wait for a split job.

**Test.** `tests/test_versions.py::test_replace_goes_ahead_though_another_versions_job_has_a_dead_launchs_port` is expected to fail.
The tester ran the real 0.3.0, and the test imitates another version. Its answers are those of `test_in_a_free_folder_replace_waits_for_a_launch_of_another_version_until_it_ends`,
where the wait is right. So both cannot pass as they stand: a fix needs a way to tell the jobs apart, which the imitation must then learn.
