//! The workers behind a relay, each with its own queue.
//!
//! A full queue drops, so one slow worker never stalls the others. But when many queues are long (under a relay's cap, most) it is the link
//! that is too fast, and dropping would only send the same bytes twice. The relay is then *congested*, and pauses.
//! So it is for workers that wait for their disks, unless they are so few that fetching what they miss is cheap.

use std::{cell::LazyCell, cmp::Reverse, time::Duration};

use bytes::Bytes;
use reshuffle_marks::mark;
use reshuffle_wire::{
    control::{BallotNumber, Loss},
    half::Half,
    message::LENGTH_BYTES,
    relay::{Address, Receivers, address_of, aliases},
};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::{lag::LagMeter, loss::LossyPath};
use crate::{LinkId, Memory, Outbox, Time, machine::ms};

/// A worker that takes nothing in for this long is not waited for, and one that is sent nothing for this
/// long has no say in whether the link is too fast.
const INACTIVE_AFTER: Duration = ms(1000);
/// A worker that says that its disk is busy is waited for this long. A disk that takes longer has hung.
const BUSY_DISK_HANGS_AFTER: Duration = ms(10_000);
/// A link keeps its name against a process of an earlier ballot for this long after its queue last moved. It cannot
/// keep it for good: a link whose machine has lost its power stays open, and a new job numbers its ballots afresh.
const KEEPS_NAME_FOR: Duration = ms(5000);
/// Congestion is checked after this long or this many bytes, since a check takes a pass over all workers.
/// The time alone would not do: with no cap, all that the senders have waiting could cross in one instant.
const CHECK_EVERY: Duration = ms(1);
const CHECK_EVERY_BYTES: u64 = 8 << 20;
/// A pass over so few workers costs less than reading one message.
const FEW_WORKERS: usize = 64;
/// A queue is long from somewhere between these, by the memory and the number of workers.
const MIN_LONG_QUEUE_BYTES: u64 = 1 << 20;
const MAX_LONG_QUEUE_BYTES: u64 = 8 << 20;
/// A queue is full when it is this many times as long.
const FULL_PER_LONG: u64 = 8;
/// One is being gathered, one crosses, and one is being acknowledged.
const BATCHES_UNDER_WAY: u64 = 3;
const MAX_ALL_QUEUES_BYTES: u64 = 1 << 30;
/// A few slow workers' queues may grow to this, while all fit in memory. The shell cuts a link at 256 MiB.
const MAX_STRETCHED_QUEUE_BYTES: u64 = 192 << 20;
/// A relay is judged by the last so many workers that it has sent to. They are seldom mostly slow, and a few bursts renew them.
const RECENT_WORKERS: usize = 12;
/// A lag counts as no longer than this, and is forgotten after so long with nothing sent.
const LAG_LAPSES_AFTER: Duration = ms(10_000);

/// The links of one block's receivers.
pub type Links = SmallVec<[LinkId; 8]>;

pub struct Workers {
    queues: FxHashMap<LinkId, WorkerQueue>,
    /// Under each of their aliases.
    by_address: FxHashMap<Address, SmallVec<[LinkId; 1]>>,
    loss: Loss,
    loss_seed: u64,
    /// What the queues come to when all are long. At twice this, links are cut for want of memory.
    all_queues_bytes: u64,
    max_long_queue_bytes: u64,
    /// A worker may be told of so many bytes at once, and cannot acknowledge any before that.
    batch_bytes: u64,
    /// Present under a relay's cap: queues that are long only for one of several relays count once they have been so for this long.
    patience: Option<Duration>,
    long_since: Option<Time>,
    /// Whether a worker's fetch is open. The caller keeps it up to date.
    pub serves_fetches: bool,
    /// What all workers have acknowledged so far.
    pub delivered_bytes: u64,
    /// As of the last check.
    is_congested: bool,
    active: usize,
    long_queues: u64,
    check_at: Time,
    unchecked_bytes: u64,
}

