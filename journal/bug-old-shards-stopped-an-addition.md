# A job's old shards stopped an addition

**Found by** a tester of the operator's tools.

**How it showed.** After an upgrade, `corpus add` of new files was refused, since the job's own shards there lacked their first ones, or had a stale `SHA256SUMS`.

**Cause.** The whole place is checked as a corpus of its own.

**Fix.** The job's own files are held to no checksum, count or unlisted MDS index, and no gap before one of them counts. The job's manifest still shows if they have changed. The check skips those files, and does not waive the first doubt, which could hide one about a new file. Nor is it asked whether a list holds the job's own files out, or lacks them. Namesakes and numbered sets are checked for copies only if one of their files is new.

**Test.** Those that begin with `test_only_` in `tests/test_grown_corpora.py`.

## What is left

A shard that a list names, and that the job began without, still stops an addition until it is given `--allow-missing-shards` too. The job's manifest does not name all the shards that were missing, so such a one looks like a new shard that has not arrived. `test_a_listed_shard_that_the_job_began_without_stops_no_addition` shows it. With the flag, a job of 0.3.0 took its addition, and resumed with it on new disks.

By the code, these also still apply to the whole place: a list that cannot be read, configurations that share rows, names of held-out data, links to it, stray files, and stale shards of `save_to_disk`. No fix was tried for them. Each error names the flag that settles it.
