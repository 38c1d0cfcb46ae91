# An addition took takedowns and views for samples

**Found by** a tester of views and takedowns.

**How it showed.** `corpus add` of a folder that held the manifest added `MANIFEST.takedown-1` and `MANIFEST.view-NAME`.

**Cause.** It had its own list of endings, which lacked the new ones.

**Fix.** There is one list, from which each kind of file takes its name.

**Test.** `test_an_addition_takes_no_file_that_is_kept_beside_the_manifest` in `tests/test_side_files.py`.
