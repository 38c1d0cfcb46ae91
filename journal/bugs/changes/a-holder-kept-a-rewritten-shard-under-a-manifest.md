# A holder kept a rewritten shard under `--manifest`

**Found by** a tester. **It is open.**

**How it showed.** A shard was written again and indexed, and a new job took one of its samples down. That stayed in the former holder's mirror of the old shard.

**Cause.** Holders tidy only for a manifest that the launch has just made. Erasure knows only the mirrors of the job's own manifest.

**No fix was built.** A given manifest may be older than the mirrors, so to tidy by it could delete another job's. Holders would have to ask the store which files it still has, or erase by the manifests that were set aside.

**Test,** expected to fail: `tests/test_lasting_shares.py::test_a_new_job_under_a_manifest_leaves_no_mirror_of_a_rewritten_shard`.
