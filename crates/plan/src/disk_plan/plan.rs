//! The disk plan itself: how it is made, and what it is told as records come and go.

use std::mem;

use rustc_hash::FxHashSet;

use super::{
    accounts::Accounts,
    arrivals::Arrivals,
    budget::Budget,
    cohorts::{Cohort, Cohorts, Departure},
    entry::{Entry, Place},
    exchange::Exchange,
    limits::Limits,
    packed::PackedEntry,
    pins::Pins,
    record_map::RecordMap,
    room::Losses,
    share::Share,
    totals::Totals,
};
use crate::{Holding, RecordId, SampleId, SizeProfile, Stream};

/// The first six fields never change, and each of the others keeps its state to its own module.
pub struct DiskPlan {
    pub(super) sizes: SizeProfile,
    pub(super) stream: Stream,
    /// See [`Share::has_fixed_packets`].
    pub(super) has_fixed_packets: bool,
    pub(super) has_xors: bool,
    /// See [`Share::has_rounds`].
    pub(super) has_rounds: bool,
    /// See [`Share::is_round_of_steps`].
    pub(super) is_round_of_steps: bool,
    /// See [`Share::precedes_repeats`].
    pub(super) precedes_repeats: bool,

    pub(super) accounts: Accounts,
    pub(super) arrivals: Arrivals,
    cohorts: Cohorts,
    pub(super) limits: Limits,
    pub(super) pins: Pins,
    pub(super) exchange: Exchange,
    pub(super) losses: Losses,
    /// See [`Self::give_up`].
    pub(super) given_up: FxHashSet<RecordId>,
}

impl DiskPlan {
    /// `held` is what the disk holds now, with sizes. `pinned` is what trainers may still read, and
    /// `outgoing_bytes` the size of their whole slice. What has no further use is left for [`Self::take_spent`].
    pub fn new(
        mut share: Share,
        sizes: &SizeProfile,
        budget: Budget,
        held: impl IntoIterator<Item = (RecordId, u64)>,
        pinned: impl IntoIterator<Item = SampleId>,
        outgoing_bytes: u64,
    ) -> Self {
        share.owed.sort_unstable();
        let entries = first_entries(&mut share, sizes, Vec::from_iter(held), Vec::from_iter(pinned));
        let accounts = Accounts::new(entries, share.weights);
        let outgoing_bytes = outgoing_bytes.max(accounts.totals().pinned_bytes);
        let has_xors = accounts.iter().any(|(record, _)| record.is_xor());
        let mut plan = Self {
            sizes: sizes.clone(),
            stream: share.stream,
            has_fixed_packets: share.has_fixed_packets,
            has_xors,
            has_rounds: share.has_rounds,
            is_round_of_steps: share.is_round_of_steps,
            precedes_repeats: share.precedes_repeats,
            arrivals: Arrivals::default(),
            cohorts: Cohorts::of(
                accounts.iter().filter_map(|(record, it)| Some((it.departure?, sizes.estimate(record)))),
            ),
            limits: Limits::new(budget, outgoing_bytes, share.has_rounds),
            pins: Pins::default(),
            exchange: Exchange::default(),
            losses: Losses::default(),
            given_up: FxHashSet::default(),
            accounts,
        };
        let mut arrivals = share.arrivals;
        if share.has_keepsakes {
            plan.choose_keepsakes();
        }
        plan.count_on_resends(share.epoch, &mut arrivals);
        plan.choose_wants(arrivals);
        plan.begin_exchange(&share.owed, &share.kept, share.gives_up_kept);
        plan.keep_copies(&share.copies, &share.older_copies);
        plan.accounts.find_spent();
        plan
    }

    /// A plan that wants nothing, and keeps all that is `held`. That has sizes, and must ascend.
    pub fn keeping(held: impl Iterator<Item = (RecordId, u64)>, sizes: &SizeProfile) -> Self {
        let row = |(record, size)| (record, Entry { held: true, ..Entry::new(size, Place::Lasting) }.into());
        let accounts = Accounts::new(RecordMap::new(held.map(row).collect()), Vec::new());
        let has_xors = accounts.iter().any(|(record, _)| record.is_xor());
        Self { accounts, has_xors, ..Self::new(Share::NONE, sizes, Budget::Fixed(u64::MAX), [], [], 0) }
    }

