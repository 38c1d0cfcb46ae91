//! The worker's side of the barrier: which epoch each local rank has asked for.
//!
//! A request counts for as long as its trainer waits for it, whatever any other process asks meanwhile. After that it
//! stands only if it is the rank's last word. So a trainer that restarts can take it back, and a notebook cannot.
//! The outcome is the same whether the worker sees a trainer hang up before or after its successor's request.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    time::Duration,
};

use reshuffle_node::{LinkId, Time};
use reshuffle_plan::{Membership, Portion};
use reshuffle_wire::{
    control::Release,
    local::{LocalRank, Request},
};

use crate::epoch::EpochState;

#[derive(Clone, PartialEq)]
pub struct Ask {
    /// The portion's epoch is as trainers count, from the job's epoch offset on.
    pub portion: Portion,
    /// Present if the trainer will take the epoch only under this membership.
    pub members: Option<Membership>,
    /// Present if it would rather not wait for the whole slice: the position that it will read first.
    pub early_start: Option<u32>,
}

impl Ask {
    /// Absent unless the request is for an epoch.
    pub fn of(request: &Request) -> Option<Self> {
        let Request::Epoch { epoch, checkpoint, members, early_start, .. } = request else { return None };
        Some(Self {
            portion: Portion { epoch: *epoch, checkpoint: checkpoint.clone() },
            members: members.clone(),
            early_start: *early_start,
        })
    }

    /// Whether it is for the slice that trainers have. One that has outlasted its release is handed out no more
    /// if the other workers could never join in: because the members have changed, or because they meet the same ask
    /// with the last release.
    pub fn is_met(&self, state: &EpochState) -> bool {
        let roster = &state.job.roster;
        let is_redone = || state.job.release.as_ref().is_some_and(|last| self.is_met_by(last, state));
        state.leased().is_some_and(|(release, _)| {
            self.is_met_by(release, state)
                && (!state.is_behind() || release.members == roster.members && !is_redone())
        })
    }

    /// The portion as nodes count epochs.
    pub fn for_nodes(&self, state: &EpochState) -> Portion {
        Portion { epoch: self.portion.epoch.wrapping_add(state.spec.epoch_offset()), ..self.portion.clone() }
    }

    pub fn is_met_by(&self, release: &Release, state: &EpochState) -> bool {
        // Naming its members brings back an earlier launch's release.
        if self.members.is_none() && state.job.roster.launch.overrules(release) {
            return false;
        }
        self.for_nodes(state) == release.portion() && self.accepts(&release.members)
    }

    fn accepts(&self, members: &Membership) -> bool {
        self.members.as_ref().is_none_or(|named| named == members)
    }
}

/// An ask for something other than the slice that trainers have.
#[derive(Clone)]
struct Word {
    rank: LocalRank,
    ask: Ask,
    /// When the rank first asked for this.
    made_at: Time,
    /// It has been found to need a release.
    has_waited: bool,
    /// A later ask of the same rank, or of another number of ranks, has been released since. So this one does not train.
    is_overtaken: bool,
}

#[derive(Default)]
pub struct Barrier {
    /// The asks whose trainers are still connected.
    waiting: BTreeMap<LinkId, Word>,
    /// The link of each rank's last request, and its ask unless that has been met.
    last: BTreeMap<u16, (LinkId, Option<Word>)>,
    /// How many ranks those requests said that there are.
    last_ranks: u16,
    /// By rank, requests for the slice that trainers have given up. Each may come from a restarted trainer whose old
    /// connection has yet to close, so it takes effect then, even if its own has closed first.
    deferred_take_backs: BTreeMap<u16, (LocalRank, LinkId)>,
    /// What all that comes to.
    local_ranks: u16,
    asks: BTreeMap<u16, Word>,
    /// Of each trainer that has been handed the released slice, how many ranks it said that there are.
    pub holders: BTreeSet<u16>,
}

impl Barrier {
    /// The rank wants something other than the slice that trainers have.
    pub fn ask(&mut self, rank: LocalRank, ask: Ask, link: LinkId, made_at: Time) {
        let same = self.asks.get(&rank.index).filter(|word| word.rank == rank && word.ask == ask);
        let word = Word {
            made_at: same.map_or(made_at, |word| word.made_at),
            rank,
            ask,
            has_waited: false,
            is_overtaken: false,
        };
        self.waiting.insert(link, word.clone());
        if self.is_latest(rank, link) {
            self.set_last(rank, link, Some(word));
        }
        self.count();
    }

    /// The rank wants the slice that trainers have. Call it for as long as the request is unanswered.
    pub fn take_back(&mut self, rank: LocalRank, link: LinkId) {
        let is_another_process = if rank.of == self.local_ranks {
            self.all_have_asked() && self.waiting.values().any(|word| word.rank == rank && !word.is_overtaken)
        } else {
            // It is one of new trainers, if the old ones have given the slice up and gone.
            !(self.asks.is_empty() || (self.all_have_asked() && self.waiting.is_empty()))
        };
        if !self.is_latest(rank, link) {
            return;
        }
        if !is_another_process {
            self.set_last(rank, link, None);
            self.count();
        } else if self.all_have_asked() {
            self.deferred_take_backs.insert(rank.index, (rank, link));
        }
    }

    /// Puts back an ask that an earlier slice had met, if it is still the rank's last word.
    pub fn renew(&mut self, rank: LocalRank, ask: Ask, link: LinkId, now: Time) {
        let is_last = rank.of == self.last_ranks && self.last.get(&rank.index).is_some_and(|it| it.0 == link);
        if is_last && !self.has_waiter(link) {
            self.ask(rank, ask, link, now);
        }
    }

