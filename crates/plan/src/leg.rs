//! An epoch is delivered in *legs*, each with a stream of its own. A leg lies within one round, and has at most one tick
//! of any band, so all that it is decoded with is durable before it begins. Most jobs have one leg an epoch.

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::{
    Epoch, JobSpec,
    grid::{Grid, Step, Stretch},
};

/// One leg of an epoch. The default is the first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Leg {
    pub round: u32,
    /// Within the round.
    pub number: u32,
}

impl Leg {
    /// Stands for the last leg of any epoch.
    pub const END: Self = Self { round: u32::MAX, number: u32::MAX };

    /// Between peers, a first round that reads new samples several times comes in two exchanges, so that senders supply
    /// each only once. This is the second. It brings the rest of the round, from those who got the first leg.
    pub const REPEATS: Self = Self { round: 0, number: u32::MAX };

    pub fn is_first(&self) -> bool {
        *self == Self::default()
    }
}

/// The legs of one epoch.
#[derive(Clone, Debug)]
pub struct Itinerary {
    /// For each round, the number of its last leg.
    last_numbers: Vec<u32>,
    /// For each round but the first, its first step.
    first_steps: Vec<Step>,
    repeats_a_new_source: bool,
}

impl Itinerary {
    pub fn new(spec: &JobSpec, epoch: Epoch) -> Self {
        let mut last_numbers = vec![0; spec.rounds() as usize];
        if spec.has_plain_epochs() {
            return Self { last_numbers, first_steps: Vec::new(), repeats_a_new_source: false };
        }
        let (grid, mut repeats_a_new_source) = (Grid::new(spec), false);
        for (Leg { round, number }, stretch) in stretches_by_leg(&grid, epoch) {
            repeats_a_new_source |=
                round == 0 && number > 0 && grid.band(stretch.band).lot().content().first_epoch == epoch;
            last_numbers[round as usize] = number.max(last_numbers[round as usize]);
        }
        let first_steps = grid.order(epoch).rounds().skip(1).map(|steps| steps.start).collect();
        Self { last_numbers, first_steps, repeats_a_new_source }
    }

    /// Whether the first round reads a source more than once that no earlier epoch has.
    pub fn repeats_a_new_source(&self) -> bool {
        self.repeats_a_new_source
    }

    pub fn round_of(&self, step: Step) -> u32 {
        if step == 0 { 0 } else { self.first_steps.partition_point(|&first| first <= step) as u32 }
    }

    /// The step after those of a round. Absent for the last round.
    pub fn step_after(&self, round: u32) -> Option<Step> {
        self.first_steps.get(round as usize).copied()
    }

    pub fn last(&self) -> Leg {
        self.end_of(u32::MAX)
    }

    /// The leg with which a round is whole. One beyond the epoch counts as its last.
    pub fn end_of(&self, round: u32) -> Leg {
        let round = round.min(self.last_numbers.len() as u32 - 1);
        Leg { round, number: self.last_numbers[round as usize] }
    }

    /// Absent after the last.
    pub fn after(&self, leg: Leg) -> Option<Leg> {
        if leg < self.end_of(leg.round) {
            return Some(Leg { number: leg.number + 1, ..leg });
        }
        (leg < self.last()).then(|| Leg { round: leg.round + 1, number: 0 })
    }
}

/// All that the epoch reads, each stretch with the leg from which on it is due. A band's are in the order of time.
pub(crate) fn stretches_by_leg(grid: &Grid, epoch: Epoch) -> impl Iterator<Item = (Leg, Stretch)> {
    let mut next_legs = FxHashMap::<_, Leg>::default();
    grid.stretches(epoch).into_iter().map(move |stretch| {
        let next = next_legs.entry(stretch.band).or_default();
        let leg = Leg { round: stretch.round, number: 0 }.max(*next);
        *next = Leg { number: leg.number + u32::from(stretch.rows.start == 0), ..leg };
        (leg, stretch)
    })
}
