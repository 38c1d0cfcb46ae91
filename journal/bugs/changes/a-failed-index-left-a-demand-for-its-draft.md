# A failed `index` left a demand for its draft

**Found by** a tester, before any release had it.

**How it showed.** `index --columns` repeated a takedown on its draft, and failed to upload that. Once the corpus had grown, `index` exited with 2 and asked for the draft.

**Cause.** `demand_their_manifests` counts repeats whose manifest was never published.

**Fix.** The draft is [set aside first](../../every-manifest-follows-a-takedown.md), and stays if `index` fails. We had feared that this marks the place as a job's own. It does so only for a job with that very manifest, whose takedowns do lie there.

**Test.** `tests/test_same_sample.py::test_index_demands_no_manifest_that_a_failed_one_never_published`.
