//! Where each held sample lies. Keys and hashes stay on disk, so most samples are 28 bytes here.

use reshuffle_plan::SampleId;
use rustc_hash::FxHashMap;

use crate::{Extents, record::Slot, space::total_len};

#[derive(Debug, Default)]
pub(crate) struct Holdings {
    places: FxHashMap<SampleId, Place>,
    /// The extents of the samples that do not lie in one piece.
    split: FxHashMap<SampleId, Box<[(u64, u64)]>>,
}

#[derive(Clone, Copy, Debug)]
struct Place {
    slot: Slot,
    offset: u64,
    size: u64,
}

impl Holdings {
    pub fn samples(&self) -> impl Iterator<Item = (SampleId, u64)> {
        let mut samples: Vec<_> = self.places.iter().map(|(&sample, place)| (sample, place.size)).collect();
        samples.sort_unstable();
        samples.into_iter()
    }

    /// In ascending order.
    pub fn select(&self, test: impl Fn(Slot, &Extents) -> bool) -> Vec<SampleId> {
        let passes =
            |&sample: &SampleId| self.get(sample).is_some_and(|(slot, extents)| test(slot, &extents));
        let mut samples: Vec<_> = self.places.keys().copied().filter(passes).collect();
        samples.sort_unstable();
        samples
    }

    pub fn len(&self) -> usize {
        self.places.len()
    }

    pub fn size_of(&self, sample: SampleId) -> Option<u64> {
        self.places.get(&sample).map(|place| place.size)
    }

    pub fn get(&self, sample: SampleId) -> Option<(Slot, Extents)> {
        let place = self.places.get(&sample)?;
        Some((place.slot, place.extents(self.split.get(&sample).map(|extents| &extents[..]))))
    }

    pub fn insert(&mut self, sample: SampleId, slot: Slot, extents: &[(u64, u64)]) {
        let offset = extents.first().map_or(0, |&(offset, _)| offset);
        let replaced = self.places.insert(sample, Place { slot, offset, size: total_len(extents) });
        assert!(replaced.is_none(), "sample {sample} is held twice");
        if extents.len() > 1 {
            self.split.insert(sample, extents.into());
        }
    }

    pub fn remove(&mut self, sample: SampleId) -> Option<(Slot, Extents)> {
        let place = self.places.remove(&sample)?;
        Some((place.slot, place.extents(self.split.remove(&sample).as_deref())))
    }
}

impl Place {
    fn extents(self, split: Option<&[(u64, u64)]>) -> Extents {
        match split {
            Some(extents) => extents.into(),
            None if self.size == 0 => Extents::new(),
            None => [(self.offset, self.size)].into(),
        }
    }
}
