//! Finds cliques: transfers whose receivers each hold all the other samples.
//!
//! A transfer fits any *team* made of its receiver and some of its holders. Transfers come in size order.
//! Each either completes a team, together with the latest to have queued for its other members, or queues.

use super::layout::Layout;
use super::queues::{QueueId, Queues};
use super::transfer::{Transfer, remove_taken};
use crate::{RandomKey, WorkerIx};

/// The most teams that a transfer tries, of the thousands that it fits with a large spare. It tries fewer
/// in a corpus so large that the queues would outgrow `MAX_JOINS`, at 16 bytes each.
const MAX_TEAMS: f64 = 36.0;
const MAX_JOINS: f64 = 2e8;

/// A search that is expected to place a smaller fraction of the transfers is not worth its time.
const MIN_YIELD: f64 = 0.005;

/// So many transfers have their teams' queues fetched from memory together.
const BATCH: usize = 32;

/// Hands cliques of `size` to `found`, and removes them from `transfers`.
pub(super) fn take(
    size: usize,
    layout: &Layout,
    transfers: &mut Vec<Transfer>,
    mut found: impl FnMut(&mut dyn Iterator<Item = Transfer>),
) {
    if expected_yield(size, layout, transfers) < MIN_YIELD {
        return;
    }
    let mut finder =
        TeamFinder::new(size, layout.workers(), (MAX_JOINS / transfers.len() as f64).clamp(3.0, MAX_TEAMS));
    let most_joins: usize =
        transfers.iter().map(|transfer| finder.picks(layout.holders(transfer.sample).len()).len()).sum();
    let mut queues =
        Queues::new((2.0 * queue_count(size, layout)).min(most_joins as f64) as usize, transfers.len());
    let (mut teams, mut clique) = (Vec::new(), Vec::new());
    for first in (0..transfers.len()).step_by(BATCH) {
        teams.clear();
        for (index, &transfer) in (first as u32..).zip(transfers[first..].iter().take(BATCH)) {
            finder.add_teams(index, transfer, layout, &mut teams);
        }
        queues.prefetch(teams.iter().flat_map(|team| [team.queue(0), team.queue(size - 1)]));
        for choices in teams.chunk_by(|a, b| a.transfer == b.transfer) {
            if choices.iter().any(|team| team.complete(size, &mut queues, &mut clique)) {
                for &member in &clique {
                    queues.taken[member as usize] = true;
                }
                found(&mut clique.iter().map(|&member| transfers[member as usize]));
            } else {
                for team in choices {
                    queues.join(team.queue(team.rank), team.transfer);
                }
            }
        }
    }
    remove_taken(transfers, &queues.taken);
}

/// A team as one transfer sees it. Each member has a queue: the transfers to it that all the rest hold.
struct Team {
    /// The sum of the members' tags. Should two teams ever share one, a group fails to decode, and its
    /// samples are resent plain.
    key: u64,
    transfer: u32,
    /// The place of that transfer's receiver among the members.
    rank: usize,
}

impl Team {
    fn queue(&self, rank: usize) -> QueueId {
        QueueId { place: self.key, offset: rank }
    }

    /// Whether a transfer is waiting for every other member. If so, `clique` has them all.
    fn complete(&self, size: usize, queues: &mut Queues, clique: &mut Vec<u32>) -> bool {
        clique.clear();
        clique.push(self.transfer);
        let others = (0..size).filter(|&rank| rank != self.rank);
        clique.extend(others.map_while(|rank| queues.latest(self.queue(rank))));
        clique.len() == size
    }
}

struct TeamFinder {
    tags: Vec<u64>,
    /// Every way to pick the rest of a team from a shortlist of holders, as rising bit masks.
    picks: Vec<u64>,
    shortlist: Vec<WorkerIx>,
    shortlist_len: usize,
}

impl TeamFinder {
    fn new(size: usize, workers: u32, most_teams: f64) -> Self {
        let key = RandomKey::new(0, "teams");
        let tags = (0..workers).map(|worker| key.draw(worker.into())).collect();
        let mut shortlist_len = size - 1;
        while choose(shortlist_len + 1, size - 1) <= most_teams {
            shortlist_len += 1;
        }
        // Gosper's hack: the next larger number with as many bits set.
        let next = |&mask: &u64| {
            let carried = mask + (1 << mask.trailing_zeros());
            Some(carried | ((mask ^ carried) >> (mask.trailing_zeros() + 2)))
        };
        let masks = std::iter::successors(Some((1 << (size - 1)) - 1), next);
        let picks = masks.take_while(|mask| mask >> shortlist_len == 0).collect();
        Self { tags, picks, shortlist: Vec::new(), shortlist_len }
    }

    fn picks(&self, holders: usize) -> &[u64] {
        &self.picks[..self.picks.partition_point(|pick| pick >> holders.min(self.shortlist_len) == 0)]
    }

    fn add_teams(&mut self, index: u32, transfer: Transfer, layout: &Layout, teams: &mut Vec<Team>) {
        let to = transfer.to;
        self.shortlist.clear();
        self.shortlist.extend(layout.holders(transfer.sample));
        if self.shortlist.len() > self.shortlist_len {
            // Nearness is mutual, so would-be partners tend to shortlist each other.
            self.shortlist.sort_unstable_by_key(|&holder| (holder.abs_diff(to), holder));
            self.shortlist.truncate(self.shortlist_len);
        }
        for &pick in self.picks(self.shortlist.len()) {
            let mut team = Team { key: self.tags[to as usize], transfer: index, rank: 0 };
            for (_, &holder) in self.shortlist.iter().enumerate().filter(|(bit, _)| pick >> bit & 1 == 1) {
                team.key = team.key.wrapping_add(self.tags[holder as usize]);
                team.rank += usize::from(holder < to);
            }
            teams.push(team);
        }
    }
}

fn queue_count(size: usize, layout: &Layout) -> f64 {
    choose(layout.workers() as usize, size) * size as f64
}

/// Roughly the fraction of transfers that find a clique, were holders drawn at random.
fn expected_yield(size: usize, layout: &Layout, transfers: &[Transfer]) -> f64 {
    let fits: f64 =
        transfers.iter().map(|transfer| choose(layout.holders(transfer.sample).len(), size - 1)).sum();
    let queue_length = fits / queue_count(size, layout);
    (1..size).fold(fits / transfers.len().max(1) as f64, |fraction, _| fraction * queue_length.min(1.0))
}

fn choose(n: usize, k: usize) -> f64 {
    (0..k).fold(1.0, |ways, i| ways * n.saturating_sub(i) as f64 / (i + 1) as f64)
}
