# etcd was trusted after it had lost data

**How it showed.** After a wipe or a restore of etcd, one epoch went to two memberships.

**Cause.** A blank etcd vouched for blank workers. The doubt about one that was found behind was kept in memory, while the stale record was saved. And a leader whose lease was in the snapshot went on
writing only the keys that it thought had changed.

**Fix.** The record holds `is_in_doubt`, which is set when it is blank or found behind, and cleared by an election that the workers' own rule has won. Every save replaces a random `last-save` key, and is
conditional on the one before; a leader that is refused stands again, and puts its own copy back.

**Cost.** A new job with etcd no longer evicts a worker that never starts. One more save at its first election.

**Tests.** `test_after_a_wipe_a_stale_copy_and_empty_workers_evict_nobody` and `test_a_leader_notices_that_etcd_has_gone_back_under_its_lease` in `tests/test_etcd.py`.

**Cases.** `masters/etcd_restored_under_the_leader`, `masters/etcd_doubt_not_saved`, `masters/etcd_and_majority_lost`.
