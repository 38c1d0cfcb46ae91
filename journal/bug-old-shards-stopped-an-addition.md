# A job's old shards stopped an addition

**Found by** a tester of the operator's tools.

**How it showed.** After an upgrade, `corpus add` of new files was refused, since the job's own shards there lacked their first ones, or had a stale `SHA256SUMS`.

**Cause.** The whole place is checked as a corpus of its own.

**Fix.** The job's own files are held to no checksum, count or unlisted MDS index, and no gap before one of them counts. The job's manifest still shows if they have changed. The check skips those files, and does not waive the first doubt, which could hide one about a new file. Lists of splits, and the checks for copies, still apply to the whole place; each error names the flag that settles it.

**Test.** The first two in `tests/test_grown_corpora.py`.
