//! Looking for a better master while the present one lacks a quorum.
//!
//! The node keeps its link meanwhile. If nodes took turns at every address, no master might ever hear all
//! of them at once.

use std::{collections::BTreeMap, time::Duration};

use reshuffle_wire::control::ToMaster;

use super::GIVE_UP_AFTER;
use crate::{LinkId, Outbox, Time, machine::ms};

const PROBE_EVERY: Duration = ms(1000);

#[derive(Default)]
pub struct Search {
    /// Unanswered probes: the index of the address, and when it was dialled.
    probes: BTreeMap<LinkId, (usize, Time)>,
    probe_at: Time,
}

impl Search {
    pub fn is(&self, link: LinkId) -> bool {
        self.probes.contains_key(&link)
    }

    /// Asks every master but the present one how it stands. Returns when to be polled again.
    pub fn poll(&mut self, now: Time, addresses: &[String], present: usize, out: &mut Outbox) -> Time {
        if now >= self.probe_at {
            self.probe_at = now + PROBE_EVERY;
            for (link, _) in self.probes.extract_if(.., |_, (_, since)| now >= *since + GIVE_UP_AFTER) {
                out.close(link);
            }
            for (index, address) in addresses.iter().enumerate() {
                if index != present && self.probes.values().all(|(probed, _)| *probed != index) {
                    let link = out.dial_master(address);
                    out.send(link, &ToMaster::AskStanding);
                    self.probes.insert(link, (index, now));
                }
            }
        }
        self.probe_at
    }

    /// The probe was answered, or its link broke. Returns the index of its address.
    pub fn end(&mut self, link: LinkId) -> Option<usize> {
        self.probes.remove(&link).map(|(index, _)| index)
    }

    pub fn stop(&mut self, out: &mut Outbox) {
        for link in std::mem::take(self).probes.into_keys() {
            out.close(link);
        }
    }
}
