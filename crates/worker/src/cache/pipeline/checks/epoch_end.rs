//! When trainers will ask for the next epoch. A wrong forecast costs reads or a wait, and never a check.

use std::{collections::VecDeque, time::Duration};

use reshuffle_node::{Time, machine::ms};

/// Trainers are expected for this long after a forecast, or for a quarter of their epoch if that is longer.
const LEAST_PATIENCE: Duration = ms(30_000);
/// The recent pace is that of the last one or two of so many parts of the slice.
const PARTS: u64 = 16;
const LAGS_REMEMBERED: usize = 4;

#[derive(Clone, Copy, PartialEq)]
pub enum Request {
    Far,
    Near,
    /// Nothing tells when it comes, or trainers have stayed away for long.
    Unknown,
}

#[derive(Default)]
pub struct EpochEnd {
    /// Absent from their request until the next release.
    began_at: Option<Time>,
    past: Past,
    discards: u64,
    /// As of the latest discard.
    unread: u32,
    seen: Option<Seen>,
}

/// How trainers have ended earlier epochs.
#[derive(Default)]
struct Past {
    /// From the last release but one to the request that followed it.
    length: Option<Duration>,
    /// What they had not discarded by that request.
    unread: u32,
    /// From the last discard of an epoch to the request, as when trainers validate or save a checkpoint.
    lags: VecDeque<Duration>,
}

/// Turns of this epoch that saw a discard.
#[derive(Clone, Copy)]
struct Seen {
    first: Sighting,
    /// Where the last whole part began, and the one after it.
    parts: [Sighting; 2],
    latest: Sighting,
}

#[derive(Clone, Copy)]
struct Sighting {
    at: Time,
    discards: u64,
}

impl EpochEnd {
    pub fn note_release(&mut self, now: Time) {
        *self = Self { began_at: Some(now), past: std::mem::take(&mut self.past), ..Self::default() };
    }

    pub fn note_request(&mut self, now: Time) {
        let Some(began_at) = self.began_at.take() else { return };
        (self.past.length, self.past.unread) = (Some(now - began_at), self.unread);
        self.past.lags.truncate(LAGS_REMEMBERED - 1);
        self.past.lags.push_front(self.seen.map_or(Duration::ZERO, |seen| now - seen.latest.at));
    }

    pub fn note_discard(&mut self, unread_samples: u32) {
        (self.discards, self.unread) = (self.discards + 1, unread_samples);
    }

    pub fn keep_time(&mut self, now: Time) {
        if self.discards > self.seen.map_or(0, |seen| seen.latest.discards) {
            let latest = Sighting { at: now, discards: self.discards };
            let seen = self.seen.get_or_insert(Seen { first: latest, parts: [latest; 2], latest });
            seen.latest = latest;
            if (latest.discards - seen.parts[1].discards) * PARTS >= self.discards + u64::from(self.unread) {
                seen.parts = [seen.parts[1], latest];
            }
        }
    }

    /// The request is near if it is due within `lead`, by the pace of the discards or by the length of the last epoch.
    pub fn forecast(&self, now: Time, lead: Duration, unread_samples: u32) -> Request {
        let Some(began_at) = self.began_at else { return Request::Unknown };
        let by_pace = self.by_pace(now, unread_samples);
        // It says when trainers come that do not discard, or that are later than their pace says.
        let by_length = self.past.length.map(|it| began_at + it).filter(|&end| Some(end) > by_pace);
        let is_awaited = |end: &Time| now.saturating_sub(*end) < LEAST_PATIENCE.max((*end - began_at) / 4);
        match by_pace.into_iter().chain(by_length).find(is_awaited) {
            Some(end) if now.saturating_add(lead) >= end => Request::Near,
            Some(_) => Request::Far,
            None => Request::Unknown,
        }
    }

    /// The earliest that is likely. A pace counts the time until now, so a loader's first burst is soon forgotten.
    fn by_pace(&self, now: Time, unread_samples: u32) -> Option<Time> {
        let Seen { first, parts, latest } = self.seen.filter(|it| it.latest.discards > it.first.discards)?;
        let since = |it: Sighting| (now - it.at).as_secs_f64() / (latest.discards - it.discards) as f64;
        let to_read = unread_samples.checked_sub(self.past.unread).unwrap_or(unread_samples);
        let reading = Duration::try_from_secs_f64(since(first).min(since(parts[0])) * f64::from(to_read));
        // One lag is no habit yet, and the next may be somewhat shorter than any so far.
        let lag = self.past.lags.iter().min().filter(|_| self.past.lags.len() > 1).map(|&it| it / 4 * 3);
        latest.at.checked_add(reading.ok()?)?.checked_add(lag.unwrap_or_default())
    }
}
