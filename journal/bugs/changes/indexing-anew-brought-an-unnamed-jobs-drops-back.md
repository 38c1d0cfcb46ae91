# Indexing anew brought an unnamed job's dropped samples back

**Found by** a tester of views, mixes and takedowns, in 0.5.0.

**How it showed.** Somebody made a view of a corpus that had grown. The job's own line, on new machines, then began another job, with no refusal and no warning.

**Cause.** Only a named job was held to its change files. The warning about other jobs took drops that it could not map for none.

**Fix.** The line is refused, and the error names the manifest that was set aside. Drops that cannot be mapped are warned of.

**Tests.** `test_an_unnamed_jobs_line_is_refused_once_its_corpus_is_indexed_anew` in `tests/test_same_job.py`.