    pub fn holds(&self, record: impl Into<RecordId>) -> bool {
        self.accounts.is(record.into(), |entry| entry.held)
    }

    /// Absent unless it is held.
    pub fn size_of(&self, record: impl Into<RecordId>) -> Option<u64> {
        self.accounts.get(record.into()).filter(|entry| entry.held).map(|entry| entry.size)
    }

    /// Makes the next questions about these records quick.
    pub fn prefetch(&self, records: &[RecordId]) {
        self.accounts.prefetch(records);
    }

    pub fn prefetch_samples(&self, samples: impl Iterator<Item = SampleId>) {
        self.prefetch(&Vec::from_iter(samples.map(RecordId::from)));
    }

    /// The sample now takes up room, which [`Self::make_room`] found for it.
    pub fn stored(&mut self, record: impl Into<RecordId>, size: u64) {
        let record = record.into();
        self.learn_size(record, size);
        let pins_slice = self.pins.follow_the_stream();
        let is_pinned = self.accounts.update(record, |entry| {
            (entry.held, entry.pinned) = (true, entry.pinned || (pins_slice && entry.place == Place::Slice));
            entry.pinned
        });
        if is_pinned == Some(true) {
            self.exchange.give_kept_room(size);
        }
    }

    /// The sample is off the disk, for whatever reason.
    pub fn removed(&mut self, record: impl Into<RecordId>) {
        self.accounts.update(record.into(), |entry| entry.held = false);
    }

    pub fn held(&self) -> Vec<RecordId> {
        self.accounts.sorted(|entry| entry.held)
    }

    /// The held records with their sizes, for the next plan.
    pub fn into_held(self) -> Vec<(RecordId, u64)> {
        self.accounts.into_held()
    }

    /// Samples that have lost their use since the last call. They stay held, for [`Self::remove_if_spent`].
    pub fn take_newly_spent(&mut self) -> Vec<RecordId> {
        self.accounts.take_newly_spent()
    }

    /// Leaves in the list, and counts as removed, those that are still held and still of no use.
    pub fn remove_if_spent(&mut self, samples: &mut Vec<RecordId>) {
        samples.retain(|&record| {
            let remove = |entry: &mut Entry| entry.is_spent() && mem::take(&mut entry.held);
            self.accounts.update(record, remove) == Some(true)
        });
    }

    /// Both of the above at once. Unless all that was stored is durable, a crash may then cost plain sends.
    pub fn take_spent(&mut self) -> Vec<RecordId> {
        let mut spent = self.take_newly_spent();
        self.remove_if_spent(&mut spent);
        spent
    }

    /// Counts the sample as come. One that was not expected, or comes a second time, is on its own.
    pub fn join_cohort(&mut self, record: impl Into<RecordId>) -> Cohort {
        let record = record.into();
        let departure = self.accounts.update(record, |entry| entry.departure.take()).flatten();
        self.join(record, departure)
    }

    /// All that the plan is told as a sample comes, with one lookup: [`Self::stop_awaiting`], [`Self::stored`] and
    /// [`Self::join_cohort`]. Its size must have been learnt, and must fit. Absent, with nothing done, unless it is a
    /// missing sample of the coming slice that no stream brings.
    pub fn admit(&mut self, record: RecordId, size: u64) -> Option<Cohort> {
        let row = self.accounts.row_of(record).filter(|_| self.given_up.is_empty())?;
        let Entry { held: false, place: Place::Slice, arrival: None, size: learnt, .. } =
            self.accounts.at(row)
        else {
            return None;
        };
        if learnt != size {
            return None;
        }
        let pins_slice = self.pins.follow_the_stream();
        let (is_pinned, departure) = self.accounts.update_row(row, |entry| {
            (entry.held, entry.awaited, entry.restore) = (true, false, false);
            entry.pinned |= pins_slice;
            (entry.pinned, entry.departure.take())
        });
        if is_pinned {
            self.exchange.give_kept_room(size);
        }
        Some(self.join(record, departure))
    }

