# Another user slipped a change file in

**Found by** a tester of the product's guards, in 0.3.0.

**How it showed.** With `--manifest` in a folder like `/tmp`, another user renamed a file of his to `MANIFEST.change-1` and away again, in a loop.
Within a few dozen launches, one trained on his samples.

**Cause.** The path was checked and then opened, and a name that did not exist passed the check. Credentials, settings, manifests and
indexing's checkpoint were read in the same way, and `MANIFEST.as-found` with no check.

**Fix.** `open_input` in `crates/folder` opens them all. A name that is free at the check counts as missing, and is not opened.
The owner is checked again on the open file. That check alone would not do: his link could lead to a file of the user's own, such as another job's change.
Files that may be created, such as locks and reports, go through `open_or_create`.

**Tests.** `test_a_change_file_that_was_missing_at_the_check_is_not_read` and `test_no_file_is_read_that_another_user_plants_just_after_the_check`
in `tests/test_other_users.py`.
