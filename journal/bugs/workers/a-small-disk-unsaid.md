# A small disk that went unsaid

Cases: `disk/trainer_not_told_of_small_disk`, `disk/validation_waits_for_room_unsaid`.

**How it showed.** Trainers that waited because `--disk` was too small were told that they waited for other workers, or for a sender.

**Cause.** A worker left it to the master to name its shortfall, and the master names only the first among the members. And a validation part that did not fit beside the slice was no shortfall at all.

**Fix.** One function says what `--disk` lacks, to the master and to every waiting trainer. It counts the validation part while a trainer waits for that.

**Cost.** None.

**Tests.** `test_a_removed_workers_trainer_is_told_that_its_slice_does_not_fit` and `test_a_trainer_is_told_that_the_validation_part_does_not_fit_beside_its_slice` in `tests/test_blocked.py`.

## An exit over a removal that was undone

Found by a sweep of the simulation (seed 8060001043 at the time). Before a job's first release, a removal that was never confirmed made a slice too large, and another master's roster undid it. The worker took the old
shortfall for a mistake in how the job was started, and exited. It now goes only by a plan for the present members, at no cost:
`a_worker_does_not_exit_over_a_slice_that_a_removal_which_was_undone_made_too_large` in `crates/node/src/worker/tests.rs`.
