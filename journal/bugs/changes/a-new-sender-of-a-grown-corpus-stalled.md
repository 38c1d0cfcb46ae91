# A new sender of a grown corpus stalled its job

**Found by** a tester of the operator's tools, and one who checked a record of requests.

**How it showed.** After `corpus add` of a source's new files, a sender that was started by hand with no manifest waited for good, and advised to put the corpus back.

**Cause.** It knew only the digest, and indexed all files. Only `run` looked for the oldest ones, which takes their number of samples.

**Fix.** If the job has had an addition, the master tells that number to a sender that waits. The sender recovers the manifest as `run` does, and the digest judges the result. With no addition it waits as before, since the new files can then be taken away.

**Test.** `test_a_sender_with_no_manifest_serves_a_corpus_that_has_grown_by_an_addition`, in `tests/test_grown_corpora.py`.
