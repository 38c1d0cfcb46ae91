# An added snapshot brought excluded and held-out files

**Found by** a tester of the operator's tools, in 0.5.0.

**How it showed.** `corpus add` of a copy of the corpus took the files that the job excludes, and new held-out ones. So did the corpus's own folder, under a master that had no `--corpus`.

**Cause.** A source's globs applied only where the two real paths overlap.

**Fix.** They also apply in any folder that has one of the source's files at a like path. That is no proof, so the command asks.

**Tests.** `test_a_snapshot_brings_no_file_that_its_original_excludes_or_holds_out` in `tests/test_added_copies.py`.
