//! What can happen to a holder.
//!
//! Cuts, pauses and crashes of masters need no steps of their own: a ballot may reach any set of holders, and may stop
//! at any point.

use reshuffle_agreement::{Holder, ProcessMark, Seat};

use crate::{
    case::{ANY, Case, Fault, Weakness},
    state::{FIRST_LEDGER, Node, Place, State, each},
};

impl Case {
    pub fn may_strike(&self, state: &State, fault: Fault) -> bool {
        self.faults.iter().zip(state.faults_left).any(|(&(kind, _), left)| kind == fault && left > 0)
    }

    /// Every state that one more fault can lead to.
    pub fn strikes(&self, state: &State) -> Vec<(Fault, Place, State)> {
        let mut states = Vec::new();
        for (kind, &(fault, _)) in self.faults.iter().enumerate().filter(|&(it, _)| state.faults_left[it] > 0)
        {
            let is_for_ledgers = matches!(fault, Fault::LedgerWipe | Fault::OldLedger);
            let mut struck = state.clone();
            struck.faults_left[kind] -= u8::from(state.faults_left[kind] != ANY);
            struck.all_faults_left -= u8::from(state.all_faults_left != ANY);
            if struck.all_faults_left == 0 {
                struck.faults_left = Default::default();
            }
            let id = struck.new_id();
            for place in each(state.places(|place, _| (place >= FIRST_LEDGER) == is_for_ledgers)) {
                for node in self.successors(state, fault, place, id) {
                    let mut next = struck.clone();
                    next.nodes[if fault == Fault::Replacement { place ^ 1 } else { place }] =
                        Some(node.into());
                    // A master does not outlive its own ledger.
                    for master in (0..self.master_count()).filter(|&it| self.own_ledger(it) == place) {
                        next.attempts[master] = None;
                    }
                    states.push((fault, place, next));
                }
            }
        }
        states
    }

    fn successors(&self, state: &State, fault: Fault, place: Place, id: u32) -> Vec<Node> {
        let node = state.node(place);
        let seat = Seat { process: ProcessMark(id), ..node.seat };
        let held = node.holder.record().map(|record| record.payload);
        let as_of = |index: usize| {
            let record = state.records[index].record.clone();
            let earlier = each(node.backups).filter(|&it| state.records[it].record.number < record.number);
            Node {
                seat,
                backups: earlier.map(|it| 1 << it).sum(),
                holder: Holder::new(record.number, record),
            }
        };
        let before_any_record = Node { seat, ..Node::blank(id) };
        match fault {
            Fault::Restart if self.is_weak(Weakness::PromisesAreNotSaved) => {
                vec![held.map_or(before_any_record, as_of)]
            }
            Fault::Restart if self.is_weak(Weakness::FailedSavesCount) => {
                each(held.map_or(0, |index| state.records[index].line)).map(as_of).collect()
            }
            // To this run, a worker that has been in another is a wiped one.
            Fault::Restart if self.is_weak(Weakness::WorkersYieldToAnotherRun) => vec![Node::blank(id)],
            Fault::Restart => vec![Node { seat, ..node.clone() }],
            Fault::Replacement if state.nodes[place ^ 1].is_some() => Vec::new(),
            Fault::Wipe | Fault::LedgerWipe | Fault::Replacement => vec![Node::blank(id)],
            Fault::OldDisk | Fault::OldLedger => {
                each(node.backups).chain(held).map(as_of).chain([before_any_record]).collect()
            }
            Fault::LateNews => {
                let told = |index: usize| {
                    let mut node = node.clone();
                    node.holder.learn(state.records[index].record.clone()).then_some(node)
                };
                each(state.committed()).filter_map(told).collect()
            }
        }
    }
}
