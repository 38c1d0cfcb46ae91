# A look passed over an epoch

**Found by** a review of the known issues.

**How it showed.** After `list(loader)` as a look, the first commit was in the next epoch, so a whole one was never trained on.

**Cause.** A commit covers all that comes before it.

**Fix.** [A commit may not cover a whole epoch](../../only-the-loop-gives-samples-up.md) that `set_epoch` has not left.

**Tests.** `test_a_commit_does_not_pass_over_an_epoch_that_was_only_looked_at`.
