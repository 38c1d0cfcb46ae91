//! When trainers will ask for the next epoch. A wrong forecast costs reads or a wait, and never a check.

use std::time::Duration;

use reshuffle_node::{Time, machine::ms};

/// Trainers are expected for this long after a forecast, or for a quarter of their epoch if that is longer.
const LEAST_PATIENCE: Duration = ms(30_000);

#[derive(Default)]
pub struct EpochEnd {
    /// Absent from their request until the next release.
    began_at: Option<Time>,
    /// From the last release but one to the request that followed it.
    last_length: Option<Duration>,
    discards: u64,
    /// The first and the latest turn of this epoch that saw a discard.
    seen: Option<(Sighting, Sighting)>,
}

#[derive(Clone, Copy)]
struct Sighting {
    at: Time,
    discards: u64,
}

impl EpochEnd {
    pub fn note_release(&mut self, now: Time) {
        *self = Self { began_at: Some(now), last_length: self.last_length, ..Self::default() };
    }

    pub fn note_request(&mut self, now: Time) {
        self.last_length = self.began_at.take().map(|at| now - at).or(self.last_length);
    }

    pub fn note_discard(&mut self) {
        self.discards += 1;
    }

    pub fn keep_time(&mut self, now: Time) {
        if self.discards > self.seen.map_or(0, |(_, latest)| latest.discards) {
            let latest = Sighting { at: now, discards: self.discards };
            self.seen = Some((self.seen.map_or(latest, |(first, _)| first), latest));
        }
    }

    /// Whether the request is due within `lead`, by the pace of the discards or by the length of the last epoch.
    pub fn is_near(&self, now: Time, lead: Duration, unread_samples: u32) -> bool {
        let Some(began_at) = self.began_at else { return false };
        let by_pace = self.seen.and_then(|(first, latest)| {
            let each_s = (latest.at - first.at).as_secs_f64() / (latest.discards - first.discards) as f64;
            latest.at.checked_add(Duration::try_from_secs_f64(each_s * f64::from(unread_samples)).ok()?)
        });
        // It says when trainers come that do not discard, or that validate after their last read.
        let by_length = self.last_length.map(|it| began_at + it).filter(|&end| Some(end) > by_pace);
        let is_near = |end: Time| {
            now.saturating_add(lead) >= end
                && now.saturating_sub(end) < LEAST_PATIENCE.max((end - began_at) / 4)
        };
        by_pace.into_iter().chain(by_length).any(is_near)
    }
}
