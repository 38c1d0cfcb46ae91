# The advice to make a view made another manifest

**Found by** two testers of the fixes.

**How it showed.** The advised line lacked the manifest's `--validation`, and replaced it for every job. That was new for URLs. And where the manifest had moved, the error blamed the view, and its advice made a manifest with no takedowns.

**Cause.** `index --view` accepted other flags, and nothing asked whether the manifest itself was there.

**Fix.** It refuses other flags than the manifest's, and a missing manifest gives its own error.

**Test.** `test_making_a_view_leads_to_no_other_manifest` in `tests/test_indexing_in_place.py`.
