# Evictions left a minority, or nobody

Found by testers of the masters and of stress. Cases: `evictions_one_by_one_leave_a_minority`, `the_master_panics_when_all_workers_are_overdue`.

**How it showed.** Three of five workers died in turn within one epoch, and the other two went on. With `--evict-after 500ms`, a pause of all workers made the master divide by zero.

**Cause.** Only the ballot counted who would be left, and each ballot counted from the one before.

**Fix.** The master first counts all that an epoch has lost, and evicts only if more are left. Otherwise `status` gives the command.

**Test.** `workers_that_die_one_by_one_leave_no_minority_of_an_epochs_members` and the next in `crates/master/tests/evictions.rs`.
