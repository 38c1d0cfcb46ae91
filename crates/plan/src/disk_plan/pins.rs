//! What trainers may read is *pinned*. So are their latest discards, for as long as the stream can do without the room.
//!
//! A sample is discarded when a loader reads it, which is before it is trained on, and long before a checkpoint
//! passes it. So the latest discards are just what a restart reads again, and what a rank that lags behind
//! another on the same samples has yet to read. See journal/no-gap-by-default.md.

use std::collections::VecDeque;

use super::plan::DiskPlan;
use crate::{Pace, RecordId, SampleId};

/// One sample in so many of the slice is kept. It also bounds how long a wrong pace can delay the stream.
const MOST_KEPT_DIVISOR: u32 = 8;
/// So many are kept even if the stream is late.
const LEAST_KEPT_DIVISOR: u32 = 64;

/// Whether trainers have discarded the sample before in this epoch.
#[derive(Clone, Copy, PartialEq)]
pub enum Discard {
    First,
    /// Trainers went back, and will next read the samples that are kept. So this one must not push those out.
    Again,
}

#[derive(Default)]
pub(super) struct Pins {
    /// Pinned samples that trainers have discarded, the first to go first.
    kept_discards: VecDeque<RecordId>,
    follow_the_stream: bool,
    /// See [`DiskPlan::fetch_repeats_while`].
    fetches_repeats: bool,
    /// See [`DiskPlan::leave_room_for_fillers`].
    pub filler_bytes: u64,
}

impl Pins {
    /// See [`DiskPlan::pin_slice_as_it_comes`].
    pub fn follow_the_stream(&self) -> bool {
        self.follow_the_stream
    }
}

impl DiskPlan {
    pub fn is_pinned(&self, record: impl Into<RecordId>) -> bool {
        self.accounts.is(record.into(), |entry| entry.pinned)
    }

    pub fn pinned(&self) -> Vec<SampleId> {
        self.accounts.sorted_samples(|entry| entry.pinned)
    }

    pub fn held_pinned_samples(&self) -> u32 {
        self.totals().held_pinned_samples
    }

    /// Whether trainers want a sample that is not held. It takes a pass over all samples.
    pub fn lacks_pinned(&self) -> bool {
        self.totals().to_fetch > 0 && self.accounts.values().any(|entry| entry.pinned && !entry.held)
    }

    /// Trainers want to read this sample, so it is kept, or fetched if need be.
    pub fn pin(&mut self, record: impl Into<RecordId>) {
        let record = record.into();
        let row = self.accounts.row_or_insert(record, || self.sizes.bounds(record).0);
        self.accounts.update_row(row, |entry| entry.pinned = true);
    }

    /// Trainers read the coming slice already. So its samples are pinned as they come. To pin one that is
    /// [on its way](Self::is_on_its_way) would have it fetched as well.
    pub fn pin_slice_as_it_comes(&mut self) {
        self.pins.follow_the_stream = true;
    }

    /// Whether a trainer that wants this sample has to wait for the stream.
    pub fn is_on_its_way(&self, record: impl Into<RecordId>) -> bool {
        let record = record.into();
        self.pins.follow_the_stream && (self.awaits(record) || self.is_left_to_the_repeats(record))
    }

    /// Whether only the next leg will bring it. With rounds, reads have a rule of their own for that.
    pub fn is_left_to_the_repeats(&self, record: RecordId) -> bool {
        let is_seen_to = || self.is_in_slice(record) || self.holds(record) || self.is_pinned(record);
        self.precedes_repeats && !self.pins.fetches_repeats && !self.has_rounds && !is_seen_to()
    }

    /// While the next leg `is_held_up`, a read of a repeat has it fetched. Returns whether that begins now.
    pub fn fetch_repeats_while(&mut self, is_held_up: bool) -> bool {
        !std::mem::replace(&mut self.pins.fetches_repeats, is_held_up) && is_held_up && self.precedes_repeats
    }

    pub fn unpin(&mut self, record: impl Into<RecordId>) {
        let record = record.into();
        let was_kept = self.accounts.update(record, |entry| {
            entry.pinned = false;
            std::mem::take(&mut entry.is_kept_discard)
        });
        if was_kept == Some(true) {
            let place = self.pins.kept_discards.iter().position(|&kept| kept == record);
            self.pins.kept_discards.remove(place.expect("a kept discard is listed"));
        }
    }

    /// Trainers do not expect to read the sample again. It stays pinned until later discards push it out.
    pub fn discard(&mut self, record: impl Into<RecordId>, discard: Discard) {
        let record = record.into();
        let Some(entry) = self.accounts.get(record).filter(|it| it.pinned && !it.is_kept_discard) else {
            return;
        };
        if !entry.held {
            return self.unpin(record);
        }
        self.accounts.update(record, |entry| entry.is_kept_discard = true);
        let place = if discard == Discard::Again { self.least_kept() } else { usize::MAX };
        self.pins.kept_discards.insert(place.min(self.pins.kept_discards.len()), record);
        // Towards the end of the epoch the stream needs all the room, whatever the pace says.
        self.keep_at_most(
            (self.totals().slice_samples / MOST_KEPT_DIVISOR).min(self.unread_samples()) as usize
        );
    }

