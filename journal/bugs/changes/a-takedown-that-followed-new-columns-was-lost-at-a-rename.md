# A takedown that had followed new columns was lost at a rename

**Found by** a tester, before any release had it. [One test for the same sample](../../one-test-for-the-same-sample.md) bred it.

**How it showed.** Rows were taken down, and the corpus was indexed with other `--columns`. After their shard was renamed and indexed again, jobs trained on them. If they were cut out instead, `index` refused the rows that had moved up.

**Cause.** The rows were followed by their unchanged file, and nothing kept the bytes that they had in the second manifest. The third was compared only with the first.

**Fix.** `index` repeats the takedown on the new manifest for each row that is down with bytes that no mark has, and fails if it cannot.

That fix was not enough. A row whose new bytes other rows have too, such as a bare label, gets no mark, and was still lost. So was any row whose file was renamed before the first `index` with other columns. The cause was a guess: another name meant another file. [Now `index` reads the file](../../one-test-for-the-same-sample.md#a-new-name-and-a-new-reading).

**Tests.** `test_a_row_stays_down_by_the_bytes_that_other_columns_gave_it`, `test_a_row_whose_new_bytes_are_common_stays_down_in_a_renamed_file` and the three after it, in `tests/test_same_sample.py`.
