# A former leader stayed blocked

**Found by** a tester on separate machines.

**How it showed.** Nine minutes after a cut had healed, the master that had lost its lead in it was still `blocked`, and asked to mend the network. `status` showed that whenever the leader did not answer.

**Cause.** Only a master that had never led counted as an idle standby.

**Fix.** So does one that a leader has called, until a worker comes to it.

**Tests.** `a_master_that_has_lost_its_lead_is_blocked_only_until_it_hears_from_the_leader`. A test of a woken master had required the `blocked`, and now requires that it ends.
