//! Last-in, first-out queues of transfers, millions of them, from which taken transfers vanish.
//!
//! This is a chained hash table whose first nodes are stored in place. A general one took most of a
//! large step's time, waiting for memory; here the caller can [`Queues::prefetch`] many places at once.

/// Names a queue. Neighbouring `offset`s of one `place` share a cache line.
#[derive(Clone, Copy)]
pub(super) struct QueueId {
    pub place: u64,
    pub offset: usize,
}

pub(super) struct Queues {
    /// The heads of the chains, then the nodes behind them.
    nodes: Vec<Node>,
    heads: usize,
    unused: Vec<u32>,
    pub taken: Vec<bool>,
}

#[derive(Clone, Copy)]
struct Node {
    key: u64,
    transfer: u32,
    older: u32,
}

const NONE: u32 = u32::MAX;

impl Queues {
    pub fn new(queues: usize, transfers: usize) -> Self {
        let heads = queues + crate::MAX_GROUP_SAMPLES;
        let nodes = vec![Node { key: 0, transfer: NONE, older: NONE }; heads];
        Self { nodes, heads, unused: Vec::new(), taken: vec![false; transfers] }
    }

    /// Loads these queues into the cache. Loads that do not depend on each other overlap, which hides
    /// latency.
    pub fn prefetch(&self, queues: impl Iterator<Item = QueueId>) {
        std::hint::black_box(queues.fold(0, |sum, queue| sum ^ self.nodes[self.find(queue).0].key));
    }

    pub fn join(&mut self, queue: QueueId, transfer: u32) {
        let (head, key) = self.find(queue);
        let node = self.nodes[head];
        let older = if self.is_waiting(node) { self.store_node(node) } else { node.older };
        self.nodes[head] = Node { key, transfer, older };
    }

    /// The last transfer to have joined that is not yet taken.
    pub fn latest(&mut self, queue: QueueId) -> Option<u32> {
        let (mut at, key) = self.find(queue);
        loop {
            let node = self.nodes[at];
            let waiting = self.is_waiting(node);
            if waiting && node.key == key {
                return Some(node.transfer);
            } else if node.older == NONE {
                return None;
            } else if waiting {
                at = node.older as usize;
            } else {
                self.nodes[at] = self.nodes[node.older as usize];
                self.unused.push(node.older);
            }
        }
    }

    fn find(&self, QueueId { place, offset }: QueueId) -> (usize, u64) {
        let first = (u128::from(place) * (self.heads - crate::MAX_GROUP_SAMPLES) as u128) >> 64;
        (first as usize + offset, place.wrapping_add(offset as u64))
    }

    fn is_waiting(&self, node: Node) -> bool {
        self.taken.get(node.transfer as usize) == Some(&false)
    }

    fn store_node(&mut self, node: Node) -> u32 {
        if let Some(at) = self.unused.pop() {
            self.nodes[at as usize] = node;
            return at;
        }
        if self.nodes.len() >= NONE as usize {
            // The chain is forgotten, and its transfers are left to smaller groups.
            return NONE;
        }
        self.nodes.push(node);
        self.nodes.len() as u32 - 1
    }
}
