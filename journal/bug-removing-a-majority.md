# Removing a majority split the job

**How it showed.** The operator removed three of five workers that were only cut off, as `status` advised, and both sides released the epoch. When the cut healed, the removed side's longer history undid the removal.

**Cause.** A removal shrank the quorum to any minority, and records were ordered by their serial.

**Fix.** Such a minority is a quorum only once a majority has saved the removal, every listed master has answered, or the operator says `--force`. Signing such a roster off raises its *generation*, which is ordered
before the serial, so the removed side is overruled as an earlier launch is.

**Cost.** A flag, where a listed master is lost together with the workers. If the operator forces both sides, the longer history still wins.

**Tests.** `test_removing_a_majority_while_a_standby_is_silent_takes_force` in `tests/test_two_masters.py`; `a_minority_that_an_operator_has_left_is_not_overruled_by_the_releases_of_the_rest` in `crates/node/tests/quorums.rs`.

**Cases.** `masters/removed_workers_go_on`, `masters/split_heals_silently`.
