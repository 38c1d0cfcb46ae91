# An addition overlooked a rewritten Parquet file

**Found by** the developer of [the same fix for other shards](an-addition-overlooked-rewritten-shards.md).

**How it showed.** `corpus add` exited with 0, though a file of the job's had other rows at the same size.

**Cause.** New partition columns or types give an unchanged file other samples too, so `Pair::differ` excused any difference.

**Fix.** A staged file with a new stamp is read again with the path, flags, columns and types that the job gave it, as a sender would stage it, and compared. Only another version of zstd still excuses it, and all releases have the same.

**Cost.** One more read of such files.

**Test.** `test_an_addition_notices_a_rewritten_file_though_its_partition_columns_changed` and `test_an_addition_tells_a_rewritten_table_from_one_that_is_read_in_another_way`, in `tests/test_described_shards.py`.
