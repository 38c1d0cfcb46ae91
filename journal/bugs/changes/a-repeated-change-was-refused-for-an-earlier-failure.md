# A repeated change was refused for an earlier failure

**Found by** a run of the tests on a busy machine, where the second drop of `test_a_change_is_confirmed_only_once_it_is_kept` printed no epoch.

**How it showed.** A store refused a change file, the operator mended that and repeated the drop, and got the same error.

**Cause.** A request has 10 s for its write, but only 2 s once a write has failed. The master went by a failure from before the request. It pauses 1 s after a failure, so the new write had about a second.

**Fix.** Only a write that began after the request shortens its wait.

**Test.** `a_repeated_change_is_not_judged_by_a_write_that_failed_before_it` in `crates/master/tests/slow_writes.rs`.
