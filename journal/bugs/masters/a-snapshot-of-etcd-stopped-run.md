# A snapshot of etcd with an earlier job stopped `run`

Found by a tester of upgrades. The launch waited for its own name to be free.

**Cause.** Nothing remembered that the earlier job had been given up.

**Fix.** The folders list the launches that were given up, and such a record goes once its launch is silent. A job that was given up under 0.3.0 is on no list, and still takes the `etcdctl del` that the error names.

**Test.** `test_a_snapshot_of_etcd_that_has_a_job_which_was_given_up_stops_no_launch`.
