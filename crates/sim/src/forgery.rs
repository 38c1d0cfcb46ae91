//! Hellos that a holder of the worker's key makes up.

use reshuffle_plan::Membership;
use reshuffle_wire::{
    control::{Release, RoleInfo, ToMaster},
    election::{Ballot, Proposal, ProposedRelease, Voter},
};

use crate::{network::Host, world::World};

impl World {
    /// Only to a master that has sealed its record, since one that has not must believe the disks of 0.1.0.
    pub fn forge_hello(&mut self) {
        let master = Host::Master(self.random.below(self.scenario.masters));
        let record = self.ledger_store(master).borrow().record.clone();
        let Some(record) = record.filter(|record| record.sealed_under.is_some()) else { return };
        let (mut state, members) = (record.state, Membership::numbered(1).expect("one is enough"));
        let (serial, epoch, run) = (state.serial() + 1, 999, state.roster.run);
        let (mut remembered, mut voter) = (None, Voter::default());
        voter.promised = Ballot { term: record.term + self.random.below(2) as u64, master: u32::MAX };
        match self.random.below(3) {
            0 => {
                state.set_release(Release { serial, epoch, checkpoint: None, members });
                remembered = Some(state);
            }
            1 => {
                let (checkpoint, uncoded_bytes, is_early) = Default::default();
                let members = Some(members);
                let release =
                    Some(ProposedRelease { epoch, checkpoint, members, uncoded_bytes, run, is_early });
                voter.accepted = Some(Proposal { ballot: voter.promised, serial, release });
            }
            _ => voter.promised.term = u64::MAX / 2 - 1,
        }
        let role = RoleInfo::Worker { disk: Default::default(), remembered, seal: None, launch: None }.into();
        let hello =
            ToMaster::Hello { term_seen: 0, name: "liar".into(), incarnation: 0, role, voter: voter.into() };
        self.requests.borrow_mut().push((master, hello));
        self.wake(Host::Operator, self.now);
    }
}
