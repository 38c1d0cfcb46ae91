//! The workers behind a relay, each with its own queue.
//!
//! A full queue drops, so one slow worker never stalls the others. But when many queues are long it is
//! the link that is too fast, and dropping would only send the same bytes twice; then the relay waits.

use std::time::Duration;

use bytes::Bytes;
use reshuffle_wire::{
    control::Loss,
    message::LENGTH_BYTES,
    relay::{Address, Receivers, address_of, aliases},
};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::loss::LossyPath;
use crate::{LinkId, Memory, Outbox, Time, machine::ms};

/// A worker that takes nothing in for this long is not waited for, and one that is sent nothing for this
/// long has no say in whether the link is too fast.
const PATIENCE: Duration = ms(1000);
/// With no cap, all that the senders have waiting could cross in one instant.
const JUDGE_AFTER_BYTES: u64 = 8 << 20;
const MIN_LONG_QUEUE_BYTES: u64 = 1 << 20;
const MAX_ALL_QUEUES_BYTES: u64 = 1 << 30;

pub struct Audience {
    workers: FxHashMap<LinkId, Listener>,
    /// Under each of their aliases.
    by_address: FxHashMap<Address, SmallVec<[LinkId; 1]>>,
    loss: Loss,
    seed: u64,
    relays: u64,
    /// What the queues come to when all are long. At twice this, links are cut for want of memory.
    all_queues_bytes: u64,
    swamped: bool,
    judge_at: Time,
    unjudged_bytes: u64,
}

struct Listener {
    name: String,
    address: Address,
    path: LossyPath,
    sent_bytes: u64,
    consumed_bytes: u64,
    sent_at: Time,
    /// When its queue last got shorter, or was empty.
    moved_at: Time,
}

impl Listener {
    fn backlog(&self) -> u64 {
        self.sent_bytes - self.consumed_bytes
    }
}

impl Audience {
    pub fn new(seed: u64, memory: Memory) -> Self {
        let (workers, by_address, loss) = Default::default();
        Self {
            workers,
            by_address,
            loss,
            seed,
            relays: 1,
            all_queues_bytes: (memory.bytes / 4).min(MAX_ALL_QUEUES_BYTES),
            swamped: false,
            judge_at: Time::ZERO,
            unjudged_bytes: 0,
        }
    }

    pub fn len(&self) -> usize {
        self.workers.len()
    }

    pub fn share_with(&mut self, relays: u32) {
        self.relays = relays.max(1).into();
    }

    pub fn relays(&self) -> u64 {
        self.relays
    }

    pub fn set_loss(&mut self, loss: Loss) {
        self.loss = loss;
        self.workers.values_mut().for_each(|worker| worker.path.configure(&self.loss, &worker.name));
    }

    pub fn attach(&mut self, now: Time, link: LinkId, name: String) {
        let (address, mut path) = (address_of(&name), LossyPath::new(self.seed << 32 ^ link.0));
        path.configure(&self.loss, &name);
        aliases(address).into_iter().for_each(|alias| self.by_address.entry(alias).or_default().push(link));
        let (sent_bytes, consumed_bytes, sent_at) = (0, 0, Time::ZERO);
        self.workers.insert(
            link,
            Listener { name, address, path, sent_bytes, consumed_bytes, sent_at, moved_at: now },
        );
    }

    pub fn detach(&mut self, link: LinkId) {
        let Some(Listener { address, .. }) = self.workers.remove(&link) else { return };
        for alias in aliases(address) {
            let links = self.by_address.entry(alias).or_default();
            links.retain(|other| *other != link);
            if links.is_empty() {
                self.by_address.remove(&alias);
            }
        }
    }

    pub fn address_of(&self, link: LinkId) -> Option<Address> {
        Some(self.workers.get(&link)?.address)
    }

    pub fn links(&self) -> Vec<LinkId> {
        self.workers.keys().copied().collect()
    }

    pub fn links_at(&self, address: Address) -> SmallVec<[LinkId; 1]> {
        self.by_address.get(&address).cloned().unwrap_or_default()
    }

    pub fn link_of(&self, name: &str) -> Option<LinkId> {
        self.by_address.get(&address_of(name))?.iter().copied().find(|link| self.workers[link].name == name)
    }

    pub fn consumed(&mut self, now: Time, link: LinkId, bytes: u64) {
        if let Some(worker) = self.workers.get_mut(&link).filter(|worker| bytes > worker.consumed_bytes) {
            (worker.consumed_bytes, worker.moved_at) = (bytes.min(worker.sent_bytes), now);
        }
    }

    /// Returns how many of the receivers had a full queue.
    pub fn deliver(&mut self, now: Time, to: &Receivers, message: &Bytes, out: &mut Outbox) -> u64 {
        let (full_at, mut overflows) = (8 * self.long_queue_bytes(), 0);
        let mut deliver = |link: LinkId, worker: &mut Listener| {
            worker.sent_at = now;
            self.unjudged_bytes += message.len() as u64;
            if worker.backlog() >= full_at {
                overflows += 1;
            } else if let Some((head, tail)) = worker.path.carry(message) {
                if worker.backlog() == 0 {
                    worker.moved_at = now;
                }
                worker.sent_bytes +=
                    (head.len() - LENGTH_BYTES + tail.iter().map(Bytes::len).sum::<usize>()) as u64;
                out.send_parts(link, head, tail);
            }
        };
        match to {
            Receivers::Everybody => self.workers.iter_mut().for_each(|(&link, worker)| deliver(link, worker)),
            Receivers::These(addresses) => {
                for link in addresses.iter().filter_map(|address| self.by_address.get(address)).flatten() {
                    self.workers.get_mut(link).into_iter().for_each(|worker| deliver(*link, worker));
                }
            }
        }
        overflows
    }

    /// Whether the workers at large, and not just a few, are falling behind.
    pub fn is_swamped(&mut self, now: Time) -> bool {
        if now >= self.judge_at || self.unjudged_bytes >= JUDGE_AFTER_BYTES {
            (self.judge_at, self.unjudged_bytes) = (now + ms(1), 0);
            // A worker has a queue at every relay. What waits here can no longer go through a faster one.
            let long = (self.long_queue_bytes() / self.relays).max(MIN_LONG_QUEUE_BYTES);
            let (mut busy, mut behind) = (0, 0);
            for worker in self.workers.values() {
                if worker.backlog() <= long {
                    busy += usize::from(now < worker.sent_at + PATIENCE);
                } else if now < worker.moved_at + PATIENCE {
                    busy += 1;
                    behind += 1;
                }
            }
            self.swamped = behind > (busy / 4).max(1) || (behind == busy && busy > 0);
        }
        self.swamped
    }

    fn long_queue_bytes(&self) -> u64 {
        (self.all_queues_bytes / self.workers.len().max(1) as u64).clamp(MIN_LONG_QUEUE_BYTES, 8 << 20)
    }
}
