//! A worker's side of the shared link: connections to the relays, blocks put together from frames, and requests for lost frames.
//!
//! This transport gives whole blocks to the cache, carries fetches, and says when a fetch or a probe has *ended*:
//! all that it will ever bring has been given to the cache.
//!
//! Nothing here guesses by a timer that data is lost. A relay answers probes, fetches and requests for repair
//! behind whatever it has queued for us, so once the answer is in, what is missing will not come. The exception is a
//! [late](reshuffle_node::backlog) fetch, which is ended so that it is repeated elsewhere. Its samples may come twice.
//!
//! Under multicast the links go to the senders, which answer as relays do. They only announce the stream's blocks,
//! whose frames come by way of `multicast`. Under peers they go to the senders too, which also check labels.

use std::{mem, time::Duration};

use bytes::Bytes;
use reshuffle_marks::mark;
use reshuffle_node::{
    LinkId, Outbox, Time,
    backlog::{self, Backlog},
    fruitless::Fruitless,
    machine::ms,
    relay_links::{RELAYS_FIND_A_MASTER_WITHIN, RelayLinks},
};
use reshuffle_plan::SampleId;
use reshuffle_wire::{
    access::Role,
    control::{EarlyStart, LinkSettings, RelayAddress, TransportKind},
    frame::{BlockId, frames},
    message::{self, DecodeError, Malformed},
    numbering::Numbering,
    pool::Buffer,
    relay::{ACK_AT_ONCE_BYTES, ACK_BYTES, FetchList, FromRelay, ToRelay, address_of},
    repair::Assembler,
    voucher::{Claim, Verdict},
};

use super::{
    Reading, Transport, Vouchers,
    multicast::{DatagramStream, GroupMember},
};
use crate::cache::SampleCache;

const SAY_BUSY_EVERY: Duration = ms(200);

/// All requests share one series of numbers.
pub type RequestId = u64;

/// How much of the stream a probe waits for.
#[derive(Clone, Copy, PartialEq)]
pub enum Probe {
    /// What has crossed the link.
    Crossed,
    /// Also what waits for the link. That takes until the stream pauses or ends.
    Queued,
}

pub struct Upstream {
    pub vouchers: Vouchers,
    links: RelayLinks<Connection>,
    last_request: RequestId,
    early_start: Option<EarlyStart>,
    /// A read waits for the stream, so quiet links are pinged: one may have been reset without our hearing of it.
    is_read_waiting: bool,
    /// See [`Self::try_the_links`].
    tries_the_links: bool,
    /// A release has given this worker a slice.
    has_a_slice: bool,
    ended_on_purpose_up_to: RequestId,
    /// Where this worker's turn of the relays begins. Workers' requests go in step, and would all choose the same.
    first_turn: usize,
    /// Present under multicast.
    member: Option<GroupMember>,
    /// The plaintext of the last datagram.
    plaintext: Vec<u8>,
    kind: TransportKind,
    say_busy_at: Time,
    /// See [`Self::hold_the_next_stream`].
    holds_the_next_stream: bool,
    ask_for_patience_at: Time,
    /// What had been read from held links already.
    put_off: Vec<(LinkId, Buffer)>,
    /// Until then a relay that is off the list may only have yet to find a new master.
    list_is_whole_at: Time,
}

/// What is kept for each link to a relay.
#[derive(Default)]
struct Connection {
    assembler: Assembler,
    /// Present once a sender has given its key.
    datagrams: Option<DatagramStream>,
    consumed_bytes: u64,
    acked_bytes: u64,
    /// One of each kind.
    probes: [Option<Request>; 2],
    /// Without the late ones, which stay only in the backlog.
    fetches: Vec<Request>,
    backlog: Backlog,
    /// The value of `consumed_bytes` when no fetch was last pending.
    consumed_before_fetches: u64,
    fruitless: Fruitless,
    /// The last request to check labels, with its answer once that has come.
    label_check: Option<(RequestId, Option<Option<Verdict>>)>,
}

#[derive(Clone, Copy)]
struct Request {
    id: RequestId,
    answered_at: Option<Time>,
}

