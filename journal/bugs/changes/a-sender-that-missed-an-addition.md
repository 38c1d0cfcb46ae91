# A sender or relay that had missed an addition served nobody

**Found by** a tester of the data path. The [rule for links](../../what-an-id-means.md) had bred it.

**How it showed.** The master died just after a `corpus add` that the workers had heard of, and the sender or relay had not. No worker could fetch anything until a master was back, so a damaged sample stopped its trainer.

**Cause.** A callee took only callers whose additions it had, and learned of additions only from a master.

**Fix.** A hello has the ids after each addition, and a callee takes over those that it has missed. It sends no sample of them, but turns away callers that have others, and hangs up on all if its next welcome lacks them.

**Tests.** `test_nodes_that_have_missed_an_addition_serve_the_earlier_samples_with_no_master` and `a_relay_that_has_missed_an_addition_never_joins_callers_that_have_different_ones`.
