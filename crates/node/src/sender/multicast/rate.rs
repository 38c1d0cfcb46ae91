//! Lowers a sender's rate while the network carries less than its share of the cap.
//!
//! It goes by the loss of the *median* worker, so a bad port or a deaf worker slows nobody else. When that is high,
//! the rate drops to what was delivered, and then creeps back. Loss that a lower rate does not cure is not
//! congestion, and is put up with.

use std::{collections::BTreeMap, mem, time::Duration};

use crate::{LinkId, Time, machine::ms};

const JUDGE_EVERY: Duration = ms(200);
/// Fewer say too little, and the interval goes on.
const LEAST_FRAMES: u64 = 500;
/// Beyond what is known not to be congestion.
const TOLERATED_LOSS: f64 = 0.04;
const DEEPEST_CUT: f64 = 0.125;
const LEAST_BITS_PER_SECOND: f64 = 1e6;
const RECOVERY: f64 = 1.04;
/// So long after a cut, whatever caused it has passed, and the rate rises faster.
const FAST_RECOVERY_AFTER: Duration = ms(3000);
const FAST_RECOVERY: f64 = 1.2;
/// A cut has made no difference if loss and delivery are both within this share of what they were.
const UNCHANGED_WITHIN: f64 = 0.3;
/// Then loss that a cut did not cure is put to the test again.
const TOLERATE_FOR: Duration = ms(10_000);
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
    incurable: (f64, Time),
    phase: Phase,
    interval: Interval,
    judge_at: Time,
    cut_at: Time,
    sent_at: Time,
}

#[derive(Clone, Copy, Default)]
enum Phase {
    #[default]
    Steady,
    /// Requests that come just after a cut are for what was sent before it.
    Settling(Cut),
    Checking(Cut),
}

#[derive(Clone, Copy)]
struct Cut {
    loss: f64,
    limit_before: Option<f64>,
}

#[derive(Default)]
struct Interval {
    /// Frames announced to each worker, and frames that it has asked for.
    frames: BTreeMap<LinkId, (u64, u64)>,
    announced: u64,
    sent_bytes: u64,
    busy: Duration,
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

    pub fn count_announced(&mut self, worker: LinkId, frames: u64) {
        self.interval.frames.entry(worker).or_default().0 += frames;
        self.interval.announced += frames;
    }

    pub fn count_lost(&mut self, worker: LinkId, frames: usize) {
        self.interval.frames.entry(worker).and_modify(|(_, lost)| *lost += frames as u64);
    }

    pub fn adjust(&mut self, now: Time) {
        if now < self.judge_at || self.interval.announced < LEAST_FRAMES {
            return;
        }
        self.judge_at = now + JUDGE_EVERY;
        let interval = mem::take(&mut self.interval);
        let measured = 8.0 * interval.sent_bytes as f64 / interval.busy.as_secs_f64().max(1e-3);
        let sent = self.bits_per_second().map_or(measured, |rate| measured.min(rate as f64));
        let loss = interval.median_loss();
        let incurable_loss = if now < self.incurable.1 { self.incurable.0 } else { 0.0 };
        let is_high = loss > TOLERATED_LOSS + 1.5 * incurable_loss.max(self.expected_loss);
        self.phase = match self.phase {
            Phase::Settling(cut) => Phase::Checking(cut),
            Phase::Checking(cut)
                if (loss - cut.loss).abs() <= UNCHANGED_WITHIN * cut.loss.min(1.0 - cut.loss) =>
            {
                tracing::debug!(loss, "a lower rate has not cured the loss");
                (self.limit, self.incurable) = (cut.limit_before, (loss, now + TOLERATE_FOR));
                Phase::Steady
            }
            _ if is_high => {
                let limit = (sent * (1.0 - loss).max(DEEPEST_CUT)).max(LEAST_BITS_PER_SECOND);
                tracing::debug!(loss, bits_per_second = limit, "most workers lose frames; slowing down");
                self.cut_at = now;
                Phase::Settling(Cut { loss, limit_before: self.limit.replace(limit) })
            }
            _ => {
                let growth = if now < self.cut_at + FAST_RECOVERY_AFTER { RECOVERY } else { FAST_RECOVERY };
                self.limit = self.limit.map(|limit| limit * growth).filter(|&limit| limit < 2.0 * sent);
                Phase::Steady
            }
        };
    }
}

impl Interval {
    /// Of two in the middle, the better.
    fn median_loss(&self) -> f64 {
        let mut losses: Vec<_> = self
            .frames
            .values()
            .map(|&(announced, lost)| (lost as f64 / announced as f64).min(1.0))
            .collect();
        losses.sort_by(f64::total_cmp);
        losses[(losses.len() - 1) / 2]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CAP: u64 = 800_000_000;

    /// The mean rate over the second half of 40 s, as a share of the cap, if each of nine workers loses so much.
    fn mean_rate(controller: &mut RateController, loss_at: impl Fn(u64, f64) -> f64) -> f64 {
        controller.set_cap(Some(CAP));
        let (start, mut total) = (controller.sent_at, 0.0);
        for step in 1..=4000 {
            let (now, rate) = (start + ms(10 * step), controller.bits_per_second().unwrap());
            controller.count_sent(now, rate / 800);
            for worker in 0..9 {
                let loss = loss_at(worker, rate as f64 / CAP as f64).max(0.0);
                controller.count_announced(LinkId(worker), 1000);
                controller.count_lost(LinkId(worker), (1000.0 * loss) as usize);
            }
            controller.adjust(now);
            total += if step > 2000 { rate as f64 } else { 0.0 };
        }
        total / 2000.0 / CAP as f64
    }

    #[test]
    fn the_rate_follows_a_slower_network_down_and_up_again() {
        let controller = &mut RateController::default();
        for carried in [0.5, 0.1, 0.7, 0.01, 1.0] {
            let rate = mean_rate(controller, |_, rate| 1.0 - carried / rate);
            assert!((0.95..1.1).contains(&(rate / carried)), "{rate} for {carried}");
        }
    }

    #[test]
    fn neither_a_few_deaf_workers_nor_loss_at_any_rate_slows_the_rest() {
        assert_eq!(mean_rate(&mut RateController::default(), |worker, _| f64::from(worker < 4)), 1.0);
        for loss in [0.01, 0.2, 1.0] {
            // Such loss is put to the test again now and then.
            assert!(mean_rate(&mut RateController::default(), |_, _| loss) > 0.95, "{loss}");
        }
    }
}
