//! Rounds, which trainers do not see. They read their slice in order and discard as they go, while it arrives a round
//! at a time on a disk that may be far smaller.
//!
//! A read waits for its round. But ranks drift, and a fast one may need a sample that a slow one's full disk holds up,
//! while the slow one waits for it in a collective. So when the stream stands still, what a read waits for is fetched.
//! It also is once a round's worth of other records has come, and another round than its own has begun.
//! A sample that fills a hole never waits for its round. Nor does any, once trainers have shown that they read at random.

use std::{collections::BTreeSet, time::Duration};

use reshuffle_marks::mark;
use reshuffle_node::{Time, machine::ms};
use reshuffle_plan::{DiskPlan, SampleId};

use super::{discards::Discards, fillers::Fillers, misses::Misses};
use crate::cache::SampleCache;

/// A stream that has brought nothing for so long stands still. The pause between two legs is shorter.
const STANDS_STILL_AFTER: Duration = ms(1500);
/// Time for discards to set a stream going that had run ahead as far as it could.
const LEAST_WAIT: Duration = ms(250);
/// How far ahead of a read samples are fetched. The stream may yet bring them, so this is little.
const AHEAD_BYTES: u64 = 4 << 20;
const AHEAD_ROUND_DIVISOR: usize = 8;
/// What no stream will bring in time may take this part of a full disk from samples that are read later.
const AHEAD_DISK_DIVISOR: u64 = 16;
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
    /// The samples that reads wait for.
    pub awaited: Vec<SampleId>,
    pub fillers: Fillers,
    pub misses: Misses,
    /// How many samples to fetch when a discarded one is read. Padding wants only that one, so it starts small.
    samples_again: usize,
}

