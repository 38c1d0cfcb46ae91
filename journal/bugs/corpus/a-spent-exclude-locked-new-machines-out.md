# A spent `--exclude` locked new machines out

**Found by** a tester of launches.

**How it showed.** A job began with `--exclude` for a bad file, which was then deleted. On all-new machines with no `--manifest`, its line was refused, since the glob matched nothing.

**Cause.** That [looks like a typo](../../what-a-launch-cannot-tell.md#histories-that-look-the-same), and no flag waived it. We had thought that the advice, to drop the glob, was a way on. It is not always: in the test it gave a job with another id.

**Fix.** `--trust-corpus` waives it with a warning, as it does the other checks that take a resumed job for a new one. The refusal names that flag.

**Cost.** A line that always has `--trust-corpus` is only warned of a mistyped glob.

**Test.** `test_new_machines_resume_a_job_whose_excluded_file_is_gone`.
