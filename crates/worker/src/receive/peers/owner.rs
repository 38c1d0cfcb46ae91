//! What is still to be done with one last owner, and how long it is waited for.
//!
//! One rule covers an owner that is dead, paused or slow. It *lags* by the time that we wait for it, less
//! what its bytes would have taken at a low rate, as they arrive. Once it lags too far, its samples come from elsewhere.
//! An owner that keeps to that rate is never given up, but [senders may help](super::speeds).
//!
//! Waiting our turn at an owner with too many callers, or at its cap, is no lag, for as long as all of its slice may take.
//!
//! An owner that the master does not hear lags by that silence. It is *set aside* when its turn comes, so any number of
//! them cost one wait.

use std::{collections::VecDeque, time::Duration};

use reshuffle_node::{Time, machine::ms};
use reshuffle_plan::SampleId;
use reshuffle_wire::peer::MAX_REQUEST_SAMPLES;

use super::{directory::Directory, quarantine::AnswerNumber};
use crate::{
    cache::{Mark, SampleCache},
    tasks::Source,
};

/// Time for a worker to restart. The release waits for a member anyway, and a former one is most likely gone.
const MEMBER_MAY_LAG: Duration = ms(8000);
const FORMER_MEMBER_MAY_LAG: Duration = ms(2000);
/// Trainers wait for a refill, and another holder or a sender can give it.
const HOLDER_MAY_LAG: Duration = ms(2000);
/// Each round is an exchange. An owner that was given up in an earlier one may lag by this part of the time since then.
const MAY_LAG_AGAIN_DIVISOR: u32 = 10;
const MAY_LAG_AGAIN_AT_LEAST: Duration = ms(250);
/// The pause after a failed visit doubles between these. An owner is often busy for just a moment.
const SHORTEST_PAUSE: Duration = ms(10);
const LONGEST_PAUSE: Duration = ms(250);
const LEAST_BYTES_A_CONNECTION: u64 = 16 << 20;

pub struct Owner {
    pub name: String,
    pub round: usize,
    /// The peer is asked for a [refill](super::refill), and keeps nothing for us.
    pub is_holder: bool,
    /// What has yet to be asked for.
    pub parts: VecDeque<Part>,
    /// What it has yet to be told, oldest first.
    pub receipts: VecDeque<Receipt>,
    /// Samples that were left to the senders, of which it has yet to be told.
    pub waivers: Vec<Vec<SampleId>>,
    pub lag: Duration,
    most_lag: Duration,
    /// Present from its turn on, while the master calls it silent: when it is given up.
    pub gone_at: Option<Time>,
    /// The lag that has been forgiven, as it was busy.
    busy_for: Duration,
    pause: Duration,
    pub visit_at: Time,
    /// Senders get one head start on it, and not one in each visit that breaks.
    pub senders_had_a_head_start: bool,
}

/// One block's worth of a sample. That a sample has further stripes is learnt from its first.
#[derive(Clone, Copy)]
pub struct Part {
    pub sample: SampleId,
    pub stripe: u32,
    pub is_last: bool,
}

/// A receipt may be sent once the cache has synced up to the mark.
pub struct Receipt {
    /// The answer that it is for, until the cache has that. The mark is set then.
    pub in_quarantine: Option<AnswerNumber>,
    pub mark: Mark,
    pub samples: Vec<SampleId>,
    pub bytes: u64,
}

impl Owner {
    /// Awaits its missing samples. It is owed receipts for those that are held already.
    pub fn new(source: &Source, cache: &mut SampleCache) -> Self {
        let (mut missing, mut held) = (Vec::new(), Vec::new());
        for samples in source.samples.chunks(MAX_REQUEST_SAMPLES) {
            cache.plan().prefetch_samples(samples.iter().copied());
            for &sample in samples {
                if cache.policy.plan.await_from_peer(sample) { &mut missing } else { &mut held }.push(sample);
            }
        }
        held.extend(source.doubles.iter().filter(|&&sample| cache.plan().holds(sample)));
        let part = |sample| Part { sample, stripe: 0, is_last: true };
        let receipt = |samples: &[_]| Receipt {
            in_quarantine: None,
            mark: cache.pipeline.mark(),
            samples: samples.to_vec(),
            bytes: 0,
        };
        Self {
            is_holder: false,
            parts: missing.into_iter().map(part).collect(),
            receipts: held.chunks(MAX_REQUEST_SAMPLES).map(receipt).collect(),
            most_lag: if source.is_member { MEMBER_MAY_LAG } else { FORMER_MEMBER_MAY_LAG },
            ..Self::holder(&source.name, source.round)
        }
    }

