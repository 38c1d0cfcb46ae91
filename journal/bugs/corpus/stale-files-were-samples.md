# Files that the format had dropped were samples

Found in the review of 0.1.0.

**How it showed.** A folder that `save_to_disk` wrote twice gave 150 rows for 60. A Delta table gave its deleted rows. MDS shards passed with a wrong
hash or count, and counted twice if `--exclude '*.json'` hid the index.

**Cause.** `state.json` and tables' logs were passed over as mere descriptions. Of `index.json` only the names were read, all indexes were joined, and
none was in the fingerprint that validates a cached manifest.

**Fix.** `index/records.rs` holds the files to these records, and refuses tables. Records are in the fingerprint, and only an `--exclude` of their own
name hides them. A shard is hashed as it is read, and the manifest notes what it was held to, so a new index has it read again.

**Cost.** Such a corpus makes another job than under 0.1.0, whose jobs need `--corpus-rules 0.1.0`. In a bucket, each folder above the corpus costs three listings, and one that the credentials do not reach is taken for no table.

**Tests.** `test_shards_that_an_earlier_save_to_disk_left_are_no_samples` in test_formats.py; those of MDS and of tables in test_bad_files.py.

**Found later.** A prefix inside a table in a bucket passed, as did a shard whose index had only BLAKE2 or SHA3-224, and a `DatasetDict` that had lost a
whole split. Any `metadata/*.metadata.json` above a corpus passed for Iceberg's log. And the remedy for a missing shard led nowhere: its `--exclude` was
refused for matching nothing, since that was judged before the records were read. The tests are `assert_tables_are_refused` in test_stores.py,
`a_folder_inside_a_table_is_refused` in conformance.rs, and `test_what_a_record_lists_is_missed_until_it_is_excluded` and `test_a_file_that_only_ends_like_icebergs_log_makes_no_table` in test_bad_files.py.

**Cases.** `corpus/datasets_stale_shards`, `corpus/delta_dead_files`, `corpus/mds_not_held_to_index`, `corpus/mds_rows_twice`.
