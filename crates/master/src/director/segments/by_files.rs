//! Handing out the segments of a stream in file order.
//!
//! A sender gets those that it has on its disk or in memory first, and then those of the shards that are dealt to it. With none of them
//! left it takes others', from the end. But what another sender has at hand would have to be read from the store again,
//! so it is left to that sender unless that is gone or slow.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

use reshuffle_marks::mark;
use reshuffle_node::{LinkId, Time, machine::ms};
use reshuffle_plan::SEGMENTS;
use reshuffle_wire::{
    control::SenderReport,
    file_order::{FIRST_READS_TAKE, FileOrderOffer, RANGE_BYTES, SegmentSet},
};

use super::{CHUNKS_A_SENDER, Chunk, SegmentScheduler};
use crate::director::stopwatch::Stopwatch;

/// A holder that is starting, or starting again, is given so long to say what it has on its disk.
const WAIT_FOR_A_HOLDER: Duration = ms(3000);
/// A sender's speed is taken over so much time in which it had work.
const MEASURE_FOR: Duration = ms(2000);
/// A sender loses its work to an idle one that was so many times as fast. What it has read ahead is then read
/// again, so it is first given one more measurement in which to finish.
const TIMES_AS_FAST: f64 = 4.0;
/// Fewer bytes from a store tell more of its latency than of a sender's port.
const LEAST_TIMED_BYTES: u64 = RANGE_BYTES / 4;

#[derive(Default)]
pub struct ByFiles {
    speeds: BTreeMap<LinkId, Speed>,
    /// The bytes a second at which the store has served each sender, in this stream or before it.
    store_paces: BTreeMap<LinkId, f64>,
    measured_at: Option<Time>,
    /// These get no more work while another sender can do it.
    slow: BTreeSet<LinkId>,
    /// Runs while fewer senders can send than share the corpus.
    short_of_holders: Stopwatch,
    /// Whether senders had read ahead before this stream began, and some have yet to say what. Absent until one offers.
    lacks_offers_of_memory: Option<bool>,
    /// Runs while a sender has nothing to do.
    one_is_idle: Stopwatch,
    /// Runs from the beginning of an early start.
    first_reads: Stopwatch,
}

#[derive(Default)]
struct Speed {
    busy_for: Duration,
    bytes: u64,
    /// Ranges that share a port all end together, so a sender may read for long before it has anything to send.
    store_bytes: u64,
    /// And it may then queue them all at once, and send for long.
    delivered_bytes: u64,
    /// Over the last whole measurement.
    bytes_per_s: Option<f64>,
}

impl Speed {
    fn so_far(&self) -> f64 {
        self.over(self.busy_for)
    }

    fn over(&self, time: Duration) -> f64 {
        self.bytes.max(self.store_bytes).max(self.delivered_bytes) as f64
            / time.as_secs_f64().max(f64::MIN_POSITIVE)
    }
}

impl ByFiles {
    pub fn count_bytes(&mut self, sender: LinkId, bytes: u64) {
        self.speeds.entry(sender).and_modify(|speed| speed.bytes = speed.bytes.saturating_add(bytes));
    }
}

impl SegmentScheduler {
    pub fn by_files(stream_bytes: u64) -> Self {
        let chunk_segments = (RANGE_BYTES * u64::from(SEGMENTS)).div_ceil(stream_bytes.max(1));
        Self::with(chunk_segments.min(SEGMENTS.into()) as u32, CHUNKS_A_SENDER)
            .keeping_in_hand(CHUNKS_A_SENDER * RANGE_BYTES, stream_bytes)
    }

    /// `last` is that sender's report before this one.
    pub fn note_store_reads(&mut self, sender: LinkId, last: &SenderReport, report: &SenderReport) {
        let (ByFiles { speeds, store_paces, .. }, bytes) = (&mut self.by_files, report.store.bytes);
        if let Some(speed) = speeds.get_mut(&sender) {
            speed.store_bytes = speed.store_bytes.saturating_add(bytes.saturating_sub(last.store.bytes));
            let delivered = report.delivered_bytes.saturating_sub(last.delivered_bytes);
            speed.delivered_bytes = speed.delivered_bytes.saturating_add(delivered);
        }
        if bytes >= LEAST_TIMED_BYTES {
            store_paces.insert(sender, bytes as f64 * 1e3 / report.store_busy_ms.max(1) as f64);
        }
    }