    /// A holder that has yet to be given the samples to ask it for.
    pub fn holder(name: &str, round: usize) -> Self {
        Self {
            name: name.into(),
            round,
            is_holder: true,
            parts: VecDeque::new(),
            receipts: VecDeque::new(),
            waivers: Vec::new(),
            lag: Duration::ZERO,
            most_lag: HOLDER_MAY_LAG,
            gone_at: None,
            busy_for: Duration::ZERO,
            pause: Duration::ZERO,
            visit_at: Time::ZERO,
            senders_had_a_head_start: false,
        }
    }

    /// The later half of its samples, for another connection. Absent if they are not worth one.
    pub fn split_off_half(&mut self, cache: &SampleCache) -> Option<Self> {
        let (half, mut bytes) = (self.parts.len().div_ceil(2), 0);
        self.parts.range(half..).find(|part| {
            bytes += cache.sizes().bounds(part.sample).0;
            bytes >= LEAST_BYTES_A_CONNECTION
        })?;
        let (name, parts, (receipts, waivers)) =
            (self.name.clone(), self.parts.split_off(half), Default::default());
        Some(Self { name, parts, receipts, waivers, ..*self })
    }

    /// Whether it may take a turn among the owners that are heard.
    pub fn is_due(&self, now: Time) -> bool {
        now >= self.visit_at && self.gone_at.is_none()
    }

    pub fn is_settled(&self) -> bool {
        self.parts.is_empty() && !self.is_owed_word()
    }

    /// Whether it has yet to be told of samples that it may let go.
    pub fn is_owed_word(&self) -> bool {
        !self.receipts.is_empty() || !self.waivers.is_empty()
    }

    /// `allowance` is the time that it may take to begin the answers that it has been asked for.
    pub fn lags_too_far(&self, now: Time, allowance: Duration) -> bool {
        self.lag > self.most_lag + allowance || self.gone_at.is_some_and(|at| now >= at)
    }

    /// Takes the master's word on whether the owner is silent. No silence counts from before the exchange was `planned_at`.
    pub fn follow_silence(&mut self, now: Time, directory: &Directory, planned_at: Time) {
        self.gone_at = directory.silent_since(&self.name).map(|since| {
            let lag = self.lag.max(now.saturating_sub(since.max(planned_at)));
            self.gone_at.unwrap_or(now + self.most_lag.saturating_sub(lag).max(MAY_LAG_AGAIN_AT_LEAST))
        });
    }

    /// The owner was given up so long `ago`, and has given nothing since.
    pub fn recall_giving_up(&mut self, ago: Duration) {
        self.lag = self.most_lag.saturating_sub(MAY_LAG_AGAIN_AT_LEAST.max(ago / MAY_LAG_AGAIN_DIVISOR));
    }

    /// A visit has ended early, or could not begin.
    pub fn put_off(&mut self, now: Time) {
        self.pause = (2 * self.pause).clamp(SHORTEST_PAUSE, LONGEST_PAUSE);
        self.lag += self.pause;
        self.visit_at = now + self.pause;
    }

    /// The owner says that it serves others first, which it may do for `most` in all.
    pub fn wait_our_turn(&mut self, most: Duration) {
        let forgiven = self.lag.min(most.saturating_sub(self.busy_for));
        self.lag -= forgiven;
        self.busy_for += forgiven;
    }

    pub fn has_unbegun_samples(&self) -> bool {
        self.parts.back().is_some_and(|part| part.stripe == 0)
    }

    /// Stops awaiting its last samples, about so many `bytes`, and returns them. It gets a waiver, or
    /// it would keep them, and have no room for its own slice.
    pub fn give_up_last(&mut self, bytes: u64, cache: &mut SampleCache) -> Vec<SampleId> {
        let (mut samples, mut given_up_bytes) = (Vec::new(), 0);
        while given_up_bytes < bytes
            && samples.len() < MAX_REQUEST_SAMPLES
            && let Some(part) = self.parts.pop_back_if(|part| part.stripe == 0)
        {
            let sample = part.sample;
            cache.policy.stop_awaiting(sample);
            given_up_bytes += cache.sizes().bounds(sample).1;
            samples.push(sample);
        }
        self.waivers.push(samples.clone());
        samples
    }

    /// Puts parts first in line, in this order.
    pub fn put_first(&mut self, parts: impl DoubleEndedIterator<Item = Part>) {
        for part in parts.rev() {
            self.parts.push_front(part);
        }
    }
}
