//! Bytes that were flipped behind a running worker's back, and what they excuse.
//!
//! A worker is not blamed for a flipped byte that it has yet to find. It is blamed for all else, even about
//! the same sample: the judge puts the flipped bytes right, and then asks what it would ask of any disk.

use reshuffle_store::{File, Snapshot};

#[derive(Default)]
pub struct Damage {
    flips: Vec<Flip>,
}

struct Flip {
    file: File,
    at: usize,
    was: u8,
    is: u8,
}

impl Damage {
    pub fn note(&mut self, before: &Snapshot, after: &Snapshot) {
        for (file, before, after) in
            [(File::Data, &before.data, &after.data), (File::Index, &before.index, &after.index)]
        {
            let changed = before.iter().zip(after).enumerate().filter(|(_, (was, is))| was != is);
            self.flips.extend(changed.map(|(at, (&was, &is))| Flip { file, at, was, is }));
        }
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

    /// Whether a flip is why this byte of the data file has this value.
    pub fn explains(&self, at: u64, found: u8) -> bool {
        self.flips.iter().any(|flip| (flip.file, flip.at as u64, flip.is) == (File::Data, at, found))
    }
}
