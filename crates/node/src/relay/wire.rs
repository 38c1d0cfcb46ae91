//! The capped link itself: one thing crosses at a time, and takes as long as its bytes need.

use std::{collections::VecDeque, time::Duration};

use bytes::Bytes;
use reshuffle_plan::Epoch;
use reshuffle_wire::{
    control::Tally,
    frame::BlockId,
    message::{self, LENGTH_BYTES, Malformed},
    relay::{Address, Envelope, FromRelay, Purpose},
};

use crate::{LinkId, Time};

const MAX_WINDOW_BYTES: u64 = 16 << 20;
const MIN_WINDOW_BYTES: u64 = 64 << 10;
/// Enough waiting work to keep the link busy while a sender is off its core.
const WINDOW_SECONDS: f64 = 0.1;
const MAX_WAITING_REPAIR_BYTES: u64 = 64 << 20;
pub const MAX_WAITING_REPAIRS: usize = 1 << 16;
const MAX_WAITING_PARCELS: usize = 1 << 20;

pub struct Parcel {
    pub sender: LinkId,
    pub arrived: Time,
    pub cargo: Cargo,
}

pub enum Cargo {
    Burst { envelope: Envelope, message: Bytes, link_bytes: u64 },
    Fetched { ticket: u64 },
    Repaired { asker: Address, block: BlockId },
}

impl Cargo {
    /// Checks that workers would read `message` as one message of frames.
    pub fn burst(envelope: Envelope, message: Bytes) -> Result<Self, Malformed> {
        let (prefix, body) = message.split_first_chunk::<LENGTH_BYTES>().ok_or(Malformed("burst"))?;
        let is_frames = matches!(message::decode_head(body), Ok((FromRelay::Frames, _)));
        if is_frames && message::body_length(*prefix)? == body.len() {
            // A broadcast counts once, with all that its sender says about it.
            let link_bytes = (message.len() + envelope.link_bytes()) as u64;
            Ok(Self::Burst { envelope, message, link_bytes })
        } else {
            Err(Malformed("burst"))
        }
    }

    fn link_bytes(&self) -> u64 {
        match self {
            Self::Burst { link_bytes, .. } => *link_bytes,
            Self::Fetched { .. } | Self::Repaired { .. } => 0,
        }
    }
}

#[derive(Default)]
pub struct Wire {
    bits_per_second: Option<u64>,
    repairs: VecDeque<Parcel>,
    repair_bytes: u64,
    parcels: VecDeque<Parcel>,
    /// When the last parcel finished crossing. Idle time is not saved up, so the cap holds over any span.
    free_at: Time,
    /// The current release's, then the one before, which may still be on its way to the master.
    tallies: [(u64, Tally); 2],
    reported: [(u64, Tally); 2],
    /// The serial that the master last named. The current one is this, or the next.
    charged: u64,
    /// What the current release's bytes have been for.
    epoch: Option<Epoch>,
}

impl Wire {
    pub fn charge(&mut self, bits_per_second: Option<u64>, serial: u64) {
        self.bits_per_second = bits_per_second.map(|rate| rate.max(1));
        if std::mem::replace(&mut self.charged, serial) != serial {
            self.count_towards(serial);
        }
    }

    /// A sender has heard of a release first. Its word goes no further than that, as it may be long out of date.
    pub fn foresee(&mut self, serial: u64) {
        if self.knows_its_cap() && serial.checked_sub(1) == Some(self.charged) {
            self.count_towards(serial);
        }
    }

    fn count_towards(&mut self, serial: u64) {
        if serial != self.tallies[0].0 {
            self.tallies = [(serial, Tally::default()), self.tallies[0]];
            self.epoch = None;
        }
    }

    pub fn work_towards(&mut self, serial: u64, epoch: Epoch) {
        if serial == self.tallies[0].0 && self.epoch.replace(epoch).is_some_and(|before| before != epoch) {
            self.tally().abandoned_bytes = self.tally().link_bytes;
        }
    }

    /// Until the master has named the cap, having none does not mean that there is none.
    pub fn knows_its_cap(&self) -> bool {
        self.charged > 0
    }

    /// How much each sender should have waiting here. All senders and relays share one link's worth of queue,
    /// so the time that it takes to drain does not grow with their number.
    pub fn window_bytes(&self, senders: u64, relays: u64) -> u64 {
        if !self.knows_its_cap() {
            return 0;
        }
        let bytes = self.bits_per_second.map_or(u64::MAX, |rate| (rate as f64 / 8.0 * WINDOW_SECONDS) as u64);
        (bytes.max(MIN_WINDOW_BYTES / relays) / senders.max(1)).clamp(1, MAX_WINDOW_BYTES)
    }

