# Unsealed records stalled an upgrade, or new credentials

Found by a tester of upgrades. Cases: `init_at_a_standby_stalls_an_upgraded_job`, `masters_upgraded_in_turn_both_lead_under_etcd`, `new_credentials_stall_a_job_stopped_just_after_a_release`.

**How it showed.** A master turned all workers away as having no seal, though no disk had lost anything.

**Cause.** A master believes no unsealed record of a worker's that outranks its own. One that was behind would have believed the other master's copy, but dialled only the masters of workers that it had admitted.
And a worker's committed copy outranked the very same record in a ledger that had yet to note the commit.

**Fix.** It also dials the masters that a doubted worker lists. And an unprovable commit of its own proposal is no news: the next ballot builds on the proposal. Neither takes a worker's word.

**Test.** The first two in `crates/master/tests/upgrades.rs`.
