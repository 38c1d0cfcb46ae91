//! What bookkeeping may add to a worker's budget, and what the budget must pay if the index needs more.
//!
//! A disk that stays full cuts new samples into pieces, and each piece lengthens a record. No placement bounds
//! their number, so the data file gives way by as much as the index is too long. And where pieces grow many, some of
//! the file is left free, so that cuts heal. With no spare it is the coming slice that gives way, until a repack has
//! made the index short again.
//! See journal/when-the-index-outgrows-its-allowance.md.

use reshuffle_store::Store;

use super::Policy;

const BYTES_A_SAMPLE: f64 = 128.0;
/// A longer key adds its excess to the allowance.
const KEY_BYTES: f64 = 60.0;
/// An index's part of the allowance's 256 KiB. The rest is for the header, twice, and for the second records of a move.
const BYTES_AN_INDEX: u64 = 64 << 10;
/// For each further piece that the mean sample lies in, another [`HEADROOM_DIVISOR`]th of the file is left free.
const HARMLESS_EXTENTS: u64 = 8;
const HEADROOM_DIVISOR: u64 = 1024;
/// Slices whose weights differ by less than this part are taken to have the same number of samples.
const LIKE_SLICES_DIVISOR: u64 = 16;
/// The part of what [`BYTES_AN_INDEX`] leaves. A repack costs enough to use it.
const BYTES_BEFORE_A_REPACK: u64 = 64 << 10;
/// Records number the copies that a disk has held, so they get longer with the years.
const FORESEEN_EPOCHS: u64 = 1000;
/// No record of a sample in one piece is longer than its allowance by so much.
const AMPLE_EXCESS_BYTES: u64 = 32;
/// With short samples, room for an epoch's growth could be all of the spare. So it gets only this part, or so many bytes a
/// sample, and the file gives way more often.
const GROWTH_DIVISOR: u64 = 8;
const AFFORDABLE_GROWTH: u64 = 6;

/// How much more the index is expected to take, in bytes a sample.
#[derive(Clone, Copy)]
pub enum Growth {
    None = 0,
    /// Enough for the blocks that are placed before the data file has given way.
    Imminent = 4,
    /// Each new sample makes about one cut, so this lasts an epoch and samples seldom move under trainers.
    OfAnEpoch = 16,
}

/// By how much the index would pass its allowance, once it has grown so.
pub fn index_excess_bytes(policy: &Policy, growth: Growth) -> u64 {
    let samples = budget_samples(policy);
    let affordable = (policy.plan.spare_bytes() / GROWTH_DIVISOR / samples.max(1)).max(AFFORDABLE_GROWTH);
    let bytes_a_sample = allowed_bytes_a_sample(&policy.store) - affordable.min(growth as u64) as f64;
    let allowed_bytes = BYTES_AN_INDEX + (samples as f64 * bytes_a_sample) as u64;
    policy.store.index_bytes().saturating_sub(allowed_bytes)
}

/// What even the coming slice must leave of the budget, for the index to grow a little. Zero if the spare covers that.
pub fn overdraft_bytes(policy: &Policy) -> u64 {
    let present = present_overdraft_bytes(policy);
    let foreseen = present + Growth::Imminent as u64 * budget_samples(policy);
    if present > 0 && foreseen > policy.plan.spare_bytes() { foreseen } else { 0 }
}

/// By how much the index is longer than the allowance can bear.
pub fn present_overdraft_bytes(policy: &Policy) -> u64 {
    index_excess_bytes(policy, Growth::None).saturating_sub(BYTES_BEFORE_A_REPACK)
}

/// A spare that would do, if the slice's records outweigh the allowance and the present spare even after a repack.
pub fn lacking_spare_bytes(policy: &Policy) -> Option<u64> {
    let Policy { store, plan, .. } = policy;
    let (slice_samples, allowed) = (u64::from(plan.slice_progress().1), allowed_bytes_a_sample(store));
    let needed = uncut_record_bytes(policy);
    // Only the keys that have come are known.
    let excess_bytes = (needed - allowed) * store.held_samples().min(slice_samples) as f64;
    let spare_bytes = plan.spare_bytes() as f64 * (1.0 + allowed / mean_bytes(policy));
    (excess_bytes > spare_bytes + BYTES_AN_INDEX as f64).then_some(AMPLE_EXCESS_BYTES * slice_samples)
}

/// Whether the coming slice could be cut so often, to fit around what is held, that only a repack would keep the index
/// within its allowance and the spare. Samples of one size are never cut.
pub fn may_need_a_repack(policy: &Policy) -> bool {
    let Policy { store, plan, sizes, .. } = policy;
    if store.held_samples() == 0 || sizes.largest().saturating_mul(sizes.samples()) == sizes.bytes() {
        return false;
    }
    let uncut_bytes = (uncut_record_bytes(policy) * f64::from(plan.slice_progress().1)) as u64;
    let index_bytes = uncut_bytes.max(store.index_bytes()) + Growth::OfAnEpoch as u64 * store.held_samples();
    let allowed_bytes = (budget_samples(policy) as f64 * allowed_bytes_a_sample(store)) as u64;
    index_bytes.saturating_sub(allowed_bytes + BYTES_AN_INDEX + BYTES_BEFORE_A_REPACK) > plan.spare_bytes()
}

/// The mean length of a record whose sample lies in one piece.
fn uncut_record_bytes(policy: &Policy) -> f64 {
    let Policy { store, plan, sizes, .. } = policy;
    let extent = (plan.slice_bytes(), mean_bytes(policy) as u64);
    let copies = FORESEEN_EPOCHS * u64::from(plan.slice_progress().1);
    store.mean_record_bytes_with(sizes.samples().into(), extent, copies)
}

fn allowed_bytes_a_sample(store: &Store) -> f64 {
    BYTES_A_SAMPLE + (store.mean_key_bytes() - KEY_BYTES).max(0.0)
}

fn mean_bytes(Policy { sizes, .. }: &Policy) -> f64 {
    (sizes.bytes() as f64 / sizes.samples() as f64).max(1.0)
}

/// How many samples the allowance is for. The number held falls and rises within an epoch, while the index keeps its length.
fn budget_samples(policy: &Policy) -> u64 {
    let Policy { plan, sizes, .. } = policy;
    let samples_in = |bytes: u64| (bytes as f64 / mean_bytes(policy)) as u64;
    let by_weight = samples_in(plan.budget_bytes()).min(sizes.samples());
    // A slice that happens to be heavy has no more samples for that.
    let by_count = samples_in(plan.spare_bytes().saturating_add(plan.validation_bytes()))
        .saturating_add(plan.slice_progress().1.into());
    if by_count + by_weight / LIKE_SLICES_DIVISOR > by_weight {
        by_count.min(sizes.samples())
    } else {
        by_weight
    }
}

/// How much of the data file side information must leave free. A cut heals only when both its sides are free at
/// once, so in a file that is full to the last byte the pieces would multiply for as long as the job runs.
pub fn headroom_bytes(store: &Store) -> u64 {
    let parts = store.mean_extents().saturating_sub(HARMLESS_EXTENTS).min(HEADROOM_DIVISOR);
    store.capacity_bytes() / HEADROOM_DIVISOR * parts
}
