# A leader that no worker could reach kept its lease

Found by a tester of the core. Case: `etcd_leader_cut_from_workers`.

**How it showed.** The leader was cut off from the nodes, but not from etcd. The standby hung up on them, and the job waited for as long as the cut lasted. With no etcd it failed over in seconds.

**Cause.** Only the lease decided who leads.

**What was tried.** A worker says hello to a standby only while no leader takes it. So a standby took the leader's key once most members had kept calling it for 10 s (`d56ac200`).

A tester of that fix got a wrong answer (`replaced_workers_take_the_lead_to_the_standby`). Most workers froze, and were replaced under their names. The old processes woke where they reached only the standby, which took the lead
from a healthy leader for them. They evicted a sound worker, and got five epochs again with other members. So the fix was undone.

| not chosen | why |
|---|---|
| To count only callers that know the last release | So do processes that were replaced within this epoch. |
| A leader with no workers steps down | Masters would take turns for as long as the workers are stopped, and the standby's turn would serve those same processes. |

**What stayed open then.** A standby hears the same from workers that are cut off from their leader as from processes whose successors are with it. The job waits until the cut heals, or you stop the leader.
What was left to try was to ask also for the leader's word, in etcd, that it lacks a quorum.

**Tests.** In `tests/test_etcd.py`, `test_replaced_workers_that_reach_only_a_standby_do_not_take_the_lead_there` holds the undoing,
and `test_a_standby_takes_over_from_a_leader_that_reaches_etcd_but_that_no_node_reaches` showed what stayed open. It passes now, since a master with no quorum gives its lease up.
