//! Whether a goal reads so many single samples that a store's shards had better be copied whole.

use reshuffle_plan::{JobSpec, Stream};
use reshuffle_samples::Demand;
use reshuffle_wire::{control::Goal, file_order::RANGE_BYTES};

/// The share of the corpus. A longer epoch is more than the store may serve a second time, so it waits for copies
/// anyway.
const SHORT_EPOCH: f64 = 1.0 / 16.0;

/// Workers may fetch from a sender that has only just joined.
pub fn before_a_goal(spec: &JobSpec, has_peers: bool) -> Demand {
    if has_peers && spec.delivers_all_at_once() { Demand::Few } else { most_in_time(spec) }
}

/// A short epoch of a mix has a few samples of nearly every file, so to wait for their copies would take a whole pass.
fn most_in_time(spec: &JobSpec) -> Demand {
    let is_short = spec.part_of_the_corpus_an_epoch() <= SHORT_EPOCH;
    if is_short { Demand::MostAtOnce } else { Demand::Most }
}

pub fn of(goal: &Goal, spec: &JobSpec, has_peers: bool) -> Demand {
    let most = if goal.early_start.is_some() { Demand::MostAtOnce } else { most_in_time(spec) };
    // Once workers that pass samples on hold the whole corpus, senders need it no more.
    if !has_peers || !spec.delivers_all_at_once() {
        return most;
    }
    let are_small = spec.sizes.bytes() / spec.sizes.samples().max(1) < RANGE_BYTES / 2;
    let mut sources = spec.grid.iter().flat_map(|grid| &grid.sources);
    match goal.stream {
        // Disks are empty, and the next epoch will fetch what this one leaves out.
        Stream::Rest if are_small => most,
        Stream::Exchange if are_small && sources.any(|it| it.added_at == Some(goal.epoch)) => {
            Demand::MostOfAdditions
        }
        Stream::Rest | Stream::Exchange => Demand::Few,
        // An early start cannot wait for copies, and to make them beside it would read the store twice.
        _ if goal.early_start.is_some() => Demand::FewAtOnce,
        _ if goal.by_files.is_some() => Demand::Few,
        _ => Demand::Most,
    }
}
