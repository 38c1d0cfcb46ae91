# A job's old shards stopped an addition

**Found by** a tester of the operator's tools.

**How it showed.** After an upgrade, `corpus add` of new files was refused, since the job's own shards there lacked their first ones, or had a stale `SHA256SUMS`.

**Cause.** The whole place is checked as a corpus of its own.

**Fix.** The job's own files are held to no checksum, count or unlisted MDS index, and no gap before one of them counts, unless it borders on a new shard. The job's manifest still shows if they have changed. The check skips those files, and does not waive the first doubt, which could hide one about a new file. Nor is it asked whether a list holds the job's own files out, or lacks them. Namesakes and numbered sets are checked for copies only if one of their files is new.

**Test.** Those that begin with `test_only_` in `tests/test_grown_corpora.py`.

## What the fix broke

A tester of fixes found two additions that passed, though a new job would be refused. In a URL range, the first shard shows whether each has a checksum file. The fix made that the first new shard, so if it had no `.sha256`, a later one that failed its own was served. Now both are probed. The fix also waived every gap below the job's last shard, even among new shards with lower numbers. Now a gap counts if the shard on either side of it is new. The tests are `test_a_new_shard_in_a_range_is_held_to_its_checksum_though_another_has_none` and `test_a_gap_among_new_shards_with_lower_numbers_stops_an_addition`.

## What is left

New shards that fill only part of a gap among or below the job's own need `--allow-missing-shards`, since the rest of the gap looks like new shards that have not arrived. `test_a_shard_that_fills_part_of_the_jobs_own_gap_is_added` shows it.

A shard that a list names, and that the job began without, no longer stops an addition if its number lies between two of the job's own. That is the rule of gaps, and `test_a_listed_shard_that_the_job_began_without_stops_no_addition` shows it.
Any other still needs `--allow-missing-shards`. The job's manifest does not name all the shards that were missing, so such a one looks like a new shard that has not arrived. `test_an_unnumbered_shard_that_the_job_began_without_stops_no_addition` is expected to fail.

By the code, these also still apply to the whole place: a list that cannot be read, configurations that share rows, names of held-out data, links to it, stray files, and stale shards of `save_to_disk`. No fix was tried for them. Each error names the flag that settles it.
