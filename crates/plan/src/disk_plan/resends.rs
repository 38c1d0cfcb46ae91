//! A disk that holds a few slices, but far less than the layout.
//!
//! Each copy that it gave up would come plain, to it alone, in the epoch in which it is due. Instead every sample has
//! a turn to be *resent*, once in a few epochs, to all who lack it and need it before its next turn. Copies that such
//! a turn can bring back go first. See journal/bugs/forecasts/a-spare-above-the-disk.md.

use super::{entry::Place, plan::DiskPlan};
use crate::{
    Arrival, Epoch, RecordId, Stream,
    needs::{RESEND_EPOCHS, resend_segment},
};

/// With a smaller disk, in slices, resends would push out copies that are due before them.
const LEAST_DISK_SLICES: f64 = 2.5;
/// A layout that is no larger than this, in disks, loses too few copies for their owners to share a send.
const LEAST_LAYOUT_DISKS: f64 = 1.2;
/// Puts a copy behind all that are needed before their next turn.
const LATER: u16 = 1 << 15;

impl DiskPlan {
    /// Adds to the `arrivals` of the step to `epoch` what is to be resent, if this disk is such a one.
    pub(super) fn count_on_resends(&mut self, epoch: Epoch, arrivals: &mut Vec<Arrival>) {
        if self.has_fixed_packets
            || !matches!(self.stream, Stream::Step | Stream::Fill)
            || !self.is_far_below_the_layout()
        {
            return;
        }
        let mut offered = Vec::from_iter(arrivals.iter().flat_map(|arrival| arrival.wants.iter().copied()));
        offered.sort_unstable();
        for sample in self.accounts.sorted(|entry| matches!(entry.place, Place::Slice | Place::DueIn(_))) {
            let (entry, epochs_left) = (self.entry(sample), epochs_to_next_turn(epoch, sample));
            if let Place::DueIn(due) = entry.place
                && u32::from(due) >= epochs_left
            {
                self.accounts.update(sample, |entry| entry.place = Place::DueIn(due.saturating_add(LATER)));
            } else if epochs_left == RESEND_EPOCHS
                && !(entry.held || entry.offered || offered.binary_search(&sample).is_ok())
            {
                self.accounts.update(sample, |entry| entry.is_resent = true);
                arrivals.push(Arrival::plain(resend_segment(sample), sample.greatest_sample()));
            }
        }
    }

    /// What this worker still awaits of the resends, in stream order.
    pub(super) fn resends(&self) -> Vec<RecordId> {
        let mut samples =
            self.accounts.sorted_if_any(self.totals().resent, |entry| entry.is_resent && entry.awaited);
        samples.sort_by_key(|&sample| resend_segment(sample));
        samples
    }

    /// The test goes by the numbers of samples, so that the answer does not change with the luck of an epoch.
    fn is_far_below_the_layout(&self) -> bool {
        let mean_bytes = self.sizes.bytes() as f64 / self.sizes.samples() as f64;
        let slice_bytes = mean_bytes * f64::from(self.totals().slice_samples);
        let disk_bytes = self.limits.budget.bytes(slice_bytes as u64) as f64;
        let copies = self.accounts.values().filter(|it| matches!(it.place, Place::Slice | Place::DueIn(_)));
        disk_bytes >= LEAST_DISK_SLICES * slice_bytes
            && copies.count() as f64 * mean_bytes > LEAST_LAYOUT_DISKS * disk_bytes
    }
}

/// From 1 to [`RESEND_EPOCHS`], which means that it has its turn now.
fn epochs_to_next_turn(epoch: Epoch, sample: RecordId) -> u32 {
    let period = u64::from(RESEND_EPOCHS);
    (period - (epoch % period + sample.greatest_sample().0) % period) as u32
}
