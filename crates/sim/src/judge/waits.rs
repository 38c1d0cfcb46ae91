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
    longest_read: Option<Duration>,
    /// When the last fault so far will have ended. Waits count from then.
    pub calm_at: Time,
    /// The reads that have no answer, each with the time that it was first told to wait.
    reads: BTreeMap<End, (u32, Option<Time>)>,
}

impl WaitWatch {
    pub fn new(scenario: &Scenario) -> Self {
        Self {
            longest_read: scenario.long_pass.map(|pass| pass / 4),
            calm_at: Time::ZERO,
            reads: BTreeMap::new(),
        }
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
    pub fn answered(&mut self, now: Time, from: End, response: &Response) -> Verdict {
        let (Some(longest), Some((position, since))) = (self.longest_read, self.reads.remove(&from)) else {
            return Ok(());
        };
        if matches!(response, Response::Waiting(_)) {
            let is_ahead =
                self.reads.iter().any(|(end, &(other, _))| end.host == from.host && other < position);
            let since = since.filter(|_| !is_ahead).unwrap_or(now);
            self.reads.insert(from, (position, Some(since)));
            let waited = now.saturating_sub(since.max(self.calm_at));
            ensure!(
                waited <= longest,
                "early start: {} has waited {waited:?} for position {position}",
                from.peer
            );
        }
        Ok(())
    }
}
