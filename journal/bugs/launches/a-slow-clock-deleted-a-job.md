# A new head's slow clock deleted the job on its survivor

Found by a tester of upgrades. With the head two days behind, the only survivor deleted its record, and dropped samples came back.

**Cause.** The new launch got a lower id, so the survivor took its folder for a later trial.

**Fix.** An id is believed up to 180 days beyond the head's clock. Past that the machine refuses. A late machine gives up a later launch's folder only once the master has its changes.

**Test.** `test_a_new_heads_slow_clock_costs_the_survivor_nothing`.
