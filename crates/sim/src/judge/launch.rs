//! A master makes its launch's workers the members only when all of them are connected, on top of the latest
//! record that they hold, and only once. It directs nobody before that, and never a worker of another launch.

use std::collections::BTreeMap;

use reshuffle_plan::Membership;
use reshuffle_wire::control::{JobState, Launch, LaunchId, Order, RoleInfo, ToMaster};

use super::{Verdict, ensure};
use crate::network::{End, Host};

/// What one master process has heard and saved.
pub struct LaunchWatch {
    own: LaunchId,
    members: Membership,
    /// By the master's end of each open connection.
    hellos: BTreeMap<End, Hello>,
    /// As last saved, with the serial.
    saved: Option<(Launch, u64)>,
}

struct Hello {
    launch: Option<LaunchId>,
    remembered: Option<(Launch, u64)>,
}

impl LaunchWatch {
    pub fn new(own: LaunchId, members: Membership) -> Self {
        Self { own, members, hellos: BTreeMap::new(), saved: None }
    }

    /// Returns whether the message is from a worker of another launch.
    pub fn heard(&mut self, at: End, message: &ToMaster) -> bool {
        if let ToMaster::Hello { role, .. } = message
            && let RoleInfo::Worker { launch, remembered, .. } = &**role
        {
            self.hellos.insert(at, Hello { launch: *launch, remembered: remembered.as_ref().map(progress) });
        }
        self.hellos.get(&at).is_some_and(|hello| hello.launch != Some(self.own))
    }

    pub fn is_in_effect(&self) -> bool {
        self.saved.is_some_and(|(launch, _)| launch.id == self.own)
    }

    pub fn closed(&mut self, at: End) {
        self.hellos.remove(&at);
    }

    pub fn ordered(&self, from: End, order: &Order) -> Verdict {
        if let (Order::Welcome { .. } | Order::Direct(_) | Order::Poll(_), Some(hello)) =
            (order, self.hellos.get(&from))
        {
            let (master, worker) = (from.host, from.peer);
            ensure!(hello.launch == Some(self.own), "launch: {master} directs {worker}, of another launch");
            ensure!(
                self.is_in_effect(),
                "launch: {master} directs {worker} before its launch has taken effect"
            );
        }
        Ok(())
    }

    /// Returns whether this is the save that makes the launch take effect.
    pub fn saved(&mut self, master: Host, state: &JobState) -> Result<bool, String> {
        let (launch, serial) = progress(state);
        ensure!(launch.id <= self.own, "launch: {master} writes to the record of a later launch");
        let Some((before, _)) = self.saved.replace((launch, serial)) else { return Ok(false) };
        ensure!(launch.id >= before.id, "launch: the record of {master} goes back to {launch:?}");
        let remembered = || self.hellos.values().filter_map(|hello| hello.remembered);
        if launch == before || remembered().any(|(known, _)| known == launch) {
            return Ok(false);
        }

        ensure!(
            before.id < self.own && launch.id == self.own,
            "launch: {master} goes from {before:?} to {launch:?}"
        );
        ensure!(
            state.roster.members == self.members,
            "launch: {master} makes {:?} the members",
            state.roster.members
        );
        for name in self.members.names() {
            let is_theirs = |(end, hello): &(&End, &Hello)| {
                end.peer.to_string() == *name && hello.launch == Some(self.own)
            };
            let Some((_, hello)) = self.hellos.iter().rfind(is_theirs) else {
                return Err(format!("launch: {master} does not wait for {name}"));
            };
            ensure!(
                hello
                    .remembered
                    .is_none_or(|(known, its_serial)| (known.id, its_serial) <= (before.id, serial)),
                "launch: {master} builds on release {serial} of launch {}, and {name} knows a later one",
                before.id
            );
        }
        Ok(true)
    }
}

fn progress(state: &JobState) -> (Launch, u64) {
    (state.roster.launch, state.serial())
}
