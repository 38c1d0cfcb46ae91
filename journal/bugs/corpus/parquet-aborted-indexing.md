# A small Parquet file aborted indexing

Found in the review of 0.1.0.

**How it showed.** A file of 350 bytes took all memory, and one with a schema 30,000 deep overflowed the stack. Neither was named.

**Cause.** The library copied a dictionary's value for each use, and our check of that trusted an optional statistic. It parses a schema by recursion.
An abort cannot be caught.

**Fix.** Text and bytes are read as views, which share a value, so the limit on a row's size is reached first. The footer is walked for its depth
before the library sees it.

**Cost.** A schema may nest 128 deep.

**Tests.** `test_a_schema_that_nests_without_end_is_named` and `test_a_bomb_whose_footer_hides_its_size_is_named_before_it_takes_all_memory` in test_bad_files.py.

**Found later.** A count in a dictionary's header, or at the start of a run of deltas, had the library reserve up to 8 TB. `parquet_pages.rs` checks those
first, and unpacks such pages twice to do so. It goes by the pages' own headers: at first it went by the encodings that the footer lists, which can lie too. The test is `test_a_page_that_overstates_its_count_is_named`.

Counts that agree can lie too. A file of 600 bytes whose footer, pages and runs all claimed 32 million values took 2 GB, and so did one page's claim of its unpacked size. What a row group's pages would take now counts towards
the limit on bombs, before anything is reserved. The test is `test_a_file_that_lies_alike_everywhere_is_named_before_it_takes_all_memory`.

**Cases.** `corpus/parquet_kills_the_process`.
