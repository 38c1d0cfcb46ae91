# A power cut emptied the manifest that `run` keeps

Found by a tester who followed leads. The file had 0 bytes, and could not be made again since dropped files were gone.

**Cause.** It was removed and copied, with no sync.

**Fix.** It is copied, synced and renamed. Another job's manifest replaces it only once the launch has begun.

**Test.** `test_run_syncs_the_manifest_that_it_keeps`.
