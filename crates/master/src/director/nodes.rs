//! Admitting senders and relays. A sender may come before the master knows the job's corpus, so it is checked until
//! it is welcomed.

use reshuffle_node::{LinkId, Outbox, Time};
use reshuffle_wire::{
    control::{Order, RoleInfo, SenderReport, Term},
    frame::Incarnation,
};

use super::{
    Director, Movement,
    callers::{Caller, Node, NodeHello, NodeKind, Told},
};
use crate::wording::clipped;

impl Director {
    pub fn admit_node(
        &mut self,
        now: Time,
        link: LinkId,
        name: String,
        incarnation: Incarnation,
        (role, term_seen): (RoleInfo, Term),
        out: &mut Outbox,
    ) {
        let (kind, corpus) = match role {
            RoleInfo::Sender { corpus } => (NodeKind::Sender(SenderReport::default()), Some(corpus)),
            RoleInfo::Relay { address } => (NodeKind::Relay { address: clipped(address) }, None),
            RoleInfo::Worker(_) => unreachable!("workers get a slot"),
        };
        let old_links =
            self.nodes.iter().filter(|(_, node)| node.incarnation == incarnation && node.name == name);
        for old in old_links.map(|(&old, _)| old).collect::<Vec<_>>() {
            self.hang_up(now, old, out);
        }
        self.waiting_senders.forget(&name);
        let hello = NodeHello { term_seen, corpus };
        self.callers.insert(link, Caller::Node);
        self.nodes
            .insert(link, Node { name, incarnation, kind, hello, heard_at: now, told: Told::nothing(now) });
    }

    /// Turns away the senders that read another corpus than this, once that is known. One that has worked for another
    /// job may be right and this master wrong, so it is not told that it is mistaken.
    pub fn check_new_nodes(
        &mut self,
        now: Time,
        corpus: Option<[u8; 32]>,
        has_quorum: bool,
        out: &mut Outbox,
    ) {
        let Some(corpus) = corpus else { return };
        let mut answers = Vec::new();
        for (&link, node) in self.nodes.iter().filter(|(_, node)| !node.told.welcome) {
            let NodeHello { term_seen, corpus: theirs } = node.hello;
            if theirs.is_none_or(|theirs| theirs == corpus) {
                self.movements.push(Movement::NodeCame { link, term_seen });
                continue;
            }
            let line = format!(
                "sender {} reads another corpus than the job's; give it the master's --corpus and `{}`",
                node.name, self.log.corpus.selection
            );
            let paths = self.state.release.as_ref().map(|_| self.log.corpus.clone());
            let is_mistaken = term_seen == Term(0) && has_quorum;
            answers.push((
                link,
                if is_mistaken { Order::OtherCorpus { corpus, line, paths } } else { Order::WrongJob(line) },
            ));
        }
        for (link, answer) in answers {
            self.answer_and_close(now, link, answer, out);
        }
    }
}
