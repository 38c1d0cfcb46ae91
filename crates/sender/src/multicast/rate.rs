//! Lowers a sender's rate while the network carries less than its share of the cap.
//!
//! When workers at large lose much, the rate drops to what was delivered, and then creeps back. Workers that keep
//! losing far more than the median are left out, so a bad port or a deaf worker slows nobody else. Loss that a lower
//! rate does not cure is not congestion, and is put up with.

use std::{collections::BTreeMap, mem, time::Duration};

use reshuffle_node::{LinkId, Time, machine::ms};
use rustc_hash::FxHashMap;

use super::{
    descent::{Descent, Verdict},
    position::Position,
};

/// The frames that are announced and those that are asked for are compared over this long.
const INTERVAL: Duration = ms(100);
/// Fewer say too little, and the interval goes on.
const LEAST_FRAMES: u64 = 500;
/// A request counts if it comes within this long of its announcement, and may count for twice as long.
const AWAIT_REQUESTS_FOR: Duration = ms(2000);
/// Beyond what is known not to be congestion.
const TOLERATED_LOSS: f64 = 0.03;
const DEEPEST_CUT: f64 = 0.25;
const LEAST_BITS_PER_SECOND: f64 = 1e6;
/// What was sent again before a cut waits in the connections, and keeps the network full for a while after it.
const SETTLE_FOR: Duration = ms(700);
const RECOVERY: f64 = 1.015;
/// So long after a cut, whatever caused it has passed, and the rate rises faster.
const FAST_RECOVERY_AFTER: Duration = ms(3000);
const FAST_RECOVERY: f64 = 1.05;
/// Once so many times what was delivered before the cut gets through, the rate rises by the time that an interval took, up to
/// this factor. On a narrow link that is seconds.
const BOTTLENECK_IS_GONE_FROM: f64 = 1.3;
const FASTEST_RECOVERY: f64 = 2.0;
/// A cut has made no difference if loss and delivery are both within this share of what they were.
const UNCHANGED_WITHIN: f64 = 0.3;
/// Or if chance explains the change, at so many standard deviations.
const CHANCE_DEVIATIONS: f64 = 3.0;
/// Loss is incurable once so many cuts, or cuts to this share of the rate, have left it unchanged. One small cut says
/// little, since other senders may have yet to make theirs.
const CONCLUSIVE_CUTS: u32 = 3;
const CONCLUSIVE_SHARE: f64 = 0.4;
/// Even deep cuts are in vain while other senders still flood the switch. So before a new loss is put up with, the rate
/// is halved once more and held for so long, in which the others make their cuts.
const HOLD_FOR: Duration = ms(3000);
/// Then loss that a cut did not cure is put to the test again.
const TOLERATE_FOR: Duration = ms(20_000);
/// How much of a worker's history is kept from one interval to the next.
const MEMORY: f64 = 0.95;
/// A worker is left out if its history is so much worse than twice the median's.
const OUTLYING_LOSS: f64 = 0.1;
/// A longer gap between two sends is idleness, and does not lower the measured rate.
const LONGEST_GAP: Duration = ms(20);

#[derive(Default)]
pub struct RateController {
    cap: Option<u64>,
    /// Absent while the network has kept up.
    limit: Option<f64>,
    /// What `--loss` inflicts.
    expected_loss: f64,
    /// What a cut did not cure, and until when that holds.
    incurable: (Frames, Time),
    trial: Option<Trial>,
    descent: Option<Descent>,
    cut_at: Time,
    /// The bits a second that got through before that cut.
    delivered: f64,
    /// The interval before lost too much. One alone may be a stall that has passed.
    was_lossy: bool,
    /// That interval's, unless a cut has come since.
    previous: Frames,
    interval: Interval,
    /// A cut forgets them all, since the loss of earlier blocks says nothing of the new rate.
    positions: FxHashMap<LinkId, Position>,
    age_announced_at: Time,
    history: BTreeMap<LinkId, Frames>,
    sent_at: Time,
}

/// The latest cuts, until it is known whether they help.
#[derive(Clone, Copy, Default)]
struct Trial {
    before: Frames,
    limit_before: Option<f64>,
    cuts: u32,
    /// What they have left of the rate.
    share: f64,
    /// Earlier intervals are not judged.
    judged_from: Time,
    has_held: bool,
}

impl Trial {
    fn has_made_no_difference(&self, after: Frames) -> bool {
        self.before.has_the_loss_of(after)
    }

    fn is_conclusive(&self) -> bool {
        self.cuts >= CONCLUSIVE_CUTS || self.share <= CONCLUSIVE_SHARE
    }
}

