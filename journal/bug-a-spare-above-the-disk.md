# A spare above the disk

Cases: `shuffle/spare_above_the_disk`, `shuffle/own_spare_is_never_warned_of`, `shuffle/small_disk_shows_late`.

**How it showed.** `--spare 4` on disks with a spare of 2 cost 0.62 of uncoded, where `--spare 2` costs 0.17. With `--own-spare`, or a very large spare, nothing was said.

**Cause.** The layout follows `--spare` alone, and each copy that does not fit is a plain send to one worker. The master judged the job with no disk limit. And the warning planned 8 epochs, though the first leaves a disk of d slices supplied for about d.

**Fix.** The warnings take every member's limit, and plan a whole cycle of the scheme before they begin to count. `run` learns the machines' limits as they meet. A new job whose disks would keep the promise is refused, with the spare that fits. The spare fixes the slices, so a job that has begun is only warned. Delivering such a job's slices under a leaner layout would take a stream of its own, and was not built: leaving whole lanes uncoded comes to about 0.54.

**Cost.** A job that began on other machines needs `--keep-spare`. Nodes that are started by hand are warned in the master's log, and not refused.

**Tests.** `test_a_new_job_whose_spare_does_not_fit_is_refused_with_one_that_does`, `test_a_new_job_whose_spare_the_machines_cannot_hold_is_refused`, `test_a_job_that_has_begun_goes_on_with_a_spare_that_no_longer_fits`.
