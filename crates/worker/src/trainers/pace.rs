//! How far and how fast local trainers read, by their own word. It is only shown, and decides nothing.

use std::{collections::VecDeque, time::Duration};

use reshuffle_node::Time;
use reshuffle_wire::{
    control::Reading,
    local::{Lease, Reads},
};

const WINDOW: Duration = Duration::from_secs(10);
/// Counts that come within this time share an entry.
const GRAIN: Duration = Duration::from_millis(100);
const LEAST_SPAN: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Pace {
    latest: Option<Reads>,
    /// The samples of the last [`WINDOW`], by when they were told of.
    counts: VecDeque<(Time, u64)>,
    /// When the first samples were read.
    began: Option<Time>,
}

impl Pace {
    pub fn add(&mut self, now: Time, reads: Reads) {
        self.latest = Some(reads);
        self.began.get_or_insert(now.saturating_sub(reads.over));
        while self.counts.pop_front_if(|it| it.0 + WINDOW <= now).is_some() {}
        match self.counts.back_mut() {
            Some((at, count)) if now < *at + GRAIN => *count += u64::from(reads.samples),
            _ => self.counts.push_back((now, reads.samples.into())),
        }
    }

    /// Absent unless the latest reads were under this lease.
    pub fn reading(&self, now: Time, lease: Lease) -> Option<Reading> {
        let Reads { position, slice_samples, .. } = self.latest.filter(|it| it.lease == lease)?;
        let samples: u64 = self.counts.iter().filter(|it| now < it.0 + WINDOW).map(|it| it.1).sum();
        let span = now.saturating_sub(self.began?).clamp(LEAST_SPAN, WINDOW);
        Some(Reading { position, slice_samples, samples_per_s: samples as f32 / span.as_secs_f32() })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_rate_adds_up_all_processes_and_falls_to_zero_when_they_stop() {
        let (mut pace, second, lease) = (Pace::default(), Duration::from_secs(1), Lease(7));
        for at in 1..=30 {
            for _process in 0..2 {
                pace.add(
                    second * at,
                    Reads { lease, samples: 50, over: second, position: at, slice_samples: 99 },
                );
            }
            assert_eq!(pace.reading(second * at, lease).unwrap().samples_per_s, 100.0);
        }
        let later =
            [35, 40].map(|at| pace.reading(second * at, lease).map(|it| (it.position, it.samples_per_s)));
        assert_eq!(later, [Some((30, 50.0)), Some((30, 0.0))]);
        assert_eq!(pace.reading(second * 30, Lease(8)), None);
    }
}
