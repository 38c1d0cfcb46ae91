# A trial and its job missed each other's drops

**Found by** a tester of the operator's tools, in 0.5.0.

**How it showed.** A job was tried under `up`, and trained under `run`. Each served the samples that the other had dropped, and new machines then took the trial's changes for the job's.

**Cause.** The two commands' default transports give other schemes, and so two ids under one name. A stored job was not held to its namesake.

**Fix.** Once a name has changes under one scheme, a job with another neither starts nor files a change under it. Two that both have changes from 0.5.0 go on as before.

A trial that was already running still kept the samples, and under the same scheme some twenty short epochs passed before it heard, since a master read the change files only when a node joined. Now each look for takedowns also reads them for a job with readers, named or not, and takes the drops that it lacks as if they were takedowns. So the trial writes no file for them. That doubles a look's requests, side by side.

| option | why not |
|---|---|
| Hold the trial's epochs | A trial's drop would then stop the real job |
| Let the master's ordinary errand run every 10 s | Epochs would pass in between. It also takes additions in, and writes files back |
| Hold releases while the change files fail | Any job's damaged file would stop all others, which have their own changes in their records |

**Left.** A look waits 3 s for the change files. If only those are slower, or fail, the trial takes the drops once they are read.

**Tests.** `test_a_trial_under_another_scheme_misses_no_drop_of_its_namesake`, `test_a_running_trial_serves_no_sample_that_its_namesake_drops` and the next in `tests/test_same_job.py`.
