//! Credits for the stream's bursts that are larger than a sender's window. If each sender could leave one at each relay,
//! seconds of the link would wait where no other relay can take them. So senders offer such bursts, and the relay calls
//! for them in turn, just ahead of the link. See `journal/credits-from-relays.md`.

use std::{collections::BTreeMap, time::Duration};

use reshuffle_node::{LinkId, Outbox, Time, machine::ms};
use reshuffle_wire::relay::{FromRelay, Offer};

/// A sender that has neither used a credit nor given it up by then is stalled, and keeps no other waiting.
const CREDIT_COUNTS_FOR: Duration = ms(500);

pub struct Credits {
    /// Gives each relay its own order of senders, or all would call on the same one at once.
    seed: u64,
    /// Each sender's latest, until it is granted.
    offers: BTreeMap<LinkId, Offer>,
    /// The bytes that each is expected to send, and until when.
    granted: BTreeMap<LinkId, (u64, Time)>,
    /// The place in that order of the last sender that had a turn.
    last_place: u64,
}

impl Credits {
    pub fn new(seed: u64) -> Self {
        Self { seed, offers: BTreeMap::new(), granted: BTreeMap::new(), last_place: 0 }
    }

    /// Replaces all that the sender has offered or been granted.
    pub fn set_offer(&mut self, sender: LinkId, offer: Option<Offer>) {
        self.granted.remove(&sender);
        self.offers.remove(&sender);
        self.offers.extend(offer.map(|offer| (sender, offer)));
    }

    /// Notes a burst of the stream, and returns whether it was called for.
    pub fn redeem(&mut self, sender: LinkId) -> bool {
        self.granted.remove(&sender).is_some()
    }

    pub fn has_offers(&self) -> bool {
        !self.offers.is_empty()
    }

    /// Grants offers in turn, until the credits that are out come to `room_bytes`.
    pub fn grant(&mut self, now: Time, room_bytes: u64, out: &mut Outbox) {
        let mut out_bytes: u64 = self.granted.values().filter(|it| now < it.1).map(|it| it.0).sum();
        while out_bytes < room_bytes
            && let Some(&sender) = self.offers.keys().min_by_key(|&&it| self.places_ahead(it))
        {
            let Offer { number, bytes } = self.offers.remove(&sender).expect("it was just found");
            self.last_place = self.place(sender);
            self.granted.insert(sender, (bytes.into(), now + CREDIT_COUNTS_FOR));
            out_bytes += u64::from(bytes);
            out.send(sender, &FromRelay::Credit { number });
        }
    }

    fn place(&self, sender: LinkId) -> u64 {
        let mix = |it: u64| (it ^ it >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        mix(mix(mix(self.seed) ^ sender.0))
    }

    fn places_ahead(&self, sender: LinkId) -> u64 {
        self.place(sender).wrapping_sub(self.last_place).wrapping_sub(1)
    }
}
