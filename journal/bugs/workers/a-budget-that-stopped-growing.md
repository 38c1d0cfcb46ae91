# A budget that stopped growing

Found in the review of 0.1.0. Case: `simulation/validation_hangs_after_a_restart` (seed 1257130381 of the simulation).

**How it showed.** With no spare, a worker that was restarted before any epoch had been asked for never completed its validation part.

**Cause.** With no goal a worker keeps what it has, so its budget was fixed at the length of its data file. But sizes are known only roughly until samples arrive, and the true ones did not fit.

**Fix.** That length is now the least that the budget may be, and it still follows the sizes.

**Cost.** None.

**Tests.** `test_a_worker_with_no_spare_completes_its_part_after_a_restart`.
