//! How far the lanes bias the shuffle. A sample is as likely to take any seat of its lane, so it keeps
//! returning to the workers that have most of those.

use std::collections::BTreeMap;

use super::lanes::Lanes;
use crate::{JobSpec, Membership, seats::Seats};

/// In a larger job, as many workers as have so many seats stand for the rest.
const SEATS_COUNTED: u64 = 1 << 20;
/// Seats dealt by mere chance would give an excess of lanes / samples a worker. Below this they are not
/// counted.
const SLIGHT_EXCESS: f64 = 0.01;

pub(crate) fn excess_returns(spec: &JobSpec, members: &Membership) -> f64 {
    let (lanes, samples, workers) = (Lanes::new(spec), spec.sizes.samples(), members.count());
    let by_chance = lanes.all().count() as f64 * f64::from(workers) / f64::from(samples);
    if by_chance < SLIGHT_EXCESS {
        return by_chance;
    }
    let seats = Seats::new(spec.seed, members, lanes.strata());
    let counted = (SEATS_COUNTED * u64::from(workers)).div_ceil(samples.into()).min(workers.into());
    // How many samples have the same worker in two given epochs, under this shuffle and an independent one.
    let (mut returns, mut independent) = (0.0, 0.0);
    for worker in 0..counted as u32 {
        let mut own = BTreeMap::<_, f64>::new();
        for seat in seats.of(worker) {
            *own.entry(lanes.of(seat).first).or_default() += 1.0;
        }
        returns += own.iter().map(|(&first, own)| own * own / f64::from(lanes.of(first).len)).sum::<f64>();
        independent += own.values().sum::<f64>().powi(2) / f64::from(samples);
    }
    returns / independent - 1.0
}
