# Damaged tar shards lost samples

Found in the review of 0.1.0.

**How it showed.** A download that had reserved its room and stopped gave 42 of 400 samples. Two neighbours with one key became one sample.

**Cause.** Any number of zero blocks passed for end markers, and nothing looked for a repeated name.

**Fix.** Zeros must be what a writer ends a tar file with: two blocks, and the rest of a record. A repeated field is refused, as WebDataset does.

A later fix let every factor up to 8,192 pass, unless the zeros started at a page or took an entry's whole last block. But a download can stop at any byte, and any shard of
up to 4 MiB is one record of some factor. Of 60 downloads of 400 small samples that were cut at random, 18 passed. That fix is undone.

**Cost.** A shard that is zeroed from a header on has the same bytes as a shorter one with a long record, as `test_a_cut_download_has_the_very_bytes_of_such_a_shard` shows. So no rule is right for both, and
a clear error beats lost samples. Factors up to 20 pass, and powers of two up to 2,048. So do 40, 100, 126, 200, 500, 1000, 4096 and 8192, unless the last entry ends in a block of zeros, or the zeros start at a page of a shard
whose length fits the default factor. Others may be refused.

**What is left.** A cut passes if it leaves a whole shard of one of those factors: always in the last 10 KiB, and earlier only if the length happens to fit. Nor can zeros inside one entry's contents be told from data.
Such a file has the very bytes that `tar --delete` leaves, so it lies outside the fault model. It is refused if a list beside it counts more samples.

**Tests.** `zeros_in_place_of_entries_are_damage`, `zeros_from_the_last_block_of_an_entry_are_damage` and `entries_that_could_lead_outside_are_refused` in crates/corpus/tests/corpus/shards.rs; `test_a_shard_with_an_unusual_blocking_factor_is_read`.

**Cases.** `corpus/tar_zero_filled`, `corpus/tar_repeated_key`.
