//! Workers that are replaced while they are only frozen, and wake later.

use std::time::Duration;

use reshuffle_node::{Action, Outbox, Time};
use reshuffle_store::Snapshot;
use reshuffle_wire::{
    control::{RoleInfo, ToMaster},
    message::{self, LENGTH_BYTES},
    record::{HolderSummary, JobHolder},
};
use reshuffle_worker::WorkerRecord;

use crate::{impostor::Impostor, judge::Verdict, network::Host, world::World};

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
            let saved = WorkerRecord::read(&self.folders[worker].disk).ok().flatten();
            // Only its disk can be read, so a process that has something unsaved dies instead.
            let frozen = hello.zip(saved).filter(|(hello, saved)| tells_of(hello, &saved.holder));
            let frozen = frozen.map(|(hello, saved)| Impostor::new(hello, saved.holder));
            self.injection.frozen.extend(frozen.map(|process| (releases, process)));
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

    /// The workers that the job has gone on without call one master, and vote if it asks them.
    pub fn wake_replaced_workers(&mut self, until: Time) {
        let (releases, master) = (self.launcher.borrow().releases, self.random.below(self.scenario.masters));
        // The first release since may have been under way.
        for (_, process) in
            self.injection.frozen.clone().into_iter().filter(|(before, _)| releases >= before + 2)
        {
            let host = self.run_impostor(process, master, until);
            self.judge.forgetting.replaced_worker_runs(host);
        }
    }
}

fn tells_of(hello: &ToMaster, holder: &JobHolder) -> bool {
    let ToMaster::Hello { role, .. } = hello else { return false };
    matches!(&**role, RoleInfo::Worker(info) if info.holder == HolderSummary::of(holder))
}