impl Request {
    /// Blocks that were begun before the answer may still be completed by repair.
    fn has_ended(self, assembler: &Assembler, datagrams: Option<&DatagramStream>) -> bool {
        self.answered_at.is_some_and(|at| {
            !assembler.is_repairing_since(at) && datagrams.is_none_or(|it| !it.is_repairing_since(at))
        })
    }
}

impl Upstream {
    pub fn new() -> Self {
        Self {
            vouchers: Vouchers::default(),
            links: RelayLinks::default(),
            last_request: 0,
            early_start: None,
            is_read_waiting: false,
            tries_the_links: false,
            has_a_slice: false,
            ended_on_purpose_up_to: 0,
            first_turn: 0,
            member: None,
            plaintext: Vec::new(),
            kind: TransportKind::Relays,
            say_busy_at: Time::ZERO,
            holds_the_next_stream: false,
            ask_for_patience_at: Time::ZERO,
            put_off: Vec::new(),
            list_is_whole_at: Time::ZERO,
        }
    }

    fn is_multicast(&self, link: LinkId) -> bool {
        self.member.as_ref().is_some_and(|member| member.link() == Some(link))
    }

    fn receive_multicast(&mut self, now: Time, body: Bytes, cache: &mut SampleCache, out: &mut Outbox) {
        let Some(member) = self.member.as_mut() else { return };
        if !member.has_joined() {
            return member.receive_report(now, &body, out);
        }
        if member.forgery.ignores_datagrams() {
            return;
        }
        for stream in self.links.states().filter_map(|connection| connection.datagrams.as_mut()) {
            if let Ok(frame) = stream.open(&body, &mut self.plaintext) {
                if let Some(frame) = frame.filter(|_| !member.loses_next()) {
                    stream.accept_multicast(now, frame, cache);
                }
                return;
            }
        }
    }

    pub fn problem(&self, now: Time) -> Option<String> {
        self.links.problem(now)
    }

    /// Pings each quiet link once, though nothing is awaited from it. Links that are held could not hear the answer.
    pub fn try_the_links(&mut self) {
        self.tries_the_links = !self.holds_the_next_stream;
    }

    pub fn is_out_of_reach(&self, now: Time) -> bool {
        self.links.are_all_out_of_reach(now)
    }

    pub fn unicast_cause(&self) -> Option<String> {
        let member = self.member.as_ref()?;
        member.forgery.problem().or_else(|| member.reach.problem())
    }

    /// With rounds, reads wait in the normal course. Otherwise trainers have asked for an early start.
    pub fn follow(&mut self, Reading { slice, early_start, awaited, .. }: Reading, has_rounds: bool) {
        (self.is_read_waiting, self.has_a_slice) = (!awaited.is_empty(), !slice.is_empty());
        self.links.set_is_in_a_hurry(self.is_read_waiting && !has_rounds);
        if let Some(member) = &mut self.member {
            member.forgery.starts_early = early_start.is_some();
        }
        // Senders end all fetches as an early start is asked for, which says nothing against them. To pass them
        // over would pile the first reads up at one.
        if mem::replace(&mut self.early_start, early_start) != early_start && early_start.is_some() {
            self.ended_on_purpose_up_to = self.last_request;
            self.links.states().for_each(|connection| connection.fruitless = Fruitless::default());
        }
    }

    /// The size of the blocks that have come over a connection with frames missing.
    pub fn unrepaired_bytes(&mut self) -> u64 {
        self.links.states().map(|connection| connection.assembler.partial_bytes() as u64).sum()
    }

    /// When a request for lost datagrams may be due.
    pub fn due_at(&mut self) -> Option<Time> {
        self.links.confirmed().filter_map(|link| link.state.datagrams.as_ref()?.due_at()).min()
    }

    pub fn set_relays(&mut self, now: Time, relays: Vec<RelayAddress>, out: &mut Outbox) {
        self.links.list_and_overhear(now, relays, out);
    }

    pub fn follow_numbering(&mut self, numbering: &Numbering, out: &mut Outbox) {
        self.links.follow_numbering(numbering, out);
    }

