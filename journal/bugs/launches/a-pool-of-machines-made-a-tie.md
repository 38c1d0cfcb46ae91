# A job that moved through a pool of machines was refused

Found by testers of JAX and of whole lives of jobs.

**How it showed.** A job of four machines went on with c and d, then with a and b. A launch on d and a was refused: they "remember different launches".

**Cause.** Two memberships had one vote each, and the later launch might have been a trial.

**Fix.** Under one `--job` both launches are the job. The later one wins if it has released an epoch, and no lower one than the other.

**What is left.** With no name, or if the later launch began again, it may have been another experiment. The folders are the same either way, and only the checkpoint says, so the refusal stays and names `--members`.
A head whose clock was behind by the whole gap between the launches can give the wrong names within one epoch. The checkpoint then raises `StateMismatch`, as on new machines.

**Tests.** `test_a_job_that_has_moved_through_a_pool_resumes_its_last_launch` and `test_a_later_launch_that_began_again_settles_no_tie` in tests/test_launch.py.
