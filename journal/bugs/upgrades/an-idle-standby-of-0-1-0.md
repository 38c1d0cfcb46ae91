# An idle standby of 0.1.0 never took over

Found by a tester of upgrades. Case: `an_idle_standby_of_0_1_0_never_takes_over`.

**How it showed.** After the upgrade it said that every worker belonged to another run.

**Cause.** 0.1.0 saved an idle master's flags with a random run, and raised its term at each start. Only term 0 counted as blank.

**Fix.** A record of 0.1.0 with no release and no change of members counts as blank at any term.

**Test.** `test_a_master_of_0_1_0_that_only_stood_by_takes_the_job_from_the_workers` in `tests/test_old_ledgers.py`.
