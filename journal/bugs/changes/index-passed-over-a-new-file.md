# `index` passed over a new file under a name that was taken down

**Found by** a tester of views and takedowns.

**How it showed.** All rows of a file were taken down, and the name was later used for 40 new ones. `index` kept the old manifest, with no word.

**Cause.** The check that keeps a manifest excused such a file whether it was gone or had changed.

**Fix.** In `index` it is excused only if it is gone or empty.

**Test.** `test_a_new_file_under_a_name_that_was_taken_down_is_not_passed_over` in `tests/test_indexing_in_place.py`.
