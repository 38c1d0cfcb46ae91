# Damaged tar shards lost samples

**How it showed.** A download that had reserved its room and stopped gave 42 of 400 samples. Two neighbours with one key became one sample.

**Cause.** Any number of zero blocks passed for end markers, and nothing looked for a repeated name.

**Fix.** Zeros must be what a writer ends a tar file with: two blocks, and the rest of a record. A repeated field is refused, as WebDataset does.

**Cost.** A shard that is zeroed from a header on has the same bytes as a shorter one with a long record, so no rule is right for both. The usual factors pass.
So does any up to 8,192 in GNU's format, unless the last entry ends in a block of zeros, or the zeros start at a page of a shard whose length fits the default factor.
In other formats either of those last two signs refuses it. Such a shard is the very bytes of a cut download, as `test_a_cut_download_has_the_very_bytes_of_such_a_shard` shows.
Such damage passes only if it starts just at a header and takes under 4 MiB. Zeros inside one entry's contents, or in a shard's last 10 KiB, cannot be
told from data or padding.

**Tests.** `zeros_in_place_of_entries_are_damage` and `entries_that_could_lead_outside_are_refused` in crates/corpus/tests/corpus/shards.rs; `test_a_shard_with_an_unusual_blocking_factor_is_read`.

**Cases.** `corpus/tar_zero_filled`, `corpus/tar_repeated_key`.
