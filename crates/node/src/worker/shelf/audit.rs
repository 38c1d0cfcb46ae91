//! Telling trainers where samples lie, and dropping those that turn out to be damaged.

use reshuffle_plan::SampleId;
use reshuffle_store::Location;
use reshuffle_wire::local::Entry;

use super::Shelf;

impl Shelf {
    /// Hashes the sample again, and drops it if it has gone bad.
    pub fn verify(&mut self, sample: SampleId) -> bool {
        let (is_held, is_intact) = (self.store.size_of(sample).is_some(), self.store.verify(sample));
        if is_held && !is_intact {
            self.condemn(sample);
        }
        is_intact
    }

    /// Where trainers find the sample. Drops it if its record has gone bad.
    pub fn entry(&mut self, sample: SampleId) -> Option<Entry> {
        let location = self.store.locate(sample).inspect_err(|_| self.condemn(sample)).ok()??;
        Some(entry_at(location))
    }

    /// The [`entry`](Self::entry) of each. Not lazy, so that all bad records are fetched in one round.
    pub fn entries(&mut self, samples: &[SampleId]) -> Vec<Option<Entry>> {
        let located = self.store.locate_all(samples).into_iter().zip(samples);
        located.map(|(location, &sample)| location.map(entry_at).or_else(|| self.entry(sample))).collect()
    }

    fn condemn(&mut self, sample: SampleId) {
        tracing::warn!(sample, "a sample on this disk is damaged; dropped it");
        self.damaged_samples += 1;
        self.delete(sample);
    }
}

fn entry_at(Location { key, hash, extents }: Location) -> Entry {
    Entry { key, hash, extents: Some(extents) }
}
