//! What to await from the stream, and what to fetch plain.

use smallvec::SmallVec;

use super::{
    arrivals::{ArrivalId, PREFETCHED_ARRIVALS},
    entry::{Entry, Place},
    plan::DiskPlan,
};
use crate::{Arrival, Needs, RecordId, SampleId, Stream, Wanted};

/// Slices whose weights deviate by less, as a share of their mean, cost a budget little.
const UNEVEN_DEVIATION: f64 = 0.15;
const RATION_DIVISOR: u64 = 32;

impl DiskPlan {
    /// Takes all that comes at no cost to the link, and of the rest what will fit.
    pub(super) fn choose_wants(&mut self, mut arrivals: Vec<Arrival>) {
        let is_side_information = |entry: Entry| Place::Slice < entry.place && entry.place < Place::Kept;
        if self.stream == Stream::Exchange
            && arrivals.is_empty()
            && !self.accounts.values().any(is_side_information)
        {
            return;
        }
        arrivals.sort_by_cached_key(|arrival| arrival.segment);
        let may_have_stripes = self.may_have_stripes();
        for index in 0..arrivals.len() {
            self.prefetch_from(index, &arrivals);
            let arrival = &mut arrivals[index];
            // What stripes bring on the off chance would push out other samples in no fixed order.
            let costs_nothing = !arrival.uses.is_empty()
                && arrival.uses.iter().all(|&used| self.holds(used))
                && !(may_have_stripes
                    && self
                        .is_striped(arrival.wants.len(), arrival.wants.iter().chain(&arrival.uses).copied()));
            // Two seats of one worker may want the same record. The first makes it.
            arrival.wants.retain(|&mut record| {
                let offer = |entry: &mut Entry| {
                    let is_new = entry.arrival.is_none();
                    if is_new {
                        (entry.offered, entry.arrival) = (true, Some(ArrivalId::nth(index)));
                        entry.awaited = costs_nothing && !entry.held;
                    }
                    is_new
                };
                self.accounts.update(record, offer) == Some(true)
            });
        }
        let (limit, mut restorable) = (self.expected_limit(), self.totals().slice_samples);
        let mut ration = self.ration_bytes();
        let (missing, beyond_limit) = self.divide_layout(limit);
        for record in missing {
            self.accounts.update(record, |entry| {
                if entry.place == Place::Lasting {
                    let Some(left) = ration.checked_sub(entry.size) else { return };
                    ration = left;
                }
                entry.awaited = entry.offered;
                // Copies with a due date are replaced by the scheme in time; lasting ones never would be.
                if !entry.offered && entry.place == Place::Lasting && restorable > 0 {
                    entry.restore = true;
                    restorable -= 1;
                }
            });
        }
        for (index, Arrival { segment, wants, uses }) in arrivals.iter().enumerate() {
            self.prefetch_from(index, &arrivals);
            let wants: SmallVec<[_; 8]> =
                wants.iter().filter_map(|&record| self.accounts.row_of(record)).collect();
            let to_come = wants.iter().filter(|&&row| self.accounts.at(row).awaited).count();
            let add_use = |&used: &RecordId| {
                let row = self.accounts.row_or_insert(used, || 0);
                self.accounts.update_row(row, |entry| entry.uses += 1);
                row
            };
            let uses: SmallVec<[_; 8]> = uses.iter().filter(|_| to_come > 0).map(add_use).collect();
            self.arrivals.push(*segment, &wants, &uses, to_come);
        }
        self.leave_room_for_stripes(limit, beyond_limit);
    }

    /// For a loop over `arrivals` that has come to this one.
    fn prefetch_from(&self, index: usize, arrivals: &[Arrival]) {
        if index.is_multiple_of(PREFETCHED_ARRIVALS) {
            let next = arrivals[index..].iter().take(PREFETCHED_ARRIVALS);
            self.prefetch(&Vec::from_iter(next.flat_map(|it| it.wants.iter().chain(&it.uses)).copied()));
        }
    }

    /// How much of its lasting copies the disk takes back in this epoch. A budget that holds the corpus only beside a
    /// mean slice loses much of it beside a light one, and all of that at once could cost over half of uncoded delivery.
    fn ration_bytes(&self) -> u64 {
        let (corpus_bytes, workers) =
            (self.sizes.bytes(), self.sizes.samples() / u64::from(self.totals().slice_samples.max(1)));
        let has_shrunk = self.stream == Stream::Everything
            && self.limits.budget.bytes(0) < corpus_bytes
            && self.sizes.slice_deviation(workers as u32) > UNEVEN_DEVIATION
            && self.totals().used_bytes > corpus_bytes / 3;
        if has_shrunk { corpus_bytes / RATION_DIVISOR } else { u64::MAX }
    }

