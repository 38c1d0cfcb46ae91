# An addition overlooked shards that were rewritten at the same size

**Found by** a tester of stores and formats.

**How it showed.** `corpus add` exited with 0, and took 20 of 60 new MDS rows.

**Cause.** `Pair::differ` took any other context for another way of dividing. A shard's hash in `index.json` is part of that, as are Energon's exclusions.

**Fix.** The context excuses no MDS or token file. A tar with other exclusions is read again with the old ones, and compared. Parquet and Arrow [came later](an-addition-overlooked-a-rewritten-table.md).

**Test.** `test_an_addition_notices_mds_shards_that_were_rewritten_at_the_same_size` and `test_an_addition_tells_a_rewritten_tar_from_one_with_other_exclusions`, in `tests/test_described_shards.py`.

**Cost.** Each addition reads such tars once more.
