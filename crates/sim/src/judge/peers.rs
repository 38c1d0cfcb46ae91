//! What passes between workers: how much, how fast, and over how many connections.

use std::collections::{BTreeMap, BTreeSet};

use reshuffle_node::Time;
use reshuffle_wire::{
    control::GoalId,
    message,
    peer::{FromPeer, MAX_CALLERS},
};

use super::{Verdict, ensure};
use crate::{
    network::{End, Host},
    scenario::Scenario,
};

/// A worker's reads may end together, and its requests be answered together, whatever their pace.
const ANSWERS_AT_ONCE: u64 = 4;

#[derive(Default)]
pub struct PeerWatch {
    bits_per_second: Option<u64>,
    largest_sample: u64,
    /// Since the last period ended.
    bytes: u64,
    pub bytes_by_release: Vec<u64>,
    /// The same as they arrived, by the period that their receiver was in.
    pub received_by_release: BTreeMap<usize, u64>,
    period_of_goal: BTreeMap<GoalId, usize>,
    period_of_worker: BTreeMap<Host, usize>,
    /// The connections that each worker has spoken on and not closed.
    open: BTreeMap<Host, BTreeSet<End>>,
    /// When all that each worker has served would have left it at the cap.
    free_at: BTreeMap<Host, f64>,
}

impl PeerWatch {
    pub fn new(scenario: &Scenario) -> Self {
        let bits_per_second = scenario.link.peers.and_then(|peers| peers.bits_per_second);
        Self { bits_per_second, largest_sample: scenario.spec.sizes.largest(), ..Self::default() }
    }

    pub fn started(&mut self, worker: Host) {
        self.open.remove(&worker);
        self.free_at.remove(&worker);
    }

    pub fn sent(&mut self, now: Time, from: End, body: &[u8]) -> Verdict {
        let open = self.open.entry(from.host).or_default();
        open.insert(from);
        ensure!(open.len() <= 2 * MAX_CALLERS, "bounds: {} has {} peers connected", from.host, open.len());
        let answer = from.is_from_peer().then(|| message::decode_head(body));
        let Some(Ok((FromPeer::Blocks(_), blocks))) = answer else { return Ok(()) };
        self.bytes += body.len() as u64;
        let Some(rate) = self.bits_per_second else { return Ok(()) };
        let seconds_for = |bytes| 8.0 * bytes as f64 / rate as f64;
        let (now, free_at) = (now.as_secs_f64(), self.free_at.entry(from.host).or_default());
        let ahead = *free_at - now;
        ensure!(
            ahead <= ANSWERS_AT_ONCE as f64 * (0.05 + seconds_for(self.largest_sample + 100)),
            "--peer-rate: {} is {ahead:.3} s ahead of its cap",
            from.host
        );
        *free_at = free_at.max(now) + seconds_for(blocks.len() as u64);
        Ok(())
    }

    pub fn directed(&mut self, goal: GoalId) {
        self.period_of_goal.insert(goal, self.bytes_by_release.len());
    }

    pub fn obeys(&mut self, worker: Host, goal: GoalId) {
        self.period_of_worker.extend(self.period_of_goal.get(&goal).map(|&period| (worker, period)));
    }

    pub fn received(&mut self, at: End, body: &[u8]) {
        if !at.is_from_peer()
            && let Ok((FromPeer::Blocks(_), _)) = message::decode_head(body)
            && let Some(&period) = self.period_of_worker.get(&at.host)
        {
            *self.received_by_release.entry(period).or_default() += body.len() as u64;
        }
    }

    pub fn closed(&mut self, at: End) {
        self.open.entry(at.host).and_modify(|open| _ = open.remove(&at));
    }

    /// Returns the bytes since the last period ended.
    pub fn close_period(&mut self) -> u64 {
        self.bytes_by_release.push(self.bytes);
        std::mem::take(&mut self.bytes)
    }
}
