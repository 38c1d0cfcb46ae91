//! Where each held sample lies, and how far it can be trusted. Keys and hashes stay on disk, so most samples
//! take 44 bytes here.

use std::{num::NonZeroU32, sync::mpsc};

use reshuffle_plan::RecordId;
use rustc_hash::FxHashMap;

use crate::{
    record::Slot,
    space::{Extents, total_len},
};

/// Numbers the copies that one process has held, in the order in which they were placed. A sample that is
/// moved, or removed and stored again, gets a new one.
pub(crate) type CopyId = u64;

/// The caller's count of time, by which it can tell whether a sample has been hashed recently enough.
pub type Round = NonZeroU32;

/// One copy of a sample on the disk.
#[derive(Clone, Debug)]
pub(crate) struct Held {
    pub sample: RecordId,
    pub copy: CopyId,
    pub slot: Slot,
    pub extents: Extents,
    /// So that a move can size its new record without reading the old one.
    pub key_bytes: u16,
    /// It was on the disk when the store was opened, or was moved from such a copy.
    pub is_recovered: bool,
    /// When its bytes were last hashed. Absent if this process never has.
    pub verified_in: Option<Round>,
}

#[derive(Debug, Default)]
pub(crate) struct Holdings {
    packed: FxHashMap<RecordId, Packed>,
    /// The extents of the samples that do not lie in one piece.
    split: FxHashMap<RecordId, Box<[(u64, u64)]>>,
    key_bytes: u64,
    extents: u64,
    unverified: usize,
    watchers: Vec<mpsc::Sender<RecordId>>,
}

/// A [`Held`] with only its first extent's offset.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Packed {
    pub copy: CopyId,
    pub slot: Slot,
    pub offset: u64,
    pub size: u64,
    key_bytes: u16,
    is_recovered: bool,
    pub verified_in: Option<Round>,
}

impl Holdings {
    pub fn len(&self) -> usize {
        self.packed.len()
    }

    pub fn has_unverified(&self) -> bool {
        self.unverified > 0
    }

    pub fn mean_key_bytes(&self) -> u64 {
        self.key_bytes.checked_div(self.len() as u64).unwrap_or(0)
    }

    /// How many more pieces there are than samples.
    pub fn cuts(&self) -> u64 {
        self.extents.saturating_sub(self.len() as u64)
    }

    pub fn mean_extents(&self) -> u64 {
        self.extents.checked_div(self.len() as u64).unwrap_or(0)
    }

    /// In ascending order.
    pub fn samples(&self) -> impl Iterator<Item = (RecordId, u64)> + use<> {
        let mut samples: Vec<_> = self.packed.iter().map(|(&sample, packed)| (sample, packed.size)).collect();
        samples.sort_unstable();
        samples.into_iter()
    }

    /// In ascending order of sample.
    pub fn select(&self, test: impl Fn(&Held) -> bool) -> Vec<Held> {
        let all = self.packed.iter().map(|(&sample, packed)| self.unpack(sample, packed));
        let mut selected: Vec<_> = all.filter(test).collect();
        selected.sort_unstable_by_key(|held| held.sample);
        selected
    }

    pub fn peek(&self, sample: RecordId) -> Option<&Packed> {
        self.packed.get(&sample)
    }

    pub fn get(&self, sample: RecordId) -> Option<Held> {
        Some(self.unpack(sample, self.packed.get(&sample)?))
    }

    /// Whether this very copy is still held.
    pub fn has(&self, held: &Held) -> bool {
        self.peek(held.sample).is_some_and(|packed| packed.copy == held.copy)
    }

    pub fn mark_verified(&mut self, sample: RecordId, round: Round) {
        let packed = self.packed.get_mut(&sample).expect("only held samples are verified");
        self.unverified -= usize::from(packed.verified_in.is_none());
        packed.verified_in = packed.verified_in.max(Some(round));
    }

    pub fn insert(&mut self, held: Held) {
        let Held { sample, copy, slot, extents, key_bytes, is_recovered, verified_in } = held;
        let (offset, size) = (extents.first().map_or(0, |&(offset, _)| offset), total_len(&extents));
        let replaced = self
            .packed
            .insert(sample, Packed { copy, slot, offset, size, key_bytes, is_recovered, verified_in });
        assert!(replaced.is_none(), "sample {sample} is held twice");
        self.unverified += usize::from(verified_in.is_none());
        self.key_bytes += u64::from(key_bytes);
        self.extents += extents.len() as u64;
        if extents.len() > 1 {
            self.split.insert(sample, extents[..].into());
        }
    }

    pub fn watch_removals(&mut self) -> mpsc::Receiver<RecordId> {
        let (watcher, removals) = mpsc::channel();
        self.watchers.push(watcher);
        removals
    }

    pub fn remove(&mut self, sample: RecordId) -> Option<Held> {
        let packed = self.packed.remove(&sample)?;
        let held = self.unpack(sample, &packed);
        self.split.remove(&sample);
        self.unverified -= usize::from(held.verified_in.is_none());
        self.watchers.retain(|watcher| watcher.send(sample).is_ok());
        self.key_bytes -= u64::from(held.key_bytes);
        self.extents -= held.extents.len() as u64;
        Some(held)
    }

    fn unpack(&self, sample: RecordId, packed: &Packed) -> Held {
        let &Packed { copy, slot, offset, size, key_bytes, is_recovered, verified_in } = packed;
        let extents = match self.split.get(&sample) {
            Some(extents) => extents[..].into(),
            None if size == 0 => Extents::new(),
            None => [(offset, size)].into(),
        };
        Held { sample, copy, slot, extents, key_bytes, is_recovered, verified_in }
    }
}
