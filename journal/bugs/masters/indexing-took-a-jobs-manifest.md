# Indexing again took a running job's manifest

Suspected by a tester of the core, and found by a tester of the operator's tools. Case: `index_under_a_job`.

**How it showed.** The corpus of a job that was started by hand had grown, and `reshuffle index` was run for the next job. A master or sender on that machine then could not restart, and a standby that had restarted could not take over.

**Cause.** The new manifest replaced the job's only copy, which the corpus could not give again.

**Fix.** `reshuffle index` and `run --new-job` set the old one aside, where [its job's nodes take it back from](a-manifest-of-another-day.md). A blank master does so only for a job that is running: most of its workers have run throughout, or etcd has its leader.
Folders alone may be left from the job before, and the new one would train on the old corpus. Nor does a record that a master has only copied bring a manifest back.

**Cost.** One more manifest stays in the cache for each change that is indexed. A blank master whose workers have mostly restarted turns them away until its `--manifest` names the old one, or the corpus is as it was. So it does with `--etcd-job` and no leader.

**Tests.** `test_a_job_goes_on_though_its_corpus_has_grown_and_was_indexed_again` and the two after it, in `tests/test_replacements.py`.
