# A forgotten proposal undid a committed record

**Found by** the exhaustive model, once it had a guest and three ballots.

**How it showed.** A ledger and workers were put back from copies, and went on. A proposal from before that came back on another old disk, and undid a confirmed change, though a connected worker still had it.

**Cause.** Records were ranked only by their numbers, and the holders had forgotten the promise that kept those in order.

**Fix.** [Proposals name their ancestors](../../proposals-name-their-ancestors.md).

**Tests.** `a_guests_record_outlasts_a_forgotten_proposal`, `crates/master/tests/forgotten_proposals.rs`, and `a_proposal_gives_way_to_a_committed_record_that_it_passes_over`.
