# Rows differed from pyarrow's

Found in the review of 0.1.0.

**How it showed.** Rows of a partitioned dataset lacked the partition's columns, often the label. Zoned times came in UTC, UUIDs as bytes and `bool8`
as a number. A dictionary of booleans, decimals or nulls was called damaged.

**Cause.** Each file was read alone, in the types that the Rust library chose.

**Fix.** `formats/hive.rs` infers the columns from all paths, and the manifest notes them for each file, so one whose column changes type is read
again. `formats/parquet_types.rs` gives the library pyarrow's types, with no dictionaries.

**Cost.** Such a corpus makes another job than under 0.1.0, whose jobs need `--corpus-rules 0.1.0`.

**Tests.** `test_rows_have_the_columns_that_they_were_partitioned_by`, `test_parquet_reads_as_in_pyarrow_however_its_types_were_stored` and
`test_parquet_with_a_dictionary_of_any_type_reads_as_in_pyarrow` in test_formats.py.

**Cases.** `corpus/hive_columns_dropped`, `corpus/parquet_values_differ`.
