//! One connection to a last owner: asking for its samples, checking its labels, and sending it receipts.

use std::{collections::VecDeque, time::Duration};

use bytes::Bytes;
use reshuffle_node::{LinkId, Outbox, Time};
use reshuffle_plan::SampleId;
use reshuffle_wire::{
    block::{Header, MAX_PAYLOAD_BYTES},
    message::{self, Malformed},
    peer::{FromPeer, MAX_OPEN_REQUESTS, MAX_REQUEST_SAMPLES, ToPeer},
};

use super::{
    owner::{Owner, Part, Receipt},
    wanted::WantedList,
};
use crate::{
    cache::{Mark, SampleCache},
    serve::IDLE_CALLER_STAYS,
    tasks::{ArrivedBlock, BlockBytes},
};

pub struct Visit {
    pub owner: Owner,
    pub asked_at: Time,
    began_at: Time,
    link: LinkId,
    phase: Phase,
    /// Unanswered, oldest first.
    requests: VecDeque<Request>,
}

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    /// The owner has yet to answer our hello.
    Greeting,
    Welcomed {
        needs_receipts: bool,
    },
}

#[derive(Default)]
pub struct Request {
    parts: Vec<Part>,
    /// The most that the samples in its answer can weigh. Their labels come on top.
    pub bytes: u64,
    /// The most room that it can take on the disk. A sample's first stripe takes all of the sample's.
    pub room_bytes: u64,
}

/// An answer that the cache has yet to get through.
pub struct Answer {
    pub mark: Mark,
    /// Of these samples no more will come, whether or not they came whole.
    pub ended: Vec<SampleId>,
    /// These two are its request's.
    pub asked_bytes: u64,
    pub room_bytes: u64,
    /// Of the blocks that were what we had asked for.
    pub genuine_bytes: u64,
}

/// What a message from the owner comes to.
pub enum Heard {
    Welcome,
    /// The visit must end.
    Busy,
    Answer(Answer),
}

/// Why the next part cannot be asked for.
#[derive(Clone, Copy, PartialEq)]
pub enum Obstacle {
    Fingerprint,
    Room,
}

impl Part {
    /// `reserved_bytes` is the room of all that has been asked for and is not yet written.
    pub fn obstacle(self, wanted: &WantedList, cache: &SampleCache, reserved_bytes: u64) -> Option<Obstacle> {
        let sample = wanted.sample(self.index);
        if wanted.fingerprint(self.index).is_none() {
            return Some(Obstacle::Fingerprint);
        }
        let needs_room = self.stripe == 0 && cache.plan().awaits(sample);
        (needs_room && !cache.plan().may_fetch(sample, reserved_bytes)).then_some(Obstacle::Room)
    }
}

impl Visit {
    pub fn new(now: Time, owner: Owner, link: LinkId) -> Self {
        let (phase, requests) = (Phase::Greeting, VecDeque::new());
        Self { owner, asked_at: Time::ZERO, began_at: now, link, phase, requests }
    }

    /// Whether the owner had reason to hang up, as we had no use for our place.
    pub fn has_idled(&self, now: Time) -> bool {
        !self.awaits_owner() && now >= self.began_at + IDLE_CALLER_STAYS / 2
    }

    /// The owner, with all that it left unanswered to be asked for again.
    pub fn end(mut self) -> Owner {
        self.owner.put_first(self.requests.into_iter().flat_map(|request| request.parts));
        self.owner
    }

    pub fn is_over(&self) -> bool {
        self.owner.is_settled() && self.requests.is_empty()
    }

    /// Whether it is the owner's turn to speak.
    pub fn awaits_owner(&self) -> bool {
        self.phase == Phase::Greeting || !self.requests.is_empty()
    }

    pub fn requests(&self) -> impl Iterator<Item = &Request> {
        self.requests.iter()
    }

    pub fn can_ask(&self) -> bool {
        self.phase != Phase::Greeting
            && self.requests.len() < MAX_OPEN_REQUESTS
            && !self.owner.parts.is_empty()
    }

    /// Asks for the next parts, up to `most_bytes` unless the first alone is more. Absent if the first cannot be.
    pub fn ask(
        &mut self,
        most_bytes: u64,
        reserved_bytes: u64,
        wanted: &WantedList,
        cache: &SampleCache,
        out: &mut Outbox,
    ) -> Option<&Request> {
        let mut request = Request::default();
        while let Some(&part) = self.owner.parts.front()
            && request.parts.len() < MAX_REQUEST_SAMPLES
            && part.obstacle(wanted, cache, reserved_bytes + request.room_bytes).is_none()
        {
            let size = cache.sizes().bounds(wanted.sample(part.index)).1;
            let bytes = request.bytes + size.min(MAX_PAYLOAD_BYTES);
            if request.parts.first().is_some_and(|first| first.stripe != part.stripe || bytes > most_bytes) {
                break;
            }
            request.bytes = bytes;
            request.room_bytes += if part.stripe == 0 { size } else { 0 };
            request.parts.extend(self.owner.parts.pop_front());
        }
        let stripe = request.parts.first()?.stripe;
        let samples = request.parts.iter().map(|part| wanted.sample(part.index)).collect();
        out.send(self.link, &ToPeer::Send { samples, stripe });
        self.requests.push_back(request);
        self.requests.back()
    }