/// Changes whenever the stream brings anything.
#[derive(Clone, Copy, Default)]
struct StreamProgress {
    plans: u64,
    awaited: u32,
    /// The samples held of the round that is arriving.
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
        } else {
            self.misses.forgive_one();
        }
        self.progress = is;
        let has_fillers = self.fillers.first_if_among(slice.samples.len()).is_some();
        let keeps_room = has_fillers && !has_left && self.waiting_since.is_none();
        cache.policy.leave_room_for_fillers(if keeps_room { 2 * AHEAD_BYTES } else { 0 });
        if self.pinned_for.replace((cache.policy.plans, has_left)) != self.pinned_for {
            if has_left {
                return cache.policy.unpin_all();
            }
            let positions = (discards.first_heard()..slice.begun)
                .chain(slice.early.iter().copied())
                .chain(self.fillers.fetched());
            cache.policy.pin_only(
                positions.filter(|&it| !discards.contains(it)).map(|it| slice.samples[it]).collect(),
            );
        }
    }

    pub fn forget_the_slice(&mut self) {
        (self.fillers, self.misses, self.samples_again) = Default::default();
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
        mark!(
            "a read of the next round waits while a heavy leg goes by",
            begun == begun_then && self.passing_records > round_samples.max(LEAST_PASSING_RECORDS)
        );
        begun > begun_then
            && self.now >= since + LEAST_WAIT_FAR_AHEAD
            && self.passing_records > round_samples.max(LEAST_PASSING_RECORDS)
    }

    /// What to do about a read.
    pub fn admit(
        &mut self,
        position: usize,
        slice: ArrivingSlice,
        discards: &mut Discards,
        cache: &mut SampleCache,
    ) -> Admission {
        let Some(&sample) = slice.samples.get(position).filter(|&&it| !cache.plan().holds(it)) else {
            return Admission::Answer;
        };
        if cache.plan().is_pinned(sample) {
            return self.make_room_for(position, slice, discards, cache);
        }
        mark!(
            "a read is of a later leg of the round that is arriving",
            position < slice.begun && slice.is_of_a_later_leg(position, discards, cache.plan())
        );
        let is_to_come = position >= slice.begun
            || cache.plan().is_on_its_way(sample)
            || slice.is_of_a_later_leg(position, discards, cache.plan());
        if is_to_come && self.fillers.first_if_among(position).is_none() && !self.misses.may_be_random() {
            cache.policy.unpin_by(DiskPlan::unpin_discards);
            let since = *self.waiting_since.get_or_insert(self.now);
            let is_far_ahead = self.is_far_ahead(position, slice.begun, cache.plan().slice_progress().1);
            mark!("a read that is several rounds ahead is fetched", is_far_ahead);
            if !is_far_ahead && self.now < (self.progressed_at + STANDS_STILL_AFTER).max(since + LEAST_WAIT) {
                return Admission::Wait;
            }
            self.fetches_ahead = true;
        }
        self.fetch_from(position, is_to_come, slice, discards, cache);
        self.progress = StreamProgress::of(cache);
        self.make_room_for(position, slice, discards, cache)
    }

    /// Sends for this sample, and for some that will be read next.
    fn fetch_from(
        &mut self,
        position: usize,
        is_to_come: bool,
        slice: ArrivingSlice,
        discards: &mut Discards,
        cache: &mut SampleCache,
    ) {
        let (first_filler, is_again) = (self.fillers.first_if_among(position), discards.contains(position));
        let mut most = 1 + cache.plan().slice_progress().1 as usize / AHEAD_ROUND_DIVISOR;
        if is_again {
            discards.come_back_to(position);
            self.samples_again = (2 * self.samples_again).clamp(1, slice.samples.len());
            most = self.samples_again;
        }
        let end = if is_to_come { slice.samples.len() } else { slice.begun };
        let in_reading_order: &mut dyn Iterator<Item = usize> = match first_filler {
            Some(first) => &mut (first..=position).rev(),
            None => &mut (position..end),
        };
        let is_unread =
            |&it: &usize| !discards.contains(it) || (is_again && discards.is_of_an_earlier_pass(it));
        let may_come_in_time = is_to_come && first_filler.is_none();
        // What follows a random read is not read soon, and must leave room for those that are.
        let left_bytes = if self.misses.may_be_random() { cache.plan().limit() / 2 } else { 0 };
        let claimed_bytes =
            if may_come_in_time || left_bytes > 0 { 0 } else { cache.plan().limit() / AHEAD_DISK_DIVISOR };
        let (mut bytes, mut pinned) = (0, Vec::new());
        for ahead in in_reading_order.take(most).filter(is_unread) {
            let (next, plan) = (slice.samples[ahead], cache.plan());
            if !is_to_come && slice.is_of_a_later_leg(ahead, discards, plan) {
                continue;
            }
            let size = cache.sizes().bounds(next).1;
            bytes += size;
            let has_room = bytes <= claimed_bytes || (!is_again && plan.has_room_to_pin(size + left_bytes));
            if ahead != position && (bytes > AHEAD_BYTES || !has_room) {
                break;
            }
            if is_to_come && !plan.holds(next) {
                cache.policy.stop_awaiting(next);
            }
            cache.policy.pin(next);
            pinned.push(ahead);
        }
        if first_filler.is_some() {
            let just_pinned = BTreeSet::from_iter(pinned.iter().map(|&it| slice.samples[it]));
            let old = self
                .fillers
                .note_fetch(&pinned, 4 * most, |it| !discards.contains(it))
                .into_iter()
                .filter(|&it| it >= slice.begun);
            old.map(|it| slice.samples[it])
                .filter(|it| !just_pinned.contains(it))
                .for_each(|it| cache.policy.unpin(it));
        } else if let Some(&end) = pinned.last().filter(|_| !is_again) {
            self.misses.note(position, end, slice.samples.len());
        }
    }

    /// Lets go of the samples that will be read last, until all that is pinned fits. They are fetched in their turn.
    fn make_room_for(
        &mut self,
        position: usize,
        slice: ArrivingSlice,
        discards: &Discards,
        cache: &mut SampleCache,
    ) -> Admission {
        let sample = slice.samples[position];
        let never_discards = !discards.has_heard_any() && cache.plan().holds(slice.samples[0]);
        if never_discards && !cache.plan().has_room_to_pin(0) {
            self.cramped_reads.insert(position);
        }
        if never_discards && self.cramped_reads.len() > FIRST_BATCH_SAMPLES {
            cache.policy.unpin(sample);
            return Admission::NoRoom;
        }
        let end = slice.samples.len();
        let (in_turn, fillers) = slice.samples.split_at(self.fillers.first_if_among(end).unwrap_or(end));
        let others = in_turn.iter().rev().chain(fillers).filter(|&&it| it != sample);
        self.unpin_until_all_fits(others, cache);
        Admission::Answer
    }

    /// See [`DiskPlan::unpin_until_all_fits`]. A sample that a read waits for stays. Otherwise two reads whose samples do
    /// not fit together could each push out the other's before it is durable, for ever.
    pub fn unpin_until_all_fits<'a>(
        &self,
        last_first: impl Iterator<Item = &'a SampleId>,
        cache: &mut SampleCache,
    ) {
        mark!(
            "several reads wait on a disk that has no room for all their samples",
            self.awaited.len() > 1 && !cache.plan().has_room_to_pin(0)
        );
        let unawaited = last_first.copied().filter(|it| !self.awaited.contains(it));
        cache.policy.unpin_by(|plan| plan.unpin_until_all_fits(unawaited));
    }
}

