//! Rounds, which trainers do not see. They read their slice in order and discard as they go, while it arrives a round
//! at a time on a disk that may be far smaller.
//!
//! A read waits for its round. But ranks drift, and a fast one may need a sample that a slow one's full disk holds up,
//! while the slow one waits for it in a collective. So when the stream stands still, what a read waits for is fetched.
//! It also is once a round's worth of other records has come, and another round than its own has begun.

use std::{collections::BTreeSet, time::Duration};

use reshuffle_node::{Time, machine::ms};
use reshuffle_plan::{DiskPlan, SampleId};

use super::discards::Discards;
use crate::cache::SampleCache;

/// A stream that has brought nothing for so long stands still. The pause between two legs is shorter.
const STANDS_STILL_AFTER: Duration = ms(1500);
/// Time for discards to set a stream going that had run ahead as far as it could.
const LEAST_WAIT: Duration = ms(250);
/// How far ahead of a read samples are fetched. The stream may yet bring them, so this is little.
const AHEAD_BYTES: u64 = 4 << 20;
const AHEAD_ROUND_DIVISOR: usize = 8;
/// Ranks that take turns in a very short round are passed by this many records in the normal course.
const LEAST_PASSING_RECORDS: u32 = 12;
/// Where rounds are quick, a read that is some ahead has its sample from the stream soon enough.
const LEAST_WAIT_FAR_AHEAD: Duration = ms(6000);
/// Trainers that do discard may read about so many before they first say so.
const FIRST_BATCH_SAMPLES: usize = 16;

#[derive(Default)]
pub struct Rounds {
    /// The plan that the pins were last set for, and whether trainers had left the slice by then.
    pinned_for: Option<(u64, bool)>,
    progress: StreamProgress,
    progressed_at: Time,
    /// As of this turn.
    now: Time,
    /// When a read first had to wait after that.
    waiting_since: Option<Time>,
    /// The first position that a read waits for, and how many records have come since it was the first.
    first_read: Option<usize>,
    passing_records: u32,
    /// When it was first made to wait, and the positions that had begun to arrive by then.
    first_wait: Option<(Time, usize)>,
    /// Whether a read has stopped waiting for the stream since that last moved.
    fetches_ahead: bool,
    /// The positions whose reads have found the disk full before any discard.
    cramped_reads: BTreeSet<usize>,
}

/// Changes whenever the stream brings anything.
#[derive(Clone, Copy, Default)]
struct StreamProgress {
    plans: u64,
    awaited: u32,
    /// Of the round that is arriving.
    held: u32,
}

/// The slice that trainers read.
#[derive(Clone, Copy)]
pub struct ArrivingSlice<'a> {
    pub samples: &'a [SampleId],
    /// The positions before this are in rounds that have begun to arrive.
    pub begun: usize,
    /// So are these later ones.
    pub early: &'a [usize],
    /// The first position of the round that is arriving, if later legs have yet to bring some of it.
    pub open_round_start: Option<usize>,
}

impl ArrivingSlice<'_> {
    /// A leg's plan wants all that the round has brought so far, so what it neither holds nor wants comes later.
    fn is_of_a_later_leg(&self, position: usize, discards: &Discards, plan: &DiskPlan) -> bool {
        let sample = self.samples[position];
        self.open_round_start.is_some_and(|start| position >= start)
            && !(plan.holds(sample) || plan.wants(sample) || discards.contains(position))
    }
}

pub enum Admission {
    /// The sample is here, or will be fetched.
    Answer,
    Wait,
    /// The disk is full of samples that trainers have not discarded.
    NoRoom,
}

