# Two overlapping runs of `index` lost the manifest that they replaced

Found by a tester of corpora. The first run failed, and the second kept no copy of the old manifest.

**Cause.** The copy was made and removed outside the manifest's lock.

**Fix.** Both happen under the lock.

**Test.** The tester's script, which fails before the fix and passes after it. There is no separate test.
