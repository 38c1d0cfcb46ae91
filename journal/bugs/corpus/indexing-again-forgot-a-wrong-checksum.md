# Indexing again forgot a wrong checksum

**Found by** a reader of the check of checksums.

**How it showed.** A sender had indexed a shard that contradicts its `.md5`, and noted that in the manifest. `reshuffle index` then exited with 0.

**Cause.** An unchanged listing skipped the check, whatever it had found, and the new manifest lacked the doubt.

**Fix.** Only a manifest with no doubt spares the check.

**Cost.** Under `--allow-missing-shards`, each `reshuffle index` reads the shards that have checksums again.

**Test.** `test_indexing_again_does_not_forget_a_wrong_checksum_that_a_sender_passed_over`, in `tests/test_corpus_checks.py`.
