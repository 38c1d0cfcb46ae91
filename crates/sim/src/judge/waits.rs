//! How long a read may wait for its sample while the rest of a long stream goes by.

use std::{collections::BTreeMap, time::Duration};

use reshuffle_node::Time;
use reshuffle_wire::local::{Request, Response};

use super::{Verdict, ensure};
use crate::{
    network::{End, Host},
    scenario::Scenario,
};

pub struct WaitWatch {
    /// For how long a read may wait, and for how many bytes of packets.
    limits: Option<(Duration, u64)>,
    /// When the last fault so far will have ended. Waits count from then.
    pub calm_at: Time,
    /// The reads that have no answer, each with the time and the link's count when it was first told to wait.
    reads: BTreeMap<End, (u32, Option<(Time, u64)>)>,
}

impl WaitWatch {
    pub fn new(scenario: &Scenario) -> Self {
        let most_bytes = scenario.spec.sizes.bytes() / 4;
        // With rounds, a read waits for its round.
        let limits = scenario
            .long_pass
            .filter(|_| scenario.spec.rounds() == 1)
            .map(|pass| (pass * scenario.slowdown / 4, most_bytes));
        Self { limits, calm_at: Time::ZERO, reads: BTreeMap::new() }
    }

    pub fn started(&mut self, host: Host) {
        self.reads.retain(|end, _| end.host != host);
    }

    pub fn asked(&mut self, at: End, request: &Request) {
        match *request {
            Request::Await { position, .. } | Request::Locate { position, .. } => {
                self.reads.insert(at, (position, None))
            }
            _ => self.reads.remove(&at),
        };
    }

    pub fn closed(&mut self, at: End) {
        self.reads.remove(&at);
    }

    /// A read that is ahead of another on its machine waits its turn, and that time does not count.
    pub fn answered(&mut self, now: Time, payload_bytes: u64, from: End, response: &Response) -> Verdict {
        let (Some((longest, most_bytes)), Some((position, since))) = (self.limits, self.reads.remove(&from))
        else {
            return Ok(());
        };
        if matches!(response, Response::Waiting(_)) {
            let is_ahead =
                self.reads.iter().any(|(end, &(other, _))| end.host == from.host && other < position);
            let (since, bytes_then) = match since.filter(|_| !is_ahead) {
                Some((since, _)) if since < self.calm_at => (now.min(self.calm_at), payload_bytes),
                since => since.unwrap_or((now, payload_bytes)),
            };
            self.reads.insert(from, (position, Some((since, bytes_then))));
            let (waited, passed_bytes) = (now - since, payload_bytes - bytes_then);
            ensure!(
                waited <= longest && passed_bytes <= most_bytes,
                "early start: {} has waited {waited:?} for position {position}, while {passed_bytes} bytes went by",
                from.peer
            );
        }
        Ok(())
    }
}