impl StreamProgress {
    fn of(cache: &SampleCache) -> Self {
        Self {
            plans: cache.policy.plans,
            awaited: cache.plan().awaited_records(),
            held: cache.plan().slice_progress().0,
        }
    }
}

#[cfg(test)]
mod tests {
    use reshuffle_plan::{Budget, Share, SizeProfile};
    use reshuffle_store::MemoryDisk;

    use super::*;
    use crate::cache::tests::{Rig, layout};

    #[test]
    fn a_read_of_a_later_round_is_fetched_once_a_rounds_worth_has_passed_it() {
        let (mut rig, samples) =
            (Rig::new(MemoryDisk::new(), 80, 100), Vec::from_iter((0..80).map(SampleId)));
        let (mut rounds, mut discards) = (Rounds::default(), Discards::restored(Default::default()));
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
            let waits = matches!(rounds.admit(70, slice, &mut discards, &mut rig.cache), Admission::Wait);
            assert_eq!(waits, arrival < 20);
        }
    }

    #[test]
    fn a_read_of_the_next_round_waits_however_much_passes_it() {
        let (mut rig, samples) = (Rig::new(MemoryDisk::new(), 2, 100), [0, 1].map(SampleId));
        let mut rounds = Rounds { first_read: Some(1), passing_records: 1000, ..Rounds::default() };
        let slice = ArrivingSlice { samples: &samples, begun: 1, early: &[], open_round_start: None };
        let admission = rounds.admit(1, slice, &mut Discards::restored(Default::default()), &mut rig.cache);
        assert!(matches!(admission, Admission::Wait));
    }

    /// A disk for 160 samples, which is full of positions 200 to 359 of 1000. Trainers have discarded those before.
    fn full_disk(samples: &[SampleId]) -> (Rig, Discards) {
        let mut rig = Rig::new(MemoryDisk::new(), 1000, 100);
        rig.follow(Share { has_rounds: true, ..layout((280..360).map(|sample| (sample, 0))) }, 16_000, &[]);
        rig.settle();
        for sample in 200..360 {
            rig.cache.policy.pin(SampleId(sample));
            rig.deliver(sample, 0);
        }
        let mut discards = Discards::default();
        discards.follow(Default::default(), samples, Default::default());
        discards.queue(&Vec::from_iter(0..200), samples.len());
        discards.apply_queued(samples, &mut rig.cache);
        (rig, discards)
    }

    #[test]
    fn discarded_samples_that_are_read_again_come_in_runs() {
        let samples = Vec::from_iter((0..1000).map(SampleId));
        let slice = ArrivingSlice { samples: &samples, begun: 360, early: &[], open_round_start: None };
        let ((mut rig, mut discards), mut rounds) = (full_disk(&samples), Rounds::default());
        let misses = Vec::from_iter((100..130).filter(|&position| {
            let is_miss = !rig.cache.plan().is_pinned(samples[position]);
            rounds.admit(position, slice, &mut discards, &mut rig.cache);
            is_miss
        }));
        assert_eq!(misses, [100, 101, 103, 107, 115, 125]);
    }

    #[test]
    fn fillers_are_fetched_at_once_and_backwards() {
        let samples = Vec::from_iter((0..1000).map(SampleId));
        let slice = ArrivingSlice { samples: &samples, begun: 360, early: &[], open_round_start: None };
        let ((mut rig, mut discards), mut rounds) = (full_disk(&samples), Rounds::default());
        rounds.fillers.begin_at(900);
        assert!(matches!(rounds.admit(999, slice, &mut discards, &mut rig.cache), Admission::Answer));
        assert_eq!(rig.cache.plan().pinned(), [&samples[200..350], &samples[990..]].concat());
    }

    #[test]
    fn unread_fillers_outlast_the_next_few_fetches() {
        let samples = Vec::from_iter((0..1000).map(SampleId));
        let slice = ArrivingSlice { samples: &samples, begun: 360, early: &[], open_round_start: None };
        let ((mut rig, mut discards), mut rounds) = (full_disk(&samples), Rounds::default());
        rounds.fillers.begin_at(900);
        let is_kept = [999, 989, 979, 969, 959, 949].map(|position| {
            rounds.admit(position, slice, &mut discards, &mut rig.cache);
            rig.cache.plan().is_pinned(samples[990])
        });
        assert_eq!(is_kept, [true, true, true, true, true, false]);
    }

    #[test]
    fn the_coming_round_leaves_room_for_fillers() {
        let samples = Vec::from_iter((0..1000).map(SampleId));
        let slice = ArrivingSlice { samples: &samples, begun: 80, early: &[], open_round_start: None };
        let (mut rig, mut rounds) = (Rig::new(MemoryDisk::new(), 1000, 100), Rounds::default());
        rig.follow(Share { has_rounds: true, ..layout((0..80).map(|sample| (sample, 0))) }, 16_000, &[]);
        rig.settle();
        rounds.fillers.begin_at(900);
        for has_left in [false, true] {
            rounds.follow(ms(0), slice, has_left, &Discards::default(), &mut rig.cache);
            assert!(rig.cache.plan().has_room_to_spare(12_000));
            assert_eq!(rig.cache.plan().has_room_to_spare(12_100), has_left);
        }
    }

    #[test]
    fn a_read_gets_room_on_a_file_system_that_is_smaller_than_the_budget() {
        let samples = Vec::from_iter((0..1000).map(SampleId));
        let (sizes, held) = (SizeProfile::of(1000, |_| 100), (0..10_u64).map(|it| (it.into(), 100)));
        let (share, pinned) = (Share { has_rounds: true, ..Share::NONE }, (0..11).map(SampleId));
        let mut plan = DiskPlan::new(share, &sizes, Budget::Fixed(16_000), held, pinned, 0);
        plan.pin(samples[10]);
        plan.set_capacity(1000);
        plan.unpin_until_all_fits(samples.iter().rev().copied());
        assert!(plan.make_room(samples[10], 100).is_some());
    }

    #[test]
    fn reads_whose_samples_do_not_fit_together_take_turns() {
        let mut rig = Rig::new(MemoryDisk::new(), 3, 100);
        rig.follow(Share { has_rounds: true, ..Share::NONE }, 100, &[]);
        rig.settle();
        let slice =
            ArrivingSlice { samples: &[0, 1, 2].map(SampleId), begun: 3, early: &[], open_round_start: None };
        let (mut rounds, mut discards) = (Rounds::default(), Discards::restored(Default::default()));
        let mut wait_for = |positions: &[usize], rig: &mut Rig| {
            rounds.awaited = positions.iter().map(|&it| slice.samples[it]).collect();
            for &position in positions {
                rounds.admit(position, slice, &mut discards, &mut rig.cache);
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
