//! Sums over a plan's entries, kept in step with each change. A size is a lower bound until its sample has arrived.

use super::entry::{Entry, Place};

/// Only the accounts can change these, since they lend them out immutably.
#[derive(Default)]
pub(super) struct Totals {
    pub used_bytes: u64,
    /// The part of what is used that would be given up for nothing.
    pub idle_bytes: u64,
    /// The idle bytes, and what is spent.
    pub dispensable_bytes: u64,
    /// What is held of the coming slice, and until its next owner has it.
    pub exchanging_bytes: u64,
    /// What is pinned and handed over, including copies that no worker will come for.
    pub pinned_handed_over_bytes: u64,
    pub pinned_kept_bytes: u64,
    pub pinned_bytes: u64,
    pub pinned_samples: u32,
    pub held_pinned_samples: u32,
    /// Samples of the readable slice that the coming layout has no place for.
    pub outgoing_samples: u32,
    /// The size of the coming slice.
    pub incoming_bytes: u64,
    pub slice_samples: u32,
    pub slice_missing: u32,
    /// How many records the stream, or the exchange, has yet to bring.
    pub awaited: u32,
    pub offered: u32,
    /// How many records are offered, and not awaited.
    pub declined: u32,
    pub resent: u32,
    /// See [`Entry::is_to_fetch`].
    pub to_fetch: u32,
    pub validation_bytes: u64,
    pub validation_missing_bytes: u64,
    pub validation_missing_samples: u32,
}

impl Totals {
    pub fn of(entries: impl Iterator<Item = Entry>) -> Self {
        let mut totals = Self::default();
        entries.for_each(|entry| totals.count(&entry, 1));
        totals
    }

    #[inline(always)]
    pub fn replace(&mut self, before: &Entry, after: &Entry) {
        self.count(before, -1);
        self.count(after, 1);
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
        samples(&mut self.held_pinned_samples, entry.pinned && entry.held);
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
