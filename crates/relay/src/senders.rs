//! The senders that feed a relay: what each has waiting, and which fetches each is answering.

use std::{collections::BTreeMap, mem, time::Duration};

use reshuffle_node::{
    LinkId, Outbox, Time,
    backlog::{self, Backlog},
    fruitless::Fruitless,
    machine::ms,
};
use reshuffle_wire::{
    frame::Incarnation,
    message::Malformed,
    relay::{FromRelay, MAX_UNCONFIRMED_BYTES, Terms},
};

/// Senders ping twice a second, so one this quiet is paused or cut off.
const GONE_AFTER: Duration = ms(3000);
const MAX_FETCHES_A_WORKER: usize = 8;
/// With those that were ended as late, and that their senders have yet to answer.
const MAX_TICKETS_A_WORKER: usize = 2 * MAX_FETCHES_A_WORKER;
/// Looking for late fetches takes a pass over all that are open.
const LOOK_FOR_LATE_EVERY: Duration = ms(50);

#[derive(Default)]
pub struct Senders {
    links: BTreeMap<LinkId, SenderLink>,
    /// By ticket, which is the relay's own number for a fetch.
    fetches: BTreeMap<u64, OpenFetch>,
    last_ticket: u64,
    look_for_late_at: Time,
}

/// Repairs are outside the window, so they are in neither count.
pub struct SenderLink {
    pub incarnation: Incarnation,
    pub heard_at: Time,
    pub received_bytes: u64,
    /// Crossed or withdrawn.
    pub forwarded_bytes: u64,
    pub ack_is_due: bool,
    told_terms: Terms,
    fruitless: Fruitless,
    pub backlog: Backlog,
}

pub struct OpenFetch {
    pub worker: LinkId,
    /// The worker's own number for it.
    pub number: u64,
    sender: LinkId,
    /// That sender's, when it was asked.
    received_bytes: u64,
    /// The worker has been told that it has ended.
    is_late: bool,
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
            told_terms: Terms::Window,
            fruitless: Fruitless::default(),
            backlog: Backlog::default(),
        };
        self.links.insert(link, sender);
    }

    /// Forgets a sender, and returns it with the fetches that it will never answer.
    pub fn remove(&mut self, link: LinkId) -> Option<(Incarnation, Vec<OpenFetch>)> {
        let sender = self.links.remove(&link)?;
        let unanswered = self.fetches.extract_if(.., |_, fetch| fetch.sender == link);
        Some((
            sender.incarnation,
            unanswered.map(|(_, fetch)| fetch).filter(|fetch| !fetch.is_late).collect(),
        ))
    }

    pub fn get(&mut self, link: LinkId) -> Option<&mut SenderLink> {
        self.links.get_mut(&link)
    }

    pub fn links(&self) -> Vec<LinkId> {
        self.links.keys().copied().collect()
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

    pub fn tell_terms(&mut self, terms: Terms, out: &mut Outbox) {
        for (&link, sender) in &mut self.links {
            if mem::replace(&mut sender.told_terms, terms) != terms {
                out.send(link, &FromRelay::Terms(terms));
            }
        }
    }

    /// Gives a worker's fetch of about so many `bytes` to the sender with the least backlog, and returns that sender and
    /// the ticket. Returns `None` if there is no sender, or the worker has too many fetches open.
    pub fn open_fetch(
        &mut self,
        now: Time,
        worker: LinkId,
        number: u64,
        bytes: u64,
    ) -> Option<(LinkId, u64)> {
        let its_own = self.fetches.values().filter(|fetch| fetch.worker == worker);
        let (tickets, open) =
            its_own.fold((0, 0), |(all, open), it| (all + 1, open + usize::from(!it.is_late)));
        if open >= MAX_FETCHES_A_WORKER || tickets >= MAX_TICKETS_A_WORKER || self.links.is_empty() {
            return None;
        }
        self.last_ticket += 1;
        let (ticket, mut in_turn) = (self.last_ticket, Vec::from_iter(&mut self.links));
        let first = ticket as usize % in_turn.len();
        in_turn.rotate_left(first);
        let ranked = Vec::from_iter(in_turn.iter().map(|(_, it)| (it.fruitless.rank(ticket), &it.backlog)));
        let (&sender, link) = in_turn.swap_remove(backlog::choose(now, bytes, &ranked)?);
        link.backlog.add(now, ticket, bytes);
        let received_bytes = link.received_bytes;
        self.fetches.insert(ticket, OpenFetch { worker, number, sender, received_bytes, is_late: false });
        Some((sender, ticket))
    }

    /// The fetches that another sender would answer far sooner, each as its worker and that worker's number for it.
    pub fn take_late_fetches(&mut self, now: Time) -> Vec<(LinkId, u64)> {
        if now < self.look_for_late_at || self.fetches.is_empty() {
            return Vec::new();
        }
        let looked_at = mem::replace(&mut self.look_for_late_at, now + LOOK_FOR_LATE_EVERY)
            .saturating_sub(LOOK_FOR_LATE_EVERY);
        for sender in self.links.values_mut().filter(|it| it.received_bytes > it.forwarded_bytes) {
            sender.backlog.excuse(looked_at, now);
        }
        let late = backlog::take_late(now, self.links.values_mut().map(|sender| &mut sender.backlog));
        let end = |ticket| {
            let fetch = self.fetches.get_mut(&ticket).expect("a backlog has only open fetches");
            fetch.is_late = true;
            (fetch.worker, fetch.number)
        };
        late.into_iter().map(end).collect()
    }

    /// The sender that has this fetch of a worker's, and the ticket.
    pub fn find_fetch(&self, worker: LinkId, number: u64) -> Option<(LinkId, u64)> {
        let found = self.fetches.iter().find(|(_, fetch)| (fetch.worker, fetch.number) == (worker, number));
        found.map(|(&ticket, fetch)| (fetch.sender, ticket))
    }

    /// Returns the fetch if its worker has yet to be told that it has ended.
    pub fn close_fetch(&mut self, now: Time, ticket: u64) -> Option<OpenFetch> {
        let fetch = self.fetches.remove(&ticket)?;
        if let Some(sender) = self.links.get_mut(&fetch.sender) {
            let has_delivered = sender.received_bytes > fetch.received_bytes;
            sender.backlog.remove(now, ticket, has_delivered);
            if !has_delivered {
                sender.fruitless = Fruitless::at(self.last_ticket);
            }
        }
        Some(fetch).filter(|fetch| !fetch.is_late)
    }

    pub fn has_open_fetches(&self) -> bool {
        !self.fetches.is_empty()
    }

    pub fn forget_fetches_of(&mut self, worker: LinkId) {
        for (ticket, fetch) in self.fetches.extract_if(.., |_, fetch| fetch.worker == worker) {
            if let Some(sender) = self.links.get_mut(&fetch.sender) {
                sender.backlog.forget(ticket);
            }
        }
    }
}
