# A takedown missed a row whose type had changed

**Found by** a tester of views, mixes and takedowns, in 0.5.0.

**How it showed.** A new Parquet shard made a column of floats one of integers in all rows. A job that had added an older shard trained on a taken-down row of it. A job on an older view was stopped, with advice that changed nothing.

**Cause.** Only equal bytes matched. Added sources were searched without their names, and whatever was unclear there was thrown away.

**Fix.** [One test for all manifests](../../one-test-for-the-same-sample.md), which knows a row of an unchanged file. An error names the manifest on which to repeat the takedown.

**Tests.** The first four in `tests/test_same_sample.py`.
