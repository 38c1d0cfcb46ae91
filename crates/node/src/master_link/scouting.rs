//! Finding out which masters' machines still answer, while none speaks to the node.
//!
//! A node waits for seconds at each master that it calls. So it asks all the others at once meanwhile, and calls none
//! that is silent while another is not. This only orders its calls: it never cuts one short.

use std::{cmp::Reverse, collections::BTreeMap, time::Duration};

use reshuffle_wire::control::ToMaster;

use crate::{LinkId, Outbox, Time, machine::ms};

const PROBE_EVERY: Duration = ms(1000);
/// A machine that is up refuses a call sooner. One that is gone may be reported as that after seconds.
const HANGS_UP_WITHIN: Duration = ms(1000);

/// From the least promising on.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Sign {
    /// As a standby under etcd does, which may lead in a moment.
    HangsUp,
    Answers,
}

#[derive(Default)]
pub struct Scouting {
    /// Unanswered probes: the index of the address, and when it was dialled.
    probes: BTreeMap<LinkId, (usize, Time)>,
    probe_at: Time,
    /// By the index of the address. Each lasts until the next probe or call there has ended.
    signs: BTreeMap<usize, Sign>,
}

impl Scouting {
    pub fn is(&self, link: LinkId) -> bool {
        self.probes.contains_key(&link)
    }

    /// Asks all but the `present` master, and gives each the `patience`. Returns when next.
    pub fn poll(
        &mut self,
        now: Time,
        patience: Duration,
        addresses: &[String],
        present: usize,
        out: &mut Outbox,
    ) -> Time {
        if now >= self.probe_at {
            self.probe_at = now + PROBE_EVERY;
            for (link, (address, _)) in self.probes.extract_if(.., |_, (_, at)| now >= *at + patience) {
                out.close(link);
                self.signs.remove(&address);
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

    /// Returns whether the link was a probe.
    pub fn answered(&mut self, link: LinkId) -> bool {
        let probe = self.probes.remove(&link);
        self.signs.extend(probe.map(|(address, _)| (address, Sign::Answers)));
        probe.is_some()
    }

    /// Returns whether the link was a probe.
    pub fn closed(&mut self, now: Time, link: LinkId) -> bool {
        let probe = self.probes.remove(&link);
        probe.inspect(|&(address, at)| self.note_end(address, now.saturating_sub(at))).is_some()
    }

    /// A probe or a call has ended unanswered, after so long.
    pub fn note_end(&mut self, address: usize, waited: Duration) {
        if waited < HANGS_UP_WITHIN && self.probe_at > Time::ZERO {
            self.signs.insert(address, Sign::HangsUp);
        } else {
            self.signs.remove(&address);
        }
    }

    /// The first of the most promising.
    pub fn choose(&self, in_turn: impl Iterator<Item = usize>) -> Option<usize> {
        in_turn.min_by_key(|address| Reverse(self.signs.get(address)))
    }

    /// A master has spoken.
    pub fn stop(&mut self, out: &mut Outbox) {
        std::mem::take(self).probes.into_keys().for_each(|link| out.close(link));
    }
}