    /// Hangs up on the senders that have lost datagrams to repair, since a request cannot be taken back otherwise.
    pub fn abandon_repairs(&mut self, now: Time, out: &mut Outbox) {
        let is_repairing =
            |it: &Connection| it.datagrams.as_ref().is_some_and(|it| it.is_repairing_since(now));
        for link in
            Vec::from_iter(self.links.confirmed().filter(|it| is_repairing(&it.state)).map(|it| it.id))
        {
            out.close(link);
            self.links.closed(now, link);
        }
    }

    /// Whether every relay knows us, so that nothing addressed to us is missed.
    pub fn is_listening(&self) -> bool {
        self.links.all_confirmed() && !self.member.as_ref().is_some_and(GroupMember::is_joining)
    }

    /// Whether a relay is likely to answer our hello soon. The stream may be queued right behind that.
    pub fn is_connecting(&self, now: Time) -> bool {
        self.links.is_greeting(now)
    }

    /// Asks every relay to say when so much of the stream has arrived here.
    pub fn probe(&mut self, extent: Probe, out: &mut Outbox) {
        // The answers to the last probe mark where the next stream begins.
        if self.holds_the_next_stream {
            return;
        }
        self.last_request += 1;
        let (number, awaits_stream) = (self.last_request, extent == Probe::Queued);
        for link in self.links.confirmed() {
            link.state.probes[extent as usize] = Some(Request { id: number, answered_at: None });
            out.send(link.id, &ToRelay::Probe { number, awaits_stream });
        }
    }

    pub fn is_probing(&mut self, extent: Probe) -> bool {
        self.links.confirmed().any(|link| link.state.probes[extent as usize].is_some())
    }

    pub fn can_fetch(&mut self) -> bool {
        self.links.confirmed().next().is_some()
    }

    /// Asks the relay or sender with the least backlog for about so many `bytes`. There must be one: see [`Self::can_fetch`].
    pub fn fetch(&mut self, now: Time, wanted: FetchList, bytes: u64, out: &mut Outbox) -> RequestId {
        self.last_request += 1;
        let (id, relays) = (self.last_request, self.links.confirmed().count());
        let mut links: Vec<_> = self.links.confirmed().collect();
        links.rotate_left((self.first_turn + id as usize) % relays);
        let ranked = Vec::from_iter(links.iter().map(|it| (it.state.fruitless.rank(id), &it.state.backlog)));
        let link = links.swap_remove(backlog::choose(now, bytes, &ranked).expect("there is a relay"));
        if link.state.backlog.is_empty() {
            link.state.consumed_before_fetches = link.state.consumed_bytes;
        }
        link.state.backlog.add(now, id, bytes);
        link.state.fetches.push(Request { id, answered_at: None });
        out.send(link.id, &ToRelay::Fetch { number: id, wanted });
        id
    }

    /// Makes a fetch that is under way urgent.
    pub fn hurry(&mut self, id: RequestId, out: &mut Outbox) {
        self.amend(id, &ToRelay::Hurry { number: id }, out);
    }

    /// Takes these samples out of a fetch that is under way.
    pub fn withdraw(&mut self, id: RequestId, samples: Vec<SampleId>, out: &mut Outbox) {
        self.amend(id, &ToRelay::Holds { number: id, samples }, out);
    }

    fn amend(&mut self, id: RequestId, message: &ToRelay, out: &mut Outbox) {
        let is_open = |fetch: &Request| fetch.id == id && fetch.answered_at.is_none();
        if let Some(link) = self.links.confirmed().find(|link| link.state.fetches.iter().any(is_open)) {
            out.send(link.id, message);
        }
    }

    /// There must be a sender: see [`Self::can_fetch`]. The worker's name picks it, so one that is paused holds up only some.
    pub fn check_labels(&mut self, claims: Vec<Claim>, out: &mut Outbox) -> RequestId {
        self.last_request += 1;
        let (id, senders) = (self.last_request, self.links.confirmed().count());
        let mut links: Vec<_> = self.links.confirmed().collect();
        links.rotate_left(self.first_turn % senders);
        let link = links.into_iter().min_by_key(|it| it.state.fruitless.rank(id)).expect("there is a sender");
        link.state.label_check = Some((id, None));
        out.send(link.id, &ToRelay::CheckLabels { number: id, claims });
        id
    }

