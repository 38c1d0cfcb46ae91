//! Finds cliques: transfers whose receivers each hold all the other samples.
//!
//! A transfer fits any *team* made of its receiver and some of its holders. Transfers come in size order.
//! Each either completes a team, together with the latest to have queued for its other members, or queues.

use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::cover::{Transfer, remove_taken};
use super::layout::Layout;
use crate::{Key, SampleId, WorkerIx};

/// With a large spare a transfer fits thousands of teams. It tries only this many.
const MAX_TEAMS: f64 = 36.0;

/// A search that is expected to place a smaller share of the transfers is not worth its time.
const MIN_YIELD: f64 = 0.005;

/// Hands cliques of `size` to `found`, and removes them from `transfers`.
pub(super) fn take(
    size: usize,
    layout: &Layout,
    transfers: &mut Vec<Transfer>,
    mut found: impl FnMut(&[SampleId]),
) {
    if expected_yield(size, layout, transfers) < MIN_YIELD {
        return;
    }
    let mut queues = Queues::new(layout.workers(), transfers.len());
    let most_holders = (size..).find(|&holders| choose(holders, size - 1) > MAX_TEAMS).unwrap_or(size) - 1;
    let mut holders = Vec::new();
    for (index, transfer) in transfers.iter().enumerate() {
        holders.clear();
        holders.extend(layout.holders(transfer.sample));
        if holders.len() > most_holders {
            // Nearness is mutual, so would-be partners tend to shortlist each other.
            let distance = |holder: &WorkerIx| holder.abs_diff(transfer.to);
            holders.sort_unstable_by_key(|holder| (distance(holder), *holder));
            holders.truncate(most_holders);
        }
        let mut teams = subsets(&holders, size - 1);
        match teams.find_map(|others| queues.partners(transfer.to, &others)) {
            Some(mut clique) => {
                clique.push(index as u32);
                clique.iter().for_each(|&index| queues.taken[index as usize] = true);
                found(&clique.iter().map(|&index| transfers[index as usize].sample).collect::<Few>());
            }
            None => subsets(&holders, size - 1).for_each(|others| queues.join(transfer.to, &others, index)),
        }
    }
    remove_taken(transfers, &queues.taken);
}

type Few = SmallVec<[u32; 8]>;

/// For each member of each team, the transfers to that member which the rest of the team holds.
struct Queues {
    /// A team's key is the sum of its members' tags, and a queue's key adds its own member's once more.
    /// Should two keys ever collide, a receiver fails to decode one group, which is then resent plain.
    tags: Vec<u64>,
    latest: FxHashMap<u64, u32>,
    links: Vec<Link>,
    taken: Vec<bool>,
}

#[derive(Clone, Copy)]
struct Link {
    transfer: u32,
    earlier: u32,
}

const END: u32 = u32::MAX;

impl Queues {
    fn new(workers: u32, transfers: usize) -> Self {
        let key = Key::new(0, "teams");
        let tags = (0..workers).map(|worker| key.draw(worker.into())).collect();
        Self { tags, latest: FxHashMap::default(), links: Vec::new(), taken: vec![false; transfers] }
    }

    fn team_key(&self, receiver: WorkerIx, others: &[WorkerIx]) -> u64 {
        others.iter().fold(self.tags[receiver as usize], |key, &other| self.add(key, other))
    }

    fn add(&self, key: u64, member: WorkerIx) -> u64 {
        key.wrapping_add(self.tags[member as usize])
    }

    fn join(&mut self, receiver: WorkerIx, others: &[WorkerIx], transfer: usize) {
        // Past four billion links, later transfers can still complete teams but no longer wait for one.
        if self.links.len() < END as usize {
            let key = self.add(self.team_key(receiver, others), receiver);
            let earlier = self.latest.insert(key, self.links.len() as u32).unwrap_or(END);
            self.links.push(Link { transfer: transfer as u32, earlier });
        }
    }

    /// A waiting transfer for each of `others`, if all have one.
    fn partners(&mut self, receiver: WorkerIx, others: &[WorkerIx]) -> Option<Few> {
        let team = self.team_key(receiver, others);
        others.iter().map(|&member| self.waiting(self.add(team, member))).collect()
    }

    fn waiting(&mut self, key: u64) -> Option<u32> {
        let latest = self.latest.get_mut(&key)?;
        while let Some(link) = self.links.get(*latest as usize) {
            if !self.taken[link.transfer as usize] {
                return Some(link.transfer);
            }
            *latest = link.earlier;
        }
        self.latest.remove(&key);
        None
    }
}

/// Roughly the share of transfers that find a clique, were holders drawn at random.
fn expected_yield(size: usize, layout: &Layout, transfers: &[Transfer]) -> f64 {
    let fits: f64 =
        transfers.iter().map(|transfer| choose(layout.holders(transfer.sample).len(), size - 1)).sum();
    let queue_length = fits / (choose(layout.workers() as usize, size) * size as f64);
    (1..size).fold(fits / transfers.len().max(1) as f64, |share, _| share * queue_length.min(1.0))
}

fn choose(n: usize, k: usize) -> f64 {
    (0..k).fold(1.0, |ways, i| ways * n.saturating_sub(i) as f64 / (i + 1) as f64)
}

/// Every way to pick `count` of fewer than 64 `items`.
fn subsets(items: &[WorkerIx], count: usize) -> impl Iterator<Item = Few> {
    // Gosper's hack: the next larger number with as many bits set.
    let next = |&mask: &u64| {
        let carried = mask + (1 << mask.trailing_zeros());
        Some(carried | ((mask ^ carried) >> (mask.trailing_zeros() + 2)))
    };
    std::iter::successors(Some((1 << count) - 1), next)
        .take_while(|mask| mask >> items.len() == 0)
        .map(|mask| (0..items.len()).filter(|bit| mask >> bit & 1 == 1).map(|bit| items[bit]).collect())
}
