# A holder kept the mirror of a rewritten shard

Found by a tester of the fixes to automatic senders.

**How it showed.** After a shard was rewritten and `--new-job` given, its old mirror stayed on its former holder, and so did samples that the new job dropped.

**Cause.** [Our change](../../shares-last-and-one-machine-asks.md) had a holder tidy only if it had been asked for a file. Before it, each sender indexed, and so tidied.

**Fix.** A holder also tidies if the job has no `--manifest`, and no machine's last launch had this manifest. What a busy lock or a `--manifest` leaves is [deleted once the sender runs](../changes/a-holder-kept-a-rewritten-shard-under-a-manifest.md).

**Test.** `test_a_new_job_leaves_no_mirror_of_a_rewritten_shard_with_its_last_holder` in `tests/test_lasting_shares.py`.