    /// Absent while the answer may still come. It has no verdict if its sender was busy or has gone.
    pub fn take_verdict(&mut self, id: RequestId) -> Option<Option<Verdict>> {
        let mut requests = self.links.confirmed().filter_map(|link| link.state.label_check.as_mut());
        requests
            .find(|(asked, _)| *asked == id)
            .map_or(Some(None), |(_, answer)| answer.as_mut().map(mem::take))
    }

    /// Call it at every poll while the worker does not read from the relays. It asks them to wait rather than
    /// drop, and their silence meanwhile says nothing about them.
    pub fn hold_back(&mut self, now: Time, out: &mut Outbox) {
        if now < self.say_busy_at {
            return;
        }
        self.say_busy_at = now + SAY_BUSY_EVERY;
        for link in self.links.confirmed().map(|link| link.id).collect::<Vec<_>>() {
            self.links.heard(now, link).into_iter().for_each(|it| it.backlog.sent_at = now);
            out.send(link, &ToRelay::DiskIsBusy);
        }
    }

    /// Call it at every poll. While the next stream `is_held`, each link is read only until the answer to the probe for the
    /// last one's end.
    pub fn hold_the_next_stream(
        &mut self,
        now: Time,
        is_held: bool,
        cache: &mut SampleCache,
        out: &mut Outbox,
    ) {
        self.holds_the_next_stream = is_held;
        if is_held {
            let held = Vec::from_iter(self.links.confirmed().map(|link| link.id));
            for link in Vec::from_iter(held.into_iter().filter(|&link| self.holds(link))) {
                self.links.heard(now, link);
            }
        } else {
            for (link, body) in mem::take(&mut self.put_off) {
                self.receive_owned(now, link, body, cache, out);
            }
        }
    }

    /// Call it at every poll while the relays should pause the next stream rather than drop it.
    pub fn ask_for_patience(&mut self, now: Time, out: &mut Outbox) {
        if now >= self.ask_for_patience_at {
            self.ask_for_patience_at = now + SAY_BUSY_EVERY;
            self.links.confirmed().for_each(|link| _ = out.send(link.id, &ToRelay::AwaitsItsTurn));
        }
    }

    /// Whether all that the link brings from here on is for the next stream, and must wait.
    pub fn holds(&self, link: LinkId) -> bool {
        let has_brought_all = |it: &Connection| {
            it.probes[Probe::Queued as usize].is_none_or(|probe| probe.has_ended(&it.assembler, None))
        };
        self.holds_the_next_stream
            && self.links.any_confirmed(|it| it.id == link && has_brought_all(&it.state))
    }

    /// Keeps the links up and asks for lost frames. Returns the fetches that have ended.
    pub fn poll(
        &mut self,
        now: Time,
        hello: impl Fn(Numbering) -> ToRelay,
        out: &mut Outbox,
    ) -> Vec<RequestId> {
        if let Some(member) = &mut self.member {
            member.join_if_due(now, out);
        }
        let tries_the_links = mem::take(&mut self.tries_the_links);
        self.links.poll(now, out, hello, |it| {
            self.is_read_waiting
                || tries_the_links
                || it.probes.iter().any(Option::is_some)
                || !it.fetches.is_empty()
                || matches!(it.label_check, Some((_, None)))
        });
        let mut ended: Vec<_> = self.links.take_lost().into_iter().flat_map(|it| it.fetches).collect();
        if now >= self.list_is_whole_at {
            ended.extend(self.links.overheard().flat_map(|it| it.fetches.drain(..)));
        }
        for link in self.links.confirmed() {
            let Connection { assembler, datagrams, fetches, probes, .. } = &mut link.state;
            let mut requests = assembler.requests();
            if let (Some(stream), Some(member)) = (datagrams.as_mut(), &mut self.member) {
                requests.extend(stream.poll(now, &mut member.reach));
            }
            for request in requests {
                out.send(link.id, &ToRelay::Repair(request));
            }
            let ended_before = ended.len();
            ended.extend(fetches.extract_if(.., |fetch| fetch.has_ended(assembler, None)));
            for probe in probes {
                probe.take_if(|probe| probe.has_ended(assembler, datagrams.as_ref()));
            }
            // A relay does this for its senders.
            let has_brought_nothing = link.state.consumed_bytes == link.state.consumed_before_fetches;
            let has_failed = ended[ended_before..].iter().any(|it| it.id > self.ended_on_purpose_up_to);
            if has_failed && has_brought_nothing && self.kind != TransportKind::Relays {
                link.state.fruitless = Fruitless::at(self.last_request);
            }
        }
        ended.into_iter().map(|fetch| fetch.id).chain(self.end_late_fetches(now)).collect()
    }

