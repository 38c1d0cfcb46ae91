# A shard's checksum file was a sample

**Found by** a tester of checksums.

**How it showed.** `0.tar.sha1` and `0.tar.sha512` became samples, with a warning, while `.md5` and `.sha256` were left out.

**Cause.** The list of files that only describe a shard is older than the check of those hashes.

**Fix.** They are a doubt, which `--exclude` or `--train-on` settles. To leave them out unasked would give other slices to a job of 0.3.0 on new machines. A folder's one list, such as `SHA256SUMS`, stays a sample with a warning, like any other file beside shards.

**Cost.** Such a job needs `--train-on` on machines that lack its manifest.

**Test.** `test_a_shards_checksum_is_no_sample_unasked`, in `tests/test_corpus_checks.py`.
