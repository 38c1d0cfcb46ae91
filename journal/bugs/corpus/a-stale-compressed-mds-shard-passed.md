# A stale compressed MDS shard passed

**Found by** a tester of the checks of MDS shards.

**How it showed.** An `X.mds.gz` of an earlier write was trained on in place of the `X.mds` that an unlisted `index.json` names.

**Cause.** [The excuse for shards that were compressed afterwards](a-check-of-mds-shards-refused-sound-ones.md) went by the name alone.

**Fix.** Such a shard's rows, unpacked size and hash are held to the entry. If the entry has no hash, its contents are compared with each listed form that lies beside it, since two writes of tokens have equal sizes. To refuse every shard with a twin would have refused what `gzip -k` leaves.

**Cost.** A new job reads such shards again, and their twins.

**Test.** `test_a_stale_compressed_mds_shard_is_refused`, in `tests/test_described_shards.py`.
