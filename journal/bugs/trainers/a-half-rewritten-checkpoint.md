# A half-rewritten checkpoint passed for whole

**Found by** a tester.

**How it showed.** A Trainer went back to an earlier checkpoint, and was killed while it wrote a later one over that of the first run. The next resume had the new weights at the old position, and lost samples.

**Cause.** A checkpoint counts as whole once it has its `trainer_state.json`, and the earlier run's was still there.

**Fix.** That file is deleted before anything else is written.

**Tests.** `test_a_checkpoint_that_was_half_written_over_an_earlier_runs_is_not_whole`.
