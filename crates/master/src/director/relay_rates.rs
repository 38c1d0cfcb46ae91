//! Dividing the cap among the senders, where they stand in for relays. One that cannot use all of its share would leave that
//! much of the link idle, so it yields some to the others, and wins it back while it keeps up, slowly at first. One that has
//! been given no segments yields at once, and has its share back as soon as it has some, since that says nothing of its speed.

use std::{collections::BTreeMap, time::Duration};

use reshuffle_node::{LinkId, Time, machine::ms};

const WEIGH_EVERY: Duration = ms(100);
const WHEN_HINDERED: f64 = 0.93;
const OTHERWISE: f64 = 1.01;
/// A relay at its limit is hindered again within eight weighings. After more than this the cause has passed.
const HAS_RECOVERED_AFTER_WEIGHINGS: u32 = 12;
const WHEN_RECOVERED: f64 = 1.08;
/// Repairs and fetches cannot go round a slow relay, so it must keep something.
const LEAST_WEIGHT: f64 = 0.125;
/// What those with no segments keep together, while others have some.
const ALL_UNFED_WEIGHT: f64 = 1.0 / 32.0;
const UNFED_FOR_WEIGHINGS: u32 = 3;

#[derive(Default)]
pub struct RelayRates {
    relays: BTreeMap<LinkId, Weight>,
    /// The relays that have left, but whose shares are not yet free.
    held_until: BTreeMap<LinkId, Time>,
    weigh_at: Time,
    /// Whether any has segments. Otherwise they only answer fetches, which may come to each at any moment.
    pub is_streaming: bool,
}

struct Weight {
    /// The greatest is 1.
    weight: f64,
    /// Since the last weighing.
    was_hindered: bool,
    unhindered_for: u32,
    /// For so many more weighings it is taken to have no segments.
    unfed_for: u32,
}

impl RelayRates {
    pub fn join(&mut self, relay: LinkId) {
        self.relays
            .insert(relay, Weight { weight: 1.0, was_hindered: false, unhindered_for: 0, unfed_for: 0 });
    }

    pub fn leave(&mut self, relay: LinkId) {
        if !self.held_until.contains_key(&relay) {
            self.relays.remove(&relay);
        }
    }

    /// For one that is about to leave, and may go on sending until then.
    pub fn hold(&mut self, relay: LinkId, until: Time) {
        self.held_until.insert(relay, until);
    }

    /// Makes all shares equal again.
    pub fn level(&mut self) {
        for claim in self.relays.values_mut() {
            claim.weight = 1.0;
        }
    }

    pub fn hindered(&mut self, relay: LinkId) {
        if let Some(claim) = self.relays.get_mut(&relay) {
            claim.was_hindered = true;
        }
    }

    pub fn unfed(&mut self, relay: LinkId) {
        if let Some(claim) = self.relays.get_mut(&relay) {
            claim.unfed_for = UNFED_FOR_WEIGHINGS;
        }
    }

    pub fn fed(&mut self, relay: LinkId) {
        if let Some(claim) = self.relays.get_mut(&relay) {
            claim.unfed_for = 0;
        }
    }

    /// Moves rate away from the relays that were hindered since the last call.
    /// If all are hindered the cause lies elsewhere, and the shares stay as they are.
    pub fn weigh(&mut self, now: Time) {
        if now < self.weigh_at {
            return;
        }
        self.weigh_at = now + WEIGH_EVERY;
        for (relay, _) in self.held_until.extract_if(.., |_, until| now >= *until) {
            self.relays.remove(&relay);
        }
        for claim in self.relays.values_mut() {
            let was_hindered = std::mem::take(&mut claim.was_hindered);
            claim.unhindered_for = if was_hindered { 0 } else { claim.unhindered_for.saturating_add(1) };
            let factor = match claim.unhindered_for {
                0 => WHEN_HINDERED,
                1..=HAS_RECOVERED_AFTER_WEIGHINGS => OTHERWISE,
                _ => WHEN_RECOVERED,
            };
            claim.weight = (claim.weight * factor).min(1.0);
            claim.unfed_for = claim.unfed_for.saturating_sub(1);
        }
        let greatest = self.relays.values().map(|claim| claim.weight).fold(0.0, f64::max);
        for claim in self.relays.values_mut() {
            claim.weight = (claim.weight / greatest).max(LEAST_WEIGHT);
        }
    }

