# Warnings that never came

Found in the review of 0.1.0. Cases: `shuffle/run_hides_the_warnings`, `shuffle/validation_takes_the_spare_unwarned`, `shuffle/other_schemes_over_half`, `shuffle/short_slices_keep_company`.

**How it showed.** Jobs cost over half, or kept samples in the same company, with no word on the terminal.

**Cause.** Three callers each gave the warnings another idea of the disk, and `run` was not one of them. Only `ring` was checked, only once, and only for returns to a worker.

**Fix.** `up`, `run` and the master share one adviser, and the warnings take the validation part off a disk themselves. The master asks again when members or disks change. `lookahead` is forecast as `ring` is. `structured` stays the published scheme, and is always warned of. Pairs within a lane and across lanes are counted apart, which gives how often two samples meet again: 31% over chance at 4 samples a worker, where a real job showed 37%.

**Cost.** About a second at the start of `run`.

**Tests.** `test_the_forecasts_warnings_are_shown_for_the_workers_own_disks`, `test_the_part_of_a_disk_that_validation_takes_is_no_spare`, `test_a_job_that_goes_over_half_late_or_under_another_scheme_is_warned_of`, `test_the_master_warns_when_the_members_disks_come_to_cost_over_half`, `short_slices_are_warned_of_only_where_the_ring_shuffle_is_over_five_percent_off`.
