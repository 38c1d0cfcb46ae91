# etcd was trusted after it had lost data

**How it showed.** After a wipe or a restore of etcd, one epoch went to two memberships.

**Cause.** A blank etcd vouched for blank workers. The doubt about one that was found behind was kept in memory, while the stale record was saved. And a leader whose lease was in the snapshot went on
writing only the keys that it thought had changed.

**Fix.** The record holds `is_in_doubt`, which is set when it is blank or found behind, and cleared by an election that the workers' own rule has won. Every save replaces a random `last-save` key, and is
conditional on the one before; a leader that is refused stands again, and puts its own copy back.

**Cost.** A new job with etcd no longer evicts a worker that never starts. One more save at its first election.

**Tests.** `test_after_a_wipe_a_stale_copy_and_empty_workers_evict_nobody` and `test_a_leader_notices_that_etcd_has_gone_back_under_its_lease` in `tests/test_etcd.py`.

**Cases.** `masters/etcd_restored_under_the_leader`, `masters/etcd_doubt_not_saved`, `masters/etcd_and_majority_lost`.

## Removed workers outvoted a standby that knew better

Found by a tester of the core.

**How it showed.** Half of the workers were removed while they were paused, and the job went on. Then the machine with etcd, the leader and the other worker was replaced, or put back from a snapshot.
The removed worker woke, and the new leader took it and the empty one for a quorum. The removal was undone and an epoch released again, though the standby ran throughout with a current copy.

**Cause.** With etcd, a removal of half or more needs no word of those removed, so their having run throughout proves nothing. But only restarted workers made a leader ask the standbys.

**Fix.** No new leader has a quorum before its workers have asked the other masters (`awaits_standbys`), and it makes way for one that is further. A snapshot cannot be seen, so this holds in every election.
It goes on without one that is silent, since that is what a failover is. But if etcd is in doubt, half of the voters and an empty disk wait for every master, as they do with no etcd.

**What is left.** The standby that knows is silent too. Then [everything in reach has gone back](../../open-bugs.md).

**Cost.** A round trip in each election, and 2.5 s if the last leader's machine does not answer. `keep --force` if etcd, half of the disks and a master are lost together.

**Tests.** `quorums.rs`: `workers_that_have_run_throughout_elect_no_leader_whose_standby_is_further` and the one after it.
