# A snapshot from before the job ended its masters

Found by a tester of the operator's tools. Case: `snapshot_of_the_job_before`.

**How it showed.** etcd was put back from a snapshot in which an earlier job had this one's name. Every master exited with 2, and was told to empty its folder, which brought the earlier job back.

**Cause.** A record of another run or job in etcd always meant that the master's own was the one left over.

**What was tried.** A master noted etcd's revision at each read, and took another run's record that was written before that for one that had come back (`66ef6194`).

But the revisions begin again when etcd is emptied. A tester of that fix froze a standby, emptied etcd and began the next run (`old_standby_overwrites_the_next_run`).
The standby woke, and put its own record over that run's while its master was down. So the fix was undone.

To give up once a leader is seen to live beside that record would not do: the new run's master may be down just as the standby wakes.
The standby then reads what it would after a restore, which is another run's record, at a lower revision, with no leader.

**At first** the masters still exited with 2. If the settings were the same, they named the `etcdctl del` for this case.

**Tests.** In `tests/test_etcd.py`, `test_a_standby_of_the_run_before_does_not_overwrite_the_next_in_an_emptied_etcd` holds the undoing,
and `test_masters_put_their_record_over_that_of_an_earlier_job_which_a_snapshot_brings_back` showed the rest. It passes now: the masters put their own record back.
