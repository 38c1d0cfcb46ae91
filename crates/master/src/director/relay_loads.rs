//! Dividing the cap among the relays, and keeping the stream from slow ones. Both follow from what relays say of their
//! load now, so no verdict outlasts its cause. See `journal/credits-from-relays.md`.
//!
//! The cap goes to the relays that have something to cross. A relay is slow if its workers wait far longer for a burst
//! than the other relays' do. Slow workers delay all relays alike, and so make none of them slow.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use reshuffle_marks::mark;
use reshuffle_node::{LinkId, Time, machine::ms};
use reshuffle_wire::control::{Intake, RelayLoad};

/// An idle relay keeps one part to a busy one's so many, for what comes before it has heard from the master again.
const BUSY_PARTS: u64 = 32;
/// A new division takes an order to every relay, so among many it is made less often.
const PAUSE_FOR_EACH_RELAY: Duration = Duration::from_micros(200);
/// A relay is slow from twice the median lag and this much more.
const LAG_MARGIN: Duration = ms(250);
/// A burst must cross first, and may be twice as large as those that were timed.
const LAGS_FOR_A_LAST_BURST: u32 = 3;
/// The stream's speed is measured over this time.
const SPEED_OVER: Duration = ms(1000);

#[derive(Default)]
pub struct RelayLoads {
    relays: BTreeMap<LinkId, Relay>,
    all_parts: u64,
    divide_at: Time,
    /// The share of the stream that had been sent at the last divisions.
    progress: VecDeque<(Time, f64)>,
}

#[derive(Default)]
struct Relay {
    load: RelayLoad,
    parts: u64,
    intake: Intake,
}

impl RelayLoads {
    pub fn join(&mut self, relay: LinkId) {
        self.relays.insert(relay, Relay::default());
        self.divide();
    }

    pub fn leave(&mut self, relay: LinkId) {
        self.relays.remove(&relay);
        self.divide();
    }

    pub fn set(&mut self, relay: LinkId, load: RelayLoad) {
        if let Some(relay) = self.relays.get_mut(&relay) {
            relay.load = load;
        }
    }

    pub fn is_due(&self, now: Time) -> bool {
        self.relays.len() > 1 && now >= self.divide_at
    }

    /// Acts on the latest loads.
    pub fn update(&mut self, now: Time, share_sent: f64) {
        self.divide_at = now + PAUSE_FOR_EACH_RELAY * self.relays.len() as u32;
        while self.progress.pop_front_if(|(at, then)| *at + SPEED_OVER < now || *then > share_sent).is_some()
        {
        }
        self.progress.push_back((now, share_sent));
        self.divide();
    }

    /// The relay's part of the cap. Together they are never more than the cap.
    pub fn share_of(&self, relay: LinkId, cap: u64) -> u64 {
        let share = |it: &Relay| u128::from(cap) * u128::from(it.parts) / u128::from(self.all_parts);
        self.relays.get(&relay).map_or(0, share) as u64
    }

    pub fn intake_of(&self, relay: LinkId) -> Intake {
        self.relays.get(&relay).map_or(Intake::Free, |it| it.intake)
    }

    fn divide(&mut self) {
        let lag_of = |relay: &Relay| relay.load.lag_ms.map(|lag| ms(lag.into()));
        let mut lags = Vec::from_iter(self.relays.values().filter_map(lag_of));
        lags.sort_unstable();
        let slow_from =
            2 * lags.get(lags.len().saturating_sub(1) / 2).copied().unwrap_or_default() + LAG_MARGIN;
        let time_left = self.time_left();
        for relay in self.relays.values_mut() {
            relay.parts = if relay.load.is_busy { BUSY_PARTS } else { 1 };
            relay.intake = match lag_of(relay).filter(|&lag| lag > slow_from) {
                None => Intake::Free,
                Some(lag) if time_left < LAGS_FOR_A_LAST_BURST * lag => Intake::Closed,
                Some(_) => Intake::OneByOne,
            };
            mark!("a slow relay gets none of the end of a stream", relay.intake == Intake::Closed);
        }
        self.all_parts = self.relays.values().map(|it| it.parts).sum();
    }

    /// A stream that stands still never ends, so a sender that reaches only a slow relay is not shut out for long.
    fn time_left(&self) -> Duration {
        let left = |(&(first_at, first), &(last_at, last)): (&(Time, f64), &(Time, f64))| {
            Duration::try_from_secs_f64((last_at - first_at).as_secs_f64() * (1.0 - last) / (last - first))
                .ok()
        };
        self.progress.front().zip(self.progress.back()).and_then(left).unwrap_or(Duration::MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn relays_with(loads: [(bool, u32); 4]) -> RelayLoads {
        let mut relays = RelayLoads::default();
        for (link, (is_busy, lag_ms)) in (0..).map(LinkId).zip(loads) {
            relays.join(link);
            relays.set(link, RelayLoad { is_busy, lag_ms: Some(lag_ms) });
        }
        relays.update(Time::ZERO, 0.0);
        relays
    }

    #[test]
    fn the_cap_goes_to_the_busy_relays() {
        let shares = |busy: [bool; 4]| {
            let relays = relays_with(busy.map(|it| (it, 0)));
            [0, 1, 2, 3].map(|link| relays.share_of(LinkId(link), 6600))
        };
        assert_eq!([shares([true; 4]), shares([false; 4])], [[1650; 4]; 2]);
        assert_eq!(shares([true, false, true, false]), [3200, 100, 3200, 100]);
    }

    #[test]
    fn a_relay_is_slow_only_beside_the_others() {
        let slow = |lags: [u32; 4]| {
            let relays = relays_with(lags.map(|it| (true, it)));
            [0, 1, 2, 3].map(|link| relays.intake_of(LinkId(link)) != Intake::Free)
        };
        assert_eq!([slow([0, 10, 10, 200]), slow([2000, 3000, 3000, 5000])], [[false; 4]; 2]);
        assert_eq!(slow([50, 1500, 60, 900]), [false, true, false, true]);
    }

    #[test]
    fn a_slow_relay_is_closed_near_the_end_of_a_stream_unless_that_stands_still() {
        let mut relays = relays_with([(true, 1000), (true, 10), (true, 10), (true, 10)]);
        let mut is_closed = |tenths: std::ops::Range<u64>, sent: fn(u64) -> f64| {
            tenths.for_each(|tenth| relays.update(ms(100 * tenth), sent(tenth)));
            relays.intake_of(LinkId(0)) == Intake::Closed
        };
        assert!(!is_closed(0..60, |tenth| tenth as f64 / 100.0));
        assert!(is_closed(60..80, |tenth| tenth as f64 / 100.0));
        assert!(!is_closed(80..92, |_| 0.8));
        assert!(is_closed(92..95, |_| 0.99));
        assert!(!is_closed(95..96, |_| 0.0), "the next stream has begun");
    }
}
