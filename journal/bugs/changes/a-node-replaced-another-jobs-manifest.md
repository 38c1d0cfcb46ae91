# A node replaced another job's manifest

Found by a tester of the operator's tools.

**How it showed.** A master or sender was once given another job's `--manifest`, and put its own job's there. The other job then lost its drops on new machines, or was refused.

**Cause.** A node took the user's file for [a cache](../masters/a-manifest-of-another-day.md).

**Fix.** It exits with 2 and leaves the file. Its manifest may still return to a path from which `reshuffle index` set it aside, unless another job has change files there.

**Cost.** A stale `--manifest` is no longer mended by its node. Two jobs that use one path in turn, with no changes, still displace each other's manifest.

**Test.** `test_a_node_leaves_another_jobs_manifest_alone` in `tests/test_relaunches.py`.
