# A spare above the disk

Found in the review of 0.1.0. Cases: `shuffle/spare_above_the_disk`, `shuffle/own_spare_is_never_warned_of`, `shuffle/small_disk_shows_late`, `shuffle/kept_spare_above_the_disk`.

**How it showed.** `--spare 4` on disks with a spare of 2 cost 0.62 of uncoded, where `--spare 2` costs 0.17. With `--own-spare`, or a very large spare, nothing was said.

**Cause.** The layout follows `--spare` alone, and each copy that does not fit is a plain send to one worker. The master judged the job with no disk limit. And the warning planned 8 epochs, though the first leaves a disk of d slices supplied for about d.

**Fix.** The spare fixes the slices, but not how they are delivered. Every sample has a turn to be [resent](../../../crates/plan/src/disk_plan/resends.rs) once in four epochs. A disk far below the layout keeps what it needs before that turn,
and lists with its needs what the turn should bring. One plain packet serves all who list a sample. That takes 2.5 slices of disk, and adds at most a quarter of a pass to the rings' packets.

| workers, `--spare`, disk in slices | worst epoch of 40, by the forecast: before | after |
|---|---|---|
| 16, 4, 3 | 0.63 | 0.32 |
| 16, 8, 3 | 0.78 | 0.32 |
| 64, 4, 3 | 0.70 | 0.33 |
| 32, 20, 9 | 0.48 | 0.19 |

The warnings take every member's limit, and plan a whole cycle of the scheme before they begin to count. `run` learns the machines' limits as they meet. Rows of some tens of bytes can still cost over half so, where the spare that fits
would not. Such a new job is refused, with that spare.

**Cost.** If it is refused, a job that began on other machines needs `--keep-spare`. Nodes that are started by hand are warned in the master's log, and not refused.

**Tests.** `test_a_new_job_of_larger_rows_may_have_either_spare_on_such_disks`, `test_a_spare_above_the_disk_costs_at_most_half`, `test_a_new_job_whose_spare_does_not_fit_is_refused_with_one_that_does`, `test_a_new_job_whose_spare_the_machines_cannot_hold_is_refused`, `test_a_job_that_has_begun_goes_on_with_a_spare_that_no_longer_fits`.
