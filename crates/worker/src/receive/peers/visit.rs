//! One connection to a last owner: asking for its samples, reading its answers, and sending it receipts.

use std::{collections::VecDeque, time::Duration};

use reshuffle_marks::mark;
use reshuffle_node::{LinkId, Outbox, Time};
use reshuffle_wire::{
    block::MAX_PAYLOAD_BYTES,
    message::Malformed,
    peer::{FromPeer, MAX_REQUEST_SAMPLES, ToPeer},
};

use super::{
    opened::{self, Content, Offer, Opened},
    owner::{Owner, Part, Receipt},
    quarantine::{Answer, AnswerNumber, Quarantine},
};
use crate::{cache::SampleCache, serve::IDLE_CALLER_STAYS, tasks::DecodedBlock};

/// An owner that is known to be slow is asked only for what senders have not taken over by then.
const SENDERS_HEAD_START: Duration = Duration::from_secs(1);
/// An owner that lags by this much, or has taken so long over one answer, no longer keeps others from their turn.
const PASSED_OVER_AFTER: Duration = Duration::from_secs(1);

pub struct Visit {
    pub owner: Owner,
    pub asked_at: Time,
    /// How many requests may be unanswered.
    pub depth: usize,
    /// How long its next answer has been awaited, and how much of that has come.
    unanswered_for: Duration,
    arrived_bytes: u64,
    began_at: Time,
    /// Other callers have found the owner slow.
    is_known_slow: bool,
    has_complained: bool,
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
    asked_at: Time,
    /// The most that the samples in its answer can weigh. Their labels come on top.
    pub bytes: u64,
    /// The most room that it can take on the disk. A sample's first stripe takes all of the sample's.
    pub room_bytes: u64,
}

/// What a message from the owner comes to.
pub enum Heard {
    /// `percent_held` is absent if the owner may be behind only for want of room.
    Welcome {
        callers: u8,
        percent_held: Option<u8>,
    },
    /// The visit must end.
    Busy,
    AtItsCap,
    Answer(Answer),
}

impl Part {
    /// `reserved_bytes` is the room of all that has been asked for and is not yet written.
    pub fn lacks_room(self, cache: &SampleCache, reserved_bytes: u64) -> bool {
        self.stripe == 0
            && !cache.plan().has_room_to_spare(reserved_bytes + cache.sizes().bounds(self.sample).1)
            && cache.plan().awaits(self.sample)
            && !cache.plan().may_fetch(self.sample, reserved_bytes)
    }
}

impl Visit {
    pub fn new(now: Time, owner: Owner, link: LinkId) -> Self {
        let (phase, requests) = (Phase::Greeting, VecDeque::new());
        Self {
            owner,
            asked_at: Time::ZERO,
            depth: 1,
            unanswered_for: Duration::ZERO,
            arrived_bytes: 0,
            began_at: now,
            is_known_slow: false,
            has_complained: false,
            link,
            phase,
            requests,
        }
    }

    /// Whether the owner had reason to hang up, as we had no use for our place.
    pub fn has_idled(&self, now: Time) -> bool {
        !self.awaits_owner() && now >= self.began_at + IDLE_CALLER_STAYS / 2
    }

