//! Writing the job's claim, which only the machines that have a master do.

use std::net::SocketAddr;

use anyhow::{Result, ensure};
use reshuffle_shell::ledger::etcd::Etcd;
use reshuffle_wire::{claim::LaunchClaim, control::LaunchId, status::LaunchReport};

use super::{CLAIM_IS_LOST, rules};
use crate::{
    Launch,
    keeper::Signals,
    rendezvous::protocol::{NodeKind, Roll, Start},
};

pub struct Claimant {
    etcd: Etcd,
    /// As it is at the launch's start.
    first: LaunchClaim,
    masters: Vec<SocketAddr>,
}

impl Claimant {
    /// Absent unless the launch has etcd, and this machine a master.
    pub fn new(launch: &Launch, start: &Start) -> Result<Option<Self>> {
        if !launch.args.has_etcd() || !start.roles.has(NodeKind::Master) {
            return Ok(None);
        }
        let machines = start.members.count().max(start.takes_over_from.unwrap_or(0));
        Ok(Some(Self {
            etcd: Signals::kept_from_threads(|| launch.args.etcd_of(start.job.id))?,
            first: LaunchClaim { launch: start.launch, head: start.head, machines, ..LaunchClaim::default() },
            masters: start.masters.clone(),
        }))
    }

    /// Claims the job from the launch that this one has `seen`, or returns what to wait for.
    pub fn take_over(&self, seen: Option<LaunchId>) -> Result<Option<String>> {
        ensure!(
            seen < Some(self.first.launch),
            "the head's clock is far behind the job's last launch; set the clocks"
        );
        let found = match self.change(|found| rules::taken_over(found, seen, &self.first)) {
            Ok(found) => found,
            Err(line) => return Ok(Some(format!("etcd; {line}"))),
        };
        ensure!(found.is_some_and(|it| rules::is_same_launch(&it, &self.first)), CLAIM_IS_LOST);
        Ok(None)
    }

    /// For each look at which the launch's `leader` has answered.
    pub fn keep_up(&self, leader: &LaunchReport, roll: &Roll) {
        let ours = LaunchClaim { outsiders: leader.outsiders.clone(), ..self.by(roll) };
        if rules::kept_up(leader.claim.as_ref(), &ours).is_some() {
            _ = self.etcd.change_claim(&self.masters, |found| rules::kept_up(found, &ours));
        }
    }

    /// For this machine's exit. The machines of the workers that are `left_out` may come back when nobody is there to
    /// tell them that the launch has ended. If etcd does not answer, the next launch waits.
    pub fn close(&self, roll: &Roll, left_out: &[String]) {
        let mut ours = self.by(roll);
        ours.handovers
            .extend(left_out.iter().map(|it| (it.clone(), roll.handovers.get(it).unwrap_or(&0) + 1)));
        if ours != self.first {
            _ = self.change(|found| rules::amended(found, &ours));
        }
    }

    fn by(&self, roll: &Roll) -> LaunchClaim {
        LaunchClaim { handovers: roll.handovers.clone(), is_clean: roll.is_clean, ..self.first.clone() }
    }

    fn change(
        &self,
        change: impl Fn(Option<&LaunchClaim>) -> Option<LaunchClaim>,
    ) -> Result<Option<LaunchClaim>, String> {
        self.etcd.at_any_member(|etcd| etcd.change_claim(&self.masters, &change))
    }
}
