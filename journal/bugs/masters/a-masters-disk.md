# A master did not outlive its disk's faults

Found in the review of 0.1.0.

**How it showed.** A failed read ended it with exit code 2. After its folder was deleted it failed to save for ever. With etcd, a slow sync cost it the lease at every save.

**Cause.** The loop that tries again took a failed read for bad input, and kept the lock on the deleted folder. The copy beside etcd was synced on the loop that renews the lease.

**Fix.** Only a record of another version is fatal there, and a lost folder is claimed anew. A thread writes the copy, and a save waits 0.3 s for it at most.

**Cost.** On a slow disk the leader's own copy can lag, as a standby's does.

**Tests.** `test_a_master_outlives_the_loss_of_its_folder` in `tests/test_two_masters.py`, and `test_a_disk_that_hangs_does_not_cost_the_leader_its_lease` in `tests/test_etcd.py`.

**Cases.** `masters/failing_disk_ends_the_master`, `masters/masters_folder_deleted`, `masters/slow_copy_costs_the_lease`.
