//! How fast long work goes, and how long it still needs, for whoever is watching.

use std::{collections::VecDeque, time::Duration};

use crate::Time;

/// A speed is that of the last so many seconds, so that it follows a store or a link that slows down.
const MEASURED_OVER: Duration = Duration::from_secs(30);
/// Work is counted in bursts, so a speed over less time than this would mislead.
const MEASURED_OVER_AT_LEAST: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Speedometer {
    /// The time, the share of the work that was done by then, and its bytes.
    readings: VecDeque<(Time, f64, u64)>,
}

impl Speedometer {
    /// The measurement begins anew if the bytes have fallen, since that is other work.
    pub fn note(&mut self, now: Time, share: f64, bytes: u64) {
        if self.readings.back().is_some_and(|&(_, _, before)| bytes < before) {
            self.readings.clear();
        }
        while self.readings.get(1).is_some_and(|&(then, ..)| now >= then + MEASURED_OVER) {
            self.readings.pop_front();
        }
        self.readings.push_back((now, share, bytes));
    }

    pub fn noted_at(&self) -> Option<Time> {
        self.readings.back().map(|&(at, ..)| at)
    }

    /// The seconds between the oldest reading and the latest, and the share and the bytes that they have added.
    fn gains(&self) -> Option<(f64, f64, u64)> {
        let (first, last) = (self.readings.front()?, self.readings.back()?);
        let time = last.0.saturating_sub(first.0);
        (time >= MEASURED_OVER_AT_LEAST).then(|| (time.as_secs_f64(), last.1 - first.1, last.2 - first.2))
    }

    /// Absent until the work has lasted long enough to measure it.
    pub fn bytes_per_second(&self) -> Option<u64> {
        self.gains().map(|(seconds, _, bytes)| (bytes as f64 / seconds).round() as u64)
    }

    /// Also absent while the work stands still.
    pub fn left_s(&self) -> Option<u64> {
        let (seconds, gained, _) = self.gains().filter(|&(_, gained, _)| gained > 0.0)?;
        Some(((1.0 - self.readings.back()?.1) * seconds / gained).round() as u64)
    }
}
