//! Letting the slice go first on a disk that has fallen behind the stream.
//!
//! Half of what a stream brings is not needed for two epochs, yet the release would wait while it is written.
//! So after a slow sync, a few such copies from late in the stream stay in memory, and are written beside the
//! next stream. Until then they count as missing: nobody is told of them, and a crash costs their plain sends.

use std::{collections::VecDeque, time::Duration};

use reshuffle_plan::Label;
use reshuffle_store::PutError;

use super::Shelf;
use crate::{Time, machine::ms};

const SLOW_SYNC: Duration = ms(100);
const MAX_BYTES: u64 = 8 << 20;
const MAX_COPIES: usize = 1024;
/// For when the release, or the next stream, is slow to come.
const MAX_WAIT: Duration = ms(15_000);

#[derive(Default)]
pub struct Postponed {
    /// Oldest first, with when each came.
    copies: VecDeque<(Time, Label, Vec<u8>)>,
    pub bytes: u64,
    /// How many of them came in an earlier leg.
    overdue: usize,
    /// For the rest of the leg: a sync that is quick only because of what was postponed proves nothing.
    disk_lags: bool,
}

impl Postponed {
    pub fn begin_leg(&mut self) {
        (self.overdue, self.disk_lags) = (self.copies.len(), false);
    }
}

impl Shelf {
    /// Returns false if the sample is to be written now.
    pub(super) fn postpone(&mut self, now: Time, label: &Label, bytes: &[u8]) -> Result<bool, PutError> {
        let postponed = &mut self.postponed;
        let fits = postponed.bytes + label.size <= MAX_BYTES && postponed.copies.len() < MAX_COPIES;
        if !(postponed.disk_lags && fits && self.intake.can_wait(label.sample)) {
            return Ok(false);
        }
        // Now, while the side information that is to blame is known.
        if !label.matches(bytes) {
            return Err(PutError::WrongHash);
        }
        postponed.bytes += label.size;
        postponed.copies.push_back((now, label.clone(), bytes.to_vec()));
        Ok(true)
    }

    /// As much as has just arrived, since a burst would hold the worker up while its trainers start.
    pub(super) fn write_overdue(&mut self, now: Time, bytes: u64) {
        let to_leave = self.postponed.bytes.saturating_sub(bytes);
        while self.postponed.overdue > 0 && self.postponed.bytes > to_leave {
            self.write_oldest(now);
        }
    }

    pub(super) fn write_postponed(&mut self, now: Time) {
        while !self.postponed.copies.is_empty() {
            self.write_oldest(now);
        }
    }

    pub(super) fn watch_postponed(&mut self, now: Time) {
        let postponed = &mut self.postponed;
        if let Some(began) = self.sync_began.take_if(|began| now > *began) {
            postponed.disk_lags |= now > began + SLOW_SYNC;
        }
        let is_stale = postponed.copies.front().is_some_and(|(came, ..)| now >= *came + MAX_WAIT);
        if is_stale || (postponed.overdue > 0 && self.intake.is_settled()) {
            self.write_postponed(now);
        }
    }

