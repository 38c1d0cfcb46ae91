//! Which of the samples that are on their way will leave the disk together.
//!
//! A disk that is nearly full can be written in long runs only if it is freed in long runs, so such
//! samples should lie side by side. The scheme knows when each will go before it has come.

use std::collections::BTreeMap;

use super::{Entry, Intake, Place, SampleMap};
use crate::{Holding, LastUse, SEGMENTS, SampleId, SizeProfile};

/// Side information goes bit by bit during a stream, and a cohort's room is whole only once its last
/// member has gone. Room gets scarcer towards the stream's end, so the cohorts there are shorter.
const ENDS_PERCENT: [u32; 3] = [45, 72, 88];

/// When a cohort leaves, counted from the epoch that it comes for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Departure {
    /// On the way to the epoch that is this much later.
    pub epochs: u16,
    /// 0 is before that epoch's stream, and the others are parts of the stream.
    pub part: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cohort {
    pub departure: Departure,
    /// About how much more of it will come after this sample.
    pub bytes_to_come: u64,
}

impl Cohort {
    /// For a sample that nobody foresaw. No other cohort leaves before its own epoch.
    pub const OF_ONE: Self = Self { departure: Departure { epochs: 0, part: 0 }, bytes_to_come: 0 };
}

pub(super) struct Cohorts {
    bytes_to_come: BTreeMap<Departure, u64>,
    ends_passed: usize,
}

fn ends_before(segment: u32) -> usize {
    ENDS_PERCENT.partition_point(|end| end * SEGMENTS <= segment * 100)
}

impl Departure {
    /// For one that goes once it has been trained on.
    pub(super) fn after(holding: Holding) -> Self {
        Self::new(holding.due.map_or(u32::MAX, |due| due + 1), 0)
    }

    pub(super) fn at(last_use: LastUse) -> Self {
        Self::new(last_use.epochs, 1 + ends_before(last_use.segment))
    }

    fn new(epochs: u32, part: usize) -> Self {
        Self { epochs: epochs.try_into().unwrap_or(u16::MAX), part: part as u8 }
    }
}

impl Cohorts {
    pub fn of(sizes: &SizeProfile, entries: &SampleMap<Entry>) -> Self {
        let mut bytes_to_come = BTreeMap::new();
        for (sample, entry) in entries.iter() {
            if let Some(departure) = entry.departure {
                *bytes_to_come.entry(departure).or_default() += sizes.estimate(sample);
            }
        }
        Self { bytes_to_come, ends_passed: 0 }
    }
}

impl Intake {
    /// Counts the sample as come. One that was not expected, or comes a second time, is on its own.
    pub fn join_cohort(&mut self, sample: SampleId) -> Cohort {
        let departure = self.entries.get_mut(sample).and_then(|entry| entry.departure.take());
        let Some(departure) = departure else { return Cohort::OF_ONE };
        let bytes_to_come = self.cohorts.bytes_to_come.entry(departure).or_default();
        *bytes_to_come -= self.sizes.estimate(sample);
        Cohort { departure, bytes_to_come: *bytes_to_come }
    }

    /// The stream has come to this segment. True once for each older cohort that it has used up by then,
    /// whose room is therefore worth a sync.
    pub fn cohort_has_left_by(&mut self, segment: u32) -> bool {
        let before = self.cohorts.ends_passed;
        self.cohorts.ends_passed = before.max(ends_before(segment));
        self.cohorts.ends_passed > before
    }

    /// Trainers wait for the stream or race it, it is well on, and neither it nor the next needs this copy.
    pub fn can_wait(&self, sample: SampleId) -> bool {
        let is_pressed = (self.lingering == 0 || self.trainers_discard()) && self.cohorts.ends_passed > 0;
        is_pressed && self.is(sample, |entry| matches!(entry.worth(), Place::DueIn(2..)))
    }
}
