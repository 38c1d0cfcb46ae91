//! Holds each worker's announcements back for a moment, so that those of small blocks share a packet.

use std::{collections::BTreeMap, time::Duration};

use reshuffle_node::{LinkId, Time, machine::ms};
use reshuffle_wire::{
    multicast::{ANNOUNCE_AT_BYTES, ANNOUNCE_WITHIN, Announcement, MIN_MTU, connection_wire_bytes},
    relay::MAX_ANNOUNCEMENTS,
};

const LONGEST_HOLD: Duration = ms(100);

#[derive(Default)]
pub struct Announcer {
    /// How long the link takes for one packet to each worker.
    round_takes: Duration,
    held: BTreeMap<LinkId, Held>,
    /// Those that can take no more.
    full: Vec<(LinkId, Vec<Announcement>)>,
}

struct Held {
    blocks: Vec<Announcement>,
    bytes: u64,
    due_at: Time,
}

impl Announcer {
    /// On a link that is slow for so many workers they are held longer, or their packets would crowd out the blocks.
    pub fn set_link(&mut self, bits_per_second: Option<u64>, workers: usize) {
        let round_bits = 8 * workers as u64 * connection_wire_bytes(size_of::<Announcement>(), MIN_MTU);
        let seconds = bits_per_second.map_or(0.0, |rate| round_bits as f64 / rate.max(1) as f64);
        self.round_takes = Duration::from_secs_f64(seconds);
    }

    pub fn add(&mut self, now: Time, link: LinkId, block: Announcement) {
        let held = self.held.entry(link).or_insert(Held {
            blocks: Vec::new(),
            bytes: 0,
            due_at: now + self.round_takes.clamp(ANNOUNCE_WITHIN, LONGEST_HOLD),
        });
        held.blocks.push(block);
        held.bytes += u64::from(block.block_bytes);
        if held.bytes >= ANNOUNCE_AT_BYTES || held.blocks.len() == MAX_ANNOUNCEMENTS {
            let blocks = self.take(link).expect("they were just added to");
            self.full.push((link, blocks));
        }
    }

    /// Oldest first for each worker.
    pub fn take_due(&mut self, now: Time) -> Vec<(LinkId, Vec<Announcement>)> {
        let mut due = std::mem::take(&mut self.full);
        due.extend(
            self.held.extract_if(.., |_, held| now >= held.due_at).map(|(link, held)| (link, held.blocks)),
        );
        due
    }

    /// Those of one worker that are not yet due.
    pub fn take(&mut self, link: LinkId) -> Option<Vec<Announcement>> {
        Some(self.held.remove(&link)?.blocks)
    }

    pub fn due_at(&self) -> Option<Time> {
        self.held.values().map(|held| held.due_at).min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn hold(bits_per_second: Option<u64>, workers: usize) -> Duration {
        let mut announcer = Announcer::default();
        announcer.set_link(bits_per_second, workers);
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
