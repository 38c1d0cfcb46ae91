# The grid's forecast was off in three ways

Found by testers of the worker's disk and of a user's first jobs.

| job | the real bytes, over `plan`'s | cause | now |
|---|---|---|---|
| 3 workers, no spare | 0.66 | It counted samples that move between two readers of one worker. | 1.00 |
| the first epoch with a `--repeat` of 2.5 | 0.79 | It counted ticks that the fill covers. | 1.00 |
| six of 4,000 samples fill most of a spare each | 3 | It took all disks together. | 1.02 |

For the last, the forecast now follows each disk with the worker's own policy, as it does for `ring`. It does so if a sample weighs over a quarter of a slice, in a job of up to 100,000 samples with no rounds or weights.
The warning then names a `--disk` that keeps the half.

**Left.** That job still costs 0.68 of uncoded delivery on default disks.

**Tests.** `test_plan_holds_under_the_grid`, `test_plan_holds_for_the_first_epoch_of_a_repeated_source`.
