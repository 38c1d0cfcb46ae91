//! Which of the samples that are on their way will leave the disk together.
//!
//! A disk that is nearly full can be written in long runs only if it is freed in long runs, so such
//! samples should lie side by side. The scheme knows when each will go before it has come.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;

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

#[derive(Default)]
pub struct Cohorts {
    /// With the size that each was counted at.
    expected: FxHashMap<SampleId, (Departure, u64)>,
    bytes_to_come: BTreeMap<Departure, u64>,
    ends_passed: usize,
}

fn ends_before(segment: u32) -> usize {
    ENDS_PERCENT.partition_point(|end| end * SEGMENTS <= segment * 100)
}

impl Departure {
    fn of(holding: Holding, last_use: Option<&LastUse>) -> Self {
        let (epochs, part) = match last_use {
            Some(LastUse { epochs, segment, .. }) => (*epochs, 1 + ends_before(*segment)),
            None => (holding.due.map_or(u32::MAX, |due| due + 1), 0),
        };
        Self { epochs: epochs.try_into().unwrap_or(u16::MAX), part: part as u8 }
    }
}

impl Cohorts {
    /// `missing` are the holdings that the worker has yet to get.
    pub fn new(sizes: &SizeProfile, missing: impl Iterator<Item = Holding>, last_uses: Vec<LastUse>) -> Self {
        let last_uses: FxHashMap<_, _> = last_uses.into_iter().map(|it| (it.sample, it)).collect();
        let mut cohorts = Self::default();
        for holding in missing {
            let departure = Departure::of(holding, last_uses.get(&holding.sample));
            let size = sizes.estimate(holding.sample);
            cohorts.expected.insert(holding.sample, (departure, size));
            *cohorts.bytes_to_come.entry(departure).or_default() += size;
        }
        cohorts
    }

    /// Counts the sample as come. One that was not expected, or comes a second time, is on its own.
    pub fn arrive(&mut self, sample: SampleId) -> Cohort {
        let Some((departure, size)) = self.expected.remove(&sample) else { return Cohort::OF_ONE };
        let bytes_to_come = self.bytes_to_come.entry(departure).or_default();
        *bytes_to_come -= size;
        Cohort { departure, bytes_to_come: *bytes_to_come }
    }

    /// The stream has come to this segment. True once for each older cohort that it has used up by then,
    /// whose room is therefore worth a sync.
    pub fn has_left_by(&mut self, segment: u32) -> bool {
        let before = self.ends_passed;
        self.ends_passed = before.max(ends_before(segment));
        self.ends_passed > before
    }
}
