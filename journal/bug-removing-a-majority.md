# Removing a majority split the job

**How it showed.** The operator removed three of five workers that were only cut off, as `status` advised, and both sides released the epoch. When the cut healed, the removed side's longer history undid the removal.

**Cause.** A removal shrank the quorum to any minority, and records were ordered by their serial.

**Fix.** Such a minority is a quorum only once a majority has saved the removal, or the operator says `--force`. At first an answer from every listed master did too, and the check of
promises split a job 2 s after a cut: an answer does not keep the majority from coming to that master next. It still does where exactly half are left. Signing such a roster off raises its *generation*, which is ordered
before the serial, so the removed side is overruled as an earlier launch is.

The generation also rises where a removal or `--force` lets workers go on that have all restarted. They may be on old disks, and the worker or master that was left behind came back with a higher serial and undid
the removal, and every release since. Answers from before the quorum was lost no longer count.

**Cost.** A flag, where workers list several masters. If the operator forces both sides, the longer history still wins.

**Tests.** `test_removing_a_majority_while_a_standby_is_silent_takes_force` and `test_a_removed_worker_that_returns_with_a_later_record_undoes_nothing` in `tests/test_two_masters.py`; `a_minority_that_an_operator_has_left_is_not_overruled_by_the_releases_of_the_rest` in `crates/node/tests/quorums.rs`.

**Cases.** `masters/removed_workers_go_on`, `masters/split_heals_silently`.