    /// Hands back what there is no room for.
    pub fn load(&mut self, parcel: Parcel) -> Option<Cargo> {
        match &parcel.cargo {
            Cargo::Burst { envelope: Envelope { purpose: Purpose::Repair, .. }, .. }
            | Cargo::Repaired { .. } => {
                if self.repair_bytes >= MAX_WAITING_REPAIR_BYTES || self.repairs.len() >= MAX_WAITING_REPAIRS
                {
                    return Some(parcel.cargo);
                }
                self.repair_bytes += parcel.cargo.link_bytes();
                self.repairs.push_back(parcel);
            }
            Cargo::Fetched { .. } if self.parcels.len() >= MAX_WAITING_PARCELS => return Some(parcel.cargo),
            _ => self.parcels.push_back(parcel),
        }
        None
    }

    /// Drops a departed sender's work, which will be given to another.
    pub fn unload(&mut self, sender: LinkId) {
        self.parcels.retain(|parcel| parcel.sender != sender);
    }

    /// Drops a sender's waiting stream bursts, and returns how much of its window they took.
    pub fn withdraw_stream(&mut self, sender: LinkId) -> u64 {
        let mut bytes = 0;
        self.parcels.retain(|parcel| match &parcel.cargo {
            Cargo::Burst { envelope, message, .. }
                if (parcel.sender, envelope.purpose) == (sender, Purpose::Stream) =>
            {
                bytes += message.len() as u64;
                false
            }
            _ => true,
        });
        bytes
    }

    pub fn has_stream_waiting(&self) -> bool {
        self.parcels.iter().any(|parcel| {
            matches!(parcel.cargo, Cargo::Burst { envelope: Envelope { purpose: Purpose::Stream, .. }, .. })
        })
    }

    pub fn next_crossing(&self) -> Option<Time> {
        let parcel = self.repairs.front().or(self.parcels.front())?;
        let seconds =
            self.bits_per_second.map_or(0.0, |rate| parcel.cargo.link_bytes() as f64 * 8.0 / rate as f64);
        // A repair that jumps the queue must not waste the time for which the queue was already waiting.
        let waiting_since =
            self.parcels.front().map_or(parcel.arrived, |first| first.arrived.min(parcel.arrived));
        Some(self.free_at.max(waiting_since) + Duration::from_secs_f64(seconds))
    }

    /// While `held`, only repairs cross.
    pub fn take_crossed(&mut self, now: Time, held: bool) -> Option<Parcel> {
        if held && self.repairs.is_empty() {
            self.free_at = now;
            return None;
        }
        self.free_at = self.next_crossing().filter(|&at| at <= now)?;
        let parcel = self.repairs.pop_front().or_else(|| self.parcels.pop_front())?;
        if let Cargo::Burst { envelope, .. } = &parcel.cargo {
            let (bytes, tally) = (parcel.cargo.link_bytes(), &mut self.tallies[0].1);
            tally.link_bytes += bytes;
            tally.payload_bytes += u64::from(envelope.payload_bytes).min(bytes);
            match envelope.purpose {
                Purpose::Stream => {}
                Purpose::Fetch => tally.fetch_bytes += bytes,
                Purpose::Repair => {
                    tally.repair_bytes += bytes;
                    self.repair_bytes -= bytes;
                }
            }
        }
        Some(parcel)
    }

    pub fn tally(&mut self) -> &mut Tally {
        &mut self.tallies[0].1
    }

    pub fn has_news(&self) -> bool {
        self.tallies != self.reported
    }

    pub fn take_tallies(&mut self) -> [(u64, Tally); 2] {
        self.reported = self.tallies;
        self.tallies
    }
}

#[cfg(test)]
mod tests {
    use reshuffle_wire::relay::{Receivers, frames_head};

    use super::*;
    use crate::machine::ms;

    /// It takes 1,000 bytes of the link.
    fn burst(purpose: Purpose, arrived: Time) -> Parcel {
        let envelope = Envelope { to: Receivers::Everybody, purpose, payload_bytes: 900 };
        let message_bytes = 1000 - envelope.link_bytes();
        let mut message = frames_head(message_bytes - frames_head(0).len());
        message.resize(message_bytes, 0);
        Parcel { sender: LinkId(1), arrived, cargo: Cargo::burst(envelope, message.into()).unwrap() }
    }

    fn crossed(wire: &mut Wire, now: Time) -> usize {
        std::iter::from_fn(|| wire.take_crossed(now, false)).count()
    }

    #[test]
    fn nothing_crosses_early_and_idle_time_is_not_saved_up() {
        let mut wire = Wire::default();
        wire.charge(Some(8_000_000), 1);
        (0..10).for_each(|_| _ = wire.load(burst(Purpose::Stream, ms(5000))));
        assert_eq!([5000, 5003, 5100].map(|now| crossed(&mut wire, ms(now))), [0, 3, 7]);
        assert_eq!((wire.tally().link_bytes, wire.tally().payload_bytes), (10_000, 9000));
    }

    #[test]
    fn repairs_go_first_and_are_charged_like_the_rest() {
        let mut wire = Wire::default();
        wire.charge(Some(8_000_000), 1);
        wire.load(burst(Purpose::Stream, ms(0)));
        wire.load(burst(Purpose::Repair, ms(0)));
        assert_eq!((crossed(&mut wire, ms(1)), wire.tally().repair_bytes), (1, 1000));
    }
}