/// The bytes themselves wait in the shell and the kernel. Only their count is here.
struct WorkerQueue {
    name: String,
    listed_by: Option<BallotNumber>,
    address: Address,
    path: LossyPath,
    sent_bytes: u64,
    consumed_bytes: u64,
    lag: LagMeter,
    sent_at: Time,
    /// When it last got shorter, or was empty.
    moved_at: Time,
    /// Until when its last word that its disk is busy holds.
    disk_busy_until: Time,
    /// Likewise, that it has yet to turn to the stream.
    awaits_its_turn_until: Time,
}

impl WorkerQueue {
    fn queued_bytes(&self) -> u64 {
        self.sent_bytes - self.consumed_bytes
    }

    fn is_moving(&self, now: Time) -> bool {
        now < self.moved_at + INACTIVE_AFTER
    }

    /// Sends the frames that this worker's path does not lose, or in their place half of their block.
    fn send(&mut self, now: Time, link: LinkId, frames: &Bytes, half: Option<&Half>, out: &mut Outbox) {
        let carried = match half {
            Some(half) => self.path.carry_half(half),
            None => self.path.carry(frames),
        };
        let Some((head, tail)) = carried else { return };
        if self.queued_bytes() == 0 {
            self.moved_at = now;
        }
        let bytes = (head.len() - LENGTH_BYTES + tail.iter().map(Bytes::len).sum::<usize>()) as u64;
        self.sent_bytes += bytes;
        self.lag.sent(now, bytes, self.consumed_bytes..self.sent_bytes);
        out.send_parts(link, head, tail);
    }
}

impl Workers {
    pub fn new(loss_seed: u64, memory: Memory) -> Self {
        Self {
            queues: FxHashMap::default(),
            by_address: FxHashMap::default(),
            loss: Loss::default(),
            loss_seed,
            all_queues_bytes: (memory.bytes / 4).min(MAX_ALL_QUEUES_BYTES),
            max_long_queue_bytes: MAX_LONG_QUEUE_BYTES,
            batch_bytes: 0,
            patience: None,
            long_since: None,
            serves_fetches: false,
            delivered_bytes: 0,
            is_congested: false,
            active: 0,
            long_queues: 0,
            check_at: Time::ZERO,
            unchecked_bytes: 0,
        }
    }

    pub fn len(&self) -> usize {
        self.queues.len()
    }

    pub fn is_empty(&self) -> bool {
        self.queues.is_empty()
    }

    /// Makes a queue full at about so many bytes, if that is less than usual.
    pub fn limit_queues(&mut self, full_bytes: u64) {
        self.max_long_queue_bytes =
            (full_bytes / FULL_PER_LONG).clamp(MIN_LONG_QUEUE_BYTES, MAX_LONG_QUEUE_BYTES);
    }

    /// Lengthens all queues for workers that hear of their blocks in batches of this size.
    pub fn allow_for_batches(&mut self, batch_bytes: u64) {
        self.batch_bytes = batch_bytes;
    }

    /// Lets queues exceed their relay's part of the length for so long, but never the whole length.
    pub fn set_patience(&mut self, patience: Option<Duration>) {
        self.patience = patience;
    }

    pub fn set_loss(&mut self, loss: Loss) {
        for worker in self.queues.values_mut() {
            worker.path.configure(&loss, &worker.name);
        }
        self.loss = loss;
    }

    /// Whether a caller is a process that has been replaced, and its successor is connected.
    pub fn is_replaced(&self, now: Time, name: &str, listed_by: Option<BallotNumber>) -> bool {
        let holder = self.link_of(name).map(|link| &self.queues[&link]);
        // A process that no ballot has listed yet has only just started.
        listed_by.is_some()
            && holder.is_some_and(|it| it.listed_by > listed_by && now < it.moved_at + KEEPS_NAME_FOR)
    }

