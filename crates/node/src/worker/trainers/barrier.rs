//! The worker's side of the barrier: which epoch each local rank has asked for.

use std::{collections::BTreeMap, time::Duration};

use reshuffle_plan::{Membership, Portion};
use reshuffle_wire::{
    control::{Launch, Release},
    local::{LocalRank, Request},
};

use crate::{LinkId, Time};

#[derive(Clone, PartialEq)]
pub struct Ask {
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

    pub fn is_met_by(&self, release: &Release, launch: Launch) -> bool {
        if self.members.is_none() && launch.overrules(release) {
            return false;
        }
        self.portion == release.portion() && self.accepts(&release.members)
    }

    fn accepts(&self, members: &Membership) -> bool {
        self.members.as_ref().is_none_or(|named| named == members)
    }
}

#[derive(Default)]
pub struct Barrier {
    local_ranks: u16,
    /// What each rank wants, where that is not the released slice. An ask stands even if its trainer hangs up.
    asks: BTreeMap<u16, Ask>,
    /// The newest link that each rank has asked on.
    asked_on: BTreeMap<u16, LinkId>,
    /// When each rank first made its present ask.
    asked_at: BTreeMap<u16, Time>,
}

impl Barrier {
    pub fn ask(&mut self, rank: LocalRank, ask: Ask, link: LinkId, made_at: Time) {
        if std::mem::replace(&mut self.local_ranks, rank.of) != rank.of {
            self.asks.clear();
        }
        // What a rank asked on a connection that it has since given up may be read after its next word.
        let newest = self.asked_on.entry(rank.index).or_insert(link);
        if link >= *newest {
            *newest = link;
            if self.asks.insert(rank.index, ask.clone()) != Some(ask) {
                self.asked_at.insert(rank.index, made_at);
            }
        }
    }

    /// Puts back an ask that an earlier release had met, if it is still the rank's last word.
    pub fn renew(&mut self, rank: LocalRank, ask: Ask, link: LinkId) {
        if rank.of == self.local_ranks && self.asked_on.get(&rank.index) == Some(&link) {
            self.asks.entry(rank.index).or_insert(ask);
        }
    }

    pub fn withdraw(&mut self, is_settled: impl Fn(&Ask) -> bool) {
        self.asks.retain(|_, ask| !is_settled(ask));
    }

    /// Whether every rank wants something other than the released slice, which may then be given up.
    pub fn all_have_asked(&self) -> bool {
        !self.asks.is_empty() && self.asks.len() == usize::from(self.local_ranks)
    }

    /// What all ranks have asked for, under a membership that they can accept.
    pub fn asking(&self, roster: &Membership) -> Option<&Portion> {
        let portion = &self.first_ask().filter(|_| self.all_have_asked())?.portion;
        self.asks.values().all(|ask| ask.portion == *portion && ask.accepts(roster)).then_some(portion)
    }

    /// The first position that any rank will read, if all of them have asked for an early start.
    pub fn early_start(&self) -> Option<u32> {
        // `None` is the least.
        self.asks.values().map(|ask| ask.early_start).min().filter(|_| self.all_have_asked())?
    }

    /// How long ago the last rank made its ask.
    pub fn asked_ago(&self, now: Time) -> Duration {
        let last = self.asks.keys().filter_map(|rank| self.asked_at.get(rank)).max();
        last.map_or(Duration::ZERO, |&at| now.saturating_sub(at))
    }

    pub fn first_ask(&self) -> Option<&Ask> {
        self.asks.values().next()
    }

    pub fn ranks_not_asking_for(&self, portion: &Portion) -> impl Iterator<Item = u16> {
        (0..self.local_ranks)
            .filter(move |rank| self.asks.get(rank).is_none_or(|ask| ask.portion != *portion))
    }
}