    /// The owner, with all that it left unanswered to be asked for again.
    pub fn end(mut self) -> Owner {
        self.owner.senders_had_a_head_start |= self.is_known_slow && !self.requests.is_empty();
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

    pub fn count_wait(&mut self, waited: Duration) {
        self.owner.lag += waited;
        self.unanswered_for += waited;
    }

    pub fn keeps_up(&self) -> bool {
        self.owner.lag.max(self.unanswered_for) < PASSED_OVER_AFTER
    }

    /// So many `bytes` have come of its next answer. Returns how many of them are new, and were asked for.
    pub fn count_part(&mut self, bytes: u64) -> u64 {
        let asked_bytes = self.requests.front().map_or(0, |request| request.bytes);
        let new_bytes = bytes.min(asked_bytes).saturating_sub(self.arrived_bytes);
        self.arrived_bytes += new_bytes;
        new_bytes
    }

    /// An answer has come, with blocks of so many `bytes`. Returns how many of them no part had brought.
    pub fn count_answer(&mut self, bytes: u64) -> u64 {
        self.unanswered_for = Duration::ZERO;
        bytes.saturating_sub(std::mem::take(&mut self.arrived_bytes))
    }

    pub fn requests(&self) -> impl Iterator<Item = &Request> {
        self.requests.iter()
    }

    /// About how much the owner has yet to give, if its samples are like the next.
    pub fn owed_bytes(&self, cache: &SampleCache) -> u64 {
        let next = self.owner.parts.front();
        let each = next.map_or(0, |part| cache.sizes().bounds(part.sample).1.min(MAX_PAYLOAD_BYTES));
        self.requests.iter().map(|request| request.bytes).sum::<u64>() + each * self.owner.parts.len() as u64
    }

    /// Whether all that is left has been asked for, and is whole samples.
    pub fn awaits_its_last_samples(&self) -> bool {
        let mut firsts = self.requests.iter().flat_map(|request| request.parts.first());
        self.owner.parts.is_empty() && !self.requests.is_empty() && firsts.all(|part| part.stripe == 0)
    }

    /// Has the owner's samples come from elsewhere, as far as that is quick.
    pub fn spare_the_owner(&mut self) {
        self.is_known_slow = true;
    }

    pub fn is_known_slow(&self) -> bool {
        self.is_known_slow
    }

    pub fn is_left_to_senders(&self, now: Time) -> bool {
        mark!(
            "senders get no second head start on a slow owner",
            self.is_known_slow && self.owner.senders_had_a_head_start
        );
        self.is_known_slow && !self.owner.senders_had_a_head_start && now < self.began_at + SENDERS_HEAD_START
    }

    pub fn complain(&mut self, out: &mut Outbox) {
        if self.phase != Phase::Greeting
            && !self.is_known_slow
            && !std::mem::replace(&mut self.has_complained, true)
        {
            out.send(self.link, &ToPeer::TooSlow);
        }
    }

    pub fn can_ask(&self) -> bool {
        self.phase != Phase::Greeting && self.requests.len() < self.depth && !self.owner.parts.is_empty()
    }

    /// Asks for the next parts, up to `most_bytes` unless the first alone is more. Absent if the first cannot be.
    pub fn ask(
        &mut self,
        now: Time,
        most_bytes: u64,
        reserved_bytes: u64,
        cache: &SampleCache,
        out: &mut Outbox,
    ) -> Option<&Request> {
        let (mut request, first) =
            (Request { asked_at: now, ..Request::default() }, self.owner.parts.front()?);
        // Only where room is short does `lacks_room` look a sample up.
        if !cache.plan().has_room_to_spare(reserved_bytes + most_bytes)
            && !first.lacks_room(cache, reserved_bytes)
        {
            let count = (most_bytes / cache.sizes().bounds(first.sample).1.max(1)) as usize;
            let likely = self.owner.parts.iter().take(count.min(MAX_REQUEST_SAMPLES));
            cache.plan().prefetch(&Vec::from_iter(likely.map(|part| part.sample.into())));
        }
        while let Some(&part) = self.owner.parts.front()
            && request.parts.len() < MAX_REQUEST_SAMPLES
            && !part.lacks_room(cache, reserved_bytes + request.room_bytes)
        {
            let size = cache.sizes().bounds(part.sample).1;
            let bytes = request.bytes + size.min(MAX_PAYLOAD_BYTES);
            if request.parts.first().is_some_and(|first| first.stripe != part.stripe || bytes > most_bytes) {
                break;
            }
            request.bytes = bytes;
            request.room_bytes += if part.stripe == 0 { size } else { 0 };
            request.parts.extend(self.owner.parts.pop_front());
        }
        let stripe = request.parts.first()?.stripe;
        let samples = request.parts.iter().map(|part| part.sample).collect();
        if stripe == 0 {
            let promised_bytes = reserved_bytes.saturating_add(request.room_bytes);
            cache.expect_to_land(request.parts.iter().map(|part| part.sample), promised_bytes);
        }
        out.send(self.link, &ToPeer::Send { samples, stripe });
        self.requests.push_back(request);
        self.requests.back()
    }

    /// Takes a message from the owner, which gets `number` if it is an answer. After an error the visit must end.
    pub fn receive(
        &mut self,
        now: Time,
        opened: Opened,
        number: AnswerNumber,
        cache: &SampleCache,
    ) -> Result<Heard, Malformed> {
        match opened.content? {
            Content::Word(FromPeer::Welcome { needs_receipts, is_slow, callers, percent_held })
                if self.phase == Phase::Greeting =>
            {
                (self.phase, self.is_known_slow) = (Phase::Welcomed { needs_receipts }, is_slow);
                let took_s = now.saturating_sub(self.began_at).as_secs_f64();
                tracing::debug!(owner = self.owner.name, took_s, "a peer greeted");
                Ok(Heard::Welcome { callers, percent_held: (!needs_receipts).then_some(percent_held) })
            }
            Content::Word(FromPeer::Busy) if self.phase == Phase::Greeting => Ok(Heard::Busy),
            Content::Word(FromPeer::AtItsCap) => Ok(Heard::AtItsCap),
            Content::Samples(offers, blocks) => {
                let request = self.requests.pop_front().ok_or(Malformed("answer"))?;
                let (took_s, bytes) =
                    (now.saturating_sub(request.asked_at).as_secs_f64(), opened.message_bytes);
                tracing::debug!(owner = self.owner.name, took_s, bytes, "a peer answered");
                let answer = self.take_blocks(request, offers, blocks, number, cache);
                Ok(Heard::Answer(Answer { message_bytes: opened.message_bytes, ..answer }))
            }
            Content::Word(_) => Err(Malformed("message from a peer")),
        }
    }

    /// Keeps each block that claims to be what was asked for.
    fn take_blocks(
        &mut self,
        request: Request,
        offers: Vec<Offer>,
        mut blocks: Vec<DecodedBlock>,
        number: AnswerNumber,
        cache: &SampleCache,
    ) -> Answer {
        let Request { mut parts, bytes: asked_bytes, room_bytes, .. } = request;
        cache.store().landing().forget(parts.iter().map(|part| part.sample.into()));
        parts.sort_unstable_by_key(|part| part.sample);
        let (mut has_come, mut block_bytes) = (vec![false; parts.len()], 0);
        let (mut keeps, mut claims) = (vec![false; offers.len()], Vec::with_capacity(offers.len()));
        let mut is_whole = vec![false; parts.len()];
        for (offer, keeps) in offers.into_iter().zip(&mut keeps) {
            let Offer { claim, size, stripe, stripes, .. } = offer;
            let Ok(at) = parts.binary_search_by_key(&claim.sample, |part| part.sample) else { continue };
            let (part, (least, most)) = (&mut parts[at], cache.sizes().bounds(claim.sample));
            if has_come[at] || stripe != part.stripe || !(least..=most).contains(&size) {
                tracing::debug!(
                    owner = self.owner.name,
                    sample = claim.sample.0,
                    "a peer sent a wrong label"
                );
                continue;
            }
            if part.stripe == 0 && stripes > 1 {
                part.is_last = false;
                let sample = part.sample;
                self.owner.put_first((1..stripes).map(|stripe| Part {
                    sample,
                    stripe,
                    is_last: stripe + 1 == stripes,
                }));
            }
            (has_come[at], is_whole[at], *keeps) = (true, stripes == 1, true);
            block_bytes += offer.block_bytes;
            claims.push(claim);
        }
        opened::retain(&mut blocks, &keeps);
        let samples: Vec<_> = parts.iter().filter(|part| part.is_last).map(|it| it.sample).collect();
        if !samples.is_empty() {
            self.owner.receipts.push_back(Receipt {
                in_quarantine: Some(number),
                mark: cache.pipeline.mark(),
                samples,
                bytes: block_bytes,
            });
        }
        let lacked = parts.iter().zip(has_come).filter(|(part, has_come)| part.stripe == 0 && !has_come);
        let lacked = lacked.map(|(part, _)| part.sample).collect();
        let ended = parts.iter().zip(is_whole).filter(|(part, is_whole)| part.is_last && !is_whole);
        let ended = ended.map(|(part, _)| part.sample).collect();
        Answer { blocks, claims, ended, lacked, asked_bytes, room_bytes, block_bytes, message_bytes: 0 }
    }

    /// Sends the receipts for all that is durable, and the waivers.
    pub fn send_receipts(&mut self, quarantine: &Quarantine, cache: &SampleCache, out: &mut Outbox) {
        match self.phase {
            Phase::Greeting => {}
            Phase::Welcomed { needs_receipts: false } => {
                (self.owner.receipts, self.owner.waivers) = Default::default()
            }
            Phase::Welcomed { needs_receipts: true } => {
                for samples in self.owner.waivers.drain(..) {
                    out.send(self.link, &ToPeer::Waiver(samples));
                }
                for receipt in &mut self.owner.receipts {
                    if receipt.in_quarantine.take_if(|answer| quarantine.has_released(*answer)).is_some() {
                        receipt.mark = cache.pipeline.mark();
                    }
                }
                let is_due =
                    |it: &mut Receipt| it.in_quarantine.is_none() && cache.pipeline.has_synced(it.mark);
                while let Some(receipt) = self.owner.receipts.pop_front_if(is_due) {
                    out.send(self.link, &ToPeer::Receipt(receipt.samples));
                }
            }
        }
    }
}
