# An upgrade evicted live workers

Found by a tester of upgrades. Case: `a_new_master_evicts_workers_that_await_their_upgrade`.

**How it showed.** Under etcd, machines were upgraded or given new credentials one by one. Once most were done, the master evicted the rest, and the slices changed.

**Cause.** A worker that speaks another version, or has other credentials, cannot say its name. So it counted as silent.

**Fix.** The ledger notes the protocol under which it took its record, and the seal shows the credentials. A master that finds either to be another's counts no silence until its ledger has taken a proposal.
That ballot needs every member that no operator has removed. To count failed calls instead would let any stray process hold off evictions for good.

**Cost.** A worker that dies during an upgrade must be removed by hand. `status` gives the command.

**Test.** `a_master_with_a_new_version_or_new_credentials_evicts_nobody_until_all_have_come` in `crates/master/tests/evictions.rs`.
