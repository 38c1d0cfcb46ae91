# A healthy standby set off an alert

Found by a tester of the operator's tools (`alert_on_a_standby`).

**How it showed.** With two masters and no etcd, `ReshuffleLacksARole` fired for as long as the job ran.

**Cause.** Without etcd a standby runs a whole master, and served the job's metrics as it saw them: no live sender, relay or worker.

**Fix.** A master that neither leads nor hears any node serves only its own metrics. One that has lost its quorum and still hears a node serves all, since they then show who is missing.

**Cost.** If every other node is gone, the only master's metrics of the job go too. `ReshuffleHasNoLeader` fires then.

**Test.** `test_a_standby_serves_no_figures_of_the_job_and_a_master_that_lost_its_quorum_still_does` in `tests/test_two_masters.py`.