    /// Whether the ports are still left to the first reads of an early start.
    pub fn yields_to_first_reads(&mut self, now: Time) -> bool {
        self.by_files.first_reads.run_while(now, true);
        !self.by_files.first_reads.has_run_for(now, FIRST_READS_TAKE)
    }

    /// `offers` are those of all senders that can send, of which only the `ready` ones can be given work now.
    pub fn hand_out_by_files(
        &mut self,
        now: Time,
        offers: &BTreeMap<LinkId, &FileOrderOffer>,
        ready: &[LinkId],
        segment_limit: u32,
    ) -> Vec<(LinkId, Range<u32>)> {
        self.measure_speeds(now);
        self.fresh.extend(self.returned.drain(..).flatten());
        let all_are_slow = offers.keys().all(|sender| self.by_files.slow.contains(sender));
        let mut offers = offers.clone();
        let is_short = offers.values().any(|it| it.holders as usize > offers.len());
        self.by_files.short_of_holders.run_while(now, is_short);
        let awaits_a_holder = is_short && !self.by_files.short_of_holders.has_run_for(now, WAIT_FOR_A_HOLDER);
        // A sender that has yet to find a new master may have any segment in memory, even another's own.
        let is_resumed =
            || offers.values().map(|it| !it.in_memory.is_empty()).reduce(|one, other| one || other);
        let lacks_offers = self.by_files.lacks_offers_of_memory.or_else(is_resumed);
        self.by_files.lacks_offers_of_memory =
            lacks_offers.map(|it| it && (awaits_a_holder || offers.is_empty()));
        offers.retain(|sender, _| all_are_slow || !self.by_files.slow.contains(sender));
        let (mut copied, mut copied_twice) = (SegmentSet::default(), SegmentSet::default());
        for offer in offers.values() {
            (copied, copied_twice) = (copied | offer.at_hand(), copied_twice | (copied & offer.at_hand()));
        }

        let ready = Vec::from_iter(ready.iter().copied().filter(|sender| offers.contains_key(sender)));
        let mut fresh = SegmentSet::from_iter(self.fresh.range(..segment_limit).copied());
        let (mut with_room, mut handed) = (ready.clone(), Vec::new());
        while !fresh.is_empty()
            && let Some(&sender) = with_room.iter().min_by_key(|&&sender| self.load(sender))
        {
            let (own, copies, load) = (&offers[&sender].own, &offers[&sender].at_hand(), self.load(sender));
            let own = SegmentSet::from_iter(own.start..own.end.min(SEGMENTS));
            let unclaimed = match self.by_files.lacks_offers_of_memory {
                Some(true) => SegmentSet::default(),
                _ if awaits_a_holder => own,
                _ => fresh,
            };
            let open = fresh & (*copies | (!copied & unclaimed));
            let chunk = match self.first_run(fresh & *copies & !copied_twice) {
                // No other sender will be given these, so there is no share of the rest to keep to.
                Some(chunk) => Some(chunk).filter(|_| load < self.chunks_a_sender),
                None if load >= self.quotas(&ready)(sender) => None,
                None => self.first_run(open & own).or_else(|| self.last_run(open)),
            };
            let Some(segments) = chunk else {
                with_room.retain(|&other| other != sender);
                continue;
            };
            mark!("a sender takes segments of another's shards", !own.contains(segments.start));
            fresh = fresh & !SegmentSet::from_iter(segments.clone());
            segments.clone().for_each(|segment| _ = self.fresh.remove(&segment));
            self.out
                .entry(sender)
                .or_default()
                .push(Chunk { segments: segments.clone(), ..Chunk::default() });
            handed.push((sender, segments));
        }
        handed
    }