    /// A relay does this for its senders. Before the first release no read waits, and senders may still lack their rates.
    fn end_late_fetches(&mut self, now: Time) -> Vec<RequestId> {
        if self.kind == TransportKind::Relays || !self.has_a_slice {
            return Vec::new();
        }
        let late = backlog::take_late(now, self.links.confirmed().map(|link| &mut link.state.backlog));
        let mut ended = Vec::new();
        for link in self.links.confirmed() {
            ended.extend(link.state.fetches.extract_if(.., |it| late.contains(&it.id)).map(|it| it.id));
        }
        ended
    }
}

impl Transport for Upstream {
    fn welcomed(&mut self, now: Time, link: &LinkSettings, worker: &str, out: &mut Outbox) {
        // A new master lists relays one by one, as they find it. Meanwhile they go on with our fetches, and to ask
        // another would have those samples sent twice.
        self.list_is_whole_at = now + RELAYS_FIND_A_MASTER_WITHIN;
        self.first_turn = address_of(worker) as usize;
        if self.kind != link.transport() {
            if let Some(socket) = self.member.as_ref().and_then(GroupMember::link) {
                out.close(socket);
            }
            self.member = link.multicast.map(|settings| GroupMember::new(settings, worker));
            self.kind = link.transport();
            self.links.start_over(if link.uses_relays() { Role::Relay } else { Role::Sender }, out);
        }
        if let Some(member) = &mut self.member {
            member.set_loss(&link.loss);
        }
    }

    fn has(&self, link: LinkId) -> bool {
        self.is_multicast(link) || self.links.has(link)
    }

    fn can_hold_back(&self, link: LinkId) -> bool {
        !self.is_multicast(link)
    }

    fn receive(&mut self, now: Time, link: LinkId, body: Bytes, cache: &mut SampleCache, out: &mut Outbox) {
        if self.is_multicast(link) {
            self.receive_multicast(now, body, cache, out);
        } else {
            self.receive_owned(now, link, Vec::from(body).into(), cache, out);
        }
    }

    /// `Consumed` only paces the relay. It says nothing of what is on the disk.
    fn receive_owned(
        &mut self,
        now: Time,
        link: LinkId,
        body: Buffer,
        cache: &mut SampleCache,
        out: &mut Outbox,
    ) {
        if self.is_multicast(link) {
            return self.receive_multicast(now, body.share(), cache, out);
        }
        if self.holds(link) {
            mark!("a block of the next stream has been read too soon");
            return self.put_off.push((link, body));
        }
        let Some(connection) = self.links.heard(now, link) else { return };
        let is_timed = self.kind == TransportKind::Relays && body.len() as u64 >= ACK_AT_ONCE_BYTES;
        if let Err(error) = connection.receive(now, body, self.member.as_mut(), &mut self.vouchers, cache) {
            tracing::warn!(%error, "hung up on a relay");
            out.close(link);
            self.links.closed(now, link);
        } else if is_timed || connection.consumed_bytes >= connection.acked_bytes + ACK_BYTES {
            connection.acked_bytes = connection.consumed_bytes;
            out.send(link, &ToRelay::Consumed { bytes: connection.consumed_bytes });
        }
    }

