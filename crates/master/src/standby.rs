//! A master that waits for etcd's lease.

use bytes::Bytes;
use reshuffle_node::{LinkId, Machine, Outbox, Time};
use reshuffle_wire::{
    ballot::{FromHolder, LedgerReport, ToHolder},
    control::{FromMaster, MasterId, Order, Term, ToMaster},
    message,
    record::{HolderSummary, JobHolder},
};

/// Hangs up on nodes and operators, so that they try another master at once. To the master that has the lease it shows
/// that it does not lead, and its copy of the record, since etcd may have been put back from a snapshot.
pub struct Standby<F> {
    pub id: MasterId,
    pub copy: F,
}

impl<F: Fn() -> JobHolder> Standby<F> {
    /// Absent if the caller is to be hung up on.
    pub fn answer(&self, body: &[u8]) -> Option<FromMaster> {
        let order = match message::decode(body).ok()? {
            ToMaster::AskLedger { .. } => Order::Ledger(Box::new(LedgerReport {
                master: self.id,
                holder: HolderSummary::of(&(self.copy)()),
                is_foreign: false,
                follows_another_run: false,
                has_warm_quorum: false,
                shown: None,
                run_of_its_workers: None,
            })),
            ToMaster::Ballot(ToHolder::Fetch) => Order::Vote(FromHolder::whole((self.copy)().record()?)),
            _ => return None,
        };
        Some(FromMaster { term: Term::default(), order })
    }
}

impl<F: Fn() -> JobHolder> Machine for Standby<F> {
    fn receive(&mut self, _: Time, link: LinkId, body: Bytes, out: &mut Outbox) {
        match self.answer(&body) {
            Some(answer) => _ = out.send(link, &answer),
            None => out.close(link),
        }
    }

    fn closed(&mut self, _: Time, _: LinkId, _: &mut Outbox) {}

    fn poll(&mut self, _: Time, _: &mut Outbox) -> Time {
        Time::MAX
    }
}
