# A failed `index` left a demand for its draft

**Found by** a tester, before any release had it. **It is open.**

**How it showed.** `index --columns` repeated a takedown on its draft, and failed to upload that. Once the corpus had grown, `index` exited with 2 and asked for the draft.

**Cause.** `demand_their_manifests` counts repeats whose manifest was never published.

**No fix was built.** A stored repeat cannot be told from a user's takedown without its manifest, so it cannot be exempted. To set the draft aside first would work, but a manifest that is set aside also says that a place is a job's own, and that needs a design.

**Test,** expected to fail: `tests/test_same_sample.py::test_index_demands_no_manifest_that_a_failed_one_never_published`.
