# A shard that was newer than the job kept a taken-down row

**Found by** a tester of takedowns, as a lead, in 0.5.0.

**How it showed.** `index` had staged a new shard in a running job's folder. A row of it was taken down, and stayed there.

**Cause.** A job erased only the samples of its own manifest.

**Fix.** Every sender of a job with `--manifest` also erases those of the takedowns' own manifests. It looks twice a minute.

**Tests.** `test_a_taken_down_row_is_erased_though_its_shard_is_newer_than_the_job` in `tests/test_erasure.py`.