    pub fn add(&mut self, now: Time, link: LinkId, name: String, listed_by: Option<BallotNumber>) {
        let address = address_of(&name);
        for alias in aliases(address) {
            self.by_address.entry(alias).or_default().push(link);
        }
        let mut path = LossyPath::new(self.loss_seed << 32 ^ link.0);
        path.configure(&self.loss, &name);
        let queue = WorkerQueue {
            name,
            listed_by,
            address,
            path,
            sent_bytes: 0,
            consumed_bytes: 0,
            lag: LagMeter::default(),
            sent_at: Time::ZERO,
            moved_at: now,
            disk_busy_until: Time::ZERO,
            awaits_its_turn_until: Time::ZERO,
        };
        let old = self.queues.insert(link, queue);
        assert!(old.is_none(), "two workers on one link");
    }

    pub fn remove(&mut self, link: LinkId) {
        let Some(WorkerQueue { address, .. }) = self.queues.remove(&link) else { return };
        for alias in aliases(address) {
            let links = self.by_address.entry(alias).or_default();
            links.retain(|other| *other != link);
            if links.is_empty() {
                self.by_address.remove(&alias);
            }
        }
    }

    pub fn address_of(&self, link: LinkId) -> Option<Address> {
        Some(self.queues.get(&link)?.address)
    }

    pub fn links(&self) -> Vec<LinkId> {
        self.queues.keys().copied().collect()
    }

    pub fn links_at(&self, address: Address) -> SmallVec<[LinkId; 1]> {
        self.by_address.get(&address).cloned().unwrap_or_default()
    }

    pub fn link_of(&self, name: &str) -> Option<LinkId> {
        self.by_address.get(&address_of(name))?.iter().copied().find(|link| self.queues[link].name == name)
    }

    /// Takes a worker's word that it has dealt with `bytes` in all, as far as that can be true.
    pub fn consumed(&mut self, now: Time, link: LinkId, bytes: u64) {
        if let Some(worker) = self.queues.get_mut(&link).filter(|worker| bytes > worker.consumed_bytes) {
            self.delivered_bytes += bytes.min(worker.sent_bytes) - worker.consumed_bytes;
            worker.consumed_bytes = bytes.min(worker.sent_bytes);
            worker.moved_at = now;
            worker.lag.acknowledged(now, worker.consumed_bytes);
        }
    }

    /// Lets a congestion end before the regular check, by when fast workers would have emptied their queues.
    pub fn recheck_if_cheap(&mut self) {
        if self.is_congested && self.queues.len() <= FEW_WORKERS {
            self.check_at = Time::ZERO;
        }
    }

    pub fn note_busy_disk(&mut self, now: Time, link: LinkId) {
        if let Some(worker) = self.queues.get_mut(&link) {
            worker.disk_busy_until = now + INACTIVE_AFTER;
        }
    }

    pub fn note_wait_for_its_turn(&mut self, now: Time, link: LinkId) {
        if let Some(worker) = self.queues.get_mut(&link) {
            worker.awaits_its_turn_until = now + INACTIVE_AFTER;
        }
    }

    /// Copies a burst to its receivers, and returns how many of them had a full queue.
    pub fn deliver(&mut self, now: Time, to: &Receivers, frames: &Bytes, out: &mut Outbox) -> u64 {
        let full_bytes = self.full_queue_bytes();
        let mut overflows = 0;
        let mut deliver = |link: LinkId, worker: &mut WorkerQueue, half: Option<&Half>| {
            worker.sent_at = now;
            self.unchecked_bytes += frames.len() as u64;
            if worker.queued_bytes() < full_bytes {
                worker.send(now, link, frames, half, out);
            } else {
                tracing::debug!(worker = worker.name, "dropped a burst, as the worker's queue is full");
                overflows += 1;
            }
        };
        match to.addresses() {
            None => {
                for (&link, worker) in &mut self.queues {
                    deliver(link, worker, None);
                }
            }
            Some(addresses) => {
                let halves = LazyCell::new(|| Half::both_of(frames));
                for (place, address) in addresses.iter().enumerate() {
                    let half = to.half_for(place).and_then(|half| Some(&halves.as_ref()?[half]));
                    for link in self.by_address.get(address).into_iter().flatten() {
                        deliver(
                            *link,
                            self.queues.get_mut(link).expect("an address goes with its worker"),
                            half,
                        );
                    }
                }
            }
        }
        overflows
    }

