# Junk was trained on, and data was passed over

Found in the review of 0.1.0.

**How it showed.** `.DS_Store` and all of `.git` were samples, and `.git` was class 0. So were a shard's `README` and `._0.jpg`. Yet `_OBlg.json` was
left out of JSONL with no word.

**Cause.** Hidden names were skipped only among rows, and never in shards. The warning of skipped rows went by a file's ending, and not by `--format`.

**Fix.** Hidden files, and entries that WebDataset passes over, are left out. The manifest keeps the counts, so every command says them. Junk between
a sample's entries stays in its range, and `fields` skips it. A marked file that looks like the data is refused until `--train-on` or `--exclude`
names it; in Parquet and Arrow a leading `_` still leaves it out, as in pyarrow.

**Cost.** Such a corpus makes another job than under 0.1.0, whose jobs need `--corpus-rules 0.1.0`.

**Tests.** `test_hidden_files_are_left_out_and_counted` and `test_data_that_is_named_like_metadata_is_not_passed_over` in test_selection.py;
`test_entries_that_webdataset_passes_over_are_no_samples` in test_formats.py.

**Cases.** `corpus/hidden_files_are_samples`, `corpus/tar_junk_is_samples`, `corpus/data_files_skipped_silently`.