    fn join(&mut self, record: RecordId, departure: Option<Departure>) -> Cohort {
        let cohort = departure.map(|departure| self.cohorts.join(departure, self.sizes.estimate(record)));
        // Tiles come with room for a whole slice, so they do not depend on discards.
        cohort.filter(|it| it.departure.tile > 0 || !self.room_is_scattered()).unwrap_or(Cohort::OF_ONE)
    }

    /// What [`Self::join_cohort`] would return.
    pub fn cohort_of(&self, record: RecordId) -> Cohort {
        let departure = self.accounts.get(record).and_then(|entry| entry.departure);
        let cohort = departure.map(|departure| self.cohorts.peek(departure, self.sizes.estimate(record)));
        cohort.filter(|_| !self.room_is_scattered()).unwrap_or(Cohort::OF_ONE)
    }

    /// The stream has come to this segment. True once for each older cohort that it has used up by then,
    /// whose room is therefore worth a sync.
    pub fn cohort_has_left_by(&mut self, segment: u32) -> bool {
        self.cohorts.pass_to(segment)
    }

    /// The coming slice, in ascending order.
    pub fn slice(&self) -> Vec<RecordId> {
        self.accounts.sorted(|entry| entry.place == Place::Slice)
    }

    /// What is held of it.
    pub fn held_of_slice(&self) -> Vec<RecordId> {
        self.accounts.sorted(|entry| entry.held && entry.place == Place::Slice)
    }

    pub fn is_in_slice(&self, record: RecordId) -> bool {
        self.accounts.is(record, |entry| entry.place == Place::Slice)
    }

    /// (held, all) samples of the coming slice.
    pub fn slice_progress(&self) -> (u32, u32) {
        (self.totals().slice_samples - self.totals().slice_missing, self.totals().slice_samples)
    }

    /// The slice and the validation part are whole, and no side information is still on its way.
    pub fn is_complete(&self) -> bool {
        let excused = self.given_up.iter().filter(|&&it| self.is_in_slice(it) && !self.holds(it));
        self.totals().slice_missing as usize == excused.count()
            && self.totals().validation_missing_samples == 0
            && self.totals().awaited == 0
    }

    /// About how many records have to come until it [is complete](Self::is_complete).
    pub fn missing_records(&self) -> u32 {
        self.totals().awaited.max(self.totals().slice_missing.saturating_sub(self.given_up.len() as u32))
    }

    /// The slice may do without this sample, which is fetched again only if it is pinned. It keeps its room.
    pub fn give_up(&mut self, sample: SampleId) {
        self.unpin(sample);
        self.given_up.insert(sample.into());
    }

    /// About how many more samples the disk will hold than it does.
    pub fn expected_growth(&self) -> usize {
        let missing =
            self.totals().awaited.max(self.totals().slice_missing) + self.totals().validation_missing_samples;
        let mean_bytes = self.sizes.bytes().div_ceil(self.sizes.samples().max(1)).max(1);
        (self.limit().saturating_sub(self.totals().used_bytes) / mean_bytes).min(missing.into()) as usize
    }

    /// More than a twentieth of a slice is still expected from the stream.
    /// Lasting copies do not count, since the next stream brings those at the same cost.
    pub fn awaits_much(&self) -> bool {
        let little = self.totals().slice_samples / 20;
        let pressing = || self.accounts.values().filter(|it| it.awaited && it.place != Place::Lasting);
        self.totals().awaited > little && pressing().count() > little as usize
    }

    pub fn awaits_stream(&self) -> bool {
        self.totals().awaited > 0
    }

    /// How many samples [`Self::segment_limit`] and [`Self::to_fetch`] have to go through.
    pub fn tracked_samples(&self) -> usize {
        self.accounts.len()
    }