    fn links_of(&self, to: &Receivers) -> Links {
        let Some(addresses) = to.addresses() else { return self.links().into() };
        addresses.iter().filter_map(|address| self.by_address.get(address)).flatten().copied().collect()
    }

    /// The receivers whose queues have room, and how many others there are.
    pub fn with_room(&self, to: &Receivers) -> (Links, u64) {
        let (full_bytes, mut links) = (self.full_queue_bytes(), self.links_of(to));
        let receivers = links.len();
        links.retain(|link| self.queues[link].queued_bytes() < full_bytes);
        let overflows = receivers - links.len();
        (links, overflows as u64)
    }

    /// Adds bytes that went another way to a worker's queue. Returns false if the worker has gone.
    pub fn count_sent(&mut self, now: Time, link: LinkId, bytes: u64) -> bool {
        let Some(worker) = self.queues.get_mut(&link) else { return false };
        if worker.queued_bytes() == 0 {
            worker.moved_at = now;
        }
        worker.sent_at = now;
        worker.sent_bytes += bytes;
        self.unchecked_bytes += bytes;
        true
    }

    /// Whether the workers at large, and not just a few, are falling behind.
    pub fn is_congested(&mut self, now: Time, relays: u64) -> bool {
        if now >= self.check_at || self.unchecked_bytes >= CHECK_EVERY_BYTES {
            (self.check_at, self.unchecked_bytes) = (now + CHECK_EVERY, 0);
            let long_bytes = self.long_queue_bytes();
            self.long_queues =
                self.queues.values().filter(|it| it.queued_bytes() > long_bytes).count() as u64;
            let (active, behind) = self.count_active_and_behind(now, self.part_of_long_queue(relays));
            let is_too_fast = match self.patience {
                Some(patience) => self.is_too_fast_under_a_cap(now, relays, patience),
                None => are_many_behind((active, behind)),
            };
            let is_congested = is_too_fast || self.waits_for_disks(now) || self.waits_for_a_turn(now);
            mark!("long queues do not yet pause a capped link", self.long_since.is_some() && !is_congested);
            if is_congested != self.is_congested {
                tracing::debug!(is_congested, active, behind, "the workers' queues have changed");
            }
            (self.is_congested, self.active) = (is_congested, active);
        }
        self.is_congested
    }

    /// The cap bounds how fast queues grow, so a minority of slow workers pauses the link only when theirs are about to drop.
    fn is_too_fast_under_a_cap(&mut self, now: Time, relays: u64, patience: Duration) -> bool {
        let recent = self.recent();
        let are_most_beyond = |bytes| {
            2 * recent.iter().filter(|it| it.queued_bytes() > bytes && it.is_moving(now)).count()
                > recent.len()
        };
        let (are_long, are_very_long) =
            (are_most_beyond(self.part_of_long_queue(relays)), are_most_beyond(self.part_of_long_queue(1)));
        self.long_since = are_long.then(|| self.long_since.unwrap_or(now));
        are_very_long
            || self.long_since.is_some_and(|since| now >= since + patience)
            || are_many_behind(self.count_active_and_behind(now, self.nearly_full_bytes()))
    }

    /// The workers that were last sent something.
    fn recent(&self) -> Vec<&WorkerQueue> {
        let mut workers = Vec::from_iter(self.queues.values().filter(|it| it.sent_bytes > 0));
        if workers.len() > RECENT_WORKERS {
            let since =
                workers.select_nth_unstable_by_key(RECENT_WORKERS - 1, |it| Reverse(it.sent_at)).1.sent_at;
            workers.retain(|it| it.sent_at >= since);
        }
        workers
    }

