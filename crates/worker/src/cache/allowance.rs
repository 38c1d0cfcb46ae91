//! What bookkeeping may add to a worker's budget, and what the budget must pay if the index needs more.
//!
//! A disk that stays full cuts new samples into pieces, and each piece lengthens a record. No placement bounds
//! their number, so the data file gives way by as much as the index is too long. And where pieces grow many, some of
//! the file is left free, so that cuts heal. A file that the slice fills can do neither, and is repacked now and then.
//! See journal/when-the-index-outgrows-its-allowance.md.

use reshuffle_store::Store;

use super::contents::Contents;

const BYTES_A_SAMPLE: u64 = 128;
/// A longer key adds its excess to the allowance.
const KEY_BYTES: u64 = 60;
/// Of the allowance's 256 KiB. The rest is for the header, twice, and for the second records of a move.
const BYTES_AN_INDEX: u64 = 64 << 10;
/// For each further piece that the mean sample lies in, another [`HEADROOM_DIVISOR`]th of the file is left free.
const HARMLESS_EXTENTS: u64 = 8;
const HEADROOM_DIVISOR: u64 = 1024;
/// A budget with less than this part of it beside the slice counts as filled by it.
const LEAST_SPARE_DIVISOR: u64 = 16;
/// With fewer than one cut in so many samples, it is not worth a repack.
const SAMPLES_A_CUT: u64 = 4;
/// Of what [`BYTES_AN_INDEX`] leaves. A repack costs enough to use it.
const BYTES_BEFORE_A_REPACK: u64 = 64 << 10;

/// How much more the index is expected to take, in bytes a sample.
#[derive(Clone, Copy)]
pub enum Growth {
    /// Enough for the blocks that are placed before the data file has given way.
    Imminent = 4,
    /// Each new sample makes about one cut, so this lasts an epoch and samples seldom move under trainers.
    OfAnEpoch = 16,
}

/// By how much the index would pass its allowance, once it has grown so.
pub fn index_excess_bytes(contents: &Contents, growth: Growth) -> u64 {
    let Contents { store, plan, sizes, .. } = contents;
    // The number held falls and rises within an epoch, while the index keeps its length.
    let mean_bytes = (sizes.bytes() as f64 / sizes.samples() as f64).max(1.0);
    let samples = ((plan.budget_bytes() as f64 / mean_bytes) as u64).min(sizes.samples());
    let bytes_a_sample = BYTES_A_SAMPLE + store.mean_key_bytes().saturating_sub(KEY_BYTES) - growth as u64;
    store.index_bytes().saturating_sub(BYTES_AN_INDEX + samples * bytes_a_sample)
}

/// Whether the next epoch's cuts could take the index past its allowance, with no side information to pay for that.
pub fn needs_repack(contents: &Contents) -> bool {
    let Contents { store, plan, .. } = contents;
    plan.budget_bytes().saturating_sub(plan.slice_bytes()) < plan.budget_bytes() / LEAST_SPARE_DIVISOR
        && store.has_a_cut_in(SAMPLES_A_CUT)
        && length_to_repack_in(contents) >= store.used_bytes() + store.least_room_to_repack()
        && index_excess_bytes(contents, Growth::OfAnEpoch) > BYTES_BEFORE_A_REPACK
}

/// A file that has given all its room to the index takes some back for a repack, within the budget.
pub fn length_to_repack_in(contents: &Contents) -> u64 {
    let Contents { store, plan, .. } = contents;
    let roomy = plan.slice_bytes().saturating_add(8 * store.least_room_to_repack());
    roomy.min(plan.budget_bytes()).max(store.capacity_bytes())
}

/// How much of the data file side information must leave free. A cut heals only when both its sides are free at
/// once, so in a file that is full to the last byte the pieces would multiply for as long as the job runs.
pub fn headroom_bytes(store: &Store) -> u64 {
    let parts = store.mean_extents().saturating_sub(HARMLESS_EXTENTS).min(HEADROOM_DIVISOR);
    store.capacity_bytes() / HEADROOM_DIVISOR * parts
}
