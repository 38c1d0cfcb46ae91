# MDS shards of a range skipped their index

**Found by** a tester of stores and formats.

**How it showed.** Shards that were named singly, by a range or by a subfolder gave a damaged row and 60 stale ones.

**Cause.** Only a listing found `index.json`.

**Fix.** `vetting/mds_indexes.rs` asks for it beside and above the shards. What it finds is a doubt, so no slices change and a job that has begun goes on. At first [a cached manifest still passed](a-cached-manifest-outlived-an-mds-index.md) if the index alone changed.

**Test.** `test_mds_shards_are_held_to_an_index_that_no_listing_shows`, in `tests/test_described_shards.py`.

**Cost.** A request for each folder, and a second read of such shards if hashes are listed.
