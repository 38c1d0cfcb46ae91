//! What trainers are told of a job's `corpus add` and `drop`, so that their checkpoints can name those changes.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};

use super::{SampleSet, Source};
use crate::{JobSpec, SampleId};

/// A stamp's epoch for an addition that no mix reads.
const NEVER: u64 = 1 << 62;

/// How many of the dropped samples a stamp names.
const WITNESSES: usize = 128;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangeSummary {
    /// The text that goes into checkpoints, so it must keep its meaning. It is empty if nothing has changed.
    ///
    /// Its form is `ADDITIONS;COUNT:DIGEST;WITNESSES`, with commas in each list. An addition is
    /// `NAME:SAMPLES:EPOCH:DIGEST`, with a digest for the name and the first epoch that reads it, as trainers count.
    /// One that has taken over another job's [`Slot`](super::Slot) goes on with `:NUMBER:FIRST_ID`, both counted from the
    /// slot of a first addition.
    /// The witnesses are ids of dropped samples, by which a job with more drops can show that it has these too.
    pub stamp: String,
    /// The count and the digest of the dropped samples after each removal. Neither depends on how they were grouped.
    pub drops: Vec<(u64, u64)>,
    /// The epoch after the one in which each removal was made, as trainers count it.
    pub drop_epochs: Vec<u64>,
    /// Each removal's [`SampleSet::code`]. Decoding takes far more memory, so it waits until somebody asks.
    pub codes: Vec<Vec<u8>>,
}

impl ChangeSummary {
    pub fn of(spec: &JobSpec) -> Self {
        let Some(grid) = spec.grid.as_ref().filter(|_| spec.has_changed_corpus()) else {
            return Self::default();
        };
        let first =
            Vec::from_iter(grid.sources.iter().filter(|it| it.added_at.is_none()).map(|it| it.samples));
        let (first_number, first_id) = (first.len(), first.iter().sum());
        let additions = grid.added().map(|(source @ Source { name, samples, weight, .. }, addition)| {
            let epoch =
                i128::from(grid.first_epoch_of(source).unwrap_or(NEVER)) - i128::from(grid.epoch_offset);
            let content = digest(weight.millionths().into(), &addition.digest);
            let slot = addition.read_as.map_or(String::new(), |it| {
                format!(
                    ":{}:{}",
                    it.number.saturating_sub(first_number),
                    it.first_id.saturating_sub(first_id)
                )
            });
            format!("{}:{samples}:{epoch}:{content}{slot}", digest(0, name.as_bytes()))
        });
        let in_slots = spec.ids_in_slots();
        let removals = Vec::from_iter(grid.removals.iter().map(|it| {
            match grid.additions.iter().any(|it| it.read_as.is_some()) {
                true => Cow::Owned(it.samples.iter().copied().map(&in_slots).collect()),
                false => Cow::Borrowed(&it.samples),
            }
        }));
        let (mut count, mut sum, mut drops, mut witnesses) = (0, 0_u64, Vec::new(), Vec::new());
        for removal in &removals {
            count += removal.len() as u64;
            sum = removal.iter().fold(sum, |sum, id| sum.wrapping_add(mix(id.0)));
            drops.push((count, sum));
        }
        // Small removals come first, so that each has its share of the witnesses and the large ones get the rest.
        let mut sets = Vec::from_iter(&removals);
        sets.sort_by_key(|it| it.len());
        for (done, set) in sets.iter().enumerate() {
            let share = (WITNESSES - witnesses.len()).div_ceil(sets.len() - done).min(set.len());
            witnesses.extend((0..share).map(|it| set[it * set.len() / share].0.to_string()));
        }
        Self {
            stamp: format!("{};{count}:{sum};{}", Vec::from_iter(additions).join(","), witnesses.join(",")),
            drops,
            drop_epochs: grid
                .removals
                .iter()
                .map(|it| it.from_epoch.saturating_sub(grid.epoch_offset))
                .collect(),
            codes: removals.iter().map(|it| it.code().into()).collect(),
        }
    }

    /// Whether the first so many removals have.
    pub fn has_dropped_all(&self, removals: usize, mut samples: Vec<SampleId>) -> bool {
        for set in self.codes.iter().take(removals).filter_map(|code| SampleSet::decode(code)) {
            samples.retain(|&it| !set.has(it));
        }
        samples.is_empty()
    }
}

/// One step of SplitMix64.
fn mix(value: u64) -> u64 {
    let value = value.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let value = (value ^ value >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ value >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ value >> 31
}

fn digest(seed: u64, bytes: &[u8]) -> u32 {
    bytes.iter().fold(mix(seed), |sum, &byte| mix(sum ^ u64::from(byte))) as u32
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_digests_in_stored_checkpoints_keep_their_meaning() {
        assert_eq!(super::mix(0), 0xe220_a839_7b1d_cdaf);
    }
}