    /// Sizes are known only roughly until a label tells, and a budget that follows the slice grows with them.
    pub fn learn_size(&mut self, record: impl Into<RecordId>, size: u64) {
        let Some(row) = self.accounts.row_of(record.into()).filter(|&row| !self.accounts.at(row).held) else {
            return;
        };
        if self.accounts.at(row).size != size {
            self.accounts.update_row(row, |entry| entry.size = size);
        }
        if self.accounts.at(row).pinned {
            self.limits.learn_pinned_size(size, self.accounts.totals());
        }
    }

    /// The record must be tracked.
    pub(super) fn entry(&self, record: RecordId) -> Entry {
        self.accounts.get(record).expect("the record is tracked")
    }

    pub(super) fn totals(&self) -> &Totals {
        self.accounts.totals()
    }
}

/// The items in order. Their memory is given back as they are taken.
fn freeing<T>(mut items: Vec<T>) -> impl Iterator<Item = T> {
    items.reverse();
    std::iter::from_fn(move || {
        if items.len().is_multiple_of(1 << 18) {
            items.shrink_to_fit();
        }
        items.pop()
    })
}

/// Merges the sorted lists in one sweep, and takes those that it has used out of the share.
fn first_entries(
    share: &mut Share,
    sizes: &SizeProfile,
    mut held: Vec<(RecordId, u64)>,
    mut pinned: Vec<SampleId>,
) -> RecordMap<PackedEntry> {
    let (mut holdings, mut validation) = (mem::take(&mut share.holdings), mem::take(&mut share.validation));
    holdings.sort_by_key(|holding| holding.record);
    held.sort_by_key(|&(record, _)| record);
    validation.sort_unstable();
    pinned.sort_unstable();
    let mut rows = Vec::with_capacity(holdings.len() + validation.len() + held.len());
    let (mut holdings, mut held) = (freeing(holdings).peekable(), freeing(held).peekable());
    let [mut validation, mut pinned] =
        [validation, pinned].map(|it| it.into_iter().map(RecordId::from).peekable());
    let is_all_offered = !matches!(share.stream, Stream::Step | Stream::Exchange | Stream::Rest);
    loop {
        // What trainers lack gets its row now, since rows that are added later take far longer to find.
        let lacked = pinned.peek().copied().filter(|_| !share.has_rounds);
        let next = [
            holdings.peek().map(|it| it.record),
            validation.peek().copied(),
            held.peek().map(|it| it.0),
            lacked,
        ];
        let Some(record) = next.into_iter().flatten().min() else { break };
        let mut is_readable = false;
        while let Some(next) = pinned.next_if(|&next| next <= record) {
            is_readable = next == record;
        }
        let mut entry = Entry::new(0, Place::None);
        while let Some(holding) = holdings.next_if(|it| it.record == record) {
            entry.place = holding.due.map_or(Place::Lasting, |due| {
                if due == 0 { Place::Slice } else { Place::DueIn(due.try_into().unwrap_or(u16::MAX)) }
            });
            (entry.offered, entry.departure) = (is_all_offered, Some(Departure::after(holding)));
        }
        while validation.next_if_eq(&record).is_some() {
            (entry.place, entry.departure) =
                (Place::Validation, Some(Departure::after(Holding { record, due: None })));
        }
        while let Some((_, size)) = held.next_if(|it| it.0 == record) {
            (entry.size, entry.held, entry.departure) = (size, true, None);
            entry.pinned = is_readable;
        }
        if !entry.held {
            entry.size = sizes.bounds(record).0;
        }
        rows.push((record, PackedEntry::from(entry)));
    }
    let (mut entries, mut last_uses) = (RecordMap::new(rows), mem::take(&mut share.last_uses));
    last_uses.sort_by_key(|last_use| last_use.record);
    for last_use in last_uses {
        if let Some(packed) = entries.get_mut(last_use.record) {
            let entry = packed.unpack();
            *packed = Entry { departure: entry.departure.map(|_| Departure::at(last_use)), ..entry }.into();
        }
    }
    for (sample, tile) in mem::take(&mut share.tiles) {
        if let Some(packed) = entries.get_mut(sample.into()) {
            let entry = packed.unpack();
            *packed = Entry { departure: entry.departure.map(|it| Departure { tile, ..it }), ..entry }.into();
        }
    }
    entries
}
