# Files that the format had dropped were samples

**How it showed.** A folder that `save_to_disk` wrote twice gave 150 rows for 60. A Delta table gave its deleted rows. MDS shards passed with a wrong
hash or count, and counted twice if `--exclude '*.json'` hid the index.

**Cause.** `state.json` and tables' logs were passed over as mere descriptions. Of `index.json` only the names were read, all indexes were joined, and
none was in the fingerprint that validates a cached manifest.

**Fix.** `index/records.rs` holds the files to these records, and refuses tables. Records are in the fingerprint, and only an `--exclude` of their own
name hides them. A shard is hashed as it is read, and the manifest notes what it was held to, so a new index has it read again.

**Cost.** Such a corpus makes another job than under 0.1.0, whose jobs need `--corpus-rules 0.1.0`. BLAKE2 and SHA3-224 in an index are not checked. In a bucket, a prefix inside a table is not known for one.

**Tests.** `test_shards_that_an_earlier_save_to_disk_left_are_no_samples` in test_formats.py; those of MDS and of tables in test_bad_files.py.

**Cases.** `corpus/datasets_stale_shards`, `corpus/delta_dead_files`, `corpus/mds_not_held_to_index`, `corpus/mds_rows_twice`.
