# A weak ETag that turned strong was taken for a change

**Found by** a tester who read public reports.

**How it showed.** A manifest that had just been written to Apache, and took over a second to read, "changed after the corpus was indexed".

**Cause.** Apache's ETag is weak for a file's first second, and the two forms were two versions.

**Fix.** A tag and its weak form are one version.

**Test.** `test_a_weak_etag_that_turns_strong_is_no_change` in `tests/test_side_files.py`.
