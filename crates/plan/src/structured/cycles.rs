//! Finds cycles: transfers whose receivers each hold the next one's sample.
//!
//! Transfers come in size order. Each either closes a cycle among those that wait, or waits too.

use super::layout::Layout;
use super::transfer::{Transfer, remove_taken};
use crate::WorkerIx;

/// One search looks at no more waiting transfers than this, which keeps a step linear in the corpus.
const MAX_VISITS: usize = 512;

/// Hands cycles of up to `longest` transfers to `found`, and removes them from `transfers`.
pub(super) fn take(
    longest: usize,
    layout: &Layout,
    transfers: &mut Vec<Transfer>,
    mut found: impl FnMut(&mut dyn Iterator<Item = Transfer>),
) {
    let workers = layout.workers() as usize;
    let mut search = Search { held: vec![Vec::new(); workers], seen: vec![0; workers], tree: Vec::new() };
    let mut taken = vec![false; transfers.len()];
    for (index, transfer) in transfers.iter().enumerate() {
        let Some(cycle) = search.close(index, longest, layout, transfers) else {
            for holder in layout.holders(transfer.sample) {
                search.held[holder as usize].push(index);
            }
            continue;
        };
        for &member in &cycle {
            taken[member] = true;
            for holder in layout.holders(transfers[member].sample) {
                let held = &mut search.held[holder as usize];
                if let Some(position) = held.iter().rposition(|&waiting| waiting == member) {
                    held.remove(position);
                }
            }
        }
        found(&mut cycle.iter().map(|&member| transfers[member]));
    }
    remove_taken(transfers, &taken);
}

struct Search {
    /// For each worker, the waiting transfers whose samples it holds, latest last.
    held: Vec<Vec<usize>>,
    /// For each worker, one more than the last transfer whose search reached it.
    seen: Vec<usize>,
    tree: Vec<Node>,
}

#[derive(Clone, Copy)]
struct Node {
    transfer: usize,
    parent: usize,
    length: usize,
}

impl Search {
    /// Searches breadth first, from the receiver of `start` to any of its holders.
    fn close(
        &mut self,
        start: usize,
        longest: usize,
        layout: &Layout,
        transfers: &[Transfer],
    ) -> Option<Vec<usize>> {
        let closes = |worker: WorkerIx| layout.holds(worker, transfers[start].sample);
        self.tree.clear();
        self.tree.push(Node { transfer: start, parent: 0, length: 1 });
        self.seen[transfers[start].to as usize] = start + 1;
        let (mut parent, mut visits) = (0, 0);
        while let Some(&node) = self.tree.get(parent).filter(|node| node.length < longest) {
            for &transfer in self.held[transfers[node.transfer].to as usize].iter().rev() {
                visits += 1;
                if visits > MAX_VISITS {
                    return None;
                }
                let to = transfers[transfer].to;
                if std::mem::replace(&mut self.seen[to as usize], start + 1) != start + 1 {
                    self.tree.push(Node { transfer, parent, length: node.length + 1 });
                    if closes(to) {
                        return Some(self.path_to_last());
                    }
                }
            }
            parent += 1;
        }
        None
    }

    fn path_to_last(&self) -> Vec<usize> {
        let up = |node: &&Node| (node.length > 1).then(|| &self.tree[node.parent]);
        let mut path: Vec<_> =
            std::iter::successors(self.tree.last(), up).map(|node| node.transfer).collect();
        path.reverse();
        path
    }
}
