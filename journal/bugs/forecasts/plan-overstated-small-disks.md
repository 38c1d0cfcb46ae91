# `plan` overstated `grid` on small disks

Found by the developer of [the grid's forecast](../../the-grid-planner.md).

**How it showed.** With 8 workers, 16 readers and disks of 2.5, 2 and 1.25 slices, `plan` gave 1.25, 1.31 and 1.46 times what `bench` sent.

**Cause.** It sent plain the square of the share of the layout that did not fit. That was fitted to one job.

**Fix.** Each such disk is followed by the worker's own policy, as was done for heavy samples. Eight jobs then gave 0.999 to 1.000.

**Cost.** At 100,000 samples and 200 workers, a debug build's `plan` took 6.8 s in place of 2.8. A job's warnings take longer too.

**What was left.** Disks were followed only up to 100,000 samples, and with no rounds or `--repeat`. There, what a disk keeps depends on how far its trainers have read, which that model lacks. Such jobs keep the square: 8% high with two rounds at 1.25 slices.
No other power would do, since the same 2 slices were 15% off in one job and 31% in another. Smaller jobs with rounds or repeats [are followed now](plan-overstated-rounds-and-repeats.md), and those of many samples by a miniature. That entry has what is left.

**Tests.** `test_plan_holds_under_the_grid_on_small_disks`. The one that ends in `_in_rounds` is expected to fail.
