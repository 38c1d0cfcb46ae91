//! A master that waits for etcd to elect it.

use bytes::Bytes;
use reshuffle_node::{LinkId, Machine, Outbox, Time};
use reshuffle_wire::{
    control::{FromMaster, Order, ToMaster},
    election::{Ballot, Standing},
    message,
};

use super::{MasterConfig, Record};

/// Hangs up on every caller, so that it tries another master at once. But it does say how far its own copy of
/// the record has got, since the elected master must know whether etcd has gone back.
pub struct Standby<F>(pub F);

impl MasterConfig {
    /// How this master stands while it is a standby with this copy of the record.
    pub fn standing_by(&self, copy: Option<&Record>) -> Standing {
        Standing {
            job: self.spec.id(),
            run: copy.and_then(|copy| copy.state.run()).filter(|_| self.launch.is_none()),
            is_standby: true,
            has_quorum: false,
            has_settled_workers: false,
            waits_with_most: false,
            is_unproven: false,
            does_without_the_asker: false,
            has_heard_of_another: false,
            progress: copy.map(|copy| copy.state.progress()).unwrap_or_default(),
            signed_off: copy.map(|copy| copy.state.roster.signed_off()).unwrap_or_default(),
            voided: None,
            ballot: Ballot { term: 0, master: self.incarnation },
        }
    }
}

impl<F: Fn() -> Standing> Machine for Standby<F> {
    fn receive(&mut self, _: Time, link: LinkId, body: Bytes, out: &mut Outbox) {
        if let Ok(ToMaster::AskStanding { .. }) = message::decode(&body) {
            out.send(link, &FromMaster { term: 0, order: Order::Standing(self.0()) });
        }
        out.close(link);
    }

    fn closed(&mut self, _: Time, _: LinkId, _: &mut Outbox) {}

    fn poll(&mut self, _: Time, _: &mut Outbox) -> Time {
        Time::MAX
    }
}
