//! Sums over a plan's entries, kept in step with each change. A size is a lower bound until its sample has arrived.

use super::entry::{Entry, Place};

#[derive(Default)]
pub(super) struct Totals {
    used_bytes: u64,
    idle_bytes: u64,
    dispensable_bytes: u64,
    exchanging_bytes: u64,
    pinned_handed_over_bytes: u64,
    pinned_kept_bytes: u64,
    pinned_bytes: u64,
    pinned_samples: u32,
    outgoing_samples: u32,
    incoming_bytes: u64,
    slice_samples: u32,
    slice_missing: u32,
    awaited: u32,
    offered: u32,
    declined: u32,
    resent: u32,
    to_fetch: u32,
    validation_bytes: u64,
    validation_missing_bytes: u64,
    validation_missing_samples: u32,
}

impl Totals {
    pub fn of(entries: impl Iterator<Item = Entry>) -> Self {
        let mut totals = Self::default();
        entries.for_each(|entry| totals.count(&entry, 1));
        totals
    }

    pub fn replace(&mut self, before: &Entry, after: &Entry) {
        self.count(before, -1);
        self.count(after, 1);
    }

    pub fn used_bytes(&self) -> u64 {
        self.used_bytes
    }

    /// The part of what is used that would be given up for nothing.
    pub fn idle_bytes(&self) -> u64 {
        self.idle_bytes
    }

    /// The same, and what is spent.
    pub fn dispensable_bytes(&self) -> u64 {
        self.dispensable_bytes
    }

    /// What is held of the coming slice, and until its next owner has it.
    pub fn exchanging_bytes(&self) -> u64 {
        self.exchanging_bytes
    }

    pub fn pinned_kept_bytes(&self) -> u64 {
        self.pinned_kept_bytes
    }

    /// Also of copies that no worker will come for.
    pub fn pinned_handed_over_bytes(&self) -> u64 {
        self.pinned_handed_over_bytes
    }

    pub fn pinned_bytes(&self) -> u64 {
        self.pinned_bytes
    }

    pub fn pinned_samples(&self) -> u32 {
        self.pinned_samples
    }

    /// Samples of the readable slice that the coming layout has no place for.
    pub fn outgoing_samples(&self) -> u32 {
        self.outgoing_samples
    }

    /// Of the coming slice.
    pub fn incoming_bytes(&self) -> u64 {
        self.incoming_bytes
    }

    pub fn slice_samples(&self) -> u32 {
        self.slice_samples
    }

    pub fn slice_missing(&self) -> u32 {
        self.slice_missing
    }

    /// How many records the stream, or the exchange, has yet to bring.
    pub fn awaited(&self) -> u32 {
        self.awaited
    }

    pub fn offered(&self) -> u32 {
        self.offered
    }

    /// Offered, and not awaited.
    pub fn declined(&self) -> u32 {
        self.declined
    }

    pub fn resent(&self) -> u32 {
        self.resent
    }

    /// See [`Entry::is_to_fetch`].
    pub fn to_fetch(&self) -> u32 {
        self.to_fetch
    }

    pub fn validation_bytes(&self) -> u64 {
        self.validation_bytes
    }

    pub fn validation_missing_bytes(&self) -> u64 {
        self.validation_missing_bytes
    }

    pub fn validation_missing_samples(&self) -> u32 {
        self.validation_missing_samples
    }

    #[inline(always)]
    fn count(&mut self, entry: &Entry, sign: i32) {
        let samples = |sum: &mut u32, counts: bool| *sum = sum.wrapping_add_signed(sign * i32::from(counts));
        let size = i64::from(sign).wrapping_mul(entry.size as i64);
        let bytes = |sum: &mut u64, counts: bool| *sum = sum.wrapping_add_signed(size * i64::from(counts));
        let (is_in_slice, validates) = (entry.place == Place::Slice, entry.place == Place::Validation);
        bytes(&mut self.used_bytes, entry.held);
        bytes(&mut self.idle_bytes, entry.is_idle());
        bytes(&mut self.dispensable_bytes, entry.is_dispensable());
        bytes(&mut self.exchanging_bytes, entry.held && entry.place <= Place::Owed);
        bytes(
            &mut self.pinned_handed_over_bytes,
            entry.held && entry.pinned && entry.place >= Place::HandedOver,
        );
        bytes(&mut self.pinned_kept_bytes, entry.held && entry.pinned && entry.place == Place::Kept);
        bytes(&mut self.pinned_bytes, entry.pinned);
        samples(&mut self.pinned_samples, entry.pinned);
        samples(&mut self.outgoing_samples, entry.is_outgoing());
        bytes(&mut self.incoming_bytes, is_in_slice);
        samples(&mut self.slice_samples, is_in_slice);
        samples(&mut self.slice_missing, is_in_slice && !entry.held);
        samples(&mut self.awaited, entry.awaited);
        samples(&mut self.offered, entry.offered);
        samples(&mut self.declined, entry.offered && !entry.awaited);
        samples(&mut self.resent, entry.is_resent);
        samples(&mut self.to_fetch, entry.is_to_fetch());
        bytes(&mut self.validation_bytes, validates);
        bytes(&mut self.validation_missing_bytes, validates && !entry.held);
        samples(&mut self.validation_missing_samples, validates && !entry.held);
    }
}
