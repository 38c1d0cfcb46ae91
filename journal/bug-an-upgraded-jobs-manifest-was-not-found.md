# A blank master and `slice` missed an upgraded job's manifest in the cache

Found by a tester of upgrades. The master turned its own workers away, and `slice` exited with 2.

**Cause.** Each version has its own name in the cache, and only senders tried the earlier ones.

**Fix.** Both try them. The master accepts one only if it still fits the corpus.

**Test.** The tester's script, which fails before the fix and passes after it. There is no separate test.
