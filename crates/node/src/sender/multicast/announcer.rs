//! Holds each worker's announcements back for a moment, so that those of small blocks share a packet.

use std::collections::BTreeMap;

use reshuffle_wire::{
    multicast::{ANNOUNCE_AT_BYTES, ANNOUNCE_WITHIN, Announcement},
    relay::MAX_ANNOUNCEMENTS,
};

use crate::{LinkId, Time};

#[derive(Default)]
pub struct Announcer {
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
    pub fn add(&mut self, now: Time, link: LinkId, block: Announcement) {
        let held = self.held.entry(link).or_insert(Held {
            blocks: Vec::new(),
            bytes: 0,
            due_at: now + ANNOUNCE_WITHIN,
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
