# A key in another manifest's folder stopped a job

**Found by** a tester. 0.5.0 had it, and [the fix for a folder's link](a-takedown-through-a-folders-link-missed-the-job.md) brought it back.

**How it showed.** A job had `--manifest latest/m`, and `latest` moved on to another corpus with the same shard names. A key that had been taken down there stopped the job, over its own sample with that key.

**Cause.** A key with other bytes casts doubt, and the other folder's takedowns counted like the job's own.

**Fix.** Those takedowns bind bytes, and rows of unchanged files. Their keys neither raise a doubt nor settle one.

**Cost.** If that folder has the job's sample in another encoding, the job keeps its own, with a warning that names where to take it down. Nothing tells it from another sample.

**Test.** `test_another_corpus_behind_a_folders_link_casts_no_doubt_by_its_keys` in `tests/test_side_files.py`.