    pub fn has_waiter(&self, link: LinkId) -> bool {
        self.waiting.contains_key(&link)
    }

    pub fn hung_up(&mut self, link: LinkId) {
        if self.waiting.remove(&link).is_none() {
            return;
        }
        self.count();
        for (rank, link) in mem::take(&mut self.deferred_take_backs).into_values() {
            if rank.of == self.last_ranks || self.last.values().all(|&(last, _)| last < link) {
                self.take_back(rank, link);
            }
        }
    }

    pub fn withdraw(&mut self, is_settled: impl Fn(&Ask) -> bool) {
        for (_, word) in self.last.values_mut() {
            word.take_if(|word| is_settled(&word.ask));
        }
        // Whoever has waited for the slice is the one who trains on it, so nobody else's word may take it away.
        for (link, word) in Vec::from_iter(self.waiting.extract_if(.., |_, word| is_settled(&word.ask))) {
            self.set_last(word.rank, link, None);
            self.deferred_take_backs.clear();
            let is_rival = |rank: LocalRank| rank == word.rank || rank.of != word.rank.of;
            for (_, earlier) in self.waiting.range_mut(..link).filter(|(_, it)| is_rival(it.rank)) {
                earlier.is_overtaken |= word.has_waited;
            }
        }
        for word in self.waiting.values_mut() {
            word.has_waited = true;
        }
        self.count();
    }

    /// What a rank asked on a connection that it has since given up may be read after its next word.
    fn is_latest(&self, rank: LocalRank, link: LinkId) -> bool {
        self.last.get(&rank.index).is_none_or(|&(last, _)| link >= last)
    }

    fn set_last(&mut self, rank: LocalRank, link: LinkId, word: Option<Word>) {
        if mem::replace(&mut self.last_ranks, rank.of) != rank.of {
            self.last.clear();
        }
        self.last.insert(rank.index, (link, word));
    }

    fn count(&mut self) {
        let waiting = self.waiting.values().filter(|word| !word.is_overtaken);
        self.local_ranks = waiting.clone().next_back().map_or(self.last_ranks, |word| word.rank.of);
        let words = self.last.values().filter_map(|(_, word)| word.as_ref()).chain(waiting);
        let words = words.filter(|word| word.rank.of == self.local_ranks);
        self.asks = words.map(|word| (word.rank.index, word.clone())).collect();
    }

    /// Whether every rank wants something other than the released slice, which may then be given up.
    pub fn all_have_asked(&self) -> bool {
        !self.asks.is_empty() && self.asks.len() == usize::from(self.local_ranks)
    }

    /// Whether those who give the slice up never had it. They are new trainers, or else some other program.
    pub fn only_strangers_have_asked(&self) -> bool {
        self.all_have_asked() && !self.holders.is_empty() && !self.holders.contains(&self.local_ranks)
    }

    /// The slice is still being read, so the asks of strangers end when they hang up.
    pub fn drop_strangers(&mut self) {
        if self.only_strangers_have_asked() && self.waiting.is_empty() {
            self.last.values_mut().for_each(|(_, word)| *word = None);
            self.count();
        }
    }

    /// What all ranks have asked for, under a membership that they can accept.
    pub fn asking(&self, state: &EpochState, worker: &str) -> Option<Portion> {
        let (job, first) = (&state.job, self.first_ask().filter(|_| self.all_have_asked())?);
        // An ask for a release that was made without this worker is for that very release, unless it names other
        // members. To pass it on would have the epoch redone, and its samples trained on twice.
        let missed = job.release.as_ref().filter(|release| !release.members.contains(worker));
        let counts = |ask: &Ask| {
            ask.accepts(&job.roster.members) && !missed.is_some_and(|it| ask.is_met_by(it, state))
        };
        self.asks
            .values()
            .all(|Word { ask, .. }| ask.portion == first.portion && counts(ask))
            .then(|| first.for_nodes(state))
    }

    /// The members that each waiting request names, if it names any. Trainers that have hung up do not count.
    pub fn named_members(&self) -> impl Iterator<Item = Option<&Membership>> {
        self.waiting.values().filter(|word| !word.is_overtaken).map(|word| word.ask.members.as_ref())
    }

    /// The first position that any rank will read, if all of them have asked for an early start.
    pub fn early_start(&self) -> Option<u32> {
        // `None` is the least.
        self.asks.values().map(|word| word.ask.early_start).min().filter(|_| self.all_have_asked())?
    }

    /// How long ago the last rank made its ask.
    pub fn asked_ago(&self, now: Time) -> Duration {
        let last = self.asks.values().map(|word| word.made_at).max();
        last.map_or(Duration::ZERO, |at| now.saturating_sub(at))
    }

    pub fn first_ask(&self) -> Option<&Ask> {
        self.asks.values().next().map(|word| &word.ask)
    }

    /// Whether any rank wants this epoch from another checkpoint.
    pub fn has_rival_of(&self, portion: &Portion) -> bool {
        self.asks
            .values()
            .any(|Word { ask, .. }| ask.portion.epoch == portion.epoch && ask.portion != *portion)
    }

    pub fn ranks_not_asking_for(&self, portion: &Portion) -> impl Iterator<Item = u16> {
        (0..self.local_ranks)
            .filter(move |rank| self.asks.get(rank).is_none_or(|word| word.ask.portion != *portion))
    }
}