impl Rounds {
    /// Call it at every turn. With each leg, it keeps just those samples that have come and are yet to be read.
    pub fn follow(
        &mut self,
        now: Time,
        slice: ArrivingSlice,
        has_left: bool,
        discards: &Discards,
        cache: &mut SampleCache,
    ) {
        self.now = now;
        if has_left || discards.has_heard_any() {
            self.cramped_reads.clear();
        }
        let (was, is) = (self.progress, StreamProgress::of(cache));
        // A leg may be all fetches. But those that reads have called for are no sign that it goes on.
        if (was.plans, was.awaited) != (is.plans, is.awaited) || (is.held > was.held && !self.fetches_ahead) {
            self.expect_progress(now);
        }
        if was.plans == is.plans {
            let arrived = was.awaited.saturating_sub(is.awaited).max(is.held.saturating_sub(was.held));
            self.passing_records = self.passing_records.saturating_add(arrived);
        }
        self.progress = is;
        if self.pinned_for.replace((cache.plans(), has_left)) != self.pinned_for {
            if has_left {
                return cache.unpin_all();
            }
            let positions = (discards.first_heard()..slice.begun).chain(slice.early.iter().copied());
            cache.pin_only(
                positions.filter(|&it| !discards.contains(it)).map(|it| slice.samples[it]).collect(),
            );
        }
    }

    pub fn set_first_read(&mut self, position: Option<usize>) {
        if std::mem::replace(&mut self.first_read, position) != position {
            (self.passing_records, self.first_wait) = (0, None);
        }
    }

    /// Gives the stream more time.
    pub fn expect_progress(&mut self, now: Time) {
        (self.progressed_at, self.waiting_since, self.fetches_ahead) = (now, None, false);
    }

    fn is_far_ahead(&mut self, position: usize, begun: usize, round_samples: u32) -> bool {
        if position < begun || self.first_read != Some(position) {
            return false;
        }
        let (since, begun_then) = *self.first_wait.get_or_insert((self.now, begun));
        begun > begun_then
            && self.now >= since + LEAST_WAIT_FAR_AHEAD
            && self.passing_records > round_samples.max(LEAST_PASSING_RECORDS)
    }

    /// What to do about a read.
    pub fn admit(
        &mut self,
        position: usize,
        slice: ArrivingSlice,
        discards: &Discards,
        cache: &mut SampleCache,
    ) -> Admission {
        let Some(&sample) = slice.samples.get(position).filter(|&&it| !cache.plan().holds(it)) else {
            return Admission::Answer;
        };
        if cache.plan().is_pinned(sample) {
            return make_room_for(position, slice, discards, &mut self.cramped_reads, cache);
        }
        let is_to_come = position >= slice.begun
            || cache.plan().is_on_its_way(sample)
            || slice.is_of_a_later_leg(position, discards, cache.plan());
        if is_to_come {
            cache.unpin_discards();
            let since = *self.waiting_since.get_or_insert(self.now);
            let is_far_ahead = self.is_far_ahead(position, slice.begun, cache.plan().slice_progress().1);
            if !is_far_ahead && self.now < (self.progressed_at + STANDS_STILL_AFTER).max(since + LEAST_WAIT) {
                return Admission::Wait;
            }
            self.fetches_ahead = true;
        }
        let end = if is_to_come { slice.samples.len() } else { slice.begun };
        let (most, mut bytes) = (1 + cache.plan().slice_progress().1 as usize / AHEAD_ROUND_DIVISOR, 0);
        for ahead in (position..end).take(most).filter(|&it| it == position || !discards.contains(it)) {
            let (next, plan) = (slice.samples[ahead], cache.plan());
            if !is_to_come && slice.is_of_a_later_leg(ahead, discards, plan) {
                continue;
            }
            let size = cache.sizes().bounds(next).1;
            bytes += size;
            if ahead > position && (bytes > AHEAD_BYTES || !plan.has_room_to_pin(size)) {
                break;
            }
            if is_to_come && !plan.holds(next) {
                cache.stop_awaiting(next);
            }
            cache.pin(next);
        }
        self.progress = StreamProgress::of(cache);
        make_room_for(position, slice, discards, &mut self.cramped_reads, cache)
    }
}

impl StreamProgress {
    fn of(cache: &SampleCache) -> Self {
        Self {
            plans: cache.plans(),
            awaited: cache.plan().awaited_records(),
            held: cache.plan().slice_progress().0,
        }
    }
}