    /// The senders whose work an idle one of those that are `ready` would do much sooner. They are given no more.
    pub fn find_slow_senders(&mut self, now: Time, ready: &[LinkId]) -> Vec<LinkId> {
        let is_idle = |sender: &&LinkId| !self.has_work_for(**sender) && !self.by_files.slow.contains(sender);
        let idle = Vec::from_iter(ready.iter().filter(is_idle));
        self.by_files.one_is_idle.run_while(now, !idle.is_empty());
        if !self.by_files.one_is_idle.has_run_for(now, MEASURE_FOR) {
            return Vec::new();
        }
        let speeds = &self.by_files.speeds;
        // However fast it has sent what it had at hand, it would have to read another's work from the store.
        let speed_of = |sender| {
            let sending = speeds.get(sender).map(|it: &Speed| it.bytes_per_s.unwrap_or(it.so_far()))?;
            Some(self.by_files.store_paces.get(sender).map_or(sending, |reading| sending.min(*reading)))
        };
        let best = idle.into_iter().filter_map(speed_of).fold(0.0, f64::max);
        let is_slow = |(sender, speed): &(&LinkId, &Speed)| {
            let lately = speed.bytes_per_s.map(|it| it.max(speed.over(MEASURE_FOR)));
            self.has_work_for(**sender) && lately.is_some_and(|it| it * TIMES_AS_FAST < best)
        };
        let found = Vec::from_iter(speeds.iter().filter(is_slow).map(|(&sender, _)| sender));
        mark!("a slow sender loses its part of a stream in file order", !found.is_empty());
        self.by_files.slow.extend(&found);
        found
    }

    fn measure_speeds(&mut self, now: Time) {
        let elapsed = now.saturating_sub(self.by_files.measured_at.replace(now).unwrap_or(now));
        // A sender that scans the manifest is not slow, and any other would have to scan it too.
        let is_sending = |sender: &LinkId| self.has_work_for(*sender) && !self.planning.contains(sender);
        for sender in Vec::from_iter(self.senders().filter(is_sending)) {
            let speed = self.by_files.speeds.entry(sender).or_default();
            speed.busy_for += elapsed;
            if speed.busy_for >= MEASURE_FOR {
                *speed = Speed { bytes_per_s: Some(speed.so_far()), ..Speed::default() };
            }
        }
    }

    fn first_run(&self, among: SegmentSet) -> Option<Range<u32>> {
        let first = among.iter().next()?;
        let length = (first..first + self.chunk_segments).take_while(|&it| among.contains(it)).count();
        Some(first..first + length as u32)
    }

    fn last_run(&self, among: SegmentSet) -> Option<Range<u32>> {
        let end = among.iter().next_back()? + 1;
        let run = (0..end).rev().take(self.chunk_segments as usize).take_while(|&it| among.contains(it));
        Some(end - run.count() as u32..end)
    }
}

#[cfg(test)]
mod tests {
    use reshuffle_wire::{file_order::LineUpId, status::StoreTraffic};

    use super::*;

    /// Two senders each finish a chunk every so many tenths of a second. Returns the tenths that the stream takes, and
    /// the segments that each has sent.
    fn run(own: [Range<u32>; 2], has_copies: bool, tenths_a_chunk: [u64; 2]) -> (u64, [usize; 2]) {
        let offer = |own: Range<u32>| FileOrderOffer {
            line_up: LineUpId(1),
            holders: 2,
            copies: own.clone().filter(|_| has_copies).collect(),
            in_memory: SegmentSet::default(),
            lacks_copies: !has_copies,
            own,
        };
        let (senders, offers) = ([LinkId(0), LinkId(1)], own.map(offer));
        let (mut scheduler, mut sent) = (SegmentScheduler::by_files(128 * RANGE_BYTES), [0; 2]);
        for tenths in 1.. {
            let now = ms(100 * tenths);
            scheduler.hand_out_by_files(now, &senders.into_iter().zip(&offers).collect(), &senders, SEGMENTS);
            scheduler.find_slow_senders(now, &senders).into_iter().for_each(|it| scheduler.take_back(it));
            for (at, sender) in senders.into_iter().enumerate() {
                let chunk = scheduler.out.get(&sender).and_then(|it| Some(it.first()?.segments.clone()));
                if let Some(segments) = chunk.filter(|_| tenths % tenths_a_chunk[at] == 0) {
                    sent[at] += segments.len();
                    scheduler.count_bytes(sender, RANGE_BYTES);
                    scheduler.sent(sender, segments);
                }
            }
            if scheduler.is_over() {
                return (tenths, sent);
            }
        }
        unreachable!()
    }

    #[test]
    fn unequal_shares_are_evened_out_unless_the_store_would_be_read_again() {
        assert_eq!(run([0..960, 960..1024], false, [1, 1]), (64, [512, 512]));
        assert_eq!(run([0..960, 960..1024], true, [2, 1]), (240, [960, 64]));
    }

