//! Tiny samples that a step sends share a block, since one for each, or for each ring, would weigh as much as they do.

use crate::{Broadcast, Label, SEGMENTS, SizeProfile, chain};

/// Each receiver hears the whole block, so it must stay small.
const MOST_SAMPLES: usize = 8;
const ENOUGH_BYTES: u64 = 512;
/// The receivers of so many rings fit the list in a datagram.
const MOST_RINGS: usize = 5;
/// A corpus of so many samples has some ten rings in each segment.
const SAMPLES_FOR_FULL_SEGMENTS: u64 = 1 << 17;

pub struct Bundle<'a> {
    sizes: &'a SizeProfile,
    plain: Option<Broadcast>,
    plain_bytes: u64,
    rings: Option<Broadcast>,
}

impl<'a> Bundle<'a> {
    /// The samples of each ring in a block of several.
    pub const RING_SAMPLES: usize = 3;

    pub fn new(sizes: &'a SizeProfile) -> Self {
        Self { sizes, plain: None, plain_bytes: 0, rings: None }
    }

    /// How many segments go out together, with the last of them, so that their groups can fill bundles.
    pub(crate) fn segments_together(sizes: &SizeProfile) -> u32 {
        let is_tiny = sizes.bytes() <= Label::TINY_SAMPLE_BYTES * sizes.samples();
        let needed = if is_tiny { SAMPLES_FOR_FULL_SEGMENTS / sizes.samples().max(1) } else { 1 };
        (needed as u32).next_power_of_two().min(SEGMENTS / 32)
    }

    /// Returns what should be sent now: the broadcast itself if it cannot be bundled, or a bundle that is full.
    pub fn add(&mut self, broadcast: Broadcast) -> Option<Broadcast> {
        let most_bytes = |&sample| self.sizes.bounds(sample).1;
        if broadcast.samples.iter().any(|sample| most_bytes(sample) > Label::TINY_SAMPLE_BYTES) {
            return Some(broadcast);
        }
        let is_ring = broadcast.packets.iter().copied().eq(chain(Self::RING_SAMPLES));
        if let [sample] = broadcast.samples[..] {
            self.plain_bytes += most_bytes(&sample);
            let is_full =
                join(&mut self.plain, broadcast) == MOST_SAMPLES || self.plain_bytes >= ENOUGH_BYTES;
            self.plain_bytes *= u64::from(!is_full);
            self.plain.take_if(|_| is_full)
        } else if is_ring && broadcast.samples.len() == Self::RING_SAMPLES {
            let is_full = join(&mut self.rings, broadcast) == MOST_RINGS * Self::RING_SAMPLES;
            self.rings.take_if(|_| is_full)
        } else {
            Some(broadcast)
        }
    }

    /// The bundles that are not full.
    pub fn rest(self) -> impl Iterator<Item = Broadcast> {
        self.plain.into_iter().chain(self.rings)
    }
}

/// Returns how many samples the bundle then has.
fn join(open: &mut Option<Broadcast>, Broadcast { samples, packets, receivers, .. }: Broadcast) -> usize {
    let open = open.get_or_insert_default();
    if !matches!(samples[..], [sample] if open.samples.contains(&sample)) {
        let before = open.samples.len();
        open.packets.extend(packets.into_iter().map(|packet| packet << before));
        open.samples.extend(samples);
    }
    for receiver in receivers {
        if !open.receivers.contains(&receiver) {
            open.receivers.push(receiver);
        }
    }
    open.samples.len()
}
