//! Removing the workers of broken machines that have left. The other machines' ranks may all be waiting for an epoch,
//! where they make no collective call. They would not notice the loss, and would wait for `--evict-after`.

use std::collections::BTreeSet;

use reshuffle_wire::{
    control::ToMaster,
    status::{Presence, Status},
};

use super::rendezvous::protocol::Roll;

#[derive(Default)]
pub struct Leavers {
    /// The members that a master has said should leave. The head needs only a worker's credentials, so its word alone
    /// removes nobody.
    told: BTreeSet<String>,
}

impl Leavers {
    /// The removal that an operator would ask for, without `--force`.
    pub fn request(&mut self, status: &Status, roll: &Roll) -> Option<ToMaster> {
        self.told.retain(|name| status.members.contains(name));
        let mut remove = Vec::new();
        for worker in status.workers.iter().filter(|worker| worker.member) {
            let name = &worker.name;
            match worker.presence {
                Presence::Live if worker.should_leave.is_some() => _ = self.told.insert(name.clone()),
                Presence::Live => _ = self.told.remove(name),
                _ if self.told.contains(name) && roll.left_broken.contains(name) => remove.push(name.clone()),
                _ => {}
            }
        }
        (!remove.is_empty()).then_some(ToMaster::LetGo(remove))
    }
}
