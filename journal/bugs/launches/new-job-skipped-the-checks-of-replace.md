# `--new-job` let `--replace` skip its checks

Found by a tester of launches.

**How it showed.** With a mistyped corpus, or a `--manifest` that the corpus had outgrown, the running launch was stopped and the new one refused.

**Cause.** The checks compared the line with the running job, which `--new-job` may give up.

**Fix.** Such a line's corpus must have files, and those of its `--manifest`, before anything is stopped.

**Cost.** One more listing. A new corpus is not indexed before the stop, since that may take hours, so damage inside its files shows only afterwards.

The same tester was told that two machines "see different corpora" where only their caches differed. That error now names this cause, and its remedies.

**Tests.** `test_replace_with_new_job_stops_nothing_over_a_corpus_that_is_refused` and `test_the_advice_works_where_only_one_cache_has_the_job` in tests/test_relaunches.py.
