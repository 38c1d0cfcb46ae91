# Two overlapping runs of `index` lost the manifest that they replaced

Found by a tester of corpora. The first run failed, and the second kept no copy of the old manifest.

**Cause.** The copy was made and removed outside the manifest's lock.

**Fix.** Both happen under the lock.

**Test.** `test_index_sets_aside_the_manifest_that_is_there_when_its_turn_comes`.