    /// The relay's part of the cap.
    /// Together they are never more than the cap.
    pub fn of(&self, relay: LinkId, cap: u64) -> u64 {
        let unfed = self.relays.values().filter(|claim| claim.unfed_for > 0).count();
        let weight = |claim: &Weight| match claim.unfed_for {
            1.. if self.is_streaming => ALL_UNFED_WEIGHT / unfed as f64,
            1.. => LEAST_WEIGHT,
            0 => claim.weight,
        };
        let parts = |claim| (weight(claim) * 1048576.0).ceil() as u128;
        let all: u128 = self.relays.values().map(parts).sum();
        self.relays.get(&relay).map_or(0, |claim| (u128::from(cap) * parts(claim) / all) as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CAP: u64 = 4000;

    /// Relays that can pass on so much each. Returns what they carry, on average, after ten seconds.
    fn carried(shares: &mut RelayRates, abilities: [u64; 4]) -> u64 {
        let step = |_| {
            let given = [0, 1, 2, 3].map(|relay| shares.of(LinkId(relay), CAP));
            assert!(given.iter().sum::<u64>() <= CAP);
            let swamped = (0..4).filter(|&relay| given[relay] > abilities[relay]);
            swamped.for_each(|relay| shares.hindered(LinkId(relay as u64)));
            shares.weigh(shares.weigh_at);
            given.iter().zip(abilities).map(|(&given, ability)| given.min(ability)).sum::<u64>()
        };
        (0..200).map(step).collect::<Vec<_>>()[100..].iter().sum::<u64>() / 100
    }

    #[test]
    fn a_share_that_is_held_goes_to_the_others_only_afterwards() {
        let mut shares = RelayRates::default();
        [0, 1].map(LinkId).into_iter().for_each(|link| shares.join(link));
        shares.hold(LinkId(1), ms(1000));
        shares.leave(LinkId(1));
        let given = [900, 1000].map(|now| {
            shares.weigh(ms(now));
            shares.of(LinkId(0), CAP)
        });
        assert_eq!(given, [CAP / 2, CAP]);
    }

    #[test]
    fn the_link_stays_full_as_the_relays_speeds_change() {
        let mut shares = RelayRates::default();
        (0..4).for_each(|relay| shares.join(LinkId(relay)));
        for abilities in [[300, 1500, 1500, 1500], [1600, 800, 900, 1100], [1000, 2000, 500, 1000]] {
            assert!(carried(&mut shares, abilities) >= CAP * 98 / 100, "{abilities:?}");
        }
    }

    #[test]
    fn a_relay_has_its_share_back_soon_after_a_sender_returns() {
        let mut shares = RelayRates::default();
        (0..2).for_each(|relay| shares.join(LinkId(relay)));
        for _ in 0..50 {
            shares.unfed(LinkId(0));
            shares.weigh(shares.weigh_at);
            assert_eq!(shares.of(LinkId(0), CAP), CAP / 9);
        }
        (0..2).for_each(|_| shares.weigh(shares.weigh_at));
        assert_eq!(shares.of(LinkId(0), CAP), CAP / 2);
    }

    #[test]
    fn idle_senders_together_keep_a_small_part_of_a_stream() {
        let mut shares = RelayRates { is_streaming: true, ..Default::default() };
        (0..64).for_each(|relay| shares.join(LinkId(relay)));
        (1..64).for_each(|relay| shares.unfed(LinkId(relay)));
        assert!(shares.of(LinkId(0), CAP) > CAP * 96 / 100 && shares.of(LinkId(1), CAP) > 0);
    }

    #[test]
    fn levelling_forgets_who_was_hindered() {
        let mut shares = RelayRates::default();
        (0..4).for_each(|relay| shares.join(LinkId(relay)));
        carried(&mut shares, [0, 2000, 2000, 2000]);
        shares.level();
        assert_eq!(shares.of(LinkId(0), CAP), 1000);
    }

    #[test]
    fn slow_workers_leave_the_shares_equal() {
        let mut shares = RelayRates::default();
        (0..4).for_each(|relay| shares.join(LinkId(relay)));
        carried(&mut shares, [0; 4]);
        assert_eq!([0, 1, 2, 3].map(|relay| shares.of(LinkId(relay), CAP)), [1000; 4]);
    }

    #[test]
    fn a_share_returns_within_seconds_of_a_stall() {
        let mut shares = RelayRates::default();
        (0..4).for_each(|relay| shares.join(LinkId(relay)));
        carried(&mut shares, [0, 2000, 2000, 2000]);
        (0..40).for_each(|_| shares.weigh(shares.weigh_at));
        assert_eq!(shares.of(LinkId(0), CAP), 1000);
    }
}
