//! Handing a stream's segments to senders, a few at a time, so that a fast sender takes more and a dead
//! one's are soon taken by the others.

mod by_files;
mod tail;

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use reshuffle_node::LinkId;
use reshuffle_plan::SEGMENTS;
use reshuffle_wire::block::MAX_PAYLOAD_BYTES;

use self::{by_files::ByFiles, tail::Tail};

const CHUNK_BYTES: u64 = 1 << 20;
const MAX_CHUNK_SEGMENTS: u64 = 64;
const CHUNKS_A_SENDER: u64 = 24;
/// With fewer, a sender would stand idle between them.
const LEAST_CHUNKS_A_SENDER: u64 = 2;
/// A sender's speed is unknown at first, and changes. So of its share of what is unsent it has only one such part in
/// hand, or else so many bytes. It must be that many times slower than was thought before it ends after the others.
const SHARE_PARTS: usize = 8;
const LEAST_IN_HAND_BYTES: u64 = 64 << 20;

pub struct SegmentScheduler {
    chunk_segments: u32,
    chunks_a_sender: usize,
    /// How many of those a sender may have even if they are all of its share.
    least_in_hand: usize,
    /// The segments that no sender has been given. They go from `next` on, and then round from the start.
    fresh: BTreeSet<u32>,
    next: u32,
    returned: Vec<Range<u32>>,
    out: BTreeMap<LinkId, Vec<Chunk>>,
    sent: BTreeSet<u32>,
    /// Chunks that each sender has finished, which stands for its speed.
    finished: BTreeMap<LinkId, u32>,
    /// In reading order: the senders whose last chunk went at under half of the others' speed. Each would keep
    /// all trainers waiting, so they are given the segments that will be read last.
    slow: Option<BTreeSet<LinkId>>,
    /// The first segments of the chunks that were late when they were taken back.
    retried: BTreeSet<u32>,
    /// The senders that have long waited for a plan, and read nothing meanwhile.
    planning: BTreeSet<LinkId>,
    /// What is kept besides for a stream in file order.
    by_files: ByFiles,
    /// And for one in any other.
    tail: Tail,
}

#[derive(Default)]
struct Chunk {
    segments: Range<u32>,
    /// How many chunks the other senders have finished since it was handed out.
    overtaken: usize,
    /// What its own sender has sent since then, and the others together.
    own_bytes: u64,
    others_bytes: u64,
    silence: Silence,
}

/// What has happened since a chunk's sender last reported more bytes.
#[derive(Default)]
struct Silence {
    /// How many those were. They may still be crossing the link.
    last_own_bytes: u64,
    others_bytes: u64,
    overtaken: usize,
}

impl SegmentScheduler {
    /// `stream_bytes` need only be a rough guess. A chunk stays in hand until it has crossed, and a sender may have so many
    /// `blocks` waiting at relays. Only what it has beyond those can be read ahead.
    pub fn new(stream_bytes: u64, blocks: usize) -> Self {
        let least_bytes = LEAST_IN_HAND_BYTES + blocks as u64 * MAX_PAYLOAD_BYTES;
        Self::with(segments_in(CHUNK_BYTES, stream_bytes), CHUNKS_A_SENDER)
            .keeping_in_hand(least_bytes, stream_bytes)
    }

    fn keeping_in_hand(self, least_bytes: u64, stream_bytes: u64) -> Self {
        let chunk_bytes = stream_bytes / u64::from(SEGMENTS) * u64::from(self.chunk_segments);
        let chunks = least_bytes.div_ceil(chunk_bytes.max(1)).clamp(LEAST_CHUNKS_A_SENDER, CHUNKS_A_SENDER);
        Self { least_in_hand: chunks as usize, ..self }
    }

