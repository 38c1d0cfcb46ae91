//! Lowers a sender's rate while the network carries less than its share of the cap.
//!
//! When workers at large lose much, the rate drops to what was delivered, and then creeps back. Workers that keep
//! losing far more than the median are left out, so a bad port or a deaf worker slows nobody else. Loss that a lower
//! rate does not cure is not congestion, and is put up with.

use std::{collections::BTreeMap, mem, time::Duration};

use rustc_hash::FxHashSet;

use crate::{LinkId, Time, machine::ms};

/// The blocks of one such interval are judged together, after as long again for their requests to come.
const INTERVAL: Duration = ms(100);
/// Fewer say too little, and the interval goes on.
const LEAST_FRAMES: u64 = 500;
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
/// A cut has made no difference if loss and delivery are both within this share of what they were.
const UNCHANGED_WITHIN: f64 = 0.3;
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
    incurable: (f64, Time),
    /// The last cut, until its effect is known.
    on_trial: Option<Cut>,
    cut_at: Time,
    current: Interval,
    /// The interval before, while its requests come in.
    last: Option<Interval>,
    history: BTreeMap<LinkId, Frames>,
    sent_at: Time,
}

#[derive(Clone, Copy)]
struct Cut {
    loss: f64,
    limit_before: Option<f64>,
}

#[derive(Default)]
struct Interval {
    began_at: Time,
    blocks: FxHashSet<u32>,
    workers: BTreeMap<LinkId, Frames>,
    announced_frames: u64,
    sent_bytes: u64,
    busy: Duration,
}

#[derive(Clone, Copy, Default)]
struct Frames {
    announced: f64,
    lost: f64,
}

impl Frames {
    fn loss(self) -> f64 {
        self.lost / self.announced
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
        self.current.sent_bytes += wire_bytes;
        self.current.busy += now.saturating_sub(mem::replace(&mut self.sent_at, now)).min(LONGEST_GAP);
    }

    pub fn count_announced(&mut self, worker: LinkId, block: u32, frames: u16) {
        self.current.blocks.insert(block);
        self.current.workers.entry(worker).or_default().announced += f64::from(frames);
        self.current.announced_frames += u64::from(frames);
    }

    /// A request counts towards the interval of its block. A late one says nothing of the rate since.
    pub fn count_lost(&mut self, worker: LinkId, block: u32, frames: usize) {
        let interval = self.last.iter_mut().chain([&mut self.current]).find(|it| it.blocks.contains(&block));
        if let Some(counts) = interval.and_then(|interval| interval.workers.get_mut(&worker)) {
            counts.lost = (counts.lost + frames as f64).min(counts.announced);
        }
    }

    pub fn forget(&mut self, worker: LinkId) {
        self.history.remove(&worker);
        for interval in self.last.iter_mut().chain([&mut self.current]) {
            interval.workers.remove(&worker);
        }
    }

    pub fn adjust(&mut self, now: Time) {
        if now < self.current.began_at + INTERVAL {
            return;
        }
        if let Some(interval) = self.last.take()
            && let Some(loss) = self.common_loss(&interval)
            && (self.on_trial.is_none() || interval.began_at >= self.cut_at + SETTLE_FOR)
        {
            self.judge(now, loss, 8.0 * interval.sent_bytes as f64 / interval.busy.as_secs_f64().max(1e-3));
        }
        if self.current.announced_frames >= LEAST_FRAMES {
            self.last =
                Some(mem::replace(&mut self.current, Interval { began_at: now, ..Interval::default() }));
        }
    }

    /// Adds the interval to each worker's history, and returns its loss at those that do not stand out.
    fn common_loss(&mut self, interval: &Interval) -> Option<f64> {
        let mut losses = Vec::new();
        for (&worker, frames) in &interval.workers {
            let history = self.history.entry(worker).or_default();
            history.announced = MEMORY * history.announced + frames.announced;
            history.lost = MEMORY * history.lost + frames.lost;
            losses.push((history.loss(), *frames));
        }
        losses.sort_by(|a, b| a.0.total_cmp(&b.0));
        let (median, _) = losses[losses.len().checked_sub(1)? / 2];
        let mut common = Frames::default();
        for (_, frames) in losses.into_iter().filter(|(loss, _)| *loss <= 2.0 * median + OUTLYING_LOSS) {
            common =
                Frames { announced: common.announced + frames.announced, lost: common.lost + frames.lost };
        }
        Some(common.loss())
    }

    fn judge(&mut self, now: Time, loss: f64, measured_rate: f64) {
        let sent = self.bits_per_second().map_or(measured_rate, |rate| measured_rate.min(rate as f64));
        let incurable_loss = if now < self.incurable.1 { self.incurable.0 } else { 0.0 };
        let is_unchanged =
            |cut: &Cut| (loss - cut.loss).abs() <= UNCHANGED_WITHIN * cut.loss.min(1.0 - cut.loss);
        if let Some(cut) = self.on_trial.take().filter(is_unchanged) {
            tracing::debug!(loss, "a lower rate has not cured the loss");
            (self.limit, self.incurable) = (cut.limit_before, (loss, now + TOLERATE_FOR));
        } else if loss > TOLERATED_LOSS + 1.5 * incurable_loss.max(self.expected_loss) {
            let limit = (sent * (1.0 - loss).max(DEEPEST_CUT)).max(LEAST_BITS_PER_SECOND);
            tracing::debug!(loss, bits_per_second = limit, "workers at large lose frames; slowing down");
            (self.on_trial, self.cut_at) = (Some(Cut { loss, limit_before: self.limit.replace(limit) }), now);
        } else {
            let growth = if now < self.cut_at + FAST_RECOVERY_AFTER { RECOVERY } else { FAST_RECOVERY };
            self.limit = self.limit.map(|limit| limit * growth).filter(|&limit| limit < 4.0 * sent);
        }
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
            let number = now.as_millis() as u32;
            controller.count_sent(now, rate / 800);
            for worker in 0..9 {
                let loss = loss_at(worker, rate as f64 / CAP as f64).max(0.0);
                controller.count_announced(LinkId(worker), number, 1000);
                controller.count_lost(LinkId(worker), number, (1000.0 * loss) as usize);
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
