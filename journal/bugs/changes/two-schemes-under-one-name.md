# A trial and its job missed each other's drops

**Found by** a tester of the operator's tools, in 0.5.0.

**How it showed.** A job was tried under `up`, and trained under `run`. Each served the samples that the other had dropped, and new machines then took the trial's changes for the job's.

**Cause.** The two commands' default transports give other schemes, and so two ids under one name. A stored job was not held to its namesake.

**Fix.** Once a name has changes under one scheme, a job with another neither starts nor files a change under it. Two that both have changes from 0.5.0 go on as before.

**Left.** A trial that is running when its namesake drops samples keeps them until it stops.

**Tests.** `test_a_trial_under_another_scheme_misses_no_drop_of_its_namesake` in `tests/test_same_job.py`.
