# A master with no manifest exited while a file was changed

**How it showed.** A master restarted with its record and an emptied cache, while a plain file was changed or added for a while. It exited with 2, so nothing started it again. Found by reading the code.

**Cause.** It indexed the corpus as it was then, and took its own record for another job's. Only a corpus that could not be indexed at all was waited for.

**Fix.** If the record has the same corpus path, selection, seed and spare, the master waits until the corpus gives the job's manifest, as a sender does. It first tries the other `--corpus-rules`, since for a job that 0.1.0 began the remedy is that flag.

**Cost.** A master that is started in an old `--dir` on a corpus that was changed for good waits and says why, where it exited. It hashes the corpus once more before it waits.

**Test.** `test_a_master_with_no_manifest_waits_until_the_jobs_corpus_is_put_back` in `tests/test_replacements.py`.