#[derive(Default)]
struct Interval {
    began_at: Time,
    workers: FxHashMap<LinkId, Frames>,
    announced_frames: u64,
    /// The rate at which the last block went that was asked about. It may have risen since.
    lossy_rate: Option<u64>,
    sent_bytes: u64,
    busy: Duration,
}

#[derive(Clone, Copy, Default)]
struct Frames {
    announced: f64,
    /// The frames that requests have passed. Unlike the announced ones, they are the very frames that were lost or not.
    settled: f64,
    lost: f64,
}

impl Frames {
    fn loss(self) -> f64 {
        if self.lost < self.announced { self.lost / self.announced } else { 1.0 }
    }

    /// Exact where loss is heavy, however late or bunched the requests come. Light loss it overstates.
    fn settled_loss(self) -> f64 {
        (self.lost / self.settled.max(1.0)).min(1.0)
    }

    /// Of that, if frames are lost by chance.
    fn variance(self) -> f64 {
        self.settled_loss() * (1.0 - self.settled_loss()) / self.settled.max(LEAST_FRAMES as f64)
    }

    fn has_the_loss_of(self, later: Self) -> bool {
        let loss = self.settled_loss();
        let chance = CHANCE_DEVIATIONS * (self.variance() + later.variance()).sqrt();
        (later.settled_loss() - loss).abs() <= chance.max(UNCHANGED_WITHIN * loss.min(1.0 - loss))
    }

    fn and(self, other: Self) -> Self {
        Self {
            announced: self.announced + other.announced,
            settled: self.settled + other.settled,
            lost: self.lost + other.lost,
        }
    }
}

impl RateController {
    pub fn set_cap(&mut self, bits_per_second: Option<u64>) {
        self.cap = bits_per_second;
    }

    pub fn expect_loss(&mut self, share: f64) {
        self.expected_loss = share;
    }

    pub fn bits_per_second(&self) -> Option<u64> {
        self.cap.into_iter().chain(self.limit.map(|limit| limit as u64)).min()
    }

    pub fn count_sent(&mut self, now: Time, wire_bytes: u64) {
        self.interval.sent_bytes += wire_bytes;
        self.interval.busy += now.saturating_sub(mem::replace(&mut self.sent_at, now)).min(LONGEST_GAP);
    }

    pub fn count_announced(&mut self, worker: LinkId, block: u32, frames: u16) {
        let rate = self.bits_per_second();
        self.positions.entry(worker).or_default().announce(block, frames, rate);
        self.interval.workers.entry(worker).or_default().announced += f64::from(frames);
        self.interval.announced_frames += u64::from(frames);
    }

    /// Only a worker's first request for a block counts. It does so when it comes, however long the queues were.
    pub fn count_lost(&mut self, worker: LinkId, block: u32, frames: usize) {
        let first_request = self.positions.get_mut(&worker).and_then(|position| position.settle(block));
        let Some((settled_frames, rate)) = first_request else { return };
        self.interval.lossy_rate = rate;
        let counts = self.interval.workers.entry(worker).or_default();
        counts.settled += settled_frames as f64;
        counts.lost += frames as f64;
    }

    pub fn forget(&mut self, worker: LinkId) {
        self.history.remove(&worker);
        self.positions.remove(&worker);
        self.interval.workers.remove(&worker);
    }

    pub fn adjust(&mut self, now: Time) {
        if now >= self.age_announced_at {
            self.age_announced_at = now + AWAIT_REQUESTS_FOR;
            self.positions.values_mut().for_each(Position::age);
        }
        if now < self.interval.began_at + INTERVAL || self.interval.announced_frames < LEAST_FRAMES {
            return;
        }
        let interval = mem::replace(&mut self.interval, Interval { began_at: now, ..Interval::default() });
        let Some(common) = self.common_frames(&interval) else { return };
        let previous = mem::replace(&mut self.previous, common);
        if let Some(verdict) = self.descent.as_mut().and_then(|it| it.judge(now, common.and(previous).loss()))
        {
            self.obey(now, verdict);
        } else if self.trial.is_none_or(|trial| interval.began_at >= trial.judged_from) {
            self.judge(now, common, previous, &interval);
        }
    }

    fn obey(&mut self, now: Time, verdict: Verdict) {
        (self.trial, self.was_lossy) = (None, false);
        match verdict {
            Verdict::Try(rate) => self.limit = Some(rate),
            Verdict::Congested(rate) => self.cut_to(now, rate),
            Verdict::Needless => (self.limit, self.descent) = (None, None),
        }
    }

