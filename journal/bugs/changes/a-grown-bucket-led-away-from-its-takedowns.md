# Once a bucket had grown, our advice led away from its takedowns

**Found by** a tester of first use.

**How it showed.** `index` and `index --view` were refused, and advised another URL, where the samples were back. `--new-job` was refused too.

**Cause.** A URL was written only once, and `--new-job` refused new files.

**Fix.** A URL is indexed anew as a path is. `--new-job` leaves new files out, as any other launch with `--manifest` does. No error advises another place without the takedowns. [Only `index` writes a manifest](../../only-index-writes-a-manifest.md).

**Test.** `test_a_grown_corpus_keeps_its_takedowns_its_views_and_its_jobs` and `test_a_new_job_leaves_new_files_out` in `tests/test_indexing_in_place.py`.
