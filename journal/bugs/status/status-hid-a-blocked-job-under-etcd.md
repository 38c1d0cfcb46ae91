# Under etcd, `status` mostly hid that the job was blocked

Found by a tester of the masters. Case: `with_etcd_status_mostly_hides_that_the_job_is_blocked`.

**How it showed.** With half of the workers lost, 18 of 63 calls gave the command.

**Cause.** The lease moved every 10 s, and each new leader waited 7 s before it gave advice.

**Fix.** The advice is saved in etcd with the names of the missing, and stands until one of them is heard or the new leader has its own. Now 63 of 63 calls give it.

**Test.** `under_etcd_the_next_master_gives_the_last_ones_advice_until_a_missing_worker_is_back` in `crates/master/tests/evictions.rs`.
