# A holder kept a rewritten shard under `--manifest`

**Found by** a tester.

**How it showed.** A shard was written again and indexed, and a new job took one of its samples down. That stayed in the former holder's mirror of the old shard.
So it did after a shard was renamed, on a machine that had lost its sender, and while another process had the folder's lock.

**Cause.** Holders tidied only for a manifest that the launch had just made, and only if the lock was free. Erasure knows only the copies of files with the job's own paths and sizes.

**Fix.** `staging/outdated.rs`. As a sender starts, a thread looks for copies that its manifest does not name. If there are any, it lists the corpus, and deletes those whose files are not there. It takes no lock. In a job with readers or `--manifest`, `run` does the same on a machine with no sender.

| other option | why not |
|---|---|
| delete whatever the manifest does not name | An older job would delete a later one's mirrors at each launch |
| erase by the manifests that were set aside | They may be gone, and a sample that was cut out of its shard would stay |
| keep each mirror's path, and compare versions | That misses a renamed shard, and the mirrors of 0.5.0 have no path |

**Cost.** One listing at each start of a sender that shares its folder with a later job's copies. No epoch waits for it.

**Not covered.** It goes through the job's own folders, and not those of other `--columns` or another `--staging`. A staged copy is known by its file's path and size, so that of a shard which was rewritten at the same size stays, and its rows are erased by their keys.

**Tests.** `tests/test_outdated_copies.py`. Five of its six cases fail without the fix. Staged rows on four senders pass without it.
