# A small Parquet file aborted indexing

**How it showed.** A file of 350 bytes took all memory, and one with a schema 30,000 deep overflowed the stack. Neither was named.

**Cause.** The library copied a dictionary's value for each use, and our check of that trusted an optional statistic. It parses a schema by recursion.
An abort cannot be caught.

**Fix.** Text and bytes are read as views, which share a value, so the limit on a row's size is reached first. The footer is walked for its depth
before the library sees it.

**Cost.** A schema may nest 128 deep. Pages that lie about their own counts are still for the library to survive.

**Tests.** `test_a_schema_that_nests_without_end_is_named` and `test_a_bomb_whose_footer_hides_its_size_…` in test_bad_files.py.

**Cases.** `corpus/parquet_kills_the_process`.
