# A row that was down by its bytes returned under other columns

**Found by** a tester, in a script and in random histories of a corpus. 0.5.0 had the renamed case.

**How it showed.** A taken-down row came again in a later shard, or moved, and `index` counted it as down. After a change of `--columns` or of a type, jobs trained on it. So they did on a later copy, if the takedown was made on a manifest from before both.

**Cause.** Only a takedown's own manifest tied its rows to files. A row that was found by its bytes was tied to none, and a copy of a row that was found by its file passed for a row with common bytes.

**Fix.** `index` [follows every row that is down in the manifest that it replaces, and reads what may be a copy](../../one-test-for-the-same-sample.md#rows-that-are-down-by-their-bytes).

**Tests.** `test_a_row_that_was_followed_by_its_bytes_stays_down_under_other_columns` and the next in `tests/test_same_sample.py`.
