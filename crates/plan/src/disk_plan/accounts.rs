//! What a disk plan knows of each sample, and the totals that it keeps in step with that.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;

use super::{
    arrivals::Arrivals,
    budget::Budget,
    cohorts::{Cohort, Cohorts, Departure},
    entry::{Entry, Place},
    record_map::{RecordMap, Row},
    share::Share,
    totals::Totals,
    victim::{Claim, Class, Victims},
};
use crate::{Holding, RecordId, SampleId, SizeProfile, Stream};

pub struct DiskPlan {
    pub(super) sizes: SizeProfile,
    pub(super) stream: Stream,
    /// See [`Share::has_fixed_packets`].
    pub(super) has_fixed_packets: bool,
    pub(super) has_xors: bool,
    /// See [`Share::has_rounds`].
    pub(super) has_rounds: bool,
    pub(super) entries: RecordMap<Entry>,
    pub(super) cohorts: Cohorts,
    pub(super) arrivals: Arrivals,
    pub(super) totals: Totals,
    /// Samples still expected from the stream.
    pub(super) awaited: u32,
    /// No longer of use, but to be freed only once what they yielded is durable.
    pub(super) spent: Vec<RecordId>,
    /// Pinned samples that trainers have discarded, the first to go first.
    pub(super) kept_discards: VecDeque<RecordId>,
    /// See [`Self::pin_slice_as_it_comes`].
    pins_slice: bool,

    pub(super) budget: Budget,
    /// See [`Self::set_capacity`].
    pub(super) capacity_bytes: u64,
    /// The most that the coming slice and all that is owed can weigh together.
    pub(super) exchange_bytes: u64,
    /// For samples that are owed to several workers: how many receipts are to come before the last.
    pub(super) earlier_receipts: FxHashMap<RecordId, usize>,
    /// Of what is kept for later exchanges, as much as will fit beside the coming slice.
    pub(super) lasting_kept_bytes: u64,
    /// See [`Self::keep_room_for_trainers`].
    pub(super) kept_room_bytes: u64,
    /// A lower bound too, if samples of the readable slice were lost before their size was known.
    pub(super) outgoing_bytes: u64,
    /// One for each [`Claim`], built the first time that room is short for it. Entries go stale and
    /// are checked when popped.
    pub(super) victims: [Option<Victims>; 2],
    /// How many samples that this stream had brought have made way for trainers.
    pub(super) pushed_out: u32,
    /// Copies that were dropped or turned away for want of room.
    pub(super) given_up_bytes: u64,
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
        // In ascending order, each pass below sweeps the entries once.
        share.holdings.sort_by_key(|holding| holding.record);
        share.owed.sort_unstable();
        let held: Vec<_> = held.into_iter().collect();
        let placed =
            share.holdings.iter().map(|it| it.record).chain(share.validation.iter().map(|&it| it.into()));
        let samples = placed.chain(held.iter().map(|it| it.0)).collect();
        let mut entries = RecordMap::new(samples, |record| Entry::new(sizes.bounds(record).0, Place::None));
        for holding in share.holdings {
            let entry = &mut entries[holding.record];
            entry.place = holding.due.map_or(Place::Lasting, |due| {
                if due == 0 { Place::Slice } else { Place::DueIn(due.try_into().unwrap_or(u16::MAX)) }
            });
            (entry.offered, entry.departure) = (
                !matches!(share.stream, Stream::Step | Stream::Exchange | Stream::Rest),
                Some(Departure::after(holding)),
            );
        }
        for record in share.validation.iter().copied().map(RecordId::from) {
            let entry = &mut entries[record];
            (entry.place, entry.departure) =
                (Place::Validation, Some(Departure::after(Holding { record, due: None })));
        }
        for last_use in share.last_uses {
            if let Some(departure) = entries.get_mut(last_use.record).and_then(|it| it.departure.as_mut()) {
                *departure = Departure::at(last_use);
            }
        }
        for (record, size) in held {
            let entry = &mut entries[record];
            (entry.size, entry.held, entry.departure) = (size, true, None);
        }
        let mut pinned = Vec::from_iter(pinned);
        pinned.sort_unstable();
        for record in pinned {
            if let Some(entry) = entries.get_mut(record.into()) {
                entry.pinned = entry.held;
            }
        }

