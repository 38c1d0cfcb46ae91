# Ties of rows to their files bred two bugs, and came too late

**Found by** a tester of [the fix for rows that are down by their bytes](a-row-that-was-down-by-its-bytes-returned.md), before any release had it.

| how it showed | cause |
|---|---|
| Under `--columns title`, another row with the same title came. It stayed down under all columns | `index` tied whatever was down to its file, with no proof |
| Five rewrites of a shard with 900,000 taken-down rows used up the cap | Each wrote a full repeat, and the cap counted every repeat's samples again |
| After an `index` was killed, a launch had a row of a renamed file | The manifest was replaced before its repeats were written |

**Fix.** No row is tied any more. [`index` follows rows into a draft](../../one-test-for-the-same-sample.md#rows-that-are-down-by-their-bytes), and proves those that were down under fewer columns. The cap counts each sample once, as a job's record does.

The tester's histories also showed that an `index` which changed nothing deleted the manifest's name with a suffix, if a change had been undone. It is now kept.

**Tests.** `test_another_row_that_was_equal_under_fewer_columns_returns_with_the_others` and the next four in `tests/test_same_sample.py`.
