# A launch took its rival for itself

**Found by** runs of `test_of_two_launches_that_start_together_one_waits_for_the_other` under overload, of which 2 in 22 failed.

**How it showed.** Two launches waited for etcd. One lost the claim and started over, and then ended the winner instead of waiting for it. Their commands never ran at once.

**Cause.** A launch's id is its head's clock in milliseconds, and etcd had woken both heads at once. The loser's other machine had noted that id in its folder before the claim was lost. So the next attempt took the launch in etcd for an earlier one of its own machines.

**Fix.** A `run` that starts over for a lost claim hands the id to itself in a variable, and no longer counts that launch as one of its own.

To add a random part to ids was not built, since it would only make this rarer, and ids must follow the clock.

**Left.** If the loser is stopped while it waits, and its line is typed again, that launch replaces the winner as `--replace` would. To close that, folders would have to note a launch's head beside its id. `test_that_launch_waits_for_the_winner_once_its_line_is_typed_again` is expected to fail.

**Test.** `test_a_launch_that_loses_the_claim_waits_for_a_winner_with_the_same_id` in `tests/test_launch_claims.py`.
