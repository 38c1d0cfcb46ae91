# A majority of replaced workers splits the job

This one is open.

**How it shows.** With no etcd, `w1` of three is frozen or cut off, and another process takes its name. Then the same befalls `w2`. Both old processes run on, and reach a standby
but no process that has heard of their successors. The standby leads with their two votes, while the first master leads with the others'.

**Cause.** [An old process loses its vote](bug-one-name-voted-twice.md) when a master hears of its successor. Every quorum has a worker that can tell of that, unless all of it is old.

**Why no message can fix it.** The standby and the two see just what they would if the first master and `w0` had died during their pause, and a standby is there to take over then.

**What could.** Neither has been built.

- A lease: a worker loses its vote some time after a master with a quorum last confirmed it, and a successor gets one only after that time. Every restart would wait that long, and any longer outage of the masters
  would need all workers back. A virtual machine whose clock stood still with it would defeat that.
- A successor gets its vote only once every listed master has saved its name. No worker could then restart beside a dead standby, and a wiped standby would defeat that.

**Test.** `a_majority_of_replaced_processes_does_not_split_the_job` in `crates/node/tests/quorums.rs`, which is expected to fail.
