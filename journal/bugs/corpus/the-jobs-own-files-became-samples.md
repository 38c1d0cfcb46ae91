# The job's own files became samples

**Found by** a tester who followed leads.

**How it showed.** After `corpus add`, the manifest and its change files were training data.

**Cause.** Only a first `--corpus` was held against `--manifest`.

**Fix.** A new mixture is refused like a single corpus. An addition excludes those files by globs, so a stored job whose manifest lies in a source can still grow. A place that holds the job's folder is refused, if the command is given that folder.

**Test.** `test_the_jobs_own_files_never_become_samples` and the one after it, in `tests/test_additions.py`.
