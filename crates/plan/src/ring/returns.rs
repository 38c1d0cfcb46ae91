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

/// How much more often than by chance something happens in two given epochs; 0.05 is 5%. Where that is slight,
/// these are only bounds.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Excess {
    /// A sample has the same worker.
    pub returns: f64,
    /// Two samples share a worker. Those of one lane do so seldom if a worker has few seats of it, and so
    /// all other pairs do more often.
    pub meetings: f64,
}

pub(crate) fn excess(spec: &JobSpec, members: &Membership) -> Excess {
    let (lanes, samples, workers) = (Lanes::new(spec), spec.sizes.narrow_samples(), members.count());
    let by_chance = lanes.all().count() as f64 * f64::from(workers) / f64::from(samples);
    if by_chance < SLIGHT_EXCESS {
        return Excess { returns: by_chance, meetings: by_chance };
    }
    let seats = Seats::new(spec.seed, members, lanes.strata());
    let counted = (SEATS_COUNTED * u64::from(workers)).div_ceil(samples.into()).min(workers.into());
    // How many samples have the same worker in two given epochs, under this shuffle and an independent one.
    let (mut returns, mut independent) = (0.0, 0.0);
    // The pairs of samples that share a worker, and how many of those are of one lane.
    let (mut met, mut met_in_a_lane) = (0.0, 0.0);
    for worker in 0..counted as u32 {
        let mut own = BTreeMap::<_, f64>::new();
        for seat in seats.of(worker) {
            *own.entry(lanes.of(seat).first).or_default() += 1.0;
        }
        returns += own.iter().map(|(&first, own)| own * own / f64::from(lanes.of(first).len)).sum::<f64>();
        independent += own.values().sum::<f64>().powi(2) / f64::from(samples);
        met += pairs(own.values().sum());
        met_in_a_lane += own.values().copied().map(pairs).sum::<f64>();
    }
    let of_all = lanes.all().map(|lane| pairs(lane.len.into())).sum::<f64>() / pairs(samples.into());
    let meetings = (met_in_a_lane / met - of_all).powi(2) / (of_all * (1.0 - of_all));
    // With one lane, or one sample a worker, there are no two kinds of pair.
    Excess {
        returns: returns / independent - 1.0,
        meetings: if meetings.is_finite() { meetings } else { 0.0 },
    }
}

fn pairs(among: f64) -> f64 {
    among * (among - 1.0) / 2.0
}
