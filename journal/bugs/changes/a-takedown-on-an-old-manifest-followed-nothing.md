# A takedown on a manifest of 0.3.0 did not follow its rows

**Found by** two testers, of takedowns and of upgrades, in 0.5.0.

**How it showed.** The rows came back when their file was renamed, or when a new shard or an addition had copies.

**Cause.** Such a manifest has only the hash of a row's compressed bytes, which depend on its key.

**Fix.** `takedown` [reads those rows](../../one-test-for-the-same-sample.md#manifests-of-030), from a staged copy or from `--corpus`.

**Tests.** The last three in `tests/test_same_sample.py`.