    /// For a stream in reading order, of which a sender should have only about `in_hand_bytes` at once.
    pub fn in_reading_order(stream_bytes: u64, samples: u32, in_hand_bytes: u64) -> Self {
        // A short epoch leaves most segments empty, and a chunk should not be.
        let chunk_segments = segments_in(CHUNK_BYTES.min(in_hand_bytes / CHUNKS_A_SENDER), stream_bytes)
            .max(SEGMENTS.div_ceil(samples.max(1)));
        let chunks = in_hand_bytes / (stream_bytes / u64::from(SEGMENTS / chunk_segments)).max(1);
        Self {
            slow: Some(BTreeSet::new()),
            ..Self::with(chunk_segments, chunks.clamp(LEAST_CHUNKS_A_SENDER, CHUNKS_A_SENDER))
        }
    }

    fn with(chunk_segments: u32, chunks_a_sender: u64) -> Self {
        let (chunks_a_sender, fresh) = (chunks_a_sender as usize, (0..SEGMENTS).collect());
        let (next, returned, out, sent, finished, slow, retried, planning) = Default::default();
        Self {
            chunk_segments,
            chunks_a_sender,
            least_in_hand: chunks_a_sender,
            fresh,
            next,
            returned,
            out,
            sent,
            finished,
            slow,
            retried,
            planning,
            by_files: ByFiles::default(),
            tail: Tail::default(),
        }
    }

    /// Moves on, or back, to the first of these segments that no sender has been given.
    pub fn go_on_from(&mut self, awaited: impl IntoIterator<Item = u32>) {
        self.next = awaited.into_iter().filter(|it| self.fresh.contains(it)).min().unwrap_or(self.next);
    }

    pub fn hand_out(&mut self, senders: &[LinkId], segment_limit: u32) -> Vec<(LinkId, Range<u32>)> {
        let mut handed = Vec::new();
        loop {
            let quotas = self.quotas(senders);
            let with_room = senders.iter().filter(|&&sender| self.load(sender) < quotas(sender));
            let Some(&sender) = with_room.min_by_key(|&&sender| self.load(sender)) else { break };
            drop(quotas);
            let is_slow = (self.slow.as_ref())
                .is_some_and(|slow| slow.contains(&sender) && senders.iter().any(|it| !slow.contains(it)));
            let chunk = is_slow.then(|| self.last_fresh_chunk(segment_limit)).flatten();
            let chunk = chunk.or_else(|| self.returned.pop()).or_else(|| self.fresh_chunk(segment_limit));
            let Some(chunk) = chunk else { break };
            self.out.entry(sender).or_default().push(Chunk { segments: chunk.clone(), ..Chunk::default() });
            handed.push((sender, chunk));
        }
        handed
    }

    /// Hands out the chunks that were taken back while reads waited for them. They have waited longest, so they do not
    /// also wait for a sender to have room.
    pub fn hand_out_overdue(&mut self, senders: &[LinkId], awaited: &[u32]) -> Vec<(LinkId, Range<u32>)> {
        let mut handed = Vec::new();
        let is_awaited = |chunk: &Range<u32>| awaited.iter().any(|it| chunk.contains(it));
        while let Some(at) = self.returned.iter().rposition(is_awaited) {
            let is_slow = |sender| self.slow.as_ref().is_some_and(|slow| slow.contains(&sender));
            let fitness = |&&sender: &&LinkId| (is_slow(sender), self.out.get(&sender).map_or(0, Vec::len));
            let Some(&sender) = senders.iter().min_by_key(fitness) else { break };
            let segments = self.returned.remove(at);
            self.out
                .entry(sender)
                .or_default()
                .push(Chunk { segments: segments.clone(), ..Chunk::default() });
            handed.push((sender, segments));
        }
        handed
    }

