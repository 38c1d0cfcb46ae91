//! Looking for a better master than the present one.
//!
//! The node keeps its link meanwhile. If nodes took turns at every address, no master might ever hear all
//! of them at once.

use std::{collections::BTreeMap, time::Duration};

use reshuffle_wire::{
    control::ToMaster,
    election::{RollCall, Standing},
};

use crate::{LinkId, Outbox, Time, machine::ms};

const PROBE_EVERY: Duration = ms(1000);
/// Even a master with a quorum may be the wrong one: a blank standby takes wiped workers for a new job.
const PROBE_WITH_QUORUM_EVERY: Duration = ms(10_000);
const ANSWER_WITHIN: Duration = ms(4000);
/// An answer says how a master stands for so long, which allows for one probe that is slow.
const ANSWER_HOLDS_FOR: Duration = ms(2500);
/// An address may have come to lead to another master. Every node asks, so not while an election may still do.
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
    probed_at: Option<Time>,
    /// By the index of the address: how it last stood, and when.
    answers: BTreeMap<usize, (Standing, Time)>,
    /// Of the present master, and since when it has had a quorum or lacked one.
    present: Option<(Standing, Time)>,
    trial_ends: Time,
}

impl Search {
    pub fn is(&self, link: LinkId) -> bool {
        self.probes.contains_key(&link)
    }

    pub fn lacks_quorum(&self) -> bool {
        self.present.is_some_and(|(standing, _)| !standing.has_quorum)
    }

    /// Notes what the present master says of itself.
    pub fn set_standing(&mut self, now: Time, standing: Standing) {
        let unchanged = self.present.filter(|(last, _)| last.has_quorum == standing.has_quorum);
        self.present = Some((standing, unchanged.map_or(now, |(_, since)| since)));
    }

    /// Notes a release by the present master, which does not send its standing again for that.
    pub fn set_serial(&mut self, serial: u64) {
        if let Some((standing, _)) = &mut self.present {
            standing.progress.serial = serial;
        }
    }

    /// Asks the other masters how they stand, from time to time. Returns when next.
    pub fn poll(&mut self, now: Time, addresses: &[String], present: usize, out: &mut Outbox) -> Time {
        let Some((_, since)) = self.present else { return Time::MAX };
        let every = if self.lacks_quorum() { PROBE_EVERY } else { PROBE_WITH_QUORUM_EVERY };
        if let Some(due) = self.probed_at.map(|at| at + every).filter(|&due| now < due) {
            return due;
        }
        self.probed_at = Some(now);
        for (link, _) in self.probes.extract_if(.., |_, (_, since)| now >= *since + ANSWER_WITHIN) {
            out.close(link);
        }
        let may_have_moved = self.lacks_quorum() && now >= since + PROBE_OWN_ADDRESS_AFTER;
        for (index, address) in addresses.iter().enumerate() {
            if (index != present || may_have_moved)
                && self.probes.values().all(|(probed, _)| *probed != index)
            {
                let link = out.dial_master(address);
                out.send(link, &ToMaster::AskStanding);
                self.probes.insert(link, (index, now));
            }
        }
        now + every
    }

    /// The probe was answered, or its link broke. Returns the index of its address.
    pub fn end(&mut self, link: LinkId) -> Option<usize> {
        self.probes.remove(&link).map(|(index, _)| index)
    }

    pub fn note_answer(&mut self, now: Time, address: usize, standing: Standing) {
        self.answers.insert(address, (standing, now));
    }

    /// Absent unless there are other addresses than the present one, and its master lacks a quorum.
    pub fn roll_call(&self, now: Time, addresses: &[String], present: usize) -> Option<RollCall> {
        let (ours, _) = self.present.filter(|_| self.lacks_quorum() && addresses.len() > 1)?;
        let (mut silent, mut ahead) = (None, None);
        for (index, address) in addresses.iter().enumerate().filter(|&(index, _)| index != present) {
            match self.answers.get(&index).filter(|(_, at)| now < *at + ANSWER_HOLDS_FOR) {
                None => silent = Some(address.clone()),
                Some((other, _)) if other.is_unrelated_to(&ours) => {}
                Some((other, _)) if other.has_quorum || other.progress > ours.progress => {
                    ahead = Some(address.clone())
                }
                Some(_) => {}
            }
        }
        Some(RollCall { masters: addresses.len() as u32, is_first: present == 0, silent, ahead })
    }

    /// Whether to leave the present master for one that stands like this.
    pub fn prefers(&mut self, now: Time, other: &Standing) -> bool {
        let Some((present, since)) = self.present.filter(|(present, _)| present.job == other.job) else {
            return false;
        };
        if other.is_standby || other.ballot.master == present.ballot.master {
            return false;
        }
        // A master of another run would turn this one's workers away, however far it has got.
        if other.rank() > present.rank() && (other.has_quorum || !other.is_unrelated_to(&present)) {
            return other.has_quorum || now >= self.trial_ends;
        }
        // Its workers evidently cannot come here, so a quorum can form only there.
        let is_worth_a_try =
            !present.has_quorum && other.has_settled_workers && now >= since + GATHERED_AFTER;
        if is_worth_a_try {
            self.trial_ends = now + TRY_FOR;
        }
        is_worth_a_try
    }

    /// The node has left the present master.
    pub fn stop(&mut self, out: &mut Outbox) {
        (self.present, self.probed_at) = (None, None);
        self.answers.clear();
        for link in std::mem::take(&mut self.probes).into_keys() {
            out.close(link);
        }
    }
}
