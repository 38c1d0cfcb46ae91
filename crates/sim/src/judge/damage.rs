//! Bytes that were flipped behind a running worker's back, and what they excuse.
//!
//! A worker is not blamed for a flipped byte that it has yet to find. It is blamed for all else, even about
//! the same sample: the judge puts the flipped bytes right, and then asks what it would ask of any disk.

use std::collections::BTreeSet;

use reshuffle_plan::SampleId;
use reshuffle_store::{File, Snapshot};

#[derive(Default)]
pub struct Damage {
    flips: Vec<Flip>,
    /// Samples whose damage cannot be put right in place, until they are next seen intact.
    untraceable: BTreeSet<SampleId>,
}

struct Flip {
    file: File,
    at: usize,
    was: u8,
    is: u8,
    place: Place,
    /// The sample, and the byte of it, in which it was handed over after a move.
    seen_in: Option<(SampleId, usize)>,
}

/// A byte of a sample that is not what it should be.
pub struct WrongByte {
    /// The sample, and which of its bytes.
    pub of: (SampleId, usize),
    /// In the data file.
    pub at: u64,
    pub right: u8,
    pub found: u8,
}

/// A shrink moves bytes unchecked, so a flipped one may turn up elsewhere.
#[derive(Clone, Copy, PartialEq)]
enum Place {
    Unchanged,
    MayHaveMoved,
    FoundElsewhere,
}

impl Damage {
    pub fn note(&mut self, before: &Snapshot, after: &Snapshot) {
        for (file, before, after) in
            [(File::Data, &before.data, &after.data), (File::Index, &before.index, &after.index)]
        {
            let changed = before.iter().zip(after).enumerate().filter(|(_, (was, is))| was != is);
            self.flips.extend(changed.map(|(at, (&was, &is))| Flip {
                file,
                at,
                was,
                is,
                place: Place::Unchanged,
                seen_in: None,
            }));
        }
    }

    /// A sample may move away from a damaged record, which cannot be rewritten to follow it.
    pub fn note_lost_records(&mut self, samples: BTreeSet<SampleId>) {
        self.untraceable.extend(samples);
    }

    pub fn note_shrink_to(&mut self, bytes: u64) {
        for flip in self.flips.iter_mut().filter(|flip| flip.file == File::Data && flip.at as u64 >= bytes) {
            if flip.place == Place::Unchanged {
                flip.place = Place::MayHaveMoved;
            }
        }
    }

    pub fn note_intact(&mut self, is_intact: impl Fn(&SampleId) -> bool) {
        self.untraceable.retain(|sample| !is_intact(sample));
    }

    pub fn has_untraceable(&self) -> bool {
        !self.untraceable.is_empty()
    }

    /// The disk as it would be without the flips. A later write can leave the very value that a flip did,
    /// so each flip is also left alone once.
    pub fn undone(&self, disk: &Snapshot) -> impl Iterator<Item = Snapshot> {
        (0..=self.flips.len()).rev().map(|left_alone| {
            let mut disk = disk.clone();
            for (_, flip) in self.flips.iter().enumerate().rev().filter(|&(number, _)| number != left_alone) {
                let file = if flip.file == File::Data { &mut disk.data } else { &mut disk.index };
                file.get_mut(flip.at)
                    .filter(|byte| **byte == flip.is)
                    .into_iter()
                    .for_each(|it| *it = flip.was);
            }
            disk
        })
    }

    /// Whether a flip is why. One that was moved keeps its values, and answers for one byte of one sample.
    pub fn explains(&mut self, wrong: WrongByte) -> bool {
        let in_data = || self.flips.iter().filter(|flip| flip.file == File::Data);
        if in_data().any(|flip| (flip.at as u64, flip.is) == (wrong.at, wrong.found)) {
            return true;
        }
        let moved_here = |flip: &Flip| {
            (flip.file, flip.is) == (File::Data, wrong.found)
                && flip.place != Place::Unchanged
                && flip.seen_in.is_none_or(|seen_in| seen_in == wrong.of)
                // The same byte may have been flipped more than once.
                && in_data().any(|first| (first.at, first.was) == (flip.at, wrong.right))
        };
        let Some(number) = self.flips.iter().position(moved_here) else { return false };
        self.flips[number].seen_in = Some(wrong.of);
        true
    }

    /// The last resort, for a sample that no flip accounts for where it lies. Each flip that may have been
    /// moved answers for one sample, once.
    pub fn may_have_moved_into(&mut self, sample: SampleId) -> bool {
        if !self.untraceable.contains(&sample) {
            let Some(flip) = self.flips.iter_mut().find(|flip| flip.place == Place::MayHaveMoved) else {
                return false;
            };
            flip.place = Place::FoundElsewhere;
            self.untraceable.insert(sample);
        }
        true
    }
}
