# A plain removal undid a confirmed change

Found by a tester of the masters, and by one who followed leads. Cases: `advised_removal_undoes_a_drop_after_the_head_is_restored`, `a_removal_is_lost_with_the_head_of_a_job_of_two`.

**How it showed.** In a job of three, the head and `w1` confirmed a drop. The head came back from a backup while `w1` was down. `status` advised `members remove w1`, which undid the drop for good.
In a job of two, the head alone confirmed the removal of `w1`. Once the head was replaced, `w1` was a member again, and an epoch was released twice.

**Cause.** A removal had a quorum of its own, in which the removed did not count. It needed no disk outside one machine.

**Fix.** That quorum is gone. Without `--force`, a removal passes [only where an eviction would](../../a-quorum-outlasts-one-machine.md). The advice to use `--force` says what that risks.

**Tests.** The model's `one_machine` cases. `removing_one_of_three_takes_force_since_the_head_may_be_back_from_a_backup` in `crates/master/tests/removing_a_majority.rs`, and
`after_a_power_cut_a_dead_worker_is_evicted_or_removed_only_where_that_outlasts_the_loss_of_a_machine` in `evictions.rs`.
