//! The relay transport: links to the relays, blocks put together from frames, and requests for lost frames.
//!
//! This is all that a worker knows of how blocks travel. A transport gives whole blocks to the cache, carries
//! fetches, and says when a fetch or a probe has *ended*: all that it will ever bring has been given to the cache.
//!
//! Nothing here guesses by a timer that data is lost. A relay answers probes, fetches and requests for repair
//! behind whatever it has queued for us, so once the answer is in, what is missing will not come.

use std::time::Duration;

use reshuffle_wire::{
    control::RelayAddress,
    frame::{BlockId, frames},
    message::{self, DecodeError, Malformed},
    relay::{FetchList, FromRelay, ToRelay},
    repair::Assembler,
};

use crate::{LinkId, Outbox, Time, machine::ms, relay_links::RelayLinks, worker::cache::SampleCache};

const ACK_BYTES: u64 = 256 << 10;
const SAY_BUSY_EVERY: Duration = ms(200);

/// Probes and fetches share one series of numbers.
pub type RequestId = u64;

pub struct RelayTransport {
    links: RelayLinks<Connection>,
    last_request: RequestId,
    say_busy_at: Time,
}

/// What is kept for each link to a relay.
#[derive(Default)]
struct Connection {
    assembler: Assembler,
    consumed_bytes: u64,
    acked_bytes: u64,
    probe: Option<Request>,
    fetches: Vec<Request>,
}

#[derive(Clone, Copy)]
struct Request {
    id: RequestId,
    answered_at: Option<Time>,
}

impl Request {
    /// Blocks that were begun before the answer may still be completed by repair.
    fn has_ended(self, assembler: &Assembler) -> bool {
        self.answered_at.is_some_and(|at| !assembler.is_repairing_since(at))
    }
}

impl RelayTransport {
    pub fn new() -> Self {
        Self { links: RelayLinks::new(), last_request: 0, say_busy_at: Time::ZERO }
    }

    pub fn set_relays(&mut self, now: Time, relays: Vec<RelayAddress>, out: &mut Outbox) {
        self.links.list_and_overhear(now, relays, out);
    }

    pub fn has(&self, link: LinkId) -> bool {
        self.links.has(link)
    }

    pub fn closed(&mut self, now: Time, link: LinkId) {
        self.links.closed(now, link);
    }

    /// Whether every relay knows us, so that nothing addressed to us is missed.
    pub fn is_listening(&self) -> bool {
        self.links.all_confirmed()
    }

    /// Whether a relay is likely to answer our hello soon. The stream may be queued right behind that.
    pub fn is_connecting(&self, now: Time) -> bool {
        self.links.is_greeting(now)
    }

    /// Asks every relay to say when all of the stream that it holds has arrived here.
    pub fn probe(&mut self, out: &mut Outbox) {
        self.last_request += 1;
        for link in self.links.confirmed() {
            link.state.probe = Some(Request { id: self.last_request, answered_at: None });
            out.send(link.id, &ToRelay::Probe { number: self.last_request });
        }
    }

    pub fn is_probing(&mut self) -> bool {
        self.links.confirmed().any(|link| link.state.probe.is_some())
    }

    pub fn can_fetch(&mut self) -> bool {
        self.links.confirmed().next().is_some()
    }

    /// Asks the relays in turn. There must be one: see [`Self::can_fetch`].
    pub fn fetch(&mut self, wanted: FetchList, out: &mut Outbox) -> RequestId {
        self.last_request += 1;
        let (id, relays) = (self.last_request, self.links.confirmed().count());
        let link = self.links.confirmed().nth(id as usize % relays).expect("there are so many relays");
        link.state.fetches.push(Request { id, answered_at: None });
        out.send(link.id, &ToRelay::Fetch { number: id, wanted });
        id
    }

    /// `Consumed` only paces the relay. It says nothing of what is on the disk.
    pub fn receive(
        &mut self,
        now: Time,
        link: LinkId,
        body: &[u8],
        cache: &mut SampleCache,
        out: &mut Outbox,
    ) {
        let Some(connection) = self.links.heard(now, link) else { return };
        if let Err(error) = connection.receive(now, body, cache) {
            tracing::warn!(%error, "hung up on a relay");
            out.close(link);
            self.links.closed(now, link);
        } else if connection.consumed_bytes >= connection.acked_bytes + ACK_BYTES {
            connection.acked_bytes = connection.consumed_bytes;
            out.send(link, &ToRelay::Consumed { bytes: connection.consumed_bytes });
        }
    }

    /// Call it at every poll while the worker does not read from the relays. It asks them to wait rather than
    /// drop, and their silence meanwhile says nothing about them.
    pub fn hold_back(&mut self, now: Time, out: &mut Outbox) {
        if now < self.say_busy_at {
            return;
        }
        self.say_busy_at = now + SAY_BUSY_EVERY;
        for link in self.links.confirmed().map(|link| link.id).collect::<Vec<_>>() {
            self.links.heard(now, link);
            out.send(link, &ToRelay::DiskIsBusy);
        }
    }

    /// Keeps the links up and asks for lost frames. Returns the fetches that have ended.
    pub fn poll(&mut self, now: Time, hello: impl Fn() -> ToRelay, out: &mut Outbox) -> Vec<RequestId> {
        self.links.poll(now, out, hello, |it| it.probe.is_some() || !it.fetches.is_empty());
        let mut ended: Vec<_> = self.links.take_lost().into_iter().flat_map(|it| it.fetches).collect();
        ended.extend(self.links.overheard().flat_map(|it| it.fetches.drain(..)));
        for link in self.links.confirmed() {
            let Connection { assembler, fetches, probe, .. } = &mut link.state;
            for request in assembler.requests() {
                out.send(link.id, &ToRelay::Repair(request));
            }
            ended.extend(fetches.extract_if(.., |fetch| fetch.has_ended(assembler)));
            probe.take_if(|probe| probe.has_ended(assembler));
        }
        ended.into_iter().map(|fetch| fetch.id).collect()
    }
}

impl Connection {
    fn receive(&mut self, now: Time, body: &[u8], cache: &mut SampleCache) -> Result<(), DecodeError> {
        match message::decode_head(body)? {
            (FromRelay::Frames, tail) => {
                self.consumed_bytes += body.len() as u64;
                for frame in frames(tail) {
                    if let Some(block) = self.assembler.accept(now, frame?) {
                        self.assembler.recycle(cache.buffer(block.len()));
                        cache.accept(block)?;
                    }
                }
            }
            (FromRelay::Repaired { block }, _) => self.assembler.answered(block..=block),
            (FromRelay::SenderGone { sender }, _) => self.assembler.answered(BlockId::all_from(sender)),
            (FromRelay::Probed { number }, _) => mark_answered(now, number, self.probe.as_mut_slice()),
            (FromRelay::Fetched { number }, _) => mark_answered(now, number, &mut self.fetches),
            _ => return Err(Malformed("message from a relay").into()),
        }
        Ok(())
    }
}

fn mark_answered(now: Time, id: RequestId, requests: &mut [Request]) {
    if let Some(request) = requests.iter_mut().find(|request| request.id == id) {
        request.answered_at = Some(now);
    }
}
