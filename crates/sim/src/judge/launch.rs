//! A master directs nobody before its launch has taken effect, and never deals with a worker of another launch.
//! The ballot that makes a launch's workers the members is [judged with the others](super::ballot).

use std::collections::BTreeSet;

use reshuffle_wire::{
    ballot::ToHolder,
    control::{LaunchId, Order, RoleInfo, ToMaster},
};

use super::{Verdict, ensure};
use crate::network::End;

/// What one master process has heard.
pub struct LaunchWatch {
    own: LaunchId,
    /// The master's ends of the connections from workers of other launches.
    strangers: BTreeSet<End>,
}

impl LaunchWatch {
    pub fn new(own: LaunchId) -> Self {
        Self { own, strangers: BTreeSet::new() }
    }

    /// Returns whether the message is from a worker of another launch.
    pub fn heard(&mut self, at: End, message: &ToMaster) -> bool {
        if let ToMaster::Hello { role, .. } = message
            && matches!(&**role, RoleInfo::Worker(info) if info.launch != Some(self.own))
        {
            self.strangers.insert(at);
        }
        self.strangers.contains(&at)
    }

    /// `launch` is that of the record which the order carries, if any.
    pub fn ordered(&self, from: End, order: &Order, launch: Option<LaunchId>) -> Verdict {
        let (master, worker) = (from.host, from.peer);
        let binds =
            matches!(order, Order::Welcome { .. } | Order::Direct(_) | Order::Ballot(ToHolder::Ask(..)));
        ensure!(
            !binds || !self.strangers.contains(&from),
            "launch: {master} directs {worker}, of another launch"
        );
        ensure!(
            launch.is_none_or(|launch| launch == self.own),
            "launch: {master} directs {worker} by the record of another launch"
        );
        Ok(())
    }
}
