# A master that hung up could crash etcd

**Found by** a run of the tests under overload, in which etcd 3.5.1 died with `panic: unexpected error during txn` as a job was stopped. No release had this bug.

**Cause.** Since [the one claim](../../one-claim-in-etcd.md), each renewal of a master's lease read two keys in a transaction. etcd 3.5.0 to 3.5.4 panics if the client of a transaction that only reads hangs up in the middle of it (etcd's issue 14110). A master does that when it is killed, and when etcd takes over a second.

**Fix.** One range reads both keys, which are neighbours. That is just as atomic. Every other transaction writes.

A newer etcd for the tests would have hidden it, and the guide promises 3.4 or later.

**Test.** `test_etcd_outlives_each_of_a_masters_reads_being_broken_off` in `tests/test_etcd_hang_ups.py`. It replays a master's reads, and hangs up within each. With half as many turns as it has now, the old code crashed etcd in three runs of five.