    fn write_oldest(&mut self, now: Time) {
        let Some((_, label, bytes)) = self.postponed.copies.pop_front() else { return };
        self.postponed.bytes -= label.size;
        self.postponed.overdue = self.postponed.overdue.saturating_sub(1);
        self.has_changed = true;
        if self.intake.has_place_for(label.sample) {
            match self.put(now, &label, &bytes) {
                Ok(true) => self.intake.stop_awaiting(label.sample),
                Err(PutError::Io(error)) => self.complain(now, &error),
                Ok(false) | Err(PutError::WrongHash) => {}
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use reshuffle_plan::{Arrival, Budget, Holding, SEGMENTS, SampleId, Share, SizeProfile};
    use reshuffle_store::MemoryDisk;

    use super::{
        super::{
            Bearing,
            tests::{deliver, shelf_wanting_a_slice, store_on},
        },
        *,
    };

    const SIZE: usize = MAX_BYTES as usize / 4;
    /// Sample 1 is the slice, 2 is due in the next epoch, and the others after that.
    const DUE: [u32; 8] = [3, 0, 1, 2, 3, 2, 3, 2];

    fn holdings(epochs_on: u32) -> Vec<Holding> {
        let holding =
            |(sample, due): (_, u32)| Some(Holding { sample, due: Some(due.checked_sub(epochs_on)?) });
        (0..).zip(DUE).filter_map(holding).collect()
    }

    /// It has had all its samples near the stream's end, the first of them before a sync that took this long.
    fn shelf_after_a_sync_of(sync_took: Duration, disk: &MemoryDisk) -> Shelf {
        let mut shelf = Shelf::new(store_on(disk), SizeProfile::of(10, |_| SIZE as u64));
        let samples = 0..DUE.len() as SampleId;
        let arrival = |sample| Arrival::plain(SEGMENTS - 1, sample);
        let share =
            Share { holdings: holdings(0), arrivals: samples.clone().map(arrival).collect(), ..Share::NONE };
        shelf.aim(Time::ZERO, Bearing::first(share, Budget::Fixed(u64::MAX)));
        deliver(&mut shelf, 0, SIZE, 0);
        shelf.sync(Time::ZERO);
        shelf.poll(sync_took);
        // A quick one in between changes nothing.
        deliver(&mut shelf, 1, SIZE, 0);
        shelf.sync(sync_took);
        shelf.poll(sync_took + ms(1));
        samples.for_each(|sample| deliver(&mut shelf, sample, SIZE, 0));
        shelf.poll(sync_took + ms(1));
        assert!(shelf.is_ready());
        shelf
    }

    fn durable(disk: &MemoryDisk) -> Vec<SampleId> {
        let copy = MemoryDisk::new();
        copy.restore(&disk.snapshot());
        store_on(&copy).samples().map(|(sample, _)| sample).collect()
    }

    #[test]
    fn only_a_slow_disk_goes_without_copies_and_only_a_few_that_are_not_needed_soon() {
        for (sync_took, expected) in
            [(SLOW_SYNC, &[0, 1, 2, 3, 4, 5, 6, 7][..]), (2 * SLOW_SYNC, &[0, 1, 2, 7])]
        {
            let disk = MemoryDisk::new();
            let shelf = shelf_after_a_sync_of(sync_took, &disk);
            assert_eq!((durable(&disk), shelf.intake.held()), (expected.into(), expected.into()));
        }
    }

    #[test]
    fn while_trainers_read_copies_wait_only_if_those_discard_and_their_room_stays_taken() {
        for (discards, held) in [(false, &[0, 1, 2, 3, 4][..]), (true, &[0, 1, 2, 3])] {
            let mut shelf = shelf_wanting_a_slice(store_on(&MemoryDisk::new()), 7, SIZE, u64::MAX);
            (0..3).for_each(|sample| deliver(&mut shelf, sample, SIZE, 0));
            let holdings = (3..7).map(|sample| Holding { sample, due: Some(2) }).collect();
            let arrivals = (3..7).map(|sample| Arrival::plain(SEGMENTS - 7 + sample, sample)).collect();
            let (share, budget) =
                (Share { holdings, arrivals, ..Share::NONE }, Budget::Fixed(7 * SIZE as u64));
            let bearing = Bearing::first(share, budget);
            shelf.aim(Time::ZERO, Bearing { pinned: &[0, 1, 2], outgoing_bytes: 3 * SIZE as u64, ..bearing });
            deliver(&mut shelf, 3, SIZE, 0);
            if discards {
                shelf.intake.unpin(0);
            }
            shelf.poll(2 * SLOW_SYNC);
            deliver(&mut shelf, 4, SIZE, 0);
            assert_eq!(shelf.intake.held(), held);
            shelf.intake.pin(0);
            shelf.intake.set_forced_limit(Some(6 * SIZE as u64));
            assert_eq!(shelf.horizon(), SEGMENTS - 1);
        }
    }

    #[test]
    fn they_do_not_wait_long_for_a_release() {
        let disk = MemoryDisk::new();
        let mut shelf = shelf_after_a_sync_of(2 * SLOW_SYNC, &disk);
        shelf.poll(MAX_WAIT);
        assert!(shelf.is_ready());
        assert_eq!(durable(&disk), Vec::from_iter(0..8));
    }
}
