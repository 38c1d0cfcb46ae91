# The former manifest at a URL did not serve all jobs

**Found by** a tester of the fix that sets one aside there.

**How it showed.** With the name that `index` prints, a view was missing, and keys that only read waited for a witness. A new master that could not list turned its job's workers away.

**Cause.** Views and witnesses lie beside the first name, and only a listing showed what was set aside.

**Fix.** Both are looked for there too, and `index` notes the suffixes in `MANIFEST.made-aside`.

**Test.** `test_a_former_manifest_has_the_views_and_serves_keys_that_only_read` and `test_nodes_that_restart_leave_the_manifest_as_it_is` in `tests/test_indexing_in_place.py`.
