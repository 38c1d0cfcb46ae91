# A blank master and `slice` missed an upgraded job's manifest in the cache

Found by a tester of upgrades. The master turned its own workers away, and `slice` exited with 2.

**Cause.** Each version has its own name in the cache, and only senders tried the earlier ones.

**Fix.** Both try them. The master accepts one only if it still fits the corpus.

**Test.** `test_slice_finds_the_jobs_manifest_under_another_versions_name`. The master's half has only the tester's script, which needs 0.2.0.
