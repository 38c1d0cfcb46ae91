# A listing was not the corpus

Found in the review of 0.1.0.

**How it showed.** A link to `..` brought `val/` into `train/`. An old S3 store gave only its first 1,000 objects. A web file with no date and no
strong ETag kept its old rows for ever.

**Cause.** The walk knew only the folders that it had passed. object_store ends a listing when there is no token, whatever `IsTruncated` says. A
missing date was taken for 1970, and a weak ETag was dropped.

**Fix.** The walk also knows the real ancestors of the corpus and of each linked folder. A wrapper of the HTTP client sees `IsTruncated`, and such a
listing is refused. A file with no version is never taken for unchanged, and a new weak ETag has it hashed again.

**Cost.** Files with no version are read at every start of a job.

**Tests.** `a_link_to_a_folder_above_brings_in_nothing_from_beside_the_corpus` in crates/corpus/tests/corpus/folders.rs; `test_a_listing_that_the_store_cannot_finish_is_refused` and
`test_a_change_that_keeps_a_web_files_size_and_date_is_seen` in test_stores.py.

**Cases.** `corpus/link_above_the_corpus`, `corpus/s3_listing_cut_short`, `corpus/web_file_change_unseen`.