    /// This worker's exceptions to the layout, as things stand.
    pub fn needs(&self) -> Needs {
        self.needs_given(|_| true)
    }

    /// As [`Self::needs`], if only those held samples that pass the test can be decoded with.
    pub fn needs_given(&self, is_usable: impl Fn(RecordId) -> bool) -> Needs {
        if self.stream == Stream::Exchange {
            return Needs::NOTHING;
        }
        if self.has_fixed_packets && self.stream == Stream::Step {
            return self.needs_by_segment(is_usable);
        }
        let (accounts, totals) = (&self.accounts, self.totals());
        let wanted = if self.is_round_of_steps || totals.awaited * 2 <= totals.offered {
            Wanted::Only(accounts.sorted_if_any(totals.awaited, |entry| entry.awaited))
        } else {
            Wanted::AllBut(accounts.sorted_if_any(totals.declined, |it| it.offered && !it.awaited))
        };
        let is_lacked =
            |&(record, it): &(_, Entry)| it.uses > 0 && !(it.held && !it.is_forgone && is_usable(record));
        let side = accounts.iter().filter(is_lacked);
        let mut lacks = Vec::from_iter(side.map(|(record, _)| record));
        lacks.sort();
        Needs { wanted, lacks, resends: self.resends(), ..Needs::NOTHING }
    }

    /// The samples that the rest of the stream will be decoded with, each with its segment, in stream order.
    pub fn side_information(&self) -> impl Iterator<Item = (u32, RecordId)> {
        self.arrivals.awaited().flat_map(move |arrival| {
            arrival.uses.iter().map(move |&used| (arrival.segment, self.accounts.record_in(used)))
        })
    }

    /// What the stream will not bring and so must be fetched plain: what trainers are waiting to read,
    /// then the validation part, then the coming slice, then lasting copies.
    pub fn to_fetch(&self) -> Vec<SampleId> {
        let mut samples = self.accounts.sorted_if_any(self.totals().to_fetch, Entry::is_to_fetch);
        samples.sort_by_cached_key(|&record| (!self.entry(record).pinned, self.entry(record).place));
        samples.into_iter().filter_map(RecordId::sample).collect()
    }

    pub fn has_to_fetch(&self) -> bool {
        self.totals().to_fetch > 0
    }

    /// Whether the stream, or in an exchange a peer, has yet to bring it.
    pub fn awaits(&self, record: impl Into<RecordId>) -> bool {
        self.accounts.is(record.into(), |entry| entry.awaited)
    }

    pub fn wants(&self, record: impl Into<RecordId>) -> bool {
        let record = record.into();
        self.accounts.is(record, |entry| !entry.held && self.has_a_use(record, entry))
    }

    pub fn holds_or_wants(&self, record: impl Into<RecordId>) -> bool {
        let record = record.into();
        self.accounts.is(record, |entry| entry.held || self.has_a_use(record, entry))
    }

    #[inline]
    fn has_a_use(&self, record: RecordId, entry: &Entry) -> bool {
        let is_placed = || (entry.restore || entry.place <= Place::Slice) && !self.given_up.contains(&record);
        entry.pinned || entry.awaited || is_placed()
    }

    /// Where in the stream the sample comes, if that is known.
    pub fn segment_of(&self, record: impl Into<RecordId>) -> Option<u32> {
        let entry = self.arrivals.iter().next().and_then(|_| self.accounts.get(record.into()))?;
        Some(self.arrivals.get(entry.arrival?).segment)
    }

    /// The stream has done all it will for this sample, so its side information may go.
    pub fn stop_awaiting(&mut self, record: impl Into<RecordId>) {
        let stop = |entry: &mut Entry| {
            entry.restore = false;
            std::mem::take(&mut entry.awaited).then_some(entry.arrival)?
        };
        let Some(arrival) = self.accounts.update(record.into(), stop).flatten() else { return };
        for used in SmallVec::<[_; 8]>::from_slice(self.arrivals.count_down(arrival)) {
            self.accounts.update_row(used, |entry| entry.uses -= 1);
        }
    }

    /// Nothing more will come from the stream.
    pub fn end_stream(&mut self) {
        if self.totals().awaited == 0 {
            return;
        }
        for record in self.accounts.sorted(|entry| entry.awaited) {
            self.stop_awaiting(record);
        }
    }
}
