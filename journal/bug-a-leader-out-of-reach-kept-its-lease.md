# A leader that no worker could reach kept its lease

Found by a tester of the core. Case: `etcd_leader_cut_from_workers`.

**How it showed.** The leader was cut off from the nodes, but not from etcd. The standby hung up on them, and the job waited for as long as the cut lasted. With no etcd it failed over in seconds.

**Cause.** Only the lease decided who leads.

**Fix.** A worker says hello to a standby only while no leader takes it. So a standby takes the leader's key once most members of its run have kept calling for 10 s under one leader (`Stranded`).
That is as safe as any election, since every save is on condition of that key. To have a leader with no workers step down was not chosen: masters would take turns for as long as the workers are stopped.

**Cost.** The leader may have turned those workers away, and then the standby does too. So its patience doubles each time, up to 80 s.

**Tests.** `test_a_standby_takes_over_from_a_leader_that_reaches_etcd_but_that_no_node_reaches` in `tests/test_etcd.py`, and `a_standby_takes_the_lead_only_for_most_of_its_own_members_that_keep_calling` in `standby.rs`.
