# An honest roster passed for a forgery

Found by a sweep of the simulation (seed 8082010204), and caused by [the seals](forged-records.md).

**How it showed.** With credentials and no etcd, `members` went unconfirmed before the first epoch, and another master took over. That one turned a worker away for having no seal, and the job waited for an operator.

**Cause.** A master that has won no election seals nothing. Another doubted any later roster with no seal, since it might hold a confirmed change from before the credentials were replaced.

**Fix.** A roster that no leader has signed off holds no confirmed change, so it is passed over and raises no doubt. It is still not believed. 0.1.0's rosters, which have no sign-offs, are doubted as before.

**Cost.** None: a change that was not confirmed may be lost.

**Tests.** `a_change_that_no_master_has_confirmed_or_sealed_holds_up_no_job` in `crates/node/tests/forgeries.rs`, and `a_job_with_credentials_begins_after_two_masters_took_changes_that_neither_confirmed` in `crates/sim/tests/seeds.rs`.