    fn cut_to(&mut self, now: Time, limit: f64) {
        (self.limit, self.cut_at) = (Some(limit), now);
        (self.positions, self.previous) = Default::default();
    }

    /// Adds the interval to each worker's history, and returns its frames at those that do not stand out.
    fn common_frames(&mut self, interval: &Interval) -> Option<Frames> {
        let mut losses = Vec::new();
        for (&worker, frames) in &interval.workers {
            let history = self.history.entry(worker).or_default();
            history.announced = MEMORY * history.announced + frames.announced;
            history.lost = MEMORY * history.lost + frames.lost;
            losses.push((history.loss(), *frames));
        }
        losses.sort_by(|a, b| a.0.total_cmp(&b.0));
        let (median, _) = losses[losses.len().checked_sub(1)? / 2];
        let common = losses.into_iter().filter(|(loss, _)| *loss <= 2.0 * median + OUTLYING_LOSS);
        Some(common.map(|(_, frames)| frames).fold(Frames::default(), Frames::and))
    }

    fn judge(&mut self, now: Time, frames: Frames, previous: Frames, interval: &Interval) {
        let loss = frames.loss();
        let measured = 8.0 * interval.sent_bytes as f64 / interval.busy.as_secs_f64().max(1e-3);
        let at_most = |rate: Option<u64>| rate.map_or(measured, |rate| measured.min(rate as f64));
        let incurable_loss = if now < self.incurable.1 { self.incurable.0.settled_loss() } else { 0.0 };
        let is_lossy = loss > TOLERATED_LOSS + 1.5 * incurable_loss.max(self.expected_loss);
        let was_lossy = mem::replace(&mut self.was_lossy, is_lossy);
        let last_trial = self.trial.take();
        let trial = last_trial.filter(|trial| trial.has_made_no_difference(frames));
        if let Some(trial) = trial.filter(Trial::is_conclusive) {
            if !trial.has_held && !self.incurable.0.has_the_loss_of(frames) {
                self.limit = self.limit.map(|limit| (limit / 2.0).max(LEAST_BITS_PER_SECOND));
                self.trial = Some(Trial { judged_from: now + HOLD_FOR, has_held: true, ..trial });
                return;
            }
            tracing::debug!(loss, "a lower rate has not cured the loss");
            self.limit = trial.limit_before;
            self.incurable = (frames, now + TOLERATE_FOR);
        } else if is_lossy && was_lossy {
            // Repairs hold up the stream, so requests gather in one interval and are few in the next.
            let loss = loss.max(frames.and(previous).loss());
            let delivered = (1.0 - loss).max(DEEPEST_CUT);
            let limit = (at_most(interval.lossy_rate) * delivered).max(LEAST_BITS_PER_SECOND);
            tracing::debug!(loss, bits_per_second = limit, "workers at large lose frames; slowing down");
            // Only cuts that have helped are kept, should the next ones make no difference.
            let vain = last_trial.filter(|trial| frames.settled_loss() >= trial.before.settled_loss());
            let limit_before = vain.map_or(self.limit, |trial| trial.limit_before);
            let trial =
                trial.unwrap_or(Trial { before: frames, limit_before, share: 1.0, ..Trial::default() });
            let (cuts, share) = (trial.cuts + 1, trial.share * delivered);
            self.trial = Some(Trial { cuts, share, judged_from: now + SETTLE_FOR, ..trial });
            let rate = at_most(interval.lossy_rate);
            self.delivered = rate * (1.0 - loss);
            let descent = self.descent.get_or_insert(Descent::from(rate));
            let limit = descent.cut(now, limit, limit <= LEAST_BITS_PER_SECOND, loss);
            self.cut_to(now, limit);
        } else if !is_lossy {
            let sent = at_most(self.bits_per_second());
            let growth = if last_trial.is_some_and(|trial| trial.has_held) {
                // That undoes the hold.
                2.0
            } else if now < self.cut_at + FAST_RECOVERY_AFTER {
                RECOVERY
            } else if sent < BOTTLENECK_IS_GONE_FROM * self.delivered {
                FAST_RECOVERY
            } else {
                FAST_RECOVERY.powf((now - interval.began_at).div_duration_f64(INTERVAL)).min(FASTEST_RECOVERY)
            };
            self.limit = self.limit.map(|limit| limit * growth).filter(|&limit| limit < 4.0 * sent);
            self.descent.take_if(|descent| self.limit.is_none_or(|limit| descent.is_over_at(limit)));
        }
    }
}

#[cfg(test)]
mod tests;
