//! How far the broadcast may run ahead of trainers that still read the old slice.

use super::{
    arrivals::PREFETCHED_ARRIVALS,
    entry::{Entry, Place},
    plan::DiskPlan,
};
use crate::{Pace, SEGMENTS, Stream};

/// Room that comes free sample by sample is refilled at once, and in a file that stays full to the last byte, new
/// samples are cut into ever more pieces. So this part of the budget is left free, unless the stream is late.
const HEADROOM_DIVISOR: u32 = 64;

impl DiskPlan {
    /// Whether the whole stream may come now: trainers hold no room that they could free, or nothing is
    /// awaited from it.
    pub fn is_unhindered(&self) -> bool {
        self.totals().outgoing_samples == 0 || self.totals().awaited == 0 || self.stream == Stream::Exchange
    }

    /// The first segment of the stream that would not fit on the disk, given what trainers still read and the
    /// leeway that their `pace` calls for.
    pub fn segment_limit(&self, pace: Pace) -> u32 {
        if !self.trainers_discard() {
            return self.segment_limit_with(0, 0, 0);
        }
        let (unread, all, headroom) =
            (self.unread_samples(), self.totals().slice_samples, self.headroom_bytes());
        let (due, wanted) = (pace.segments_due(unread, all), pace.segments_wanted(unread, all));
        match self.segment_limit_with(headroom, headroom + self.leeway_bytes(), due) {
            limit if limit.max(due) < wanted => {
                limit.max(self.segment_limit_with(headroom, headroom, wanted))
            }
            limit => limit,
        }
    }

    pub(super) fn segment_limit_without_leeway(&self) -> u32 {
        self.segment_limit_with(self.headroom_bytes(), 0, 0)
    }

    /// None for a short slice, whose samples are too few to be cut up much.
    fn headroom_bytes(&self) -> u64 {
        if self.totals().slice_samples < HEADROOM_DIVISOR {
            0
        } else {
            self.limit() / u64::from(HEADROOM_DIVISOR)
        }
    }

    /// Leaves `headroom` free. The segments before `due` may go `leeway` beyond that.
    fn segment_limit_with(&self, headroom: u64, leeway: u64, due: u32) -> u32 {
        if self.is_unhindered() {
            return SEGMENTS;
        }
        let most = |record| self.sizes.bounds(record).1 as i128;
        let mut room = i128::from(self.limit()) - i128::from(self.totals().used_bytes);
        room += i128::from(self.totals().dispensable_bytes) - i128::from(self.pins.filler_bytes);
        if self.totals().to_fetch > 0 || self.stream != Stream::Step {
            let is_unlisted = |(_, it): &(_, Entry)| {
                (it.is_to_fetch() && !it.awaited)
                    || (it.awaited && self.stream != Stream::Step && !it.is_dispensable())
            };
            room -= self.accounts.iter().filter(is_unlisted).map(|(record, _)| most(record)).sum::<i128>();
        }
        if self.stream != Stream::Step {
            return if room < 0 { 0 } else { SEGMENTS };
        }
        room -= i128::from(headroom);
        // Where stripes interleave, the room of side information counts only once it is free.
        let (mut segment_limit, ends_in_turn) = (SEGMENTS, !self.awaits_stripes());
        for (index, arrival) in self.arrivals.iter().enumerate() {
            if index.is_multiple_of(PREFETCHED_ARRIVALS) {
                self.accounts.prefetch_rows(self.arrivals.awaited_rows(index..index + PREFETCHED_ARRIVALS));
            }
            if !arrival.is_awaited {
                continue;
            }
            let coming = arrival.wants.iter().filter(|&&row| self.accounts.at(row).awaited);
            room -= coming.map(|&row| most(self.accounts.record_in(row))).sum::<i128>();
            let used = arrival.uses.iter().filter(|_| ends_in_turn).map(|&row| self.accounts.at(row));
            let freed = used.filter(|e| {
                e.held && e.worth() == Place::Decoding && e.uses == 1 && e.place >= Place::Keepsake
            });
            room += freed.map(|entry| i128::from(entry.size)).sum::<i128>();
            if room < 0 {
                let reach =
                    if room + i128::from(leeway) < 0 { arrival.segment } else { arrival.segment.max(due) };
                segment_limit = segment_limit.min(reach);
            }
            if arrival.segment >= segment_limit {
                break;
            }
        }
        segment_limit
    }
}
