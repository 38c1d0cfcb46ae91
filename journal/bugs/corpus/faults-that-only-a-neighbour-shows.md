# Faults that only a neighbouring file shows

**Found by** a reader of this journal, who listed its stated limits as bugs. Each gave wrong samples with no word.

| fault | what shows it, and is now heeded | what nothing shows |
|---|---|---|
| a tar download that stopped between entries | `successes` in img2dataset's `0007_stats.json` | a shard with no count beside it has [the very bytes of a whole one](damaged-shards-lost-samples.md) |
| the first shards of a set are missing | writers count from 0 or 1, so a padded `shard-0002` is no start | only number 0 is missing: many writers begin at 1 |
| the last shard is missing | its `.idx`, `_stats.json` or checksum is still there, and used to become a sample | a set with no total and no index |
| held-out data under an odd name | a list that has it beside `train` | a folder `B` with no list may as well be a class |

Two more were looked at again, and stay:

- **Wrong bytes under the right headers, while indexing.** The first reading defines the corpus. A second would double the cost, and a cache that is wrong is wrong twice. An ETag is a hash only on some stores, and for some uploads.
- **Many containers with plain names.** [Rules by size and by count were tried](../../what-a-corpus-says-of-itself.md#what-cannot-be-told-apart), and refused right corpora.

A checksum file beside a shard, such as `0007.tar.sha256`, shows both a cut and wrong bytes, and a new job is held to it (`test_a_shard_is_held_to_the_checksum_beside_it`). Readers skip parts of a file, so that takes a second pass, on each machine that indexes. A list for a whole folder, such as `SHA256SUMS`, counts too. At first `--exclude` switched the check off, but our own warning tells users to exclude such a list, since it would be a sample. A tester of launches found that a launch from a cached manifest skipped the check, and left a manifest that passed for checked. Now every indexing of a changed listing makes it (`test_a_cached_manifest_does_not_hide_checksums_that_came_later`).

A list above a link to the corpus has [an entry of its own](links-let-held-out-files-in.md).

**Tests.** `test_a_set_that_has_lost_its_first_shards_is_refused` and the two after it, in `tests/test_corpus_checks.py`.
