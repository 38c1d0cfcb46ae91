# A takedown that had followed new columns was lost at a rename

**Found by** a tester, before any release had it. [One test for the same sample](../../one-test-for-the-same-sample.md) bred it.

**How it showed.** Rows were taken down, and the corpus was indexed with other `--columns`. After their shard was renamed and indexed again, jobs trained on them. If they were cut out instead, `index` refused the rows that had moved up.

**Cause.** The rows were followed by their unchanged file, and nothing kept the bytes that they had in the second manifest. The third was compared only with the first.

**Fix.** `index` repeats the takedown on the new manifest for each row that is down with bytes that no mark has, and fails if it cannot.

That left rows whose new bytes are common, files that one `index` sees both renamed and read otherwise, and partitions that are renamed. For those, `index` now [reads the file the former way](../../one-test-for-the-same-sample.md#a-new-name-and-a-new-reading), and compares all of its rows.

**Closed later.** A job on the former manifest missed a later takedown in such a file, until [every manifest followed a takedown](../../every-manifest-follows-a-takedown.md). It still does if the file was deleted first, which is a known issue.

**Tried, and undone.** 40fccc55a [took files of one size for perhaps renamed, and read them to tell](../../one-test-for-the-same-sample.md#a-new-name-and-a-new-reading). In a partitioned table that [took an innocent row down](index-took-down-a-new-partitions-row.md) and [stopped running jobs](a-new-partitions-takedown-stopped-a-job.md). Both take plain use, and this bug takes an odd sequence.

**Tests.** `test_a_row_stays_down_by_the_bytes_that_other_columns_gave_it` and the five after it in `tests/test_same_sample.py`.
