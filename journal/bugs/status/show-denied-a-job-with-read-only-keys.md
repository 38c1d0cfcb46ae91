# `show` denied that a job with read-only keys had run

**Found by** a tester of first use.

**How it showed.** It refused the right flags. Its advice, a copy of the manifest, lost the takedowns.

**Cause.** It took a missing note for proof.

**Fix.** The refusal says what is known, and `--trust-flags` goes on. A mere warning would let a forgotten flag show another job's steps.

**Test.** `test_it_shows_only_a_job_that_has_run_once_any_has` in `tests/test_show.py`.
