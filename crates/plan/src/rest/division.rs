//! Who takes which positions of the slices that an epoch began with. It is arithmetic on counts, so its cost does
//! not grow with the corpus.

use std::{cmp::Reverse, collections::VecDeque, mem, ops::Range};

use crate::{Membership, WorkerIx};

/// Consecutive positions of the slice with which `origin` began the epoch. Never empty.
#[derive(Clone, Debug)]
pub(super) struct Run {
    pub origin: WorkerIx,
    pub positions: Range<u32>,
}

/// Samples in training order.
#[derive(Default)]
struct Queue(VecDeque<Run>);

impl Queue {
    fn len(&self) -> u32 {
        self.0.iter().map(|run| run.positions.len() as u32).sum()
    }

    /// Removes the first `count` samples, or as many as there are.
    fn take_front(&mut self, mut count: u32) -> Self {
        let mut taken = VecDeque::new();
        while count > 0
            && let Some(Run { origin, positions }) = self.0.pop_front()
        {
            let cut = positions.end.min(positions.start.saturating_add(count));
            if cut < positions.end {
                self.0.push_front(Run { origin, positions: cut..positions.end });
            }
            count -= cut - positions.start;
            taken.push_back(Run { origin, positions: positions.start..cut });
        }
        Self(taken)
    }

    fn append(&mut self, other: Self) {
        self.0.extend(other.0);
    }
}

/// What each member has yet to train on.
pub(super) struct Division {
    members: Membership,
    queues: Vec<Queue>,
}

impl Division {
    /// At the start of an epoch.
    pub fn whole(members: &Membership, slice_lengths: &[u32]) -> Self {
        let queue = |(origin, &length): (WorkerIx, &u32)| {
            Queue((length > 0).then_some(Run { origin, positions: 0..length }).into_iter().collect())
        };
        Self { members: members.clone(), queues: (0..).zip(slice_lengths).map(queue).collect() }
    }

    /// Each member has trained on so many more.
    pub fn skip(&mut self, trained: &[u32]) {
        for (queue, &count) in self.queues.iter_mut().zip(trained) {
            queue.take_front(count);
        }
    }

    /// Divides the same samples evenly among `members`, moving as few as that allows. Each member keeps the front of
    /// its own queue. What is left over goes, in the order of the names, to the ends of the queues that are short.
    pub fn among(mut self, members: &Membership) -> Self {
        let own = |name: &String| self.members.index_of(name).map(|index| index as usize);
        let lengths =
            members.names().iter().map(|name| own(name).map_or(0, |index| self.queues[index].len()));
        let quotas = quotas(self.samples(), &Vec::from_iter(lengths));
        let mut queues = Vec::new();
        for (name, &quota) in members.names().iter().zip(&quotas) {
            queues.push(own(name).map(|index| self.queues[index].take_front(quota)).unwrap_or_default());
        }
        let mut left_over =
            Queue(mem::take(&mut self.queues).into_iter().flat_map(|queue| queue.0).collect());
        for (queue, quota) in queues.iter_mut().zip(quotas) {
            queue.append(left_over.take_front(quota - queue.len()));
        }
        Self { members: members.clone(), queues }
    }

    pub fn samples(&self) -> u32 {
        self.queues.iter().map(Queue::len).sum()
    }

    pub fn runs(&self, worker: WorkerIx) -> impl Iterator<Item = &Run> {
        self.queues[worker as usize].0.iter()
    }

    /// The next sample of the first member that has any.
    pub fn first_sample(&self) -> Option<Run> {
        let Run { origin, positions } = self.queues.iter().find_map(|queue| queue.0.front())?;
        Some(Run { origin: *origin, positions: positions.start..positions.start + 1 })
    }
}

/// Equal parts of `samples`. The remainder goes to those that have most already.
fn quotas(samples: u32, lengths: &[u32]) -> Vec<u32> {
    let workers = lengths.len() as u32;
    let mut longest_first = Vec::from_iter(0..lengths.len());
    longest_first.sort_by_key(|&worker| Reverse(lengths[worker]));
    let mut quotas = vec![samples / workers; lengths.len()];
    for &worker in &longest_first[..(samples % workers) as usize] {
        quotas[worker] += 1;
    }
    quotas
}
