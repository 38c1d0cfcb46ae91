# `index` took down a new partition's row

**Found by** a tester. [The fix for renamed files](a-takedown-that-followed-new-columns-was-lost-at-a-rename.md) bred it, and no release had it.

**How it showed.** A row of `day=1/` was taken down, and that day deleted. `day=3/` came with a file of the same size, in which only that row had the same stored values. `index` took it down for good, and exited with 0.

**Cause.** Any two files of one size were perhaps one that was renamed. `index` read the new one under the old path, so with the old partition's value, and one equal row settled it.

**Fix.** That rule is undone, and the older bug is open again.

**Test.** `test_a_new_partition_keeps_a_row_that_is_like_a_deleted_ones` in `tests/test_same_sample.py`.
