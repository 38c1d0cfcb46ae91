# A worker on a larger folder stayed over its `--disk`

Found in the review of 0.1.0. Case: `disk/renamed_worker_over_budget`.

**How it showed.** A worker that started on another's larger folder, or with a lower `--disk`, kept the file's length for as long as no master spoke, or had set no goal.

**Cause.** Only a master's directive led to a plan, and without a goal the budget was raised to the file's length, so that nothing of use would be lost.

**Fix.** A `--disk` is never raised. If the file is longer and no master has spoken for half a second, the worker plans by its own copy of the job record: it keeps its slice of that release, and as much else as fits.
It serves nothing meanwhile. The copy may be old, but a wrong guess costs only fetches.

**Cost.** What goes is not chosen by the coming epoch, so more of that may come plain. A folder with no readable record names no job, and is left alone until a master does.

**Test.** `test_a_worker_on_a_larger_folder_comes_within_its_disk_while_no_master_speaks` in `tests/test_own_spare.py`.
