# A standby repeated a launch that a silent master had begun

**Found by** the simulation, in seed 500000323, during the run with no planted bug. It failed at `6b407d33` too.

**How it showed.** A partition cut the standby and one of three workers off, just after they had promised the launch's first ballot. The others went on and committed.
Both of those workers then lost their disks, and came to the standby. It founded the job again, and so undid what had been committed, although the first master's ledger was intact.

**Cause.** A master waited for every ledger only if no worker had run throughout the launch, since such a worker would know of it. But a launch needs only every worker's promise. It can pass without that worker's save.

**Fix.** A master also waits for every ledger if it, or a worker, has promised a ballot of this launch to a master that is now silent. The wait only takes ballots away from those that the model allows.
Masters that merely compete hear each other, so they can still begin without a third that does not run.

**Test.** `a_standby_does_not_repeat_a_launch_that_a_silent_master_had_begun`.

**Cost.** With no etcd, if a launch's first master dies for good between asking for promises and its proposal, the standby cannot begin that launch. It must be launched again.
A master that restarts in that moment has a new id, so the launch then needs every listed master.

**What may be left.** A reviewer named two narrower variants, which nobody has reproduced in 12,000 seeds of launches. A master's answer counts for 2.5 s, within which it could commit, fall silent, and have its workers wiped.
And a holder keeps only its latest promise, so a third master's ballot can hide the first one's. The whole cure is to remember every master that has begun the launch, and to require its ledger's promise.
