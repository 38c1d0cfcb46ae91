# A snapshot from before the job ended its masters

Found by a tester of the operator's tools. Case: `snapshot_of_the_job_before`.

**How it showed.** etcd was put back from a snapshot in which an earlier job had this one's name. Every master exited with 2, and was told to empty its folder, which brought the earlier job back.

**Cause.** A record of another run or job in etcd always meant that the master's own was the one left over.

**Fix.** A master notes etcd's revision at each read. Another run's record that was written before that can only have come back, and counts as a wiped etcd does for as long as nobody writes to it.
A master that starts only after the restore has read nothing, and cannot tell. It still exits with 2. If the settings are the same, it also names the `etcdctl del` for this case.

**Cost.** None.

**Test.** `test_masters_put_their_record_over_that_of_an_earlier_job_which_a_snapshot_brings_back` in `tests/test_etcd.py`.
