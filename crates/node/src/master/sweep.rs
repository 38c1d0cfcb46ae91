//! Handing a stream's segments to senders, a few at a time, so that a fast sender takes more and a dead
//! one's are soon taken by the others.

use std::{collections::BTreeMap, ops::Range};

use reshuffle_plan::SEGMENTS;

use crate::LinkId;

const CHUNK_BYTES: u64 = 1 << 20;
const MAX_CHUNK_SEGMENTS: u64 = 64;
const CHUNKS_A_SENDER: usize = 24;

pub struct Sweep {
    chunk_segments: u32,
    next: u32,
    returned: Vec<Range<u32>>,
    out: BTreeMap<LinkId, Vec<Range<u32>>>,
    sent: u32,
}

impl Sweep {
    /// `stream_bytes` need only be a rough guess.
    pub fn new(stream_bytes: u64) -> Self {
        let chunk_segments =
            (CHUNK_BYTES * u64::from(SEGMENTS) / stream_bytes.max(1)).clamp(1, MAX_CHUNK_SEGMENTS) as u32;
        Self { chunk_segments, next: 0, returned: Vec::new(), out: BTreeMap::new(), sent: 0 }
    }

    pub fn hand_out(&mut self, senders: &[LinkId], horizon: u32) -> Vec<(LinkId, Range<u32>)> {
        let mut handed = Vec::new();
        loop {
            let load = |sender: &&LinkId| self.out.get(sender).map_or(0, Vec::len);
            let Some(&sender) =
                senders.iter().min_by_key(load).filter(|sender| load(sender) < CHUNKS_A_SENDER)
            else {
                break;
            };
            let Some(chunk) = self.returned.pop().or_else(|| self.fresh_chunk(horizon)) else { break };
            self.out.entry(sender).or_default().push(chunk.clone());
            handed.push((sender, chunk));
        }
        handed
    }

    fn fresh_chunk(&mut self, horizon: u32) -> Option<Range<u32>> {
        let chunk = self.next..(self.next + self.chunk_segments).min(horizon).min(SEGMENTS);
        self.next = self.next.max(chunk.end);
        (!chunk.is_empty()).then_some(chunk)
    }

    pub fn sent(&mut self, sender: LinkId, segments: Range<u32>) {
        let Some(chunks) = self.out.get_mut(&sender) else { return };
        self.sent +=
            chunks.extract_if(.., |chunk| *chunk == segments).map(|chunk| chunk.len() as u32).sum::<u32>();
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

    #[test]
    fn a_dead_senders_segments_go_to_the_others_and_none_passes_the_horizon() {
        let (a, b, mut sweep) = (LinkId(1), LinkId(2), Sweep::new(0));
        assert_eq!(sweep.hand_out(&[a, b], 100), [(a, 0..64), (b, 64..100)]);
        sweep.take_back(a);
        sweep.sent(a, 0..64);
        assert_eq!(sweep.hand_out(&[b], 100), [(b, 0..64)]);
        let rest = sweep.hand_out(&[b], SEGMENTS).into_iter().map(|(_, chunk)| chunk);
        for chunk in rest.chain([0..64, 64..100]) {
            assert!(!sweep.is_over());
            sweep.sent(b, chunk);
        }
        assert!(sweep.is_over());
    }
}
