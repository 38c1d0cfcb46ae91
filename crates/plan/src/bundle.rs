//! Tiny samples that a step sends plain share a block, since one each would weigh as much as they do.

use crate::{Broadcast, Label, SizeProfile};

/// Each receiver hears the whole block, so it must stay small.
const MOST_SAMPLES: usize = 8;
const ENOUGH_BYTES: u64 = 384;

pub struct Bundle<'a> {
    sizes: &'a SizeProfile,
    open: Option<Broadcast>,
    bytes: u64,
}

impl<'a> Bundle<'a> {
    pub fn new(sizes: &'a SizeProfile) -> Self {
        Self { sizes, open: None, bytes: 0 }
    }

    /// Returns what should be sent now: the broadcast itself if it cannot be bundled, or the bundle if that is full.
    pub fn add(&mut self, broadcast: Broadcast) -> Option<Broadcast> {
        let [sample] = broadcast.samples[..] else { return Some(broadcast) };
        let (_, most_bytes) = self.sizes.bounds(sample);
        if most_bytes > Label::TINY_SAMPLE_BYTES {
            return Some(broadcast);
        }
        let open = self.open.get_or_insert_default();
        if !open.samples.contains(&sample) {
            open.packets.push(1 << open.samples.len());
            open.samples.push(sample);
            self.bytes += most_bytes;
        }
        for receiver in broadcast.receivers {
            if !open.receivers.contains(&receiver) {
                open.receivers.push(receiver);
            }
        }
        if open.samples.len() == MOST_SAMPLES || self.bytes >= ENOUGH_BYTES { self.take() } else { None }
    }

    pub fn take(&mut self) -> Option<Broadcast> {
        self.bytes = 0;
        self.open.take()
    }
}
