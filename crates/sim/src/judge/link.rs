//! The bytes that go towards the workers, counted apart from the relays' own tallies.

use reshuffle_wire::{
    control::Release,
    message::{self, LENGTH_BYTES},
    relay::{FromRelay, ToRelay},
};

use super::{Verdict, ensure, slices::Slices};
use crate::{
    network::{End, Host},
    scenario::{FaultMix, Scenario},
};

pub struct LinkWatch {
    promises_half: bool,
    last: Option<Release>,
    /// Since the last release.
    link_bytes: u64,
    /// In all, up to each release. Datagrams are sealed, so under multicast it includes their headers.
    pub payload_by_release: Vec<u64>,
    payload_bytes: u64,
}

impl LinkWatch {
    pub fn new(scenario: &Scenario) -> Self {
        let (last, link_bytes, payload_by_release, payload_bytes) = Default::default();
        let promises_half = scenario.fault_mix == FaultMix::None;
        Self { promises_half, last, link_bytes, payload_by_release, payload_bytes }
    }

    /// A burst counts once, as it leaves its sender.
    pub fn sent(&mut self, from: End, body: &[u8]) {
        let counts = match (from.host, from.peer) {
            (Host::Master(_), Host::Worker(_)) => true,
            (Host::Relay(_), Host::Worker(_)) => {
                !matches!(message::decode_head(body), Ok((FromRelay::Frames, _)))
            }
            (Host::Sender(_), Host::Worker(_)) => {
                if let Ok((FromRelay::Frames, frames)) = message::decode_head(body) {
                    self.payload_bytes += frames.len() as u64;
                }
                true
            }
            (Host::Sender(_), Host::Relay(_)) => match message::decode_head(body) {
                Ok((ToRelay::Burst(envelope), _)) => {
                    self.payload_bytes += u64::from(envelope.payload_bytes);
                    true
                }
                _ => false,
            },
            _ => false,
        };
        self.link_bytes += if counts { (LENGTH_BYTES + body.len()) as u64 } else { 0 };
    }

    pub fn multicast(&mut self, datagram_bytes: usize) {
        self.link_bytes += datagram_bytes as u64;
        self.payload_bytes += datagram_bytes as u64;
    }

    pub fn released(&mut self, release: Release, slices: &mut Slices) -> Verdict {
        self.payload_by_release.push(self.payload_bytes);
        let link_bytes = std::mem::take(&mut self.link_bytes);
        let Some(last) = self.last.replace(release.clone()).filter(|_| self.promises_half) else {
            return Ok(());
        };
        let mut moved_bytes = 0;
        for name in release.members.names() {
            let before = slices.of(last.epoch, &last.members, name)?;
            let now = slices.of(release.epoch, &release.members, name)?;
            moved_bytes += slices.corpus.bytes_of(now.iter().filter(|sample| !before.contains(sample)));
        }
        ensure!(
            link_bytes * 2 <= moved_bytes,
            "promise 5: epoch {} took {link_bytes} link bytes, and uncoded would take {moved_bytes}",
            release.epoch
        );
        Ok(())
    }
}
