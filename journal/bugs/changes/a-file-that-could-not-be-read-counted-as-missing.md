# A file that was seen, and could not be read, counted as missing

**Found by** a tester of the operator's tools.

**How it showed.** Objects under another KMS key answer HEAD and deny GET. New machines trained on dropped and taken-down samples. For an unreadable path, the error advised to remove the file, which lost a drop of 0.3.0.

**Cause.** Any denial could mean "missing", and files beside a manifest got the advice for a corpus's files.

**Fix.** Only a denied HEAD can, and the advice is to make it readable. [One door](../../one-door-to-the-manifests-place.md).

**Test.** `test_a_file_that_is_seen_and_may_not_be_read_is_not_absent` and `test_nobody_is_told_to_remove_a_takedown` in `tests/test_side_files.py`.
