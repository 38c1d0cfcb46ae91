# A spent `--exclude` locked new machines out

**Found by** a tester of launches. **It is open.**

**How it showed.** A job began with `--exclude` for a bad file, which was then deleted. On all-new machines with no `--manifest`, its line was refused, since the glob matched nothing.

**Cause.** That [looks like a typo](../../what-a-launch-cannot-tell.md#histories-that-look-the-same), and no flag waived it. We had thought that the advice, to drop the glob, was a way on. It is not always: in the test it gave a job with another id.

**Tried, and undone.** In 52109f79a, `--trust-corpus` waived it with a warning. A line that had that flag for another reason then began a new job with a mistyped glob, and trained on the files that were to be left out. That is worse than a refusal.

A job whose manifest is at hand is never refused, so a waiver for those alone would change nothing. `--manifest` is the way on.

**Tests.** `test_new_machines_resume_a_job_whose_excluded_file_is_gone` is expected to fail. `test_no_flag_lets_a_new_job_begin_with_a_mistyped_exclude` passes.
