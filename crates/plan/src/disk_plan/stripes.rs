//! Room for groups that come stripe by stripe.
//!
//! Such a group takes the room of what it brings with its first stripe, and needs its side information until its last.
//! Senders encode many at once, so a disk that had room for them only in turn would lose samples by chance. A worker
//! therefore does without some side information from the start. That costs its group one more packet, which all who
//! lack share, so all begin with the stream's last groups. See
//! journal/bugs/forecasts/a-forecast-for-large-samples.md.

use std::collections::VecDeque;

use super::{arrivals::Listed, entry::Place, plan::DiskPlan, record_map::Row};
use crate::{MAX_PAYLOAD_BYTES, RecordId};

/// About how many receivers the groups whose stripes interleave have together. To allow for more costs more than it saves.
const RECEIVERS_IN_FLIGHT: u64 = 24;
/// Beside a longer slice, those groups take so little of a disk that chance does no harm.
const MOST_SLICE_SAMPLES: u32 = 24;
/// The last ring of a lane has up to five samples.
const MOST_PACKETS: u64 = 4;

impl DiskPlan {
    /// Settles what stays, so that nothing has to make way in the middle of the stream, however its stripes interleave.
    /// The layout has no room for the held samples that are `beyond_limit`.
    pub(super) fn leave_room_for_stripes(&mut self, limit: u64, beyond_limit: Vec<RecordId>) {
        if !self.awaits_stripes() {
            return;
        }
        for record in beyond_limit {
            self.accounts.update(record, |entry| entry.place = Place::None);
        }
        let (forgone, peak_bytes) = self.side_information_in_the_way(limit);
        for record in forgone {
            self.accounts.update(record, |entry| entry.is_forgone = true);
        }
        let mut room = limit.saturating_sub(peak_bytes);
        for record in self.accounts.sorted(|entry| entry.place == Place::Keepsake).into_iter().rev() {
            match room.checked_sub(self.most_bytes(record)) {
                Some(left) => room = left,
                None => _ = self.accounts.update(record, |entry| entry.place = Place::None),
            }
        }
    }

    /// What must go for the stream to keep to the `limit`, and the most that the disk then holds.
    fn side_information_in_the_way(&self, limit: u64) -> (Vec<RecordId>, u64) {
        let size = |record| self.most_bytes(record);
        let is_only_side = |it| self.accounts.is(it, |entry| entry.held && entry.place >= Place::Keepsake);
        let share = u64::from(self.totals().slice_samples) * RECEIVERS_IN_FLIGHT / self.sizes.samples();
        let at_once = 2 + share as usize;

        // Side information, each with the number of the arrival that finds it gone.
        let mut side = Vec::new();
        for (number, arrival) in self.arrivals.awaited().enumerate() {
            let gone_at = if self.comes_in_stripes(arrival) { number + at_once } else { number };
            side.extend(self.records_in(arrival.uses).filter(|&it| is_only_side(it)).map(|it| (gone_at, it)));
        }
        side.sort_by_key(|it| it.0);
        let mut side = VecDeque::from(side);
        let kept =
            self.accounts.sorted(|entry| entry.place < Place::Keepsake && (entry.held || entry.is_fetched()));
        let mut bytes: u64 = kept.into_iter().chain(side.iter().map(|it| it.1)).map(size).sum();
        let (mut forgone, mut peak_bytes) = (Vec::new(), 0);
        for (number, arrival) in self.arrivals.awaited().enumerate() {
            while let Some((_, record)) = side.pop_front_if(|it| it.0 <= number) {
                bytes -= size(record);
            }
            bytes += self.records_in(arrival.wants).filter(|&it| self.awaits(it)).map(size).sum::<u64>();
            while bytes > limit
                && let Some((_, record)) = side.pop_back()
            {
                bytes -= size(record);
                forgone.push(record);
            }
            peak_bytes = bytes.max(peak_bytes);
        }
        (forgone, peak_bytes)
    }

    /// Whether the stream does without it. Its room may then be taken at any time, so nothing should be decoded with it.
    pub fn is_forgone(&self, record: impl Into<RecordId>) -> bool {
        self.accounts.is(record.into(), |entry| entry.is_forgone)
    }

    pub(super) fn awaits_stripes(&self) -> bool {
        self.may_have_stripes() && self.arrivals.awaited().any(|arrival| self.comes_in_stripes(arrival))
    }

    /// Whether stripes can be in each other's way. It saves most jobs a look at every group.
    pub(super) fn may_have_stripes(&self) -> bool {
        !self.has_fixed_packets
            && self.totals().slice_samples <= MOST_SLICE_SAMPLES
            && self.sizes.largest() > MAX_PAYLOAD_BYTES / MOST_PACKETS
    }

    pub(super) fn is_striped(&self, packets: usize, mut records: impl Iterator<Item = RecordId>) -> bool {
        records.any(|it| self.most_bytes(it).saturating_mul(packets as u64) > MAX_PAYLOAD_BYTES)
    }

    fn comes_in_stripes(&self, Listed { wants, uses, .. }: Listed) -> bool {
        self.is_striped(wants.len(), self.records_in(wants).chain(self.records_in(uses)))
    }

    fn records_in(&self, rows: &[Row]) -> impl Iterator<Item = RecordId> {
        rows.iter().map(|&row| self.accounts.record_in(row))
    }

    fn most_bytes(&self, record: RecordId) -> u64 {
        let held = self.accounts.get(record).filter(|entry| entry.held);
        held.map_or(self.sizes.bounds(record).1, |entry| entry.size)
    }
}
