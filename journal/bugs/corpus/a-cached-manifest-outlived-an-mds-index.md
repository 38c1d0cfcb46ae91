# A cached manifest vouched for MDS shards against a later index

**Found by** the developer of the check against an unlisted `index.json`.

**How it showed.** A shard that had been indexed passed, though `index.json` now gave it another hash.

**Cause.** An index that no listing shows was no part of the corpus's fingerprint.

**Fix.** `vetting/unlisted_indexes.rs` adds the stamp of each, for the folders that no listed index covers. The fingerprint is no part of a job's identity.

**Cost.** A request at each launch for each such folder, and each above it.

**Test.** `test_a_cached_manifest_does_not_vouch_for_a_later_mds_index`, in `tests/test_described_shards.py`.
