# The marks of new bytes stopped a job on an older manifest

**Found by** a tester, before any release had it. [The marks that `index` makes](a-takedown-that-followed-new-columns-was-lost-at-a-rename.md) bred it.

**How it showed.** Rows moved within a shard, one was taken down, and the corpus was indexed with other `--columns`. A job on the first manifest then stopped over the row that had that key there, and its only way on took that innocent row down.

**Cause.** `index` repeated the takedown as if a user had named the key. A named key with unknown bytes casts doubt, and after other columns all bytes are unknown.

**Fix.** A repeated mark casts no doubt by its key. It still shows that a row which has moved up is another. It stores the key's hash inverted, so the file's format stays, and 0.5.0 goes by its bytes alone. To leave the key out altogether would have refused shards from which the rows were cut.

**Tests.** `test_the_marks_of_new_bytes_cast_no_doubt_on_a_row_that_had_moved` and the next in `tests/test_same_sample.py`.
