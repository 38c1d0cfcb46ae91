# Figures used up a master's room

Found by a tester of the record. Case: `statistics_stop_a_job_whose_masters_disk_is_full`.

**How it showed.** Some seventy epochs after another program had filled the master's disk, the job stopped, and `status` no longer answered.

**Cause.** `job.json` also holds each epoch's figures. They used up its padding, and then no save succeeded.

**Fix.** A save that finds no room is repeated with the later half of the figures and events, until it fits.

**Test.** `test_figures_make_way_for_the_record_on_a_full_disk` in `tests/test_masters_disk.py`.

**Cost.** A master that restarts on such a disk shows fewer epochs.
