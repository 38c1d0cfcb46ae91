# A corpus in another place passed for the job's

Found by a tester of corpora, and one who followed leads. After a trial on 2 shards, the same `--job` on 20 trained on 2. With `--senders 0`, a stale `--manifest` served the last corpus.

**Cause.** Only a sender's machine with `--manifest` asked whether the corpus had moved.

**Fix.** Every path asks `has_moved`, and `up` does likewise.

**Test.** `test_a_larger_corpus_in_another_place_is_not_the_named_jobs` and `test_with_no_senders_a_manifest_does_not_pass_for_another_corpus`.
