# A slow change went to the next job

**Found by** a tester of the operator's tools.

**How it showed.** `corpus add` indexed for a long time, or `corpus drop` waited for its keys. Meanwhile the launch ended, and another job took the port. The command exited with 0. The first job lacked the change, and the second had it, by sample ids that meant other samples there.

**Cause.** The request named no job.

**Fix.** It names the job's name, its id and the additions that its ids rest on, and the master holds the base of the ballot to those. The same job's next launch still takes it, also on new machines.

**Test.** `test_a_slow_drop_changes_no_other_job_that_has_taken_the_address`.
