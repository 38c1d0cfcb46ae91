# A refused file left stripes under the name of the right one

Found by a tester of the fixes to automatic senders.

**How it showed.** A large tar was overwritten at the same size, and a launch rightly refused it. Once the file was put back, a drop missed the samples in those stripes, which lay elsewhere.

**Cause.** A stripe got its name as soon as it was whole, before the comparison had ended.

**Fix.** Stripes of another version stay drafts until the verdict, and empty frames keep their links open. To make no stripes in a comparison was tried first, and cost a copied corpus a second pass.

**Test.** `test_a_file_that_is_refused_leaves_no_stripes` in `tests/test_lasting_shares.py`. No test compares for longer than a link may be silent.
