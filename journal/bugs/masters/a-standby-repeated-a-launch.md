# A standby repeated a launch that a silent master had begun

**Found by** the simulation, in seed 500000323, during the run with no planted bug. It failed at `6b407d33` too.

**How it showed.** A partition cut the standby and one of three workers off, just after they had promised the launch's first ballot. The others went on and committed.
Both of those workers then lost their disks, and came to the standby. It founded the job again, and so undid what had been committed, although the first master's ledger was intact.

**Cause.** A master waited for every ledger only if no worker had run throughout the launch, since such a worker would know of it. But a launch needs only every worker's promise. It can pass without that worker's save.

**Fix.** A master also waits for every ledger if it, or a worker, has promised a ballot of this launch to a master that is now silent. The wait only takes ballots away from those that the model allows.
Masters that merely compete hear each other, so they can still begin without a third that does not run.

**Test.** `a_launch_waits_for_a_silent_master` runs the seed. The judge of ballots fails any launch that lacks a ledger.

**Cost.** With no etcd, if a launch's first master dies for good between asking for promises and its proposal, the standby cannot begin that launch. It must be launched again.
A master that restarts in that moment has a new id, so the launch then needs every listed master.

## Two more ways

**Found by** a reviewer of that fix, and shown on real processes by a tester of launches.

**How they showed.** Epoch 0 had two memberships, and a confirmed removal was undone. In one, the first master's answer still counted for 2.5 s after it had committed and fallen silent.
In the other, the standby's own ballot had replaced the promise that told of the first master's.

**Cause.** Whether a launch needed every ledger was still inferred from what the workers lacked.

**Fix.** [It always does](../../a-launch-needs-every-ledger.md). Both inferences are gone.

**Tests.** `a_standby_does_not_repeat_a_launch_whose_ballot_a_later_promise_hides` and the two tests after it in `crates/master/tests/launches.rs`, and the launched cases of the model.