        let totals = Totals::of(entries.values());
        let has_xors = entries.iter().any(|(record, _)| record.is_xor());
        let mut plan = Self {
            sizes: sizes.clone(),
            stream: share.stream,
            has_fixed_packets: share.has_fixed_packets,
            has_xors,
            has_rounds: share.has_rounds,
            cohorts: Cohorts::of(
                entries.iter().filter_map(|(record, it)| Some((it.departure?, sizes.estimate(record)))),
            ),
            arrivals: Arrivals::default(),
            awaited: 0,
            spent: Vec::new(),
            kept_discards: VecDeque::new(),
            pins_slice: false,
            budget,
            capacity_bytes: u64::MAX,
            exchange_bytes: 0,
            earlier_receipts: FxHashMap::default(),
            lasting_kept_bytes: 0,
            kept_room_bytes: 0,
            outgoing_bytes: outgoing_bytes.max(totals.pinned_bytes()),
            totals,
            victims: [None, None],
            pushed_out: 0,
            given_up_bytes: 0,
            entries,
        };
        let mut arrivals = share.arrivals;
        if share.has_keepsakes {
            plan.choose_keepsakes();
        }
        plan.count_on_resends(share.epoch, &mut arrivals);
        plan.choose_wants(arrivals);
        plan.begin_exchange(&share.owed, &share.kept);
        plan.spent = plan.sorted(|entry| entry.held && entry.worth() == Place::None);
        plan
    }

    pub fn holds(&self, record: impl Into<RecordId>) -> bool {
        self.is(record.into(), |entry| entry.held)
    }

    /// Absent unless it is held.
    pub fn size_of(&self, record: impl Into<RecordId>) -> Option<u64> {
        self.entries.get(record.into()).filter(|entry| entry.held).map(|entry| entry.size)
    }

    /// Makes the next questions about these records quick.
    pub fn prefetch(&self, records: &[RecordId]) {
        self.entries.prefetch(records);
    }

    pub fn is_pinned(&self, record: impl Into<RecordId>) -> bool {
        self.is(record.into(), |entry| entry.pinned)
    }

    /// The sample now takes up room, which [`Self::make_room`] found for it.
    pub fn stored(&mut self, record: impl Into<RecordId>, size: u64) {
        let record = record.into();
        self.learn_size(record, size);
        let is_read = self.pins_slice && self.is(record, |entry| entry.place == Place::Slice);
        self.update(record, |entry| (entry.held, entry.pinned) = (true, entry.pinned || is_read));
        if self.is_pinned(record) {
            self.kept_room_bytes = self.kept_room_bytes.saturating_sub(size);
        }
    }

    /// The sample is off the disk, for whatever reason.
    pub fn removed(&mut self, record: impl Into<RecordId>) {
        self.update(record.into(), |entry| entry.held = false);
    }

    /// Trainers want to read this sample, so it is kept, or fetched if need be.
    pub fn pin(&mut self, record: impl Into<RecordId>) {
        let record = record.into();
        let row = self.entries.row_or_insert(record, || Entry::new(self.sizes.bounds(record).0, Place::None));
        self.update_row(row, |entry| entry.pinned = true);
    }

    /// Trainers read the coming slice already. So its samples are pinned as they come. To pin one that is
    /// [on its way](Self::is_on_its_way) would have it fetched as well.
    pub fn pin_slice_as_it_comes(&mut self) {
        self.pins_slice = true;
    }

    /// Whether a trainer that wants this sample has to wait for the stream.
    pub fn is_on_its_way(&self, record: impl Into<RecordId>) -> bool {
        self.pins_slice && self.awaits(record.into())
    }

    pub fn unpin(&mut self, record: impl Into<RecordId>) {
        let record = record.into();
        if self.is(record, |entry| entry.is_kept_discard) {
            let place = self.kept_discards.iter().position(|&kept| kept == record);
            self.kept_discards.remove(place.expect("a kept discard is listed"));
        }
        self.update(record, |entry| (entry.pinned, entry.is_kept_discard) = (false, false));
    }

    pub fn pinned(&self) -> Vec<SampleId> {
        self.sorted_samples(|entry| entry.pinned)
    }

    /// Whether trainers want a sample that is not held. It takes a pass over all samples.
    pub fn lacks_pinned(&self) -> bool {
        self.entries.values().any(|entry| entry.pinned && !entry.held)
    }

    pub fn held(&self) -> Vec<RecordId> {
        self.sorted(|entry| entry.held)
    }

    /// Samples that have lost their use since the last call. They stay held, for [`Self::remove_if_spent`].
    pub fn take_newly_spent(&mut self) -> Vec<RecordId> {
        std::mem::take(&mut self.spent)
    }

    /// Leaves in the list, and counts as removed, those that are still held and still of no use.
    pub fn remove_if_spent(&mut self, samples: &mut Vec<RecordId>) {
        samples.retain(|&record| {
            let is_spent = self.is(record, |entry| entry.held && entry.worth() == Place::None);
            if is_spent {
                self.removed(record);
            }
            is_spent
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
        let departure = self.entries.get_mut(record).and_then(|entry| entry.departure.take());
        let cohort = departure.map(|departure| self.cohorts.join(departure, self.sizes.estimate(record)));
        cohort.filter(|_| !self.room_is_scattered()).unwrap_or(Cohort::OF_ONE)
    }

    /// The stream has come to this segment. True once for each older cohort that it has used up by then,
    /// whose room is therefore worth a sync.
    pub fn cohort_has_left_by(&mut self, segment: u32) -> bool {
        self.cohorts.pass_to(segment)
    }

    /// The coming slice, in ascending order.
    pub fn slice(&self) -> Vec<RecordId> {
        self.sorted(|entry| entry.place == Place::Slice)
    }

    /// What is held of it.
    pub fn held_of_slice(&self) -> Vec<RecordId> {
        self.sorted(|entry| entry.held && entry.place == Place::Slice)
    }

    pub fn is_in_slice(&self, record: RecordId) -> bool {
        self.is(record, |entry| entry.place == Place::Slice)
    }

    /// (held, all) samples of the coming slice.
    pub fn slice_progress(&self) -> (u32, u32) {
        (self.totals.slice_samples() - self.totals.slice_missing(), self.totals.slice_samples())
    }

    /// The slice and the validation part are whole, and no side information is still on its way.
    pub fn is_complete(&self) -> bool {
        self.totals.slice_missing() == 0 && self.totals.validation_missing_samples() == 0 && self.awaited == 0
    }

    /// About how many more samples the disk will hold than it does.
    pub fn expected_growth(&self) -> usize {
        let missing =
            self.awaited.max(self.totals.slice_missing()) + self.totals.validation_missing_samples();
        let mean_bytes = self.sizes.bytes().div_ceil(self.sizes.samples().max(1)).max(1);
        (self.limit().saturating_sub(self.totals.used_bytes()) / mean_bytes).min(missing.into()) as usize
    }

    /// More than a twentieth of a slice is still expected from the stream.
    pub fn awaits_much(&self) -> bool {
        self.awaited > self.totals.slice_samples() / 20
    }

    /// Trainers went back to a slice that they had let go, at the expense of much that the stream had brought.
    pub fn was_set_back(&self) -> bool {
        self.pushed_out > self.totals.slice_samples() / 20
    }

    pub fn awaits_stream(&self) -> bool {
        self.awaited > 0
    }

    /// How many samples [`Self::segment_limit`] and [`Self::to_fetch`] have to go through.
    pub fn tracked_samples(&self) -> usize {
        self.entries.len()
    }

    /// Sizes are known only roughly until a label tells, and a budget that follows the slice grows with them.
    pub fn learn_size(&mut self, record: impl Into<RecordId>, size: u64) {
        let Some(entry) = self.entries.get_mut(record.into()).filter(|entry| !entry.held) else { return };
        let before = std::mem::replace(entry, Entry { size, ..*entry });
        self.totals.replace(&before, entry);
        if entry.pinned && !self.has_rounds {
            self.outgoing_bytes = self.outgoing_bytes.max(self.totals.pinned_bytes());
        } else if entry.pinned && !matches!(self.budget, Budget::Fixed(_)) {
            // With rounds it must hold any one sample, but not all that trainers ask for, which may be their slice.
            self.budget = self.budget.at_least(size.saturating_add(self.validation_bytes()));
        }
    }

    /// Every change but of size that bears on the totals goes through here.
    pub(super) fn update(&mut self, record: RecordId, change: impl FnOnce(&mut Entry)) {
        if let Some(row) = self.entries.row_of(record) {
            self.update_row(row, change);
        }
    }

    pub(super) fn update_row(&mut self, row: Row, change: impl FnOnce(&mut Entry)) {
        let (record, entry) = (self.entries.record_in(row), &mut self.entries[row]);
        let before = *entry;
        change(entry);
        let after = *entry;
        self.totals.replace(&before, &after);
        if after.held && (!before.held || (before.worth(), before.pinned) != (after.worth(), after.pinned)) {
            if after.worth() == Place::None {
                self.spent.push(record);
            }
            for (victims, claim) in self.victims.iter_mut().zip(Claim::ALL) {
                if let Some(victims) = victims {
                    victims.push(Class::of(&after, claim), record);
                }
            }
        }
    }

    pub(super) fn is(&self, record: RecordId, test: impl FnOnce(&Entry) -> bool) -> bool {
        self.entries.get(record).is_some_and(test)
    }

    /// Leaves out XORs.
    pub(super) fn sorted_samples(&self, test: impl Fn(&Entry) -> bool) -> Vec<SampleId> {
        self.sorted(test).into_iter().filter_map(RecordId::sample).collect()
    }

    pub(super) fn sorted(&self, test: impl Fn(&Entry) -> bool) -> Vec<RecordId> {
        let mut samples: Vec<_> =
            self.entries.iter().filter(|(_, entry)| test(entry)).map(|(s, _)| s).collect();
        samples.sort();
        samples
    }
}
