# Damaged tar shards lost samples

**How it showed.** A download that had reserved its room and stopped gave 42 of 400 samples. Two neighbours with one key became one sample.

**Cause.** Any number of zero blocks passed for end markers, and nothing looked for a repeated name.

**Fix.** Zeros must be what a writer ends a tar file with: two blocks, and the rest of a record. A repeated field is refused, as WebDataset does.

**Cost.** A shard written with an unusual blocking factor may be refused. Zeros inside one entry's contents, or in a shard's last 10 KiB, cannot be
told from data or padding.

**Tests.** `zeros_in_place_of_entries_are_damage` and `entries_that_could_lead_outside_are_refused` in crates/corpus/tests/corpus/shards.rs.

**Cases.** `corpus/tar_zero_filled`, `corpus/tar_repeated_key`.
