# A shard's checksum file was a sample

**Found by** a tester of checksums.

**How it showed.** `0.tar.sha1` and `0.tar.sha512` became samples, with a warning, while `.md5` and `.sha256` were left out.

**Cause.** The list of files that only describe a shard is older than the check of those hashes.

**An attempt failed.** A new job was refused until `--exclude` or `--train-on` named them. But on new machines with no manifest, a job of 0.3.0 looks new, and a tester of that fix found that no line resumed it: `--train-on` gave the same slices under another job's id, and so `StateMismatch`. It was undone. To leave them out unasked would give that job other slices.

**Fix.** The refusal came back with [a flag that keeps the job's id](../../doubts-that-one-flag-waives.md).

**Test.** `test_a_shards_checksum_is_no_sample_unasked`, in `tests/test_corpus_checks.py`.
