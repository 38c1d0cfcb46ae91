# A line without `--readers` lost its job's changes

**Found by** a tester of the operator's tools, in 0.5.0.

**How it showed.** On new machines, the job's `--job` and `--manifest` without `--readers` began another job. It trained on the dropped samples, with only a warning.

**Cause.** Only a line with readers read the change files.

**Fix.** So does any named line that does not resume a job, and it is refused like one with other settings. That needs keys which may read those files, unless `RESHUFFLE_NO_TAKEDOWNS=1`.

**Tests.** `test_a_line_that_has_lost_its_readers_is_refused_on_new_machines` in `tests/test_same_job.py`.
