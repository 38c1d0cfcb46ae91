//! Which links keep to small packets, since a port on their way may drop large ones and tell nobody.
//!
//! A machine can only suspect that, for a pause, a cut and a busy peer stall a link too. So a suspicion lasts only while a
//! *probe* bears it out: a connection with large packets opens, and a long message on it does not come back.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use reshuffle_node::{LinkId, Suspect, Time};
use reshuffle_wire::access::Role;

/// The message of a probe, which the other end's shell sends back. It is longer than a jumbo packet, and no machine's.
static PROBE: [u8; 16 << 10] = [0xff; _];
/// The packets that open a connection are small, and are sent twice in this time.
const CONNECTING_TAKES: Duration = Duration::from_millis(2500);
/// A probe stays open until the next, so a node that was paused answers it as it wakes.
const PROBE_EVERY: Duration = Duration::from_secs(60);

/// With its length.
pub fn probe_message() -> [Bytes; 2] {
    [Bytes::copy_from_slice(&(PROBE.len() as u32).to_le_bytes()), Bytes::from_static(&PROBE)]
}

pub fn is_probe_message(body: &[u8]) -> bool {
    body == PROBE
}

#[derive(Default)]
pub struct PacketSizes {
    suspicions: BTreeMap<String, Suspicion>,
    /// The open probes, with their addresses.
    probes: BTreeMap<LinkId, String>,
}

struct Suspicion {
    peer: Role,
    /// The port may be this node's own, so all of its links keep to small packets.
    is_of_all_links: bool,
    probed_at: Option<Time>,
}

impl PacketSizes {
    pub fn suspect(&mut self, Suspect { address, peer }: Suspect, is_of_all_links: bool) {
        let new = Suspicion { peer, is_of_all_links, probed_at: None };
        self.suspicions.entry(address).or_insert(new).is_of_all_links |= is_of_all_links;
    }

    pub fn are_all_small(&self) -> bool {
        self.suspicions.values().any(|it| it.is_of_all_links)
    }

    pub fn are_small_with(&self, address: &str) -> bool {
        self.suspicions.contains_key(address) || self.are_all_small()
    }

    pub fn is_probe(&self, link: LinkId) -> bool {
        self.probes.contains_key(&link)
    }

    /// The open probes whose time is up, each with whether it bears its suspicion out.
    pub fn overdue_probes(&self, now: Time, is_connected: impl Fn(LinkId) -> bool) -> Vec<(LinkId, bool)> {
        let overdue = self.probes.iter().filter_map(|(&link, address)| {
            let (age, is_connected) = (now - self.suspicions[address].probed_at?, is_connected(link));
            (age >= if is_connected { PROBE_EVERY } else { CONNECTING_TAKES }).then_some((link, is_connected))
        });
        overdue.collect()
    }

    /// Returns the probes to dial. The overdue ones must have ended.
    pub fn begin_probes(
        &mut self,
        now: Time,
        mut new_link: impl FnMut() -> LinkId,
    ) -> Vec<(LinkId, Suspect)> {
        let mut begun = Vec::new();
        for (address, suspicion) in &mut self.suspicions {
            if suspicion.probed_at.is_none_or(|at| now >= at + PROBE_EVERY) {
                let link = new_link();
                suspicion.probed_at = Some(now);
                self.probes.insert(link, address.clone());
                begun.push((link, Suspect { address: address.clone(), peer: suspicion.peer }));
            }
        }
        begun
    }

    pub fn end_probe(&mut self, link: LinkId, is_borne_out: bool) {
        if let Some(address) = self.probes.remove(&link).filter(|_| !is_borne_out) {
            tracing::debug!(address, "no port on the way drops large packets");
            self.suspicions.remove(&address);
        }
    }

    /// All links have been closed.
    pub fn forget_probes(&mut self) {
        self.probes.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// For how many seconds, of an hour at most, packets stay small if no probe is answered, and probes connect for so long.
    fn seconds_small(connects_for: u32) -> usize {
        let (mut sizes, mut links) = (PacketSizes::default(), (0..).map(LinkId));
        sizes.suspect(Suspect { address: "a".into(), peer: Role::Worker }, false);
        let are_small = |&second: &u32| {
            for (link, is_borne_out) in sizes.overdue_probes(second * SECOND, |_| second < connects_for) {
                sizes.end_probe(link, is_borne_out);
            }
            sizes.begin_probes(second * SECOND, || links.next().unwrap());
            assert!(sizes.probes.len() <= 1 && !sizes.are_small_with("b"));
            sizes.are_small_with("a")
        };
        (0..3600).take_while(are_small).count()
    }

    #[test]
    fn packets_stay_small_only_while_probes_connect() {
        assert_eq!([0, 100, u32::MAX].map(seconds_small), [3, 100, 3600]);
    }
}