    /// Hands a fresh chunk that a read waits for to each sender that has no such chunk, even if it has no room. The next
    /// sender with room may be busy with another read's.
    pub fn hand_out_awaited(
        &mut self,
        senders: &[LinkId],
        awaited: &[u32],
        segment_limit: u32,
    ) -> Vec<(LinkId, Range<u32>)> {
        let Some(slow) = self.slow.as_ref().filter(|_| senders.len() > 1) else { return Vec::new() };
        let busy = self.holders_of(awaited);
        let free =
            Vec::from_iter(senders.iter().copied().filter(|it| !slow.contains(it) && !busy.contains(it)));
        let mut handed = Vec::new();
        for sender in free {
            let Some(&first) = awaited.iter().filter(|it| self.fresh.contains(it)).min() else { break };
            self.next = first;
            let Some(segments) = self.fresh_chunk(segment_limit) else { break };
            self.out
                .entry(sender)
                .or_default()
                .push(Chunk { segments: segments.clone(), ..Chunk::default() });
            handed.push((sender, segments));
        }
        handed
    }

    /// The chunks that each sender may have at once. Near the end that goes by its share, by its speed, of all that
    /// is unsent, so that a slow sender does not finish long after the rest.
    fn quotas(&self, senders: &[LinkId]) -> impl Fn(LinkId) -> usize {
        let speed = |sender| 1 + self.finished.get(&sender).map_or(0, |&chunks| chunks as usize);
        let speeds = senders.iter().copied().map(speed);
        let (all, best) = (speeds.clone().sum::<usize>(), speeds.max().unwrap_or(1));
        let in_hand = self.out.values().map(Vec::len).sum::<usize>();
        let unsent = in_hand + self.returned.len() + self.fresh.len().div_ceil(self.chunk_segments as usize);
        let are_chunks_long = self.least_in_hand < self.chunks_a_sender;
        move |sender| {
            let share = (unsent * speed(sender)).div_ceil(all);
            // It begins no long chunk that it would end after the best sender could, once that has sent its share.
            let in_time = speed(sender) * (unsent * best + all) / (all * best);
            let share = if are_chunks_long && in_hand > 0 { share.min(in_time) } else { share };
            share.min(self.least_in_hand.max(share.div_ceil(SHARE_PARTS))).min(self.chunks_a_sender)
        }
    }

    fn load(&self, sender: LinkId) -> usize {
        self.out.get(&sender).map_or(0, Vec::len)
    }

    fn fresh_chunk(&mut self, segment_limit: u32) -> Option<Range<u32>> {
        let first = *self.fresh.range(self.next..).next().or(self.fresh.first())?;
        let longest = first..(first + self.chunk_segments).min(segment_limit);
        self.next = first + longest.take_while(|segment| self.fresh.remove(segment)).count() as u32;
        (first < self.next).then_some(first..self.next)
    }

    fn last_fresh_chunk(&mut self, segment_limit: u32) -> Option<Range<u32>> {
        let last = *self.fresh.range(..self.next).next_back().or(self.fresh.last())?;
        let longest = (0..=last).rev().take(self.chunk_segments as usize);
        let first =
            longest.take_while(|segment| last < segment_limit && self.fresh.remove(segment)).last()?;
        Some(first..last + 1)
    }

    pub fn sent(&mut self, sender: LinkId, segments: Range<u32>) {
        let Some(chunks) = self.out.get_mut(&sender) else { return };
        let Some(chunk) = chunks.extract_if(.., |chunk| chunk.segments == segments).next() else { return };
        let was_late = self.is_late(&chunk);
        if let Some(slow) = &mut self.slow {
            if was_late {
                slow.insert(sender);
            // A chunk that nothing overtook may have been empty, and then says nothing.
            } else if chunk.overtaken > 0 {
                slow.remove(&sender);
            }
        }
        self.sent.extend(segments);
        *self.finished.entry(sender).or_default() += 1;
        for chunk in self.out.iter_mut().filter(|(peer, _)| **peer != sender).flat_map(|(_, chunks)| chunks) {
            chunk.overtaken += 1;
            chunk.silence.overtaken += 1;
        }
    }

