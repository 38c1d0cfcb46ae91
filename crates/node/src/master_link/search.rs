//! Looking for a better master while the present one has no quorum.
//!
//! The node keeps its link meanwhile. If nodes took turns at every address, no master might ever hear all
//! of them at once.

use std::{collections::BTreeMap, time::Duration};

use reshuffle_wire::{
    ballot::Standing,
    control::{RunId, ToMaster},
};

use crate::{LinkId, Outbox, Time, machine::ms};

const PROBE_EVERY: Duration = ms(1000);
const ANSWER_WITHIN: Duration = ms(4000);
/// An address may have come to lead to another master. Every node asks, so not while a takeover may still do.
const PROBE_OWN_ADDRESS_AFTER: Duration = ms(5000);
/// By then every node that can reach the highest-ranked master has moved there.
const GATHERED_AFTER: Duration = ms(10_000);
/// How long a node stays with a lower-ranked master that it has chosen to try.
const TRY_FOR: Duration = ms(5000);
/// Longer than that, or nodes would take each other's trials for a reason to start their own.
pub const SETTLED_AFTER: Duration = ms(8000);

#[derive(Default)]
pub struct Search {
    /// Unanswered probes: the index of the address, and when it was dialled.
    probes: BTreeMap<LinkId, (usize, Time)>,
    probe_at: Time,
    /// How the present master stands, and since when it has had a quorum or lacked one.
    present: Option<(Standing, Time)>,
    trial_ends: Time,
}

impl Search {
    pub fn is(&self, link: LinkId) -> bool {
        self.probes.contains_key(&link)
    }

    pub fn lacks_quorum(&self) -> bool {
        self.present.as_ref().is_some_and(|(standing, _)| !standing.has_quorum)
    }

    /// Whether the present master still has no quorum, though all that would come to it have had time to.
    pub fn has_waited_in_vain(&self, now: Time) -> bool {
        self.present
            .as_ref()
            .is_some_and(|(standing, since)| !standing.has_quorum && now >= *since + GATHERED_AFTER)
    }

    /// If so it must be free to go back, before others take it for a settled worker.
    pub fn has_just_made_a_trial(&self, now: Time) -> bool {
        self.trial_ends > Time::ZERO && now < self.trial_ends + GATHERED_AFTER
    }

    pub fn present_run(&self) -> Option<RunId> {
        Some(self.present.as_ref()?.0.run?.1)
    }

    /// Notes what the present master says of itself.
    pub fn set_standing(&mut self, now: Time, standing: Standing) {
        let unchanged = self.present.take().filter(|(last, _)| last.has_quorum == standing.has_quorum);
        self.present = Some((standing, unchanged.map_or(now, |(_, since)| since)));
    }

    /// Asks the other masters how they stand, first once the present one has lacked a quorum for `grace`.
    /// Returns when next.
    pub fn poll(
        &mut self,
        now: Time,
        grace: Duration,
        addresses: &[String],
        present: usize,
        out: &mut Outbox,
    ) -> Time {
        let Some(&(_, since)) = self.present.as_ref().filter(|_| self.lacks_quorum()) else {
            return Time::MAX;
        };
        let due = self.probe_at.max(since + grace);
        if now < due {
            return due;
        }
        self.probe_at = now + PROBE_EVERY;
        for (link, _) in self.probes.extract_if(.., |_, (_, since)| now >= *since + ANSWER_WITHIN) {
            out.close(link);
        }
        let may_have_moved = now >= since + PROBE_OWN_ADDRESS_AFTER;
        for (index, address) in addresses.iter().enumerate() {
            if (index != present || may_have_moved)
                && self.probes.values().all(|(probed, _)| *probed != index)
            {
                let link = out.dial_master(address);
                out.send(link, &ToMaster::AskStanding);
                self.probes.insert(link, (index, now));
            }
        }
        self.probe_at
    }

    /// The probe was answered, or its link broke. Returns the index of its address.
    pub fn end(&mut self, link: LinkId) -> Option<usize> {
        self.probes.remove(&link).map(|(index, _)| index)
    }

    /// Whether to leave the present master for another of the node's job, which stands like this.
    pub fn prefers(&mut self, now: Time, other: &Standing) -> bool {
        let Some((present, _)) = &self.present else { return false };
        if present.has_quorum || other.master == present.master {
            return false;
        }
        if other.rank() > present.rank() {
            return other.has_quorum || now >= self.trial_ends;
        }
        // Its workers evidently cannot come here, so a quorum can form only there.
        let is_worth_a_try = other.has_settled_workers && self.has_waited_in_vain(now);
        if is_worth_a_try {
            self.trial_ends = now + TRY_FOR;
        }
        is_worth_a_try
    }

    /// The node has left the present master.
    pub fn stop(&mut self, out: &mut Outbox) {
        (self.present, self.probe_at) = (None, Time::ZERO);
        for link in std::mem::take(&mut self.probes).into_keys() {
            out.close(link);
        }
    }
}

#[cfg(test)]
mod tests {
    use reshuffle_wire::control::MasterId;

    use super::*;

    fn standing(master: u32, has_quorum: bool) -> Standing {
        Standing { master: MasterId(master), has_quorum, ..Standing::default() }
    }

    fn following(present: Standing) -> Search {
        let mut search = Search::default();
        search.set_standing(ms(0), present);
        search
    }

    #[test]
    fn a_node_asks_other_masters_only_while_its_own_has_no_quorum() {
        let probes = [false, true].map(|has_quorum| {
            let mut search = following(standing(1, has_quorum));
            search.poll(ms(100), ms(100), &["m0".into(), "m1".into()], 0, &mut Outbox::default());
            (search.probes.len(), search.prefers(ms(101), &standing(2, true)))
        });
        assert_eq!(probes, [(1, true), (0, false)]);
    }

    #[test]
    fn a_node_tries_a_lower_master_whose_workers_stay_there_and_then_goes_back() {
        let (mut search, lower) =
            (following(standing(2, false)), Standing { has_settled_workers: true, ..standing(1, false) });
        assert!(!search.prefers(GATHERED_AFTER, &standing(1, false)));
        assert_eq!([ms(1), GATHERED_AFTER].map(|now| search.prefers(now, &lower)), [false, true]);
        search.set_standing(GATHERED_AFTER, lower);
        let goes_back =
            [ms(1), TRY_FOR].map(|after| search.prefers(GATHERED_AFTER + after, &standing(2, false)));
        assert_eq!(goes_back, [false, true]);
    }
}
