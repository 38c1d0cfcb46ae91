# Validation files and cached sources skipped the checks

**Found by** a tester of the corpus's connectors, in 0.3.0.

**How it showed.** Files under `--validation` could be doubled, short of their count, or excluded by Energon, with no word.
And one `--allow-missing-shards` on a mixture waived its gap for every later job.

**Cause.** One predicate stood for both `--validation` and `--train-on`, which is right only for what is held out.
And a cached manifest's doubt was raised again for a single corpus, but not for a mixture's sources.

**Fix.** Only `--train-on` waives a check, and each source's doubt is raised.

A manifest that 0.3.0 cached would have vouched for all this. Raising the manifest's version would have had every corpus hashed again.
So the top 32 bits of its fingerprint now say which checks were made. A new job repeats the checks if they are not today's, and keeps the hashes.

**Tests.** `test_the_validation_split_is_checked_like_the_rest`, `test_a_cached_mixture_does_not_waive_a_gap_for_a_new_job` and
`test_a_cached_manifest_from_before_a_check_does_not_vouch_for_a_new_job` in `tests/test_corpus_checks.py`.

**What it bred.** A tester of stores found that an Energon job of 0.3.0 with an excluded validation shard becomes another job on all-new disks, or under a blank master, and its checkpoint is refused.
With no record in sight, that launch is the same as a new job over an old cache, which must not validate on the excluded shard. The refusal is loud and the old manifest is set aside, so the fix stays, and the changelog has the upgrade step.
