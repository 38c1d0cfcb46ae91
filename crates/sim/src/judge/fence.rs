//! No master gives an order in a term older than its hearer has seen, and no node would take one.

use std::collections::BTreeMap;

use reshuffle_wire::control::{FromMaster, Order, Term, ToMaster};

use super::{Verdict, ensure};
use crate::network::{End, Host};

#[derive(Default)]
pub struct Fence {
    seen: BTreeMap<Host, Term>,
    /// The term that each connection's hello gave.
    declared: BTreeMap<usize, Term>,
    /// A stale order has just come in here.
    must_close: Option<End>,
}

impl Fence {
    pub fn started(&mut self, node: Host) {
        self.seen.remove(&node);
    }

    pub fn term_seen_by(&self, node: Host) -> Term {
        self.seen.get(&node).copied().unwrap_or_default()
    }

    pub fn told_master(&mut self, from: End, message: &ToMaster) {
        if let ToMaster::Hello { term_seen, .. } = *message {
            let seen = self.term_seen_by(from.host).max(term_seen);
            self.seen.insert(from.host, seen);
            self.declared.insert(from.connection, seen);
        }
    }

    pub fn ordered(&self, from: End, FromMaster { term, order }: &FromMaster) -> Verdict {
        let seen = self.declared.get(&from.connection).copied().unwrap_or_default();
        ensure!(
            !binds(order) || *term >= seen,
            "fencing: {} gave {} an order in term {term}, after term {seen}",
            from.host,
            from.peer
        );
        Ok(())
    }

    /// Whether the node should act on the order.
    pub fn admits(&mut self, at: End, FromMaster { term, order }: &FromMaster) -> bool {
        if binds(order) && *term < self.term_seen_by(at.host) {
            self.must_close = Some(at);
        } else if binds(order) {
            self.seen.insert(at.host, *term);
        }
        self.must_close.is_none()
    }

    pub fn closed(&mut self, at: End) {
        self.must_close.take_if(|end| *end == at);
    }

    pub fn acted(&self) -> Verdict {
        self.must_close
            .map_or(Ok(()), |end| Err(format!("fencing: {} took an order of an old term", end.host)))
    }
}

fn binds(order: &Order) -> bool {
    !matches!(
        order,
        Order::Alive
            | Order::Refused(_)
            | Order::OtherCorpus { .. }
            | Order::WrongJob(_)
            | Order::NameIsTaken
            | Order::Status(_)
            | Order::Unconfirmed(_)
            | Order::Overtaken
            | Order::Launch(_)
            | Order::Standing(_)
            | Order::Ping { .. }
            | Order::Ballot(_)
            | Order::Ledger(_)
            | Order::Vote(_)
    )
}
