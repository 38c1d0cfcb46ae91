# Dropped rows stayed in unfinished copies, and in those with other columns

Found by a tester of additions. After the promised release a dropped row could still be read in the cache, if a `reshuffle index` had been interrupted there, or had been given other `--columns`.

**Cause.** [The sweep](bug-dropped-samples-stayed-staged.md) knew copies only by the names in the job's own manifests.

**Fix.** It deletes unfinished copies, as staging itself does, as soon as nobody holds their folder's lock. And it looks the dropped keys up in each cached manifest that has another copy of the same file.

**Still open.** A copy is named by its contents, so only its manifest says which rows it holds. If that lies elsewhere, or has another time for the file, the copy is missed. To delete every unknown copy would take those of all other jobs.

**Tests.** `test_an_unfinished_copy_goes_once_nobody_writes_it` and `test_a_copy_with_other_columns_is_erased` in `tests/test_erasure.py`. The next one there is expected to fail.

**Cost.** After a drop, one read of each such manifest.
