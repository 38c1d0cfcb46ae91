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

**Cuts in the last 10 KiB.** These leave a valid tar file, so one shard proves nothing. But a corpus has many, and `formats/tar_end.rs` refuses a shard that ends in a way that nothing else in it does:

| where the download stopped | what shows |
|---|---|
| inside an entry whose format marks its end, or before any known format's signature | the entry ends in zeros and not in that mark. Seven in eight of its field's other entries are well formed, and none in the middle of a shard is broken so |
| inside any entry but a sample's last | the entry ends in zeros, as no other of its field does, and the sample also lacks a field that all before it have |
| anywhere, if the writer fills no record, as Go's and Rust's do | more than two blocks of zeros, which fit no factor, or only an odd one while most shards have none |

Two wider rules were built, and withdrawn since they refused sound shards. One took any last entry that alone ends in zeros, as a label of 0 or a padded JPEG may. The other took a last sample that alone lacks a field.
The first two rows are what is sound of them: a padded JPEG still has its `FF D9` before the zeros, a binary label's neighbours are no text, and a right sample has no reason to show both oddities at once.
Our first form of them refused a sound `.tar.gz` of texts with one binary entry last. An entry must now itself begin in such a format, or be text up to its zeros. Compressed shards are not judged, since a cut breaks their stream.

**What is left.** A cut inside a sample's last entry passes if that is a raw array, a sound or a video: a whole one may end in silence (`test_a_download_that_stopped_within_its_last_array_is_refused`, which is expected to fail). So does a cut between entries. That, in a shard that Python or GNU tar has padded, has the very bytes that `tar --delete` leaves (`test_a_download_that_stopped_within_its_last_record_shows_only_by_a_count`).
We thought of refusing a shard with fewer samples than its neighbours. But each process of a parallel writer ends on a short shard, and img2dataset's all differ, so right corpora would be refused.
It is refused only if a list beside it counts more samples. Zeros in the middle of an entry cannot be told from data either.

**Tests.** `zeros_in_place_of_entries_are_damage`, `zeros_from_the_last_block_of_an_entry_are_damage` and `entries_that_could_lead_outside_are_refused` in crates/corpus/tests/corpus/shards.rs; `test_a_shard_with_an_unusual_blocking_factor_is_read`.

**Cases.** `corpus/tar_zero_filled`, `corpus/tar_repeated_key`.
