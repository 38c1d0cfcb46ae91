# A manifest that was set aside lost its takedowns in a bucket

**Found by** a tester of the operator's tools.

**How it showed.** A folder of manifests was copied into a bucket. A job on the one with a suffix trained on samples that were taken down.

**Cause.** Only a path led from that name to the former one.

**Fix.** A URL does too, if the suffix is its digest's. [One door](../../one-door-to-the-manifests-place.md).

**Test.** `test_a_grown_corpus_keeps_its_takedowns_its_views_and_its_jobs` in `tests/test_indexing_in_place.py`.
