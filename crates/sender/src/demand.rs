//! Whether a goal reads so many single samples that a store's shards had better be copied whole.

use reshuffle_plan::{JobSpec, Stream};
use reshuffle_samples::Demand;
use reshuffle_wire::control::Goal;

/// Workers may fetch from a sender that has only just joined.
pub fn before_a_goal(spec: &JobSpec, has_peers: bool) -> Demand {
    if has_peers && spec.rounds() == 1 { Demand::Few } else { Demand::Most }
}

pub fn of(goal: &Goal, spec: &JobSpec, has_peers: bool) -> Demand {
    // Once workers pass samples on, only rounds send senders back to the corpus.
    let is_last_pass = has_peers && spec.rounds() == 1;
    match (is_last_pass, goal.early_start.is_some()) {
        // An early start cannot wait for copies, and to make them beside it would read the store twice.
        (true, true) => Demand::Few,
        (true, false) if goal.by_files.is_some() => Demand::Few,
        (true, false) if matches!(goal.stream, Stream::Exchange | Stream::Rest) => Demand::Few,
        (false, true) => Demand::MostAtOnce,
        (_, false) => Demand::Most,
    }
}
