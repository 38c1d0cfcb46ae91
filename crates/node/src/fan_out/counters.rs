//! Counts the link's bytes for each release, for the master's accounts.

use reshuffle_plan::Epoch;
use reshuffle_wire::{
    control::Tally,
    relay::{Envelope, Purpose},
};

/// A tally, with the serial of the release that it counts towards.
type Count = (u64, Tally);

#[derive(Default)]
pub struct Counters {
    /// The current release's, then the one before, which may not have reached the master yet.
    counts: [Count; 2],
    reported: [Count; 2],
    /// The serial that the master last named. The current one is this, or the next.
    masters_serial: Option<u64>,
    /// The epoch that the current release's bytes have been for.
    epoch: Option<Epoch>,
}

impl Counters {
    /// Takes the master's word on the coming release. If its epoch has changed, the bytes so far were abandoned.
    pub fn follow_master(&mut self, serial: u64, epoch: Option<Epoch>) {
        if self.masters_serial.replace(serial) != Some(serial) {
            self.count_towards(serial);
        }
        if serial == self.counts[0].0
            && let Some(epoch) = epoch
            && self.epoch.replace(epoch).is_some_and(|before| before != epoch)
        {
            self.tally().abandoned_bytes = self.tally().link_bytes;
        }
    }

    /// Takes a sender's word, but only for the release after the master's. A sender may hear of that one first,
    /// and for any other it may be long out of date.
    pub fn follow_sender(&mut self, serial: u64) {
        if self.masters_serial.is_some_and(|masters| masters.checked_add(1) == Some(serial)) {
            self.count_towards(serial);
        } else if self.masters_serial == Some(serial) && self.has_run_on() {
            // The link had run on, and has come back to the stream before.
            self.counts = [(serial, self.counts[1].1.plus(self.counts[0].1)), Count::default()];
        }
    }

    /// Whether a sender has turned the page, and the master has yet to.
    fn has_run_on(&self) -> bool {
        self.masters_serial == Some(self.counts[1].0) && self.counts[1].0 < self.counts[0].0
    }

    fn count_towards(&mut self, serial: u64) {
        if serial != self.counts[0].0 {
            self.counts = [(serial, Tally::default()), self.counts[0]];
            self.epoch = None;
        }
    }

    /// The serial of the coming release, by the master's word.
    pub fn coming_serial(&self) -> Option<u64> {
        self.masters_serial
    }

    /// The answer to a fetch or a repair counts towards the release that was `coming` when it began to wait for the link.
    pub fn count_burst(&mut self, envelope: &Envelope, link_bytes: u64, coming: Option<u64>) {
        let is_late = coming == Some(self.counts[1].0);
        self.add(envelope.purpose, envelope.payload_bytes, link_bytes, is_late);
    }

    pub fn count(&mut self, purpose: Purpose, payload_bytes: u32, link_bytes: u64) {
        self.add(purpose, payload_bytes, link_bytes, false);
    }

    fn add(&mut self, purpose: Purpose, payload_bytes: u32, link_bytes: u64, is_late: bool) {
        // While the link runs on, fetches are what the coming release still waits for.
        let is_of_the_one_before = purpose != Purpose::Stream && (is_late || self.has_run_on());
        let tally = &mut self.counts[usize::from(is_of_the_one_before)].1;
        tally.link_bytes += link_bytes;
        tally.payload_bytes += u64::from(payload_bytes).min(link_bytes);
        match purpose {
            Purpose::Stream => {}
            Purpose::Fetch => tally.fetch_bytes += link_bytes,
            Purpose::Repair => tally.repair_bytes += link_bytes,
        }
    }

    /// The current release's.
    pub fn tally(&mut self) -> &mut Tally {
        &mut self.counts[0].1
    }

    pub fn has_unreported(&self) -> bool {
        self.counts != self.reported
    }

    /// A new master has heard none of them.
    pub fn forget_reports(&mut self) {
        self.reported = Default::default();
    }

    pub fn report(&mut self) -> [Count; 2] {
        self.reported = self.counts;
        self.counts
    }
}
