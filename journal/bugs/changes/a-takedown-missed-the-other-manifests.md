# A takedown missed the other manifests of its place

**Found by** developers who read the code, and by random histories of a corpus.

**How it showed.** A shard was renamed and indexed under other `--columns`. A takedown exited with 0, and jobs trained on its row: on the former manifest; on the new one, if the takedown had opened the former; and if `index` failed just after it had replaced the manifest. A takedown on a former manifest with more columns also missed a later copy. And a source that a job had added kept such a row.

**Cause.** Only reading finds such a row, and only `index` read, for the takedowns that it had seen.

**Fix.** [`takedown` reads too, and sees drafts](../../every-manifest-follows-a-takedown.md).

**Tests.** `tests/test_other_manifests.py`, and the two tests of former manifests in `tests/test_same_sample.py`.