    /// The second sender has read ahead in the first one's part, and finds the new master so many tenths of a second late.
    #[test]
    fn a_new_master_leaves_what_a_sender_has_in_memory_to_it_unless_that_stays_away() {
        let offer = |own, in_memory: u32| FileOrderOffer {
            line_up: LineUpId(1),
            holders: 2,
            own,
            copies: SegmentSet::default(),
            in_memory: [in_memory].into_iter().collect(),
            lacks_copies: true,
        };
        let offers = [(LinkId(0), offer(0..1000, 0)), (LinkId(1), offer(1000..1024, 10))];
        for (late, sent_by) in [(0, 1), (20, 1), (1000, 0)] {
            let (mut scheduler, mut handed) = (SegmentScheduler::by_files(128 * RANGE_BYTES), Vec::new());
            for tenths in 0..200 {
                let present = &offers[..1 + usize::from(tenths >= late)];
                let offers = BTreeMap::from_iter(present.iter().map(|(sender, offer)| (*sender, offer)));
                let ready = Vec::from_iter(offers.keys().copied());
                for (sender, segments) in
                    scheduler.hand_out_by_files(ms(100 * tenths), &offers, &ready, SEGMENTS)
                {
                    scheduler.sent(sender, segments.clone());
                    handed.push((sender, segments));
                }
            }
            handed.retain(|(_, segments)| segments.contains(&10));
            assert!(scheduler.is_over() && handed.len() == 1 && handed[0].0 == LinkId(sent_by), "{handed:?}");
        }
    }

    /// The first sender has its part on its disk, and sends that at once. The second reads, and sends nothing for 10 s.
    /// Returns whether that is taken for slow, if the store serves the two so many bytes a second. Or else the second only
    /// `delivers` so many, of what it has queued.
    fn is_a_reader_slow(paces: [u64; 2], delivers: u64) -> bool {
        let offer = |own: Range<u32>| FileOrderOffer {
            line_up: LineUpId(1),
            holders: 2,
            copies: own.clone().collect(),
            in_memory: SegmentSet::default(),
            lacks_copies: false,
            own,
        };
        let report = |pace: u64, tenths: u64| SenderReport {
            store: StoreTraffic { bytes: pace * tenths / 10, requests: 1 },
            store_busy_ms: 100 * tenths,
            delivered_bytes: delivers * tenths / 10,
            ..Default::default()
        };
        let (senders, offers) = ([LinkId(0), LinkId(1)], [0..24, 24..1024].map(offer));
        let mut scheduler = SegmentScheduler::by_files(128 * RANGE_BYTES);
        (1..100).any(|tenths| {
            let (now, offers) = (ms(100 * tenths), senders.into_iter().zip(&offers).collect());
            scheduler.hand_out_by_files(now, &offers, &senders, SEGMENTS);
            if let Some(segments) = scheduler.out[&senders[0]].first().map(|it| it.segments.clone()) {
                scheduler.count_bytes(senders[0], RANGE_BYTES);
                scheduler.sent(senders[0], segments);
            }
            scheduler.note_store_reads(senders[0], &report(paces[0], 50), &report(paces[0], 50));
            scheduler.note_store_reads(senders[1], &report(paces[1], tenths - 1), &report(paces[1], tenths));
            scheduler.find_slow_senders(now, &senders) == [senders[1]]
        })
    }

    #[test]
    fn a_sender_that_reads_is_slow_only_if_the_store_serves_another_much_faster() {
        assert_eq!(
            [[5_000_000, 5_000_000], [5_000_000, 500_000]].map(|it| is_a_reader_slow(it, 0)),
            [false, true]
        );
    }

    #[test]
    fn a_sender_that_drains_its_queues_is_slow_only_if_its_port_is() {
        assert_eq!([5_000_000, 500_000].map(|it| is_a_reader_slow([5_000_000, 0], it)), [false, true]);
    }

    #[test]
    fn a_sender_that_is_twenty_times_slower_is_not_waited_for() {
        for has_copies in [false, true] {
            let (tenths, _) = run([0..512, 512..1024], has_copies, [1, 20]);
            assert!(tenths <= 150, "{tenths}");
        }
    }
}
