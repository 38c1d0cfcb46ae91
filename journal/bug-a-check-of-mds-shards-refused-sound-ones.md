# A check of MDS shards refused sound ones

**Found by** a tester of the check against an unlisted `index.json`.

**How it showed.** Shards that had been gzipped after writing were "not in" the index. And a dropped shard that had gone bad stopped `corpus add`.

**Fix.** The name without its compression counts as listed, and shards that the job no longer needs are not checked.

**Still open.** Some web servers answer a missing path with a 5xx, so a file counts as absent after four such answers while a shard is served. A brief failure of just that file looks the same. Pauses between the tries would narrow that, and slow each launch on such servers. They have not been tried.

**Tests.** The last three in `tests/test_described_shards.py`, of which the third is expected to fail.