    /// A sender has sent so many more bytes.
    pub fn count_bytes(&mut self, sender: LinkId, bytes: u64) {
        self.by_files.count_bytes(sender, bytes);
        for (&holder, chunks) in &mut self.out {
            for chunk in chunks {
                let count = if holder == sender { &mut chunk.own_bytes } else { &mut chunk.others_bytes };
                *count = count.saturating_add(bytes);
                if holder != sender {
                    chunk.silence.others_bytes = chunk.silence.others_bytes.saturating_add(bytes);
                } else if bytes > 0 {
                    chunk.silence = Silence { last_own_bytes: bytes, ..Silence::default() };
                }
            }
        }
    }

    /// At equal speeds, all that the other senders had in hand would overtake a chunk. Twice that is late, if its
    /// sender was also at most half as fast as they. Otherwise the chunk is only heavy, and no faster elsewhere.
    fn is_late(&self, chunk: &Chunk) -> bool {
        chunk.overtaken > 2 * self.chunks_a_sender * self.others() && self.is_slower(chunk, 2)
    }

    /// Whether its sender has sent nothing while the others got through all that they had in hand, however fast it was before.
    fn has_stopped(&self, Chunk { silence, .. }: &Chunk) -> bool {
        silence.overtaken > self.chunks_a_sender * self.others()
            && silence.last_own_bytes < silence.others_bytes / self.others() as u64
    }

    fn others(&self) -> usize {
        self.out.len().saturating_sub(1).max(1)
    }

    fn is_slower(&self, chunk: &Chunk, times: u64) -> bool {
        chunk.own_bytes <= chunk.others_bytes / (times * self.others() as u64)
    }

    /// Whether its sender has sent more since than a handful of the others' chunks weigh. To begin again would lose that.
    /// But it may have slowed to a crawl since.
    fn is_far_along(&self, chunk: &Chunk) -> bool {
        let mean_bytes = chunk.others_bytes / chunk.overtaken.max(1) as u64;
        chunk.own_bytes > mean_bytes.saturating_mul(self.chunks_a_sender as u64) && !self.is_slower(chunk, 4)
    }

    /// The senders that have one of these segments in hand.
    pub fn holders_of(&self, segments: &[u32]) -> Vec<LinkId> {
        let has_one = |chunk: &Chunk| segments.iter().any(|it| chunk.segments.contains(it));
        self.senders().filter(|sender| self.out[sender].iter().any(has_one)).collect()
    }

    pub fn set_planning(&mut self, sender: LinkId, is_planning: bool) {
        if is_planning {
            self.planning.insert(sender);
        } else {
            self.planning.remove(&sender);
        }
    }

    /// The senders that are late with one of these segments. A chunk gets only one more try, and is then left
    /// to finish: one that is slow to read would be late everywhere, and begin again each time. A sender that has
    /// stopped to plan has not begun that try.
    pub fn late_with(&self, awaited: &[u32]) -> Vec<LinkId> {
        let holds_up = |sender: &LinkId| {
            let awaited = || {
                self.out[sender].iter().filter(|chunk| awaited.iter().any(|it| chunk.segments.contains(it)))
            };
            if awaited().any(|chunk| self.retried.contains(&chunk.segments.start)) {
                return self.planning.contains(sender) && awaited().any(|chunk| self.has_stopped(chunk));
            }
            awaited().any(|chunk| self.has_stopped(chunk) || self.is_late(chunk) && !self.is_far_along(chunk))
        };
        self.senders().filter(holds_up).collect()
    }

    pub fn take_back(&mut self, sender: LinkId) {
        let chunks = self.out.get(&sender).into_iter().flatten();
        let late = Vec::from_iter(
            chunks
                .filter(|chunk| self.is_late(chunk) || self.has_stopped(chunk))
                .map(|chunk| chunk.segments.start),
        );
        if let Some(slow) = self.slow.as_mut().filter(|_| !late.is_empty()) {
            slow.insert(sender);
            self.retried.extend(late);
        }
        let chunks = self.out.remove(&sender).unwrap_or_default();
        self.returned.extend(chunks.into_iter().rev().map(|chunk| chunk.segments));
    }

