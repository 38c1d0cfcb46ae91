//! The senders that feed a relay: what each has waiting, and which fetches each is answering.

use std::{collections::BTreeMap, mem, time::Duration};

use reshuffle_node::{LinkId, Outbox, Time, fruitless::Fruitless, machine::ms};
use reshuffle_wire::{
    frame::Incarnation,
    message::Malformed,
    relay::{FromRelay, MAX_UNCONFIRMED_BYTES},
};

/// Senders ping twice a second, so one this quiet is paused or cut off.
const GONE_AFTER: Duration = ms(3000);
const MAX_FETCHES_A_WORKER: usize = 8;

#[derive(Default)]
pub struct Senders {
    links: BTreeMap<LinkId, SenderLink>,
    /// By ticket, which is the relay's own number for a fetch.
    fetches: BTreeMap<u64, OpenFetch>,
    last_ticket: u64,
}

/// Repairs are outside the window, so they are in neither count.
pub struct SenderLink {
    pub incarnation: Incarnation,
    pub heard_at: Time,
    pub received_bytes: u64,
    /// Crossed or withdrawn.
    pub forwarded_bytes: u64,
    pub ack_is_due: bool,
    fruitless: Fruitless,
}

pub struct OpenFetch {
    pub worker: LinkId,
    /// The worker's own number for it.
    pub number: u64,
    sender: LinkId,
    /// That sender's, when it was asked.
    received_bytes: u64,
}

impl SenderLink {
    /// Counts a burst against the window. The last one may overshoot, but none may begin beyond it.
    pub fn count_received(&mut self, bytes: u64) -> Result<(), Malformed> {
        if self.received_bytes - self.forwarded_bytes > MAX_UNCONFIRMED_BYTES {
            return Err(Malformed("burst beyond the window"));
        }
        self.received_bytes += bytes;
        Ok(())
    }

    pub fn count_forwarded(&mut self, bytes: u64) {
        self.forwarded_bytes += bytes;
        assert!(self.forwarded_bytes <= self.received_bytes, "a burst was forwarded twice");
        self.ack_is_due = true;
    }
}

impl Senders {
    pub fn len(&self) -> usize {
        self.links.len()
    }

    pub fn is_empty(&self) -> bool {
        self.links.is_empty()
    }

    pub fn add(&mut self, now: Time, link: LinkId, incarnation: Incarnation) {
        let sender = SenderLink {
            incarnation,
            heard_at: now,
            received_bytes: 0,
            forwarded_bytes: 0,
            ack_is_due: true,
            fruitless: Fruitless::default(),
        };
        self.links.insert(link, sender);
    }

    /// Forgets a sender, and returns it with the fetches that it will never answer.
    pub fn remove(&mut self, link: LinkId) -> Option<(Incarnation, Vec<OpenFetch>)> {
        let sender = self.links.remove(&link)?;
        let unanswered = self.fetches.extract_if(.., |_, fetch| fetch.sender == link);
        Some((sender.incarnation, unanswered.map(|(_, fetch)| fetch).collect()))
    }

    pub fn get(&mut self, link: LinkId) -> Option<&mut SenderLink> {
        self.links.get_mut(&link)
    }

    pub fn link_of(&self, incarnation: Incarnation) -> Option<LinkId> {
        self.links.iter().find(|(_, sender)| sender.incarnation == incarnation).map(|(&link, _)| link)
    }

    pub fn silent(&self, now: Time) -> Vec<LinkId> {
        let silent = self.links.iter().filter(|(_, sender)| now >= sender.heard_at + GONE_AFTER);
        silent.map(|(&link, _)| link).collect()
    }

    pub fn make_all_acks_due(&mut self) {
        for sender in self.links.values_mut() {
            sender.ack_is_due = true;
        }
    }

    pub fn send_due_acks(&mut self, window_bytes: u64, out: &mut Outbox) {
        for (&link, sender) in &mut self.links {
            if mem::take(&mut sender.ack_is_due) {
                out.send(link, &FromRelay::Forwarded { bytes: sender.forwarded_bytes, window_bytes });
            }
        }
    }

    /// Gives a worker's fetch to the senders in turn, and returns that sender and the ticket. Returns `None` if
    /// there is no sender, or the worker has too many fetches open.
    pub fn open_fetch(&mut self, worker: LinkId, number: u64) -> Option<(LinkId, u64)> {
        let open = self.fetches.values().filter(|fetch| fetch.worker == worker).count();
        if open >= MAX_FETCHES_A_WORKER || self.links.is_empty() {
            return None;
        }
        self.last_ticket += 1;
        let in_turn = self.links.iter().cycle().skip(self.last_ticket as usize % self.links.len());
        let (&sender, &SenderLink { received_bytes, .. }) =
            in_turn.take(self.links.len()).min_by_key(|(_, it)| it.fruitless.rank(self.last_ticket))?;
        self.fetches.insert(self.last_ticket, OpenFetch { worker, number, sender, received_bytes });
        Some((sender, self.last_ticket))
    }

    /// The sender that has this fetch of a worker's, and the ticket.
    pub fn find_fetch(&self, worker: LinkId, number: u64) -> Option<(LinkId, u64)> {
        let found = self.fetches.iter().find(|(_, fetch)| (fetch.worker, fetch.number) == (worker, number));
        found.map(|(&ticket, fetch)| (fetch.sender, ticket))
    }

    pub fn close_fetch(&mut self, ticket: u64) -> Option<OpenFetch> {
        let fetch = self.fetches.remove(&ticket)?;
        if let Some(sender) = self.links.get_mut(&fetch.sender)
            && sender.received_bytes == fetch.received_bytes
        {
            sender.fruitless = Fruitless::at(self.last_ticket);
        }
        Some(fetch)
    }

    pub fn forget_fetches_of(&mut self, worker: LinkId) {
        self.fetches.retain(|_, fetch| fetch.worker != worker);
    }
}
