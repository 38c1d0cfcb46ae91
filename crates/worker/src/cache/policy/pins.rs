//! Changes to what trainers have pinned and to what the stream is expected to bring. Each also tells those who watch
//! [`Policy::changes`] or [`Policy::shortages`]. Changes that concern neither are made on the plan itself.

use reshuffle_plan::{DiskPlan, Pace, SampleId};

use super::Policy;

impl Policy {
    /// Trainers want to read this sample, so it is kept, or fetched if need be. The validation part always is.
    pub fn pin(&mut self, sample: SampleId) {
        if self.pin_unannounced(sample) {
            self.note_shortage();
        }
    }

    /// As [`Self::pin`], for a caller that tells the fetcher itself. Returns whether the sample is newly pinned.
    pub fn pin_unannounced(&mut self, sample: SampleId) -> bool {
        let is_for_training = sample.0 < self.sizes.samples();
        let is_new = is_for_training && !self.plan.is_pinned(sample) && !self.plan.is_on_its_way(sample);
        if is_new {
            self.plan.pin(sample);
            self.changes += 1;
        }
        is_new
    }

    /// Has a sample fetched that [is left to the repeats](DiskPlan::is_left_to_the_repeats).
    pub fn pin_a_repeat(&mut self, sample: SampleId) {
        self.plan.pin(sample);
        self.note_shortage();
    }

    /// See [`DiskPlan::pin_only`].
    pub fn pin_only(&mut self, unread: Vec<SampleId>) {
        self.plan.pin_only(unread);
        self.changes += 1;
    }

    pub fn unpin(&mut self, sample: SampleId) {
        self.plan.unpin(sample);
        self.changes += 1;
    }

    /// Trainers will read no more of their slice.
    pub fn unpin_all(&mut self) {
        self.plan.unpin_all();
        self.changes += 1;
    }

    /// Calls one of the plan's methods that may unpin samples, such as [`DiskPlan::unpin_discards`].
    pub fn unpin_by(&mut self, unpin: impl FnOnce(&mut DiskPlan)) {
        let pinned_bytes = self.plan.pinned_bytes();
        unpin(&mut self.plan);
        self.changes += u64::from(self.plan.pinned_bytes() < pinned_bytes);
    }

    /// See [`DiskPlan::leave_room_for_fillers`].
    pub fn leave_room_for_fillers(&mut self, bytes: u64) {
        self.changes += u64::from(self.plan.leave_room_for_fillers(bytes));
    }

    /// The first segment that there is no room for, once the discards that the stream cannot do without are gone.
    pub fn move_segment_limit(&mut self, pace: Pace) -> u32 {
        self.plan.unpin_discards_if_late(pace);
        self.plan.segment_limit(pace)
    }

    /// Neither a peer nor the stream will bring this sample, so if it is still missing it must be fetched.
    pub fn stop_awaiting(&mut self, sample: SampleId) {
        if self.plan.awaits(sample) {
            self.plan.stop_awaiting(sample);
            self.note_shortage();
        }
    }

    /// See [`DiskPlan::fetch_repeats_while`].
    pub fn fetch_repeats_while(&mut self, is_held_up: bool) {
        if self.plan.fetch_repeats_while(is_held_up) {
            self.note_shortage();
        }
    }

    /// Nothing more will come from the stream, so what the slice lacks must be fetched.
    pub fn end_stream(&mut self) {
        self.plan.end_stream();
        // No sender can be asked for the rest of an XOR.
        self.lose(&Vec::from_iter(self.store.drafts().filter(|draft| draft.is_xor())));
        self.note_shortage();
    }
}
