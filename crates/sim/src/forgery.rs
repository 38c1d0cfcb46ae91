//! Records and promises that a holder of the worker's key makes up.

use reshuffle_node::Time;
use reshuffle_plan::Membership;
use reshuffle_wire::{
    control::{Generation, MasterId, Release, RoleInfo, Term, ToMaster, WorkerInfo},
    frame::Incarnation,
    record::JobHolder,
};

use crate::{impostor::Impostor, world::World};

impl World {
    /// The forgery starts from a true record, and keeps that one's seal.
    pub fn forge_record(&mut self, until: Time) {
        let [source, master] = [(); 2].map(|()| self.random.below(self.scenario.masters));
        let Some(mut record) = self.ledger_stores[source].record().cloned() else { return };
        let mut promised = record.number;
        match self.random.below(4) {
            0 => promised.term = Term(u64::MAX / 2 - 1),
            1 => promised.generation = Generation(u64::MAX / 2 - 1),
            kind => {
                let members = Membership::numbered(1).expect("one is enough");
                let serial = record.payload.serial() + 1;
                record.payload.release = Some(Release { serial, epoch: 999, checkpoint: None, members });
                record.number.term.0 += self.random.below(2) as u64;
                (record.number.master, record.is_committed) = (MasterId(u32::MAX), kind == 2);
            }
        }
        let (job, role) = (record.payload.name.clone(), RoleInfo::Worker(WorkerInfo::default()).into());
        let holder = JobHolder::new(promised, record);
        let (term_seen, name) = (holder.promised().term, "liar".into());
        let hello = ToMaster::Hello { job, term_seen, name, incarnation: Incarnation(0), role };
        self.run_impostor(Impostor::new(hello, holder), master, until);
    }
}
