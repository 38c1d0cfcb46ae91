# A takedown that was made during `index` was not followed

**Found by** a tester who read the code, before any release followed such rows.

**How it showed.** A shard was renamed and indexed under other `--columns`. While `index` read it for an earlier takedown, a second row was taken down. Both commands exited with 0, and launches trained on that row.

**Cause.** `index` looked again after it had replaced the manifest only if it had begun with no takedown.

**Fix.** It always looks again, and follows again if other manifests now have more takedowns than it began to follow. Its own repeats do not count. Where nothing has changed, that costs one look at the files (not timed).

A takedown after that look, or an `index` that was killed just before it, was [fixed later](a-takedown-missed-the-other-manifests.md).

**Test.** `test_a_takedown_that_is_made_while_index_follows_another_is_followed_too` in `tests/test_same_sample.py`.
