//! How long a read may wait for its sample while the rest of a long stream goes by.

use std::{collections::BTreeMap, time::Duration};

use reshuffle_marks::mark;
use reshuffle_node::Time;
use reshuffle_plan::Stream;
use reshuffle_wire::{
    control::Goal,
    local::{Request, Response},
};

use super::{Verdict, ensure};
use crate::{
    network::{End, Host},
    scenario::Scenario,
};

pub struct WaitWatch {
    /// For how long a read may wait, and for how many bytes of packets.
    limits: Option<(Duration, u64)>,
    /// The same for one pass, if the job has rounds and the limits leave that out.
    fill: Option<(Duration, u64)>,
    /// Only reads before this position are held to the limits. In file order, later ones may wait for the pass.
    judged_positions: u32,
    /// When the last fault so far will have ended. Waits count from then.
    pub calm_at: Time,
    /// The reads that have no answer, each with the time and the link's count when it was first told to wait.
    reads: BTreeMap<End, (u32, Option<(Time, u64)>)>,
}

impl WaitWatch {
    pub fn new(scenario: &Scenario) -> Self {
        let (spec, rounds) = (&scenario.spec, scenario.spec.rounds());
        let pass = scenario.long_pass.map(|pass| (pass * scenario.slowdown, spec.sizes.bytes()));
        // With rounds, a read waits for the one under way, and then for its own.
        let limits = pass.map(|(pass, bytes)| match rounds {
            1 => (pass / 4, bytes / 4),
            _ => (pass / 4 + 2 * pass / rounds, bytes / 4 + 2 * spec.epoch_bytes() / u64::from(rounds)),
        });
        let fill = pass.filter(|_| rounds > 1);
        let judged_positions = if scenario.starts_early_by_files() { 1 } else { u32::MAX };
        Self { limits, fill, judged_positions, calm_at: Time::ZERO, reads: BTreeMap::new() }
    }

    /// After a jump, a first round comes with the whole layout. The job's reads may then wait for one pass more.
    pub fn began(&mut self, goal: Goal) {
        if let Some(limits) = self.limits.as_mut().filter(|_| goal.stream != Stream::Step && goal.epoch > 0)
            && let Some((pass, bytes)) = self.fill.take()
        {
            *limits = (limits.0 + pass, limits.1 + bytes);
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
    pub fn answered(&mut self, now: Time, payload_bytes: u64, from: End, response: &Response) -> Verdict {
        let (Some((longest, most_bytes)), Some((position, since))) = (self.limits, self.reads.remove(&from))
        else {
            return Ok(());
        };
        if matches!(response, Response::Waiting(_)) && position < self.judged_positions {
            let is_ahead =
                self.reads.iter().any(|(end, &(other, _))| end.host == from.host && other < position);
            let (since, bytes_then) = match since.filter(|_| !is_ahead) {
                Some((since, _)) if since < self.calm_at => (now.min(self.calm_at), payload_bytes),
                since => since.unwrap_or((now, payload_bytes)),
            };
            self.reads.insert(from, (position, Some((since, bytes_then))));
            mark!("a read waits while a long stream goes by", now > since);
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