    /// Unpins the oldest discards until the stream has room to go as far as the trainers' `pace` calls for.
    pub fn unpin_discards_if_late(&mut self, pace: Pace) {
        let (due, least) =
            (pace.segments_wanted(self.unread_samples(), self.totals().slice_samples), self.least_kept());
        while self.pins.kept_discards.len() > least && self.segment_limit_without_leeway() < due {
            self.keep_at_most(self.pins.kept_discards.len().saturating_sub(least.max(1)).max(least));
        }
    }

    /// The discards that are still pinned, the first to go first.
    pub fn kept_discards(&self) -> Vec<RecordId> {
        self.pins.kept_discards.iter().copied().collect()
    }

    pub fn unpin_discards(&mut self) {
        self.keep_at_most(0);
    }

    /// Trainers will read no more of their slice.
    pub fn unpin_all(&mut self) {
        self.keep_at_most(0);
        if self.totals().pinned_samples > 0 {
            self.accounts.update_each(|entry| entry.pinned, |entry| entry.pinned = false);
        }
        self.keep_room_for_trainers(0);
    }

    pub(super) fn trainers_discard(&self) -> bool {
        self.totals().pinned_bytes < self.limits.outgoing_bytes || !self.pins.kept_discards.is_empty()
    }

    /// Whether nearly all the room that there is has come from discards, a sample here and there. A cohort's run
    /// would then be cut at every hole, where a sample on its own gets the hole that fits it best.
    pub(super) fn room_is_scattered(&self) -> bool {
        self.trainers_discard()
            && self.totals().outgoing_samples > 0
            && !self.has_room(self.limits.outgoing_bytes / 4)
    }

    /// Of the slice that trainers read, those that they have yet to discard.
    pub fn unread_samples(&self) -> u32 {
        self.totals().pinned_samples - self.pins.kept_discards.len() as u32
    }

    fn least_kept(&self) -> usize {
        (self.totals().slice_samples / LEAST_KEPT_DIVISOR) as usize
    }

    fn keep_at_most(&mut self, samples: usize) {
        while self.pins.kept_discards.len() > samples {
            self.unpin(self.pins.kept_discards[0]);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;
    use crate::{Arrival, Budget, Holding, SEGMENTS, SampleId, Share, SizeProfile};

    const SIZE: u64 = 100;

    /// A full disk. Each segment brings one sample, for which one of the old slice must make way.
    fn after_reading(samples: Range<u64>) -> DiskPlan {
        let holdings = (SEGMENTS..2 * SEGMENTS).map(|sample| Holding::of(sample, Some(0))).collect();
        let arrivals =
            (0..SEGMENTS).map(|segment| Arrival::plain(segment, (SEGMENTS + segment).into())).collect();
        let (share, bytes) = (Share { holdings, arrivals, ..Share::NONE }, u64::from(SEGMENTS) * SIZE);
        let slice = 0..u64::from(SEGMENTS);
        let (sizes, held) =
            (SizeProfile::of(2 * slice.end, |_| SIZE), slice.clone().map(|it| (it.into(), SIZE)));
        let mut plan = DiskPlan::new(share, &sizes, Budget::Fixed(bytes), held, slice.map(SampleId), bytes);
        for sample in samples {
            plan.discard(sample, Discard::First);
        }
        plan
    }

    #[test]
    fn the_last_eighth_of_a_slice_is_kept_and_less_towards_the_end() {
        assert_eq!(after_reading(0..500).kept_discards(), Vec::from_iter(372..500));
        assert_eq!(after_reading(0..1000).kept_discards(), Vec::from_iter(976..1000));
        assert_eq!(after_reading(0..SEGMENTS.into()).pinned(), []);
    }

    /// The headroom is 16 samples here.
    #[test]
    fn they_make_way_only_as_far_as_the_stream_is_late() {
        let segment_limits = [30.0, 13.44, 5.0].map(|training_s| {
            let (mut plan, pace) = (after_reading(0..512), Pace::new(training_s, 10.0));
            plan.unpin_discards_if_late(pace);
            plan.segment_limit(pace)
        });
        assert_eq!(segment_limits, [512 - 128 - 16, 512 - 80 - 16, 512 - 16]);
    }

    /// Neither kept discards nor the headroom may hold up a link that has had a head start.
    #[test]
    fn the_first_discards_go_to_a_stream_that_is_slower_than_the_trainers() {
        let segment_limits = [30.0, 5.0].map(|training_s| {
            let (mut plan, pace) = (after_reading(0..100), Pace::new(training_s, 10.0));
            plan.unpin_discards_if_late(pace);
            (plan.kept_discards().len(), plan.segment_limit(pace))
        });
        assert_eq!(segment_limits, [(100, 0), (16, 100 - 16)]);
    }

    #[test]
    fn trainers_that_went_back_do_not_push_out_what_they_read_next() {
        let mut plan = after_reading(0..500);
        for sample in 100..372 {
            plan.pin(sample);
            plan.discard(sample, Discard::Again);
        }
        assert_eq!(plan.kept_discards(), Vec::from_iter((356..372).chain(388..500)));
    }
}