    pub fn senders(&self) -> impl Iterator<Item = LinkId> {
        self.out.keys().copied()
    }

    pub fn has_work_for(&self, sender: LinkId) -> bool {
        self.out.get(&sender).is_some_and(|chunks| !chunks.is_empty())
    }

    /// The longest run of segments that have been sent and include this one.
    pub fn sent_around(&self, segment: u32) -> Option<Range<u32>> {
        let is_sent = |segment: &u32| self.sent.contains(segment);
        let last = (segment..SEGMENTS).take_while(is_sent).last()?;
        Some((0..=segment).rev().take_while(is_sent).last()?..last + 1)
    }

    /// With what each sender says of its unfinished chunks, since many senders may have the whole stream in hand.
    pub fn share_sent(&self, unreported_by: impl Fn(LinkId) -> f64) -> f64 {
        let unreported = self.out.iter().map(|(&sender, chunks)| {
            let in_hand: usize = chunks.iter().map(|chunk| chunk.segments.len()).sum();
            unreported_by(sender).max(0.0).min(in_hand as f64)
        });
        (self.sent.len() as f64 + unreported.sum::<f64>()) / f64::from(SEGMENTS)
    }

    pub fn is_over(&self) -> bool {
        self.sent.len() == SEGMENTS as usize
    }
}

/// Room for what one sender has waiting at all relays. Each calls for a few blocks at a time, from the senders in turn.
pub fn blocks_at_relays(relays: usize, senders: usize) -> usize {
    relays.min(6 * relays / senders.max(1))
}

