//! Paces the batches that [encoders send themselves](crate::one_pass), and decides whether those keep their frames.
//!
//! A batch is charged when it is handed out, by an estimate that is put right when it comes back. All else that crosses
//! the link is charged too, so the batches make way for it.

use std::time::Duration;

use reshuffle_node::{Time, pacer::Pacer};

use crate::throughput::Throughput;

/// Below this rate cores are to spare, and the link's queue paces far more finely.
const FROM_BITS_PER_SECOND: u64 = 16_000_000_000;
/// To make a block again costs about as much as to keep the frames of so many.
const BLOCKS_KEPT_PER_REQUEST: usize = 16;
const MOST_BLOCKS_TO_KEEP: usize = 4096;

#[derive(Default)]
pub struct OnePassPace {
    /// Absent while the link is too slow.
    pacer: Option<Pacer>,
    batches_under_way: usize,
    has_fallen_idle: bool,
    blocks_to_keep: usize,
}

impl OnePassPace {
    pub fn set_link(&mut self, now: Time, bits_per_second: Option<u64>, throughput: &Throughput) {
        let reached = 8 * throughput.bytes_in(Duration::from_secs(1));
        if reached.min(bits_per_second.unwrap_or(u64::MAX)) >= FROM_BITS_PER_SECOND {
            self.pacer.get_or_insert_default().set_rate(now, bits_per_second);
        } else {
            self.pacer = None;
        }
    }

    /// When the next batch may be handed out. Absent while the link is too slow.
    pub fn free_at(&self) -> Option<Time> {
        Some(self.pacer.as_ref()?.free_at())
    }

    pub fn charge(&mut self, now: Time, wire_bytes: u64) {
        if let Some(pacer) = &mut self.pacer {
            pacer.charge(now, wire_bytes);
        }
    }

    /// Returns whether the batch should keep its frames.
    pub fn begin(&mut self, now: Time, blocks: usize, likely_bytes: u64) -> bool {
        self.charge(now, likely_bytes);
        self.batches_under_way += 1;
        let keeps_frames = self.blocks_to_keep > 0;
        self.blocks_to_keep = self.blocks_to_keep.saturating_sub(blocks);
        keeps_frames
    }

    pub fn end(&mut self, now: Time, charged_bytes: u64, wire_bytes: u64) {
        if let Some(pacer) = &mut self.pacer {
            pacer.correct(now, charged_bytes, wire_bytes);
        }
        self.batches_under_way = self.batches_under_way.saturating_sub(1);
        self.has_fallen_idle = self.batches_under_way == 0;
    }

    pub fn count_repair_request(&mut self) {
        self.blocks_to_keep = (self.blocks_to_keep + BLOCKS_KEPT_PER_REQUEST).min(MOST_BLOCKS_TO_KEEP);
    }

    /// Whether the last batch has come back since the last call.
    pub fn take_fell_idle(&mut self) -> bool {
        std::mem::take(&mut self.has_fallen_idle)
    }
}
