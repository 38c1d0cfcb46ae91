# Very uneven shards were read twice

**Found by** a measurement of the cold start.

**How it showed.** With under five slices of disk, nine machines read their store 1.7 times, and a coded job 2.4 times at 20 requests a MB.

**Cause.** A file had one holder, and a mirror was a whole file. A shard that was far over a share got none.

**Fix.** [Stripes](../../stripes-of-one-large-file.md#the-second-attempt).

**Tests.** `test_a_coded_job_reads_very_uneven_shards_once` and its neighbours in `tests/test_store_passes.py`, and those of stripes in `crates/corpus/tests/corpus/sharing.rs`.