/// How many segments of a stream make a chunk of about so many bytes.
fn segments_in(chunk_bytes: u64, stream_bytes: u64) -> u32 {
    (chunk_bytes * u64::from(SEGMENTS) / stream_bytes.max(1)).clamp(1, MAX_CHUNK_SEGMENTS) as u32
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The ticks that a stream takes if each sender needs so many for a chunk.
    fn ticks_for_stream(ticks_a_chunk: &[u32]) -> u32 {
        let senders: Vec<_> = (0..ticks_a_chunk.len() as u64).map(LinkId).collect();
        let (mut scheduler, mut ticks) = (SegmentScheduler::new(u64::MAX, 0), 0);
        while !scheduler.is_over() {
            ticks += 1;
            scheduler.hand_out(&senders, SEGMENTS);
            for (sender, _) in senders.iter().zip(ticks_a_chunk).filter(|(_, each)| ticks % **each == 0) {
                if let Some(chunk) = scheduler.out[sender].first().map(|it| it.segments.clone()) {
                    scheduler.sent(*sender, chunk);
                }
            }
        }
        ticks
    }

    #[test]
    fn senders_of_any_speeds_finish_together() {
        for ticks_a_chunk in [&[1][..], &[1; 4], &[1, 1, 1, 4], &[1, 1, 1, 1, 1, 1, 1, 2]] {
            let least =
                f64::from(SEGMENTS) / ticks_a_chunk.iter().map(|&each| 1.0 / f64::from(each)).sum::<f64>();
            let ticks = ticks_for_stream(ticks_a_chunk);
            assert!(
                f64::from(ticks) < 1.02 * least,
                "{ticks_a_chunk:?}: {ticks} ticks, where {least} would do"
            );
        }
    }

    #[test]
    fn a_few_slow_senders_among_so_many_that_all_segments_fit_in_their_hands_keep_nobody_waiting() {
        for (senders, slowest) in [(16, 60), (60, 25), (60, 60), (120, 35)] {
            let ticks_a_chunk =
                Vec::from_iter((0..senders).map(|it| if it % 15 == 7 { slowest } else { 8 + it % 5 }));
            let least =
                f64::from(SEGMENTS) / ticks_a_chunk.iter().map(|&each| 1.0 / f64::from(each)).sum::<f64>();
            let ticks = f64::from(ticks_for_stream(&ticks_a_chunk));
            assert!(ticks < least + 20.0, "{senders} senders: {ticks} ticks, where {least} would do");
        }
    }

    #[test]
    fn a_sender_has_more_in_hand_than_can_wait_at_the_relays() {
        let senders = Vec::from_iter((0..64).map(LinkId));
        let chunks_of_32_mib = |relays| {
            SegmentScheduler::new(32 << 30, relays).hand_out(&senders, SEGMENTS).len() / senders.len()
        };
        assert_eq!([0, 32].map(chunks_of_32_mib), [2, 6]);
    }

    #[test]
    fn the_stream_goes_to_where_trainers_wait_and_still_sends_each_segment_once() {
        let (sender, mut scheduler) = (LinkId(1), SegmentScheduler::in_reading_order(1 << 40, 5000, 0));
        let mut round = |awaited: &[u32]| {
            scheduler.go_on_from(awaited.iter().copied());
            let chunks = scheduler.hand_out(&[sender], SEGMENTS).into_iter().map(|(_, chunk)| chunk);
            let sent = chunks.inspect(|chunk| scheduler.sent(sender, chunk.clone()));
            sent.flatten().collect::<Vec<_>>()
        };
        assert_eq!(round(&[1022, 1020]), [1020, 1021]);
        assert_eq!(round(&[1021]), [1022, 1023]);
        assert_eq!(round(&[]), [0, 1]);
        assert_eq!(round(&[1, 500]), [500, 501]);
        let rest = std::iter::repeat_with(|| round(&[])).take_while(|it| !it.is_empty()).flatten();
        assert!(rest.eq((502..1020).chain(2..500)));
    }

    #[test]
    fn a_slow_sender_is_given_what_trainers_read_last_until_it_keeps_up() {
        let (fast, slow) = (LinkId(1), LinkId(2));
        let mut scheduler = SegmentScheduler::in_reading_order(1 << 40, 5000, 0);
        scheduler.hand_out(&[fast, slow], SEGMENTS);
        let mut next_of = |sender| {
            scheduler.sent(sender, scheduler.out[&sender][0].segments.clone());
            scheduler.hand_out(&[fast, slow], SEGMENTS)[0].1.start
        };
        assert_eq!([fast; 5].map(&mut next_of), [4, 5, 6, 7, 8]);
        assert_eq!([slow, slow, fast, slow].map(&mut next_of), [1023, 1022, 9, 10]);
    }

    #[test]
    fn a_dead_senders_segments_go_to_the_others_and_none_passes_the_segment_limit() {
        let (a, b, mut scheduler) = (LinkId(1), LinkId(2), SegmentScheduler::new(0, 0));
        assert_eq!(scheduler.hand_out(&[a, b], 100), [(a, 0..64), (b, 64..100)]);
        scheduler.take_back(a);
        scheduler.sent(a, 0..64);
        assert_eq!(scheduler.hand_out(&[b], 100), [(b, 0..64)]);
        let rest = scheduler.hand_out(&[b], SEGMENTS).into_iter().map(|(_, chunk)| chunk);
        for chunk in rest.chain([0..64, 64..100]) {
            assert!(!scheduler.is_over());
            scheduler.sent(b, chunk);
        }
        assert!(scheduler.is_over());
    }

    /// How often the first chunk is taken back if it never ends, while its sender sends so much for each 100
    /// bytes of another's.
    fn times_taken_back(holders_bytes: u64) -> u32 {
        times_taken_back_at(|_| holders_bytes)
    }

    fn times_taken_back_at(holders_bytes: impl Fn(u32) -> u64) -> u32 {
        let senders = [LinkId(0), LinkId(1), LinkId(2)];
        let (mut scheduler, mut times) = (SegmentScheduler::in_reading_order(1 << 30, 1000, 1 << 20), 0);
        for round in 0..100 {
            scheduler.hand_out(&senders, SEGMENTS);
            for sender in senders {
                let first = scheduler.out[&sender][0].segments.clone();
                scheduler.count_bytes(sender, if first.contains(&0) { holders_bytes(round) } else { 100 });
                if !first.contains(&0) {
                    scheduler.sent(sender, first);
                }
            }
            for sender in scheduler.late_with(&[0]) {
                scheduler.take_back(sender);
                times += 1;
            }
        }
        times
    }

    #[test]
    fn a_chunk_that_is_slow_everywhere_is_taken_back_only_once() {
        assert_eq!([0, 40].map(times_taken_back), [1, 1]);
    }

    #[test]
    fn a_heavy_chunk_stays_with_a_sender_that_keeps_up() {
        assert_eq!(times_taken_back(70), 0);
    }

    #[test]
    fn a_heavy_chunk_is_not_begun_again_once_much_of_it_has_been_sent() {
        assert_eq!(times_taken_back(48), 0);
    }

    #[test]
    fn a_chunk_is_taken_from_a_sender_that_slows_to_a_crawl_after_much_of_it() {
        assert_eq!(times_taken_back_at(|round| if round == 0 { 1000 } else { 1 }), 1);
    }

    #[test]
    fn a_chunk_that_is_taken_back_while_a_read_waits_does_not_wait_for_room() {
        let (left, gone) = (LinkId(1), LinkId(2));
        let mut scheduler = SegmentScheduler::in_reading_order(1 << 40, 5000, 0);
        scheduler.hand_out(&[left, gone], SEGMENTS);
        scheduler.take_back(gone);
        assert_eq!(scheduler.hand_out_overdue(&[left], &[0, 3]), [(left, 3..4)]);
        assert_eq!(scheduler.hand_out(&[left], SEGMENTS), []);
    }

    #[test]
    fn a_chunk_that_a_read_waits_for_goes_at_once_to_a_sender_that_no_read_waits_for() {
        let senders = [LinkId(1), LinkId(2)];
        let mut scheduler = SegmentScheduler::in_reading_order(1 << 40, 5000, 0);
        scheduler.hand_out(&senders, SEGMENTS);
        assert_eq!(scheduler.hand_out_awaited(&senders, &[0, 700, 500], SEGMENTS), [(senders[1], 500..501)]);
        assert_eq!(scheduler.hand_out_awaited(&senders, &[0, 700, 500], SEGMENTS), []);
    }

    #[test]
    fn a_chunk_gets_a_third_try_only_if_its_second_sender_has_stopped_to_plan() {
        let (senders, mut scheduler) =
            ([LinkId(1), LinkId(2)], SegmentScheduler::in_reading_order(1 << 40, 5000, 0));
        scheduler.hand_out(&senders, SEGMENTS);
        scheduler.retried.insert(0);
        for _ in 0..3 {
            scheduler.count_bytes(senders[1], 1000);
            scheduler.sent(senders[1], scheduler.out[&senders[1]][0].segments.clone());
            scheduler.hand_out(&senders, SEGMENTS);
        }
        assert_eq!(scheduler.late_with(&[0]), []);
        scheduler.set_planning(senders[0], true);
        assert_eq!(scheduler.late_with(&[0]), [senders[0]]);
    }

    #[test]
    fn a_chunk_is_taken_from_a_fast_sender_that_has_stopped() {
        let (senders, mut scheduler) =
            ([LinkId(1), LinkId(2)], SegmentScheduler::in_reading_order(1 << 40, 5000, 0));
        scheduler.hand_out(&senders, SEGMENTS);
        (0..100).for_each(|_| scheduler.count_bytes(senders[0], 1000));
        for finished in 1..=3 {
            scheduler.count_bytes(senders[1], 1000);
            scheduler.sent(senders[1], scheduler.out[&senders[1]][0].segments.clone());
            scheduler.hand_out(&senders, SEGMENTS);
            assert_eq!(scheduler.late_with(&[0]).is_empty(), finished < 3);
        }
    }
}
