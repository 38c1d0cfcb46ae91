# On new disks, a job of 0.3.0 looks new

**Found by** a tester of the operator's tools. It is open.

**How it shows.** 0.3.0 began a named job on shards with a stale `SHA256SUMS`. After the upgrade, on new disks with the same home, `up` exits with 2, with etcd too. A master that is started by hand says that it cannot begin a job, unless etcd has its record. `run` goes on.

**Cause.** With no record, the job is checked as a new one. `run` knows better, since it leaves a copy of the manifest in the cache under the job's name, as it did in 0.3.0.

**Why there is no fix.** 0.3.0's `up` left no manifest in the cache. Its master left one that names no job, just as `reshuffle index` does. So the old job and a new one have the same line and the same files. The new one must be refused, or a corpus that was once indexed would escape every later check: see `test_a_cached_manifest_from_before_a_check_does_not_vouch_for_a_new_job`.

**The way out.** `--manifest` says that the samples were chosen. Real jobs of 0.3.0 resumed with the same slices under `up`, under `run` and by hand, both with a copy of the job's manifest and with one from 0.3.0's `index`. The changelog's step had named only the file in the job's folder, which nodes that are started by hand lack.

**Test.** `test_up_resumes_a_job_of_0_3_0_that_fails_a_new_check_on_new_disks` in `tests/test_grown_corpora.py`, which is expected to fail.
