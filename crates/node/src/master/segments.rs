//! Handing a stream's segments to senders, a few at a time, so that a fast sender takes more and a dead
//! one's are soon taken by the others.

use std::{collections::BTreeMap, ops::Range};

use reshuffle_plan::SEGMENTS;

use crate::LinkId;

const CHUNK_BYTES: u64 = 1 << 20;
const MAX_CHUNK_SEGMENTS: u64 = 64;
const CHUNKS_A_SENDER: usize = 24;

pub struct SegmentScheduler {
    chunk_segments: u32,
    next: u32,
    returned: Vec<Range<u32>>,
    out: BTreeMap<LinkId, Vec<Range<u32>>>,
    sent: u32,
    /// Chunks that each sender has finished, which stands for its speed.
    finished: BTreeMap<LinkId, u32>,
}

impl SegmentScheduler {
    /// `stream_bytes` need only be a rough guess.
    pub fn new(stream_bytes: u64) -> Self {
        let chunk_segments =
            (CHUNK_BYTES * u64::from(SEGMENTS) / stream_bytes.max(1)).clamp(1, MAX_CHUNK_SEGMENTS) as u32;
        let (next, returned, out, sent, finished) = Default::default();
        Self { chunk_segments, next, returned, out, sent, finished }
    }

    pub fn hand_out(&mut self, senders: &[LinkId], segment_limit: u32) -> Vec<(LinkId, Range<u32>)> {
        let mut handed = Vec::new();
        loop {
            let load = |sender: &&LinkId| self.out.get(sender).map_or(0, Vec::len);
            let with_room = senders.iter().filter(|sender| load(sender) < self.quota(**sender, senders));
            let Some(&sender) = with_room.min_by_key(load) else { break };
            let Some(chunk) = self.returned.pop().or_else(|| self.fresh_chunk(segment_limit)) else { break };
            self.out.entry(sender).or_default().push(chunk.clone());
            handed.push((sender, chunk));
        }
        handed
    }

    /// The chunks that a sender may have at once. Near the end that is its share, by its speed, of all that
    /// is unsent, so that a slow sender does not finish long after the rest.
    fn quota(&self, sender: LinkId, senders: &[LinkId]) -> usize {
        let speed = |sender| 1 + self.finished.get(sender).map_or(0, |&chunks| chunks as usize);
        let unsent = self.out.values().map(Vec::len).sum::<usize>()
            + self.returned.len()
            + (SEGMENTS - self.next).div_ceil(self.chunk_segments) as usize;
        (unsent * speed(&sender)).div_ceil(senders.iter().map(speed).sum()).min(CHUNKS_A_SENDER)
    }

    fn fresh_chunk(&mut self, segment_limit: u32) -> Option<Range<u32>> {
        let chunk = self.next..(self.next + self.chunk_segments).min(segment_limit).min(SEGMENTS);
        self.next = self.next.max(chunk.end);
        (!chunk.is_empty()).then_some(chunk)
    }

    pub fn sent(&mut self, sender: LinkId, segments: Range<u32>) {
        let Some(chunks) = self.out.get_mut(&sender) else { return };
        for chunk in chunks.extract_if(.., |chunk| *chunk == segments) {
            self.sent += chunk.len() as u32;
            *self.finished.entry(sender).or_default() += 1;
        }
    }

    pub fn take_back(&mut self, sender: LinkId) {
        self.returned.extend(self.out.remove(&sender).unwrap_or_default().into_iter().rev());
    }

    pub fn senders(&self) -> impl Iterator<Item = LinkId> {
        self.out.keys().copied()
    }

    pub fn share_sent(&self) -> f64 {
        f64::from(self.sent) / f64::from(SEGMENTS)
    }

    pub fn is_over(&self) -> bool {
        self.sent == SEGMENTS
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The ticks that a stream takes if each sender needs so many for a chunk.
    fn ticks_for_stream(ticks_a_chunk: &[u32]) -> u32 {
        let senders: Vec<_> = (0..ticks_a_chunk.len() as u64).map(LinkId).collect();
        let (mut scheduler, mut ticks) = (SegmentScheduler::new(u64::MAX), 0);
        while !scheduler.is_over() {
            ticks += 1;
            scheduler.hand_out(&senders, SEGMENTS);
            for (sender, _) in senders.iter().zip(ticks_a_chunk).filter(|(_, each)| ticks % **each == 0) {
                if let Some(chunk) = scheduler.out[sender].first().cloned() {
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
    fn a_dead_senders_segments_go_to_the_others_and_none_passes_the_segment_limit() {
        let (a, b, mut scheduler) = (LinkId(1), LinkId(2), SegmentScheduler::new(0));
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
}
