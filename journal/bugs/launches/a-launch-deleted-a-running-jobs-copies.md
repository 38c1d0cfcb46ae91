# A launch deleted a running job's copies

**Found by** a tester, in the new deletion of former shards' copies. No release had it.

**How it showed.** A shard left the corpus while a job ran from its copy. A second job, on the new manifest, deleted that copy, and the first waited for ever. And a machine that might not list the corpus deleted a later job's mirrors.

**Cause.** `staging/outdated.rs` never asked who else read the folder.

**Fix.** Each reader marks the folder with its manifest (`staging/readers.rs`), and the deletion waits until no other manifest has a mark.

| other option | why not |
|---|---|
| Wait while the folder is in use | The job's own senders use it, so nothing would ever be deleted |
| A lease on every disk | A sync each second, and files left by each kill. A lock on one byte of the folder needs neither, so only network file systems get leases |

**Cost.** A former shard's copy, with any taken-down sample in it, stays while a job on another manifest runs there.

**Not covered.** A sender of 0.5.0 makes no mark, and a sender that is restarting has none for a moment.

**Test.** `test_a_running_job_keeps_its_last_copy_of_a_shard_until_it_has_ended`, and `test_a_former_shards_copy_stays_while_another_machine_reads_under_another_manifest` for a lease.