/// Lets go of the samples that will be read last, until all that is pinned fits. They are fetched in their turn.
fn make_room_for(
    position: usize,
    slice: ArrivingSlice,
    discards: &Discards,
    cramped_reads: &mut BTreeSet<usize>,
    cache: &mut SampleCache,
) -> Admission {
    let sample = slice.samples[position];
    let never_discards = !discards.has_heard_any() && cache.plan().holds(slice.samples[0]);
    if never_discards && !cache.plan().has_room_to_pin(0) {
        cramped_reads.insert(position);
    }
    if never_discards && cramped_reads.len() > FIRST_BATCH_SAMPLES {
        cache.unpin(sample);
        return Admission::NoRoom;
    }
    cache.unpin_until_all_fits(slice.samples.iter().rev().copied().filter(|&other| other != sample));
    Admission::Answer
}

#[cfg(test)]
mod tests {
    use reshuffle_plan::Share;
    use reshuffle_store::MemoryDisk;

    use super::*;
    use crate::cache::tests::{Rig, layout};

    #[test]
    fn a_read_of_a_later_round_is_fetched_once_a_rounds_worth_has_passed_it() {
        let (mut rig, samples) =
            (Rig::new(MemoryDisk::new(), 80, 100), Vec::from_iter((0..80).map(SampleId)));
        let (mut rounds, discards) = (Rounds::default(), Discards::restored(Default::default()));
        rounds.set_first_read(Some(70));
        for arrival in 0..=20 {
            let slice = ArrivingSlice {
                samples: &samples,
                begun: (arrival as usize / 20 + 1) * 20,
                early: &[],
                open_round_start: None,
            };
            if arrival % 20 == 0 {
                let round = layout((arrival..arrival + 20).map(|sample| (sample, 0)));
                rig.follow(Share { has_rounds: true, ..round }, 8000, &[]);
                rig.settle();
                rounds.follow(ms(1000 * arrival), slice, false, &discards, &mut rig.cache);
            }
            rig.deliver(arrival, 0);
            rounds.follow(ms(1000 * arrival), slice, false, &discards, &mut rig.cache);
            let waits = matches!(rounds.admit(70, slice, &discards, &mut rig.cache), Admission::Wait);
            assert_eq!(waits, arrival < 20);
        }
    }

    #[test]
    fn a_read_of_the_next_round_waits_however_much_passes_it() {
        let (mut rig, samples) = (Rig::new(MemoryDisk::new(), 2, 100), [0, 1].map(SampleId));
        let mut rounds = Rounds { first_read: Some(1), passing_records: 1000, ..Rounds::default() };
        let slice = ArrivingSlice { samples: &samples, begun: 1, early: &[], open_round_start: None };
        let admission = rounds.admit(1, slice, &Discards::restored(Default::default()), &mut rig.cache);
        assert!(matches!(admission, Admission::Wait));
    }

    #[test]
    fn reads_whose_samples_do_not_fit_together_take_turns() {
        let mut rig = Rig::new(MemoryDisk::new(), 3, 100);
        rig.follow(Share { has_rounds: true, ..Share::NONE }, 100, &[]);
        rig.settle();
        let slice =
            ArrivingSlice { samples: &[0, 1, 2].map(SampleId), begun: 3, early: &[], open_round_start: None };
        let (mut rounds, discards) = (Rounds::default(), Discards::restored(Default::default()));
        let mut wait_for = |positions: &[usize], rig: &mut Rig| {
            rig.cache.set_awaited_by_reads(positions.iter().map(|&it| slice.samples[it]).collect());
            for &position in positions {
                rounds.admit(position, slice, &discards, &mut rig.cache);
            }
        };
        for arrival in [2, 1] {
            wait_for(&[1, 2], &mut rig);
            rig.deliver(arrival, 0);
            assert_eq!(rig.cache.plan().held(), [2]);
        }
        wait_for(&[1], &mut rig);
        rig.deliver(1, 0);
        assert_eq!(rig.cache.plan().held(), [1]);
    }
}
