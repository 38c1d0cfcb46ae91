# A check of MDS shards refused sound ones

**Found by** a tester of the check against an unlisted `index.json`.

**How it showed.** Shards that had been gzipped after writing were "not in" the index. And a dropped shard that had gone bad stopped `corpus add`.

**Fix.** The name without its compression counts as listed, and shards that the job no longer needs are not checked.

That [let stale shards in](a-stale-compressed-mds-shard-passed.md).

**Tests.** `test_an_mds_shard_that_was_compressed_afterwards_counts_as_listed` and the one after it, in `tests/test_described_shards.py`.
