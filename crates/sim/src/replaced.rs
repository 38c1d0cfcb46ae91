//! Workers that are replaced while they are only frozen, and wake later.

use std::time::Duration;

use reshuffle_node::{Action, Outbox};
use reshuffle_store::Snapshot;
use reshuffle_wire::{
    control::ToMaster,
    message::{self, LENGTH_BYTES},
};

use crate::{judge::Verdict, network::Host, world::World};

impl World {
    /// Most workers freeze at once, and others take their names on empty disks.
    pub fn replace_most_workers(&mut self, lasts: Duration) -> Verdict {
        let (releases, workers) = (self.launcher.borrow().releases, self.folders.len());
        if releases == 0 {
            return Ok(());
        }
        let first = self.random.below(workers);
        for worker in (first..=first + workers / 2).map(|it| it % workers) {
            let hello = self.next_hello_of(Host::Worker(worker));
            self.injection.frozen.extend(hello.map(|hello| (releases, hello)));
            self.swap_disk(worker, &Snapshot::default(), lasts / 10)?;
        }
        Ok(())
    }

    /// What the process would say if it woke. That is the end of it, since nothing that it does is carried out.
    fn next_hello_of(&mut self, host: Host) -> Option<ToMaster> {
        let mut out = Outbox::default();
        self.processes.get_mut(&host)?.machine.as_mut()?.poll(self.now + Duration::from_secs(60), &mut out);
        out.actions.into_iter().find_map(|action| match action {
            Action::Send { head, .. } => {
                message::decode(&head[LENGTH_BYTES..]).ok().filter(|it| matches!(it, ToMaster::Hello { .. }))
            }
            _ => None,
        })
    }

    /// Those that the job has gone on without call one master. The judge knows nothing of them, so it objects if that
    /// one takes them for a quorum.
    pub fn wake_replaced_workers(&mut self) {
        let (releases, master) =
            (self.launcher.borrow().releases, Host::Master(self.random.below(self.scenario.masters)));
        // The first release since may have been under way.
        let woken = self.injection.frozen.iter().filter(|(before, _)| releases >= before + 2);
        self.requests.borrow_mut().extend(woken.map(|(_, hello)| (master, hello.clone())));
        self.wake(Host::Operator, self.now);
    }
}
