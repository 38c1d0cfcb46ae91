//! Holds each worker's announcements back for a moment, so that several share a packet and a system call.

use std::time::Duration;

use reshuffle_node::{LinkId, Time, machine::ms};
use reshuffle_wire::{
    multicast::{ANNOUNCE_AT_BYTES, ANNOUNCE_WITHIN, Announcement, MIN_MTU, connection_wire_bytes},
    relay::MAX_ANNOUNCEMENTS,
};
use rustc_hash::FxHashMap;

use crate::throughput::Throughput;

const LONGEST_HOLD: Duration = ms(100);
/// On a fast link, batches grow until one fills up only so often. All senders' together are at most so many bytes.
const BATCH_EVERY: Duration = Duration::from_micros(80);
const MAX_BATCH_BYTES: u64 = 4 << 20;

#[derive(Default)]
pub struct Announcer {
    /// How long the link takes for one packet to each worker.
    round_takes: Duration,
    /// To all workers together.
    announced: Throughput,
    batch_bytes: u64,
    /// The next batch is likely to be as long, and is given that room at once.
    last_batch_blocks: usize,
    held: FxHashMap<LinkId, Held>,
    /// None of those is due sooner.
    due_at: Option<Time>,
}

struct Held {
    blocks: Vec<Announcement>,
    bytes: u64,
    due_at: Time,
}

impl Announcer {
    /// On a link that is slow for so many workers they are held longer, or their packets would crowd out the blocks.
    pub fn set_link(&mut self, bits_per_second: Option<u64>, workers: usize, senders: u32) {
        let round_bits = 8 * workers as u64 * connection_wire_bytes(size_of::<Announcement>(), MIN_MTU);
        let seconds = bits_per_second.map_or(0.0, |rate| round_bits as f64 / rate.max(1) as f64);
        self.round_takes = Duration::from_secs_f64(seconds);
        let bytes = self.announced.bytes_in(BATCH_EVERY);
        self.batch_bytes = bytes.min(MAX_BATCH_BYTES / u64::from(senders.max(1)));
    }

    /// Beyond the [`ANNOUNCE_AT_BYTES`] that are held on any link.
    pub fn extra_batch_bytes(&self) -> u64 {
        self.batch_bytes.saturating_sub(ANNOUNCE_AT_BYTES)
    }

    /// Returns the worker's batch, if that is now full.
    pub fn add(&mut self, now: Time, link: LinkId, block: Announcement) -> Option<Vec<Announcement>> {
        self.announced.count(now, block.block_bytes.into());
        let held = self.held.entry(link).or_insert_with(|| {
            let due_at = now + self.round_takes.clamp(ANNOUNCE_WITHIN, LONGEST_HOLD);
            self.due_at = Some(self.due_at.map_or(due_at, |other| other.min(due_at)));
            Held { blocks: Vec::with_capacity(self.last_batch_blocks), bytes: 0, due_at }
        });
        held.blocks.push(block);
        held.bytes += u64::from(block.block_bytes);
        let is_full =
            held.bytes >= self.batch_bytes.max(ANNOUNCE_AT_BYTES) || held.blocks.len() == MAX_ANNOUNCEMENTS;
        if !is_full {
            return None;
        }
        self.last_batch_blocks = held.blocks.len();
        self.take(link)
    }

    pub fn take_due(&mut self, now: Time) -> Vec<(LinkId, Vec<Announcement>)> {
        if self.due_at.is_none_or(|at| now < at) {
            return Vec::new();
        }
        let due = self
            .held
            .extract_if(|_, held| now >= held.due_at)
            .map(|(link, held)| (link, held.blocks))
            .collect();
        self.due_at = self.held.values().map(|held| held.due_at).min();
        due
    }

    /// The announcements of one worker that are not yet due.
    pub fn take(&mut self, link: LinkId) -> Option<Vec<Announcement>> {
        Some(self.held.remove(&link)?.blocks)
    }

    pub fn due_at(&self) -> Option<Time> {
        self.due_at
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn hold(bits_per_second: Option<u64>, workers: usize) -> Duration {
        let mut announcer = Announcer::default();
        announcer.set_link(bits_per_second, workers, 1);
        let block =
            Announcement { number: 0, block_bytes: 100, shard_limit: 10, header_digest: Default::default() };
        announcer.add(Time::ZERO, LinkId(1), block);
        announcer.due_at().unwrap()
    }

    #[test]
    fn announcements_are_held_longer_only_where_their_packets_would_fill_the_link() {
        assert_eq!([None, Some(100_000_000)].map(|rate| hold(rate, 64)), [ANNOUNCE_WITHIN; 2]);
        assert_eq!(hold(Some(1_000_000), 2), ANNOUNCE_WITHIN);
        assert!((ms(50)..LONGEST_HOLD).contains(&hold(Some(1_000_000), 64)));
        assert_eq!(hold(Some(100_000), 64), LONGEST_HOLD);
    }
}
