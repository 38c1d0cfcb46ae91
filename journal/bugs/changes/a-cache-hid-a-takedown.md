# A cache hid a takedown

**Found by** a tester who read public reports.

**How it showed.** Behind an HTTP cache that keeps a 404, or on a mount that remembers missing names, jobs trained on samples that were taken down.

**Cause.** The job's own look had put the answer into the cache.

**Fix.** Requests say `no-cache`, a missing file with an `Age` is not believed, and a folder is listed in each look. [One door](../../one-door-to-the-manifests-place.md).

**Test.** `test_a_cache_hides_no_takedown` in `tests/test_side_files.py`. The mount was checked only with the tester's FUSE server.
