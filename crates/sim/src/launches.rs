//! The launches that a job has had, and which of them each node was started for.

use std::collections::BTreeMap;

use reshuffle_node::Time;
use reshuffle_plan::{Membership, grid::Schedule};
use reshuffle_wire::control::LaunchId;

use crate::network::Host;

/// Empty in a job that was started by hand.
#[derive(Clone, Default)]
pub struct Launches {
    /// The members of each, from id 1.
    pub members: Vec<Membership>,
    /// The mixes of each but the first, if the job has any.
    pub schedules: BTreeMap<LaunchId, Schedule>,
    /// The launch that each master and worker is started for.
    pub of: BTreeMap<Host, LaunchId>,
    /// When the nodes of earlier launches are stopped.
    pub stale_until: Time,
}

impl Launches {
    pub fn first(members: Membership, nodes: Vec<Host>) -> Self {
        let nodes = nodes.into_iter().filter(|node| matches!(node, Host::Master(_) | Host::Worker(_)));
        Self {
            members: vec![members],
            of: nodes.map(|node| (node, LaunchId(1))).collect(),
            ..Self::default()
        }
    }

    /// Zero if there has been none, as in a roster.
    pub fn latest(&self) -> LaunchId {
        LaunchId(self.members.len() as u64)
    }

    pub fn id_of(&self, node: Host) -> Option<LaunchId> {
        self.of.get(&node).copied()
    }

    pub fn members_for(&self, node: Host) -> Option<&Membership> {
        Some(&self.members[self.id_of(node)?.0 as usize - 1])
    }

    pub fn is_stale(&self, node: Host) -> bool {
        self.id_of(node).is_some_and(|id| id < self.latest())
    }
}
