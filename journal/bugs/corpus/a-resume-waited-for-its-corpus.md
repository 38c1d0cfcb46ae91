# With a manifest at a URL, a resume waited for a corpus that was down

**Found by** a tester of stores.

**How it showed.** The workers' disks had all that the job needed, and the launch waited without end.

**Cause.** The check of the corpus gave up only on a store that had never answered, and the manifest's download was an answer.

**Fix.** A check that the job can do without does not wait.

**Test.** `test_a_job_resumes_while_its_corpus_fails_and_its_manifest_is_served` in `tests/test_absent_corpus.py`.
