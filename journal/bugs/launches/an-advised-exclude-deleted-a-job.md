# The advised `--exclude` deleted a job on a new head

Found by a tester of corpora. The corpus gained a shard that was still being written. A new head refused it, and with `--exclude` deleted the unnamed job. A named job was only refused.

**Cause.** Making the manifest again began by indexing every file, which failed. That failure then counted as another job.

**Fix.** A job whose manifest is not found is unknown. Recovery leaves out the newest files until indexing passes, and the digest checks the result.

**Test.** `test_a_new_head_finds_the_jobs_samples_beside_files_that_indexing_refuses`.