    /// A block is on its way in. The relay is told, or it would take this worker for one that has stopped reading.
    fn receive_part(&mut self, now: Time, link: LinkId, bytes: usize, out: &mut Outbox) {
        let Some(connection) = self.links.heard_part(now, link, bytes) else { return };
        connection.backlog.sent_at = now;
        let bytes = connection.consumed_bytes + bytes as u64;
        if bytes > connection.acked_bytes {
            connection.acked_bytes = bytes;
            out.send(link, &ToRelay::Consumed { bytes });
        }
    }

    fn closed(&mut self, now: Time, link: LinkId) {
        match self.member.as_mut().filter(|member| member.link() == Some(link)) {
            Some(member) => member.closed(now),
            None => _ = self.links.closed(now, link),
        }
    }
}

impl Connection {
    fn receive(
        &mut self,
        now: Time,
        body: Buffer,
        member: Option<&mut GroupMember>,
        vouchers: &mut Vouchers,
        cache: &mut SampleCache,
    ) -> Result<(), DecodeError> {
        match message::decode_head(&body)? {
            (FromRelay::Frames, tail) => {
                self.consumed_bytes += body.len() as u64;
                self.backlog.sent_at = now;
                let first = frames(tail).next();
                // A block of one frame stays in its message.
                if let Some(Ok(frame)) = first
                    && frame.sharding.is_anonymous()
                    && frame.bytes.len() == tail.len()
                    && frame.is_intact()
                {
                    let start = body.len() - frame.content().len();
                    return Ok(cache.accept(body, start)?);
                }
                for frame in frames(tail) {
                    let frame = frame?;
                    if let Some(stream) =
                        self.datagrams.as_mut().filter(|_| frame.sharding.is_for_datagrams())
                    {
                        stream.accept(now, frame, cache);
                    } else if let Some(block) = self.assembler.accept(now, frame, cache.pipeline.buffers()) {
                        cache.accept(cache.pipeline.buffers().lend(block), 0)?;
                    }
                }
            }
            (FromRelay::Key { sender, key, mtu }, _) => match &mut self.datagrams {
                Some(stream) => stream.follow_mtu(mtu),
                None => self.datagrams = Some(member.ok_or(Malformed("key"))?.stream_from(sender, key, mtu)),
            },
            (FromRelay::Announced(blocks), _) => {
                let (stream, member) =
                    self.datagrams.as_mut().zip(member).ok_or(Malformed("announcement"))?;
                for announcement in blocks {
                    member.forgery.count_block(cache.policy.spoilt_blocks);
                    self.consumed_bytes += u64::from(announcement.block_bytes);
                    stream.announced(now, announcement, cache)?;
                }
            }
            (FromRelay::Repaired { block }, _) => {
                self.assembler.answered(block..=block);
                if let Some(stream) = &mut self.datagrams {
                    stream.answered(now, block.number);
                }
            }
            (FromRelay::SenderGone { sender }, _) => self.assembler.answered(BlockId::all_from(sender)),
            (FromRelay::Probed { number }, _) => {
                mark_answered(now, number, self.probes.iter_mut().flatten());
                // Zero answers a ping.
                if let Some(stream) = self.datagrams.as_mut().filter(|_| number > 0) {
                    stream.probed();
                }
            }
            (FromRelay::Fetched { number }, _) => {
                self.backlog.remove(now, number, self.consumed_bytes > self.consumed_before_fetches);
                mark_answered(now, number, &mut self.fetches);
            }
            (FromRelay::LabelsChecked { number, verdict }, _) => {
                if let Some((_, answer)) = self.label_check.as_mut().filter(|(asked, _)| *asked == number) {
                    if verdict.is_none() {
                        self.fruitless = Fruitless::at(number);
                    }
                    *answer = Some(verdict);
                }
            }
            (FromRelay::Vouchers(given), _) => {
                given.into_iter().for_each(|(sample, voucher)| vouchers.keep(sample, voucher, cache.plan()));
            }
            _ => return Err(Malformed("message from a relay").into()),
        }
        Ok(())
    }
}

fn mark_answered<'a>(now: Time, id: RequestId, requests: impl IntoIterator<Item = &'a mut Request>) {
    if let Some(request) = requests.into_iter().find(|request| request.id == id) {
        request.answered_at = Some(now);
    }
}
