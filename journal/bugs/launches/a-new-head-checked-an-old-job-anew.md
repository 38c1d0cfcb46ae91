# A new head put an old job through the new checks

Found by a tester of corpora. An unnamed job of 0.3.0 was refused once its head's disk was wiped, though the shared cache had its manifest.

**Cause.** For an unnamed job `run` did not look in the cache. It indexed as for a new job, and that replaced the manifest.

**Fix.** It looks there for any job that the line resembles.

**Test.** `test_a_new_head_takes_an_unnamed_jobs_manifest_from_the_cache_with_no_new_checks`.
