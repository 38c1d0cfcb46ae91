//! What to await from the stream, and what to fetch plain.

use super::{
    accounts::DiskPlan,
    entry::{Entry, Place},
};
use crate::{Arrival, Needs, SampleId, Stream, Wanted};

impl DiskPlan {
    /// Takes all that comes at no cost to the link, and of the rest what will fit.
    pub(super) fn choose_wants(&mut self, mut arrivals: Vec<Arrival>) {
        arrivals.sort_by_cached_key(|arrival| arrival.segment);
        for (index, arrival) in arrivals.iter().enumerate() {
            let costs_nothing = !arrival.uses.is_empty() && arrival.uses.iter().all(|&used| self.holds(used));
            for &sample in &arrival.wants {
                let Some(entry) = self.entries.get_mut(sample) else { continue };
                (entry.offered, entry.arrival) = (true, Some(index as u32));
                entry.awaited = costs_nothing && !entry.held;
            }
        }
        let mut restorable = self.slice_samples;
        for sample in self.missing_that_would_fit() {
            let entry = &mut self.entries[sample];
            entry.awaited = entry.offered;
            // Copies with a due date are replaced by the scheme in time; lasting ones never would be.
            if !entry.offered && entry.place == Place::Lasting && restorable > 0 {
                entry.restore = true;
                restorable -= 1;
            }
        }
        self.awaited = self.entries.values().filter(|entry| entry.awaited).count() as u32;
        let await_arrival = |arrival: Arrival| {
            let to_come =
                arrival.wants.iter().filter(|&&sample| self.is(sample, |entry| entry.awaited)).count();
            if to_come > 0 {
                for &used in &arrival.uses {
                    self.entries.get_or_insert(used, || Entry::new(0, Place::None)).uses += 1;
                }
            }
            (arrival, to_come as u32)
        };
        self.arrivals = arrivals.into_iter().map(await_arrival).collect();
    }

    /// This worker's exceptions to the layout, as things stand.
    pub fn needs(&self) -> Needs {
        self.needs_given(|_| true)
    }

    /// As [`Self::needs`], if only those held samples that pass the test can be decoded with.
    pub fn needs_given(&self, is_usable: impl Fn(SampleId) -> bool) -> Needs {
        if self.stream == Stream::Exchange {
            return Needs::NOTHING;
        }
        let offered = self.entries.values().filter(|entry| entry.offered).count() as u32;
        let wanted = if self.awaited * 2 <= offered {
            Wanted::Only(self.sorted(|entry| entry.awaited))
        } else {
            Wanted::AllBut(self.sorted(|entry| entry.offered && !entry.awaited))
        };
        let mut lacks = self.sorted(|entry| entry.uses > 0);
        lacks.retain(|&sample| !(self.holds(sample) && is_usable(sample)));
        Needs { wanted, lacks }
    }

    /// The samples that the rest of the stream will be decoded with, each with its segment, in stream order.
    pub fn side_information(&self) -> impl Iterator<Item = (u32, SampleId)> {
        let awaited = self.arrivals.iter().filter(|(_, to_come)| *to_come > 0);
        awaited.flat_map(|(arrival, _)| arrival.uses.iter().map(|&used| (arrival.segment, used)))
    }

    /// What the stream will not bring and so must be fetched plain: what trainers are waiting to read,
    /// then the validation part, then the coming slice, then lasting copies.
    pub fn to_fetch(&self) -> Vec<SampleId> {
        let mut samples = self.sorted(|entry| !entry.held && (entry.pinned || entry.is_fetched()));
        samples.sort_by_cached_key(|&sample| (!self.entries[sample].pinned, self.entries[sample].place));
        samples
    }

    /// Whether the stream, or in an exchange a peer, has yet to bring it.
    pub fn awaits(&self, sample: SampleId) -> bool {
        self.is(sample, |entry| entry.awaited)
    }

    pub fn wants(&self, sample: SampleId) -> bool {
        self.is(sample, |e| !e.held && (e.pinned || e.awaited || e.restore || e.place <= Place::Slice))
    }

    /// Where in the stream the sample comes, if that is known.
    pub fn segment_of(&self, sample: SampleId) -> Option<u32> {
        Some(self.arrivals[self.entries.get(sample)?.arrival? as usize].0.segment)
    }

    /// The stream has done all it will for this sample, so its side information may go.
    pub fn stop_awaiting(&mut self, sample: SampleId) {
        let Some(entry) = self.entries.get_mut(sample) else { return };
        entry.restore = false;
        if !std::mem::take(&mut entry.awaited) {
            return;
        }
        self.awaited -= 1;
        let Some(index) = entry.arrival else { return };
        let (arrival, to_come) = &mut self.arrivals[index as usize];
        *to_come -= 1;
        if *to_come == 0 {
            for used in arrival.uses.clone() {
                self.update(used, |entry| entry.uses -= 1);
            }
        }
    }

    /// Nothing more will come from the stream.
    pub fn end_stream(&mut self) {
        for sample in self.sorted(|entry| entry.awaited) {
            self.stop_awaiting(sample);
        }
    }
}