    /// How long copies take to arrive, at the median of the recent workers. So a few slow ones do not count.
    pub fn lag(&self, now: Time) -> Option<Duration> {
        let recent =
            Some(self.recent()).filter(|all| all.iter().any(|it| now < it.sent_at + LAG_LAPSES_AFTER))?;
        let mut lags = Vec::from_iter(recent.iter().map(|it| it.lag.lag(now)));
        lags.sort_unstable();
        Some(lags[lags.len() / 2].min(LAG_LAPSES_AFTER))
    }

    /// Whether half of the recent workers are still taking their copies in.
    pub fn is_delivering(&self, now: Time) -> bool {
        let recent = self.recent();
        2 * recent.iter().filter(|it| it.lag.is_waiting() && it.is_moving(now)).count() >= recent.len().max(1)
    }

    /// How many were taking part in the stream, at the last check for congestion.
    pub fn active(&self) -> usize {
        self.active
    }

    /// Whether queues that wait for disks are about to drop. As the master does, it leaves one worker in 32 behind.
    fn waits_for_disks(&self, now: Time) -> bool {
        let nearly_full_bytes = self.nearly_full_bytes();
        let is_waiting = |worker: &&WorkerQueue| {
            let is_working = now < worker.disk_busy_until && now < worker.moved_at + BUSY_DISK_HANGS_AFTER;
            is_working && worker.queued_bytes() > nearly_full_bytes
        };
        self.queues.values().filter(is_waiting).count() > (self.queues.len() + 16) / 32
    }

    /// Whether a stream that runs ahead of the release is about to drop for a worker that the release waits for anyway.
    /// A pause would hold fetches up too, and the release waits for those.
    fn waits_for_a_turn(&self, now: Time) -> bool {
        let half_full_bytes = self.full_queue_bytes() / 2;
        let waits = !self.serves_fetches
            && self.queues.values().any(|worker| {
                now < worker.awaits_its_turn_until.min(worker.moved_at + BUSY_DISK_HANGS_AFTER)
                    && worker.queued_bytes() > half_full_bytes
            });
        mark!("a stream that has run on pauses for a worker that is behind", waits);
        waits
    }

    /// The relays divide the length, since what waits at one can no longer go through a faster one.
    fn part_of_long_queue(&self, relays: u64) -> u64 {
        (self.long_queue_bytes() / relays).max(MIN_LONG_QUEUE_BYTES) + BATCHES_UNDER_WAY * self.batch_bytes
    }

    /// How many workers are taking part in the stream, and how many of those have a queue beyond `long_bytes`.
    fn count_active_and_behind(&self, now: Time, long_bytes: u64) -> (usize, usize) {
        let (mut active, mut behind) = (0, 0);
        for worker in self.queues.values() {
            if worker.queued_bytes() <= long_bytes {
                active += usize::from(now < worker.sent_at + INACTIVE_AFTER);
            } else if worker.is_moving(now) {
                active += 1;
                behind += 1;
            }
        }
        (active, behind)
    }

    fn full_queue_bytes(&self) -> u64 {
        self.usual_full_bytes().max(self.stretched_queue_bytes())
    }

    fn nearly_full_bytes(&self) -> u64 {
        self.full_queue_bytes() - self.usual_full_bytes() / 2
    }

    fn usual_full_bytes(&self) -> u64 {
        FULL_PER_LONG * (self.long_queue_bytes() + self.batch_bytes)
    }

    /// Under a relay's cap, the long queues divide the memory among them.
    fn stretched_queue_bytes(&self) -> u64 {
        let part_bytes = self.all_queues_bytes / self.long_queues.max(1);
        self.patience.map_or(0, |_| part_bytes.min(MAX_STRETCHED_QUEUE_BYTES))
    }

    fn long_queue_bytes(&self) -> u64 {
        (self.all_queues_bytes / self.queues.len().max(1) as u64)
            .clamp(MIN_LONG_QUEUE_BYTES, self.max_long_queue_bytes)
    }
}

fn are_many_behind((active, behind): (usize, usize)) -> bool {
    behind > (active / 4).max(1) || (behind == active && active > 0)
}
