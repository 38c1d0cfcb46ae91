//! Holds what peers have sent until a sender has [checked its labels](reshuffle_wire::voucher), and then gives it to the
//! cache. Answers leave in the order in which they came.

use std::{collections::VecDeque, mem, time::Duration};

use reshuffle_node::{Outbox, Time, machine::ms};
use reshuffle_plan::SampleId;
use reshuffle_wire::voucher::{Claim, MAX_CLAIMS, Verdict};

use super::opened;
use crate::{
    cache::{Mark, SampleCache},
    receive::upstream::{RequestId, Upstream},
    tasks::{Arrived, DecodedBlock, Piece},
};

/// Copying goes on while a verdict is awaited, up to this much memory. That is 200 MB/s with senders 150 ms away.
const MOST_BYTES: u64 = 64 << 20;
const ASK_AGAIN_AFTER: Duration = ms(100);

/// Labels are gathered for one request until so much waits, or for so long. Their samples are then written together.
#[derive(Clone, Copy)]
pub struct Gathering {
    bytes: u64,
    lasts: Duration,
}

impl Gathering {
    pub const NONE: Self = Self { bytes: 0, ..Self::BRIEF };
    pub const BRIEF: Self = Self { bytes: 4 << 20, lasts: ms(20) };
    /// A write leaves each tile in the middle of a page, which the next must write again, and may have to read first.
    pub const FOR_TILES: Self = Self { bytes: 16 << 20, lasts: ms(2000) };
}

/// What an owner has sent for one request.
pub struct Answer {
    pub blocks: Vec<DecodedBlock>,
    /// One for each sample of those.
    pub claims: Vec<Claim>,
    /// Of these samples no more will come, and the cache cannot tell, since they are not among those as a whole.
    pub ended: Vec<SampleId>,
    /// The subset of them that the owner does not have.
    pub lacked: Vec<SampleId>,
    /// These two are its request's.
    pub asked_bytes: u64,
    pub room_bytes: u64,
    /// The bytes of the blocks that were what we had asked for.
    pub block_bytes: u64,
    pub message_bytes: u64,
}

/// Counts answers from the start of an exchange.
#[derive(Clone, Copy, Default, PartialEq, PartialOrd)]
pub struct AnswerNumber(usize);

#[derive(Default)]
pub struct Quarantine {
    answers: VecDeque<Answer>,
    /// The number of the first of those.
    first: AnswerNumber,
    /// So many of the first have been judged.
    judged: usize,
    /// The request under way, and how many of the next answers it is about.
    asked: Option<(RequestId, usize)>,
    bytes: u64,
    gathers_since: Option<Time>,
    retry_at: Time,
    /// The answers that the cache has yet to get through, without their blocks.
    unwritten: VecDeque<(Mark, Answer)>,
}

impl Answer {
    fn memory_bytes(&self) -> u64 {
        let sample_bytes = self.claims.capacity() * (size_of::<Claim>() + size_of::<Piece>());
        self.message_bytes + (sample_bytes + self.blocks.len() * size_of::<DecodedBlock>()) as u64
    }
}

impl Quarantine {
    pub fn next_number(&self) -> AnswerNumber {
        AnswerNumber(self.first.0 + self.answers.len())
    }

    pub fn push(&mut self, answer: Answer) {
        self.bytes += answer.memory_bytes();
        self.answers.push_back(answer);
    }

    /// Whether the cache has all that it will get of this answer.
    pub fn has_released(&self, number: AnswerNumber) -> bool {
        number < self.first
    }

    pub fn is_full(&self) -> bool {
        self.bytes >= MOST_BYTES
    }

    pub fn is_empty(&self) -> bool {
        self.answers.is_empty() && self.unwritten.is_empty()
    }

    /// The room on the disk that is promised to all that is not yet written.
    pub fn room_bytes(&self) -> u64 {
        let all = self.answers.iter().chain(self.unwritten.iter().map(|(_, answer)| answer));
        all.map(|answer| answer.room_bytes).fold(0, u64::saturating_add)
    }

    /// Takes a verdict that has come, and gives the cache what that has passed.
    pub fn release(&mut self, now: Time, cache: &mut SampleCache, senders: &mut Upstream) {
        if let Some((request, answers)) = self.asked
            && let Some(outcome) = senders.take_verdict(request)
        {
            self.asked = None;
            match outcome {
                Some(verdict) => self.apply(verdict, answers),
                None => self.retry_at = now + ASK_AGAIN_AFTER,
            }
        }
        while self.judged > 0 && !cache.pipeline.is_full() {
            let mut answer = self.answers.pop_front().expect("it has been judged");
            (self.judged, self.first.0) = (self.judged - 1, self.first.0 + 1);
            self.bytes -= answer.memory_bytes();
            for claim in mem::take(&mut answer.claims) {
                senders.vouchers.keep(claim.sample, claim.voucher, cache.plan());
            }
            mem::take(&mut answer.blocks)
                .into_iter()
                .for_each(|block| cache.pipeline.accept(Arrived::FromPeer(Box::new(block))));
            self.unwritten.push_back((cache.pipeline.mark(), answer));
        }
        while let Some((_, answer)) =
            self.unwritten.pop_front_if(|(mark, _)| cache.pipeline.has_written(*mark))
        {
            cache.plan().prefetch_samples(answer.ended.iter().copied());
            for sample in answer.ended {
                cache.policy.stop_awaiting(sample);
            }
        }
    }

    fn apply(&mut self, Verdict { wrong_labels, new_vouchers }: Verdict, answers: usize) {
        let (mut wrong, mut new) = (wrong_labels.into_iter().peekable(), new_vouchers.into_iter().peekable());
        let mut places = 0..;
        for answer in self.answers.range_mut(self.judged..self.judged + answers) {
            let mut are_true = Vec::with_capacity(answer.claims.len());
            answer.claims.retain_mut(|claim| {
                let place = places.next();
                if let Some((_, voucher)) = new.next_if(|&(at, _)| Some(at) == place) {
                    claim.voucher = voucher;
                }
                let is_wrong = wrong.next_if(|&at| Some(at) == place).is_some();
                if is_wrong {
                    tracing::debug!(sample = claim.sample.0, "a peer sent a wrong label");
                }
                are_true.push(!is_wrong);
                !is_wrong
            });
            answer.ended.extend(opened::retain(&mut answer.blocks, &are_true));
        }
        self.judged += answers;
    }

    /// Asks a sender about the labels that wait, once they have been gathered. Returns when to be called again.
    pub fn ask(
        &mut self,
        now: Time,
        gathering: Gathering,
        senders: &mut Upstream,
        out: &mut Outbox,
    ) -> Option<Time> {
        if self.asked.is_some() || self.judged == self.answers.len() || !senders.can_fetch() {
            return None;
        }
        let waiting = self.answers.range(self.judged..);
        let gathers = waiting.clone().map(Answer::memory_bytes).sum::<u64>() < gathering.bytes;
        let gathered_at = *self.gathers_since.get_or_insert(now) + gathering.lasts;
        let ask_at = self.retry_at.max(if gathers { gathered_at } else { now });
        if now < ask_at {
            return Some(ask_at);
        }
        let (mut claims, mut answers) = (Vec::new(), 0);
        for answer in waiting {
            if claims.len() + answer.claims.len() > MAX_CLAIMS {
                break;
            }
            claims.extend_from_slice(&answer.claims);
            answers += 1;
        }
        (self.asked, self.gathers_since) = (Some((senders.check_labels(claims, out), answers)), None);
        None
    }
}
