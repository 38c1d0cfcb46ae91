# A trial cost a job its changes

**Found by** a tester of the operator's tools, in three ways.

**How it showed.** A job's line was tried on one machine, and that machine was later in a launch of the real job. The launch said nothing, trained on dropped samples, and overwrote the only record of the drop:

1. The trial came first. etcd's record was of a later run than the head's folder.
2. The trial came later, with no `--etcd`. etcd's record ranked below the head's folder.
3. Each launch had credentials of its own, and the drop was only on the workers' disks.

**Cause.** A master unites the changes of all records that it is shown. But it read only its own run from etcd, and took a lower record there for a snapshot. And it united no unsealed record, though a launch believed the latest of those.

**Fix.** No record that a master may believe is passed over. It takes the changes of every record under the job's name in etcd, and of unsealed records whenever it would believe one.
Where it may not believe a worker whose folder has more changes, it turns that worker away and says how to keep them. If the folder and etcd have each added other samples, it exits and names both ways on.

**Cost.** One more read of etcd at each takeover. A snapshot that brings back an earlier run of the same name and settings brings that run's changes too, as an old worker's folder already did.

**Tests.** `tests/test_trials_of_a_job.py`.