    /// Takes a message from the owner. After an error the visit must end.
    pub fn receive(
        &mut self,
        body: &Bytes,
        wanted: &WantedList,
        cache: &mut SampleCache,
    ) -> Result<Heard, Malformed> {
        match message::decode_head(body).map_err(|_| Malformed("message from a peer"))? {
            (FromPeer::Welcome { needs_receipts }, []) if self.phase == Phase::Greeting => {
                self.phase = Phase::Welcomed { needs_receipts };
                Ok(Heard::Welcome)
            }
            (FromPeer::Busy, []) if self.phase == Phase::Greeting => Ok(Heard::Busy),
            (FromPeer::Blocks(lengths), tail)
                if lengths.iter().map(|&it| it as usize).sum::<usize>() == tail.len() =>
            {
                let request = self.requests.pop_front().ok_or(Malformed("answer"))?;
                let mut tail = body.slice_ref(tail);
                let blocks = lengths.into_iter().map(|length| tail.split_to(length as usize));
                Ok(Heard::Answer(self.take_blocks(request, blocks, wanted, cache)))
            }
            _ => Err(Malformed("message from a peer")),
        }
    }

    /// Gives the cache each block whose label a sender has vouched for. The cache holds its bytes against that.
    fn take_blocks(
        &mut self,
        request: Request,
        blocks: impl Iterator<Item = Bytes>,
        wanted: &WantedList,
        cache: &mut SampleCache,
    ) -> Answer {
        let Request { mut parts, bytes: asked_bytes, room_bytes } = request;
        parts.sort_unstable_by_key(|part| wanted.sample(part.index));
        let (mut has_come, mut genuine_bytes) = (vec![false; parts.len()], 0);
        for bytes in blocks {
            let Ok((header, payload_start)) = Header::parse(&bytes) else { continue };
            let ([label], [1]) = (&header.labels[..], &header.packets[..]) else { continue };
            let Ok(at) = parts.binary_search_by_key(&label.sample, |part| wanted.sample(part.index)) else {
                continue;
            };
            let (part, stripes) = (&mut parts[at], header.stripes());
            if has_come[at]
                || header.stripe != part.stripe
                || wanted.fingerprint(part.index) != Some(label.fingerprint())
            {
                tracing::debug!(owner = self.owner.name, sample = label.sample, "a peer sent a wrong label");
                continue;
            }
            if part.stripe == 0 && stripes > 1 {
                part.is_last = false;
                let index = part.index;
                self.owner.put_first((1..stripes).map(|stripe| Part {
                    index,
                    stripe,
                    is_last: stripe + 1 == stripes,
                }));
            }
            (has_come[at], genuine_bytes) = (true, genuine_bytes + bytes.len() as u64);
            // It refuses only a size that the manifest does not have.
            _ = cache.accept_parsed(ArrivedBlock { header, bytes: BlockBytes::Plain(bytes), payload_start });
        }
        let ended: Vec<_> =
            parts.iter().filter(|part| part.is_last).map(|it| wanted.sample(it.index)).collect();
        if !ended.is_empty() {
            self.owner.receipts.push_back(Receipt {
                mark: cache.mark(),
                samples: ended.clone(),
                bytes: genuine_bytes,
            });
        }
        Answer { mark: cache.mark(), ended, asked_bytes, room_bytes, genuine_bytes }
    }

    /// Sends the receipts for all that is durable.
    pub fn send_receipts(&mut self, cache: &SampleCache, out: &mut Outbox) {
        match self.phase {
            Phase::Greeting => {}
            Phase::Welcomed { needs_receipts: false } => self.owner.receipts.clear(),
            Phase::Welcomed { needs_receipts: true } => {
                while let Some(receipt) = self.owner.receipts.pop_front_if(|it| cache.has_synced(it.mark)) {
                    out.send(self.link, &ToPeer::Receipt(receipt.samples));
                }
            }
        }
    }

    /// The time that its unanswered requests may take, given the time for an answer of so many bytes.
    pub fn allowance(&self, time_for: impl Fn(u64) -> Duration) -> Duration {
        self.requests.iter().map(|request| time_for(request.bytes)).sum()
    }
}
