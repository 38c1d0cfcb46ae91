//! Trainers and the operator, as machines that speak the real protocols.

use std::{
    cell::RefCell,
    collections::BTreeMap,
    rc::Rc,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use reshuffle_marks::mark;
use reshuffle_node::{Action, Exit, LinkId, Machine, Outbox, Time};
use reshuffle_plan::Portion;
use reshuffle_store::MemoryDisk;
use reshuffle_wire::{
    control::{FromMaster, Order, Release, ToMaster},
    local::{Entry, Holding, Lease, LocalRank, Refusal, Request, Response, SliceHeader},
    message,
};

use crate::{
    launcher::Launcher,
    lists::{Attachments, Lists},
    network::Host,
    random::Random,
};

const LOOK_UP_EVERY: Duration = Duration::from_millis(250);
const REDIAL_AFTER: Duration = Duration::from_millis(100);
/// As many as the real client makes before it reports a sample unreadable.
pub const MAX_LOCATES: u32 = 8;

/// What a trainer shares with the worker on its machine.
#[derive(Clone, Default)]
pub struct Folder {
    pub disk: MemoryDisk,
    pub lease: Arc<AtomicU64>,
    pub attachments: Attachments,
}

pub struct TrainerConfig {
    pub worker: usize,
    pub rank: LocalRank,
    pub discards_as_read: bool,
    /// With rounds it must discard each sample before it waits for the next, and all that it skips.
    pub has_rounds: bool,
    pub starts_early: bool,
    /// About; it goes by the first membership.
    pub slice_samples: u32,
    pub longest_training: Duration,
    pub folder: Folder,
    pub launcher: Rc<RefCell<Launcher>>,
}

/// Reads as the real client does: straight from the disk, and through the worker if that fails.
pub struct Trainer {
    config: TrainerConfig,
    worker_name: String,
    link: Option<LinkId>,
    pending: Option<Request>,
    reading: Option<Reading>,
    holding: Option<Holding>,
    /// The worker may have restarted since it last heard of that.
    has_lost_touch: bool,
    /// The slice of which it has discarded what it skips.
    skipped_in: Option<Lease>,
    rest_until: Time,
    random: Random,
}

struct Reading {
    release: Release,
    header: SliceHeader,
    lists: Lists,
    position: u32,
    locates: u32,
    /// The worker has just vouched for the next sample, so the lease file need not agree.
    located: Option<Entry>,
}

impl Trainer {
    pub fn new(config: TrainerConfig, random: Random) -> Self {
        let worker_name = Host::Worker(config.worker).to_string();
        Self {
            config,
            worker_name,
            link: None,
            pending: None,
            reading: None,
            holding: None,
            has_lost_touch: false,
            skipped_in: None,
            rest_until: Time::ZERO,
            random,
        }
    }

    pub fn host(&self) -> Host {
        Host::Trainer(self.config.worker, self.config.rank.index)
    }

    fn tell(&mut self, request: &Request, out: &mut Outbox) {
        let link = self.link(out);
        send(link, request, out);
    }

    fn link(&mut self, out: &mut Outbox) -> LinkId {
        *self.link.get_or_insert_with(|| {
            let link = dial(&self.worker_name, out);
            if let Some(holding) = self.holding.clone().filter(|_| self.has_lost_touch) {
                send(link, &Request::Holding(holding), out);
            }
            link
        })
    }

    /// Gives up any other request that is still unanswered.
    fn ask(&mut self, request: Request, out: &mut Outbox) {
        if self.pending.as_ref() != Some(&request) {
            self.hang_up(out);
            self.tell(&request, out);
            self.pending = Some(request);
        }
    }

    pub fn hang_up(&mut self, out: &mut Outbox) {
        if self.pending.take().is_some() {
            out.actions.extend(self.link.take().map(Action::Close));
        }
    }

    fn read_some(&mut self, now: Time, mut reading: Reading, out: &mut Outbox) {
        let (lease, ranks) = (reading.header.lease, u32::from(self.config.rank.of));
        let mut positions = Vec::new();
        if self.config.has_rounds && self.skipped_in.replace(lease) != Some(lease) {
            let skipped = (0..reading.position).rev().skip(ranks as usize - 1).step_by(ranks as usize);
            self.tell(&Request::Discard { lease, positions: skipped.rev().collect() }, out);
        }
        for _ in 0..=reading.header.count / ranks / 2 {
            if reading.position >= reading.header.count {
                break;
            }
            let may_read = reading.located.is_some() || self.config.folder.lease.load(Relaxed) == lease.0;
            let Some(entry) =
                reading.located.take().or_else(|| reading.lists.entry(reading.position as usize))
            else {
                self.ask(Request::Await { lease, position: reading.position }, out);
                self.reading = Some(reading);
                return;
            };
            let extents = entry.extents.as_ref().filter(|_| may_read);
            let bytes = extents.and_then(|extents| self.config.folder.disk.read_extents(extents));
            if bytes.is_none_or(|bytes| blake3::hash(&bytes) != entry.hash) {
                if reading.locates == MAX_LOCATES {
                    let line = format!("cannot read position {}, though it was located", reading.position);
                    out.actions.push(Action::Exit(Exit::Fatal(line)));
                }
                self.ask(Request::Locate { lease, position: reading.position }, out);
                self.reading = Some(reading);
                return;
            }
            positions.push(reading.position);
            if self.config.has_rounds {
                self.tell(&Request::Discard { lease, positions: std::mem::take(&mut positions) }, out);
            }
            (reading.position, reading.locates) = (reading.position + ranks, 0);
        }
        if self.config.discards_as_read {
            self.tell(&Request::Discard { lease, positions }, out);
        }
        self.maybe_go_back(&mut reading);
        self.rest_until = now + self.config.longest_training * self.random.within(1..50) as u32 / 100;
        if reading.position >= reading.header.count {
            return self.config.launcher.borrow_mut().finish(self.host(), reading.release);
        }
        // A loader process that starts late lists the slice anew.
        if self.random.one_in(6) {
            self.ask(Request::Reopen { lease }, out);
        }
        self.reading = Some(reading);
    }

    /// Reads some of what it has discarded again, as after a restart from a checkpoint.
    fn maybe_go_back(&mut self, reading: &mut Reading) {
        let ranks = u32::from(self.config.rank.of);
        if self.config.discards_as_read && self.config.launcher.borrow().restless && self.random.one_in(4) {
            reading.position -= ranks * self.random.below(1 + (reading.position / ranks) as usize) as u32;
        }
    }

    fn begin(&mut self, header: SliceHeader) {
        let (rank, lease) = (self.config.rank, header.lease);
        if matches!(self.pending, Some(Request::Epoch { .. })) {
            self.holding = Some(Holding { rank, lease, release: header.release(), has_left: false });
        }
        let launcher = self.config.launcher.borrow();
        let unread = launcher.unread(self.host(), &self.worker_name);
        let first = header.count * launcher.skipped_percent[0] / 100 + u32::from(self.config.rank.index);
        let position = self.reading.take().map_or(first, |last| last.position);
        // A worker that is behind the times may hand over a release that the launcher is done with.
        let release = unread
            .filter(|unread| (unread.portion(), &unread.members) == (header.portion(), &header.members));
        let (lists, locates, located) = Default::default();
        self.reading =
            release.cloned().map(|release| Reading { release, header, lists, position, locates, located });
    }
}

impl Machine for Trainer {
    fn receive(&mut self, now: Time, link: LinkId, body: Bytes, out: &mut Outbox) {
        self.has_lost_touch = false;
        match (message::decode(&body).expect("a worker's answers are well formed"), &mut self.reading) {
            (Response::Waiting(_), _) => return,
            (Response::Slice(header), _) => self.begin(header),
            (Response::Listed(_), Some(_)) => {}
            (Response::Located(entry), Some(reading)) => {
                (reading.located, reading.locates) = (Some(entry), reading.locates + 1);
            }
            (Response::Refused(Refusal::Dropped), Some(reading)) => {
                let discard =
                    Request::Discard { lease: reading.header.lease, positions: vec![reading.position] };
                (reading.position, reading.locates) = (reading.position + u32::from(self.config.rank.of), 0);
                self.tell(&discard, out);
            }
            _ => self.reading = None,
        }
        let list = self.config.folder.attachments.take(self.host(), link);
        match &mut self.reading {
            Some(reading) => {
                reading.lists.add(list);
                self.pending = None;
            }
            None => {
                self.hang_up(out);
                self.rest_until = now + LOOK_UP_EVERY;
            }
        }
    }

    fn closed(&mut self, now: Time, _: LinkId, _: &mut Outbox) {
        self.has_lost_touch = true;
        (self.link, self.pending, self.rest_until) = (None, None, now + REDIAL_AFTER);
    }

    fn poll(&mut self, now: Time, out: &mut Outbox) -> Time {
        if now < self.rest_until {
            return self.rest_until;
        }
        let launcher = self.config.launcher.clone();
        let unread = launcher.borrow().unread(self.host(), &self.worker_name).cloned();
        if self.reading.take_if(|reading| Some(&reading.release) != unread.as_ref()).is_some() {
            self.hang_up(out);
        }
        if self.reading.is_none()
            && (unread.is_some() || !launcher.borrow().resting || launcher.borrow().group.is_some())
        {
            let (Portion { epoch, checkpoint }, members) = unread
                .map_or_else(|| launcher.borrow().next(now, self.config.worker), |it| (it.portion(), None));
            if let Some(Holding { release, has_left, .. }) = &mut self.holding {
                *has_left |= (release.epoch, &release.checkpoint) != (epoch, &checkpoint)
                    || members.as_ref().is_some_and(|it| *it != release.members);
            }
            let first_position = self.config.slice_samples * launcher.borrow().skipped_percent[1] / 100;
            let (rank, early_start) = (self.config.rank, self.config.starts_early.then_some(first_position));
            let in_hand =
                self.holding.as_ref().filter(|it| !it.has_left).map(|it| it.lease).unwrap_or_default();
            self.ask(
                Request::Epoch {
                    epoch,
                    checkpoint,
                    members,
                    rank,
                    made_at: Time::ZERO,
                    early_start,
                    in_hand,
                },
                out,
            );
        } else if let Some(reading) = self.reading.take_if(|_| self.pending.is_none()) {
            self.read_some(now, reading, out);
        }
        if self.has_lost_touch && self.holding.is_some() {
            self.link(out);
        }
        if now < self.rest_until { self.rest_until } else { now + LOOK_UP_EVERY }
    }
}

/// Sends each of its requests to a master that may or may not lead, and again only if it was overtaken.
pub struct Operator {
    unsent: Rc<RefCell<Vec<(Host, ToMaster)>>>,
    unanswered: BTreeMap<LinkId, (Host, ToMaster)>,
}

impl Operator {
    pub fn new(unsent: Rc<RefCell<Vec<(Host, ToMaster)>>>) -> Self {
        Self { unsent, unanswered: BTreeMap::new() }
    }
}

impl Machine for Operator {
    fn receive(&mut self, _: Time, link: LinkId, body: Bytes, out: &mut Outbox) {
        let is_overtaken = matches!(message::decode(&body), Ok(FromMaster { order: Order::Overtaken, .. }));
        mark!("a change of members is overtaken", is_overtaken);
        self.unsent.borrow_mut().extend(self.unanswered.remove(&link).filter(|_| is_overtaken));
        out.actions.push(Action::Close(link));
    }

    fn closed(&mut self, _: Time, link: LinkId, _: &mut Outbox) {
        self.unanswered.remove(&link);
    }

    fn poll(&mut self, now: Time, out: &mut Outbox) -> Time {
        for (master, request) in self.unsent.take() {
            let link = dial(&master.to_string(), out);
            send(link, &request, out);
            self.unanswered.insert(link, (master, request));
        }
        now + Duration::from_secs(3600)
    }
}

pub fn dial(address: &str, out: &mut Outbox) -> LinkId {
    // The simulated network has no credentials, and so ignores whom a link expects.
    out.dial_master(address)
}

pub fn send(link: LinkId, value: &impl message::Message, out: &mut Outbox) {
    out.actions.push(Action::Send { link, head: message::encode(value), tail: Default::default() });
}
