//! The head's choice of automatic senders, and its watch over them while the machines index.
//!
//! The number of shares stays. Each goes to its last holder, or else to any machine that can read the store and has room.
//! A sender that fails, stands still or is far too slow is dismissed, and its machine stays a worker.

use std::{collections::BTreeSet, time::Duration};

use reshuffle_corpus::StorePace;
use reshuffle_node::Time;

use super::{
    STORE_ANSWERS_WITHIN,
    caller::Caller,
    fit::Fit,
    protocol::{Arrival, NodeKind, Roles, Settings, Share, Stage},
    shares::{Claim, Shares, last_holders},
};
use crate::survey::{Room, Survey};

/// How long an automatic sender may wait for the store, once the machines that the launch needs are prepared.
const WAITS_FOR_THE_STORE_FOR: Duration = Duration::from_secs(10);
/// How long it may then report no progress.
const STANDS_STILL_FOR: Duration = Duration::from_secs(60);
/// How long it must have read from the store before its pace is judged.
const PACE_SHOWS_AFTER: Duration = Duration::from_secs(10);
/// A sender is never dropped for being fewer times slower than the first. Equal machines differ too.
const LEAST_SLOWNESS: usize = 4;
/// One that is so many times slower is dropped however small its share, since all others would wait for it.
const MOST_SLOWNESS: usize = 16;

/// Whether a sender needs longer for one share in so many than the `first` would for all of them, within those limits.
fn is_too_slow(pace: StorePace, first: StorePace, shares: usize) -> bool {
    let slowness = shares.clamp(LEAST_SLOWNESS, MOST_SLOWNESS) as f64;
    pace.is_reading
        && pace.busy >= PACE_SHOWS_AFTER
        && slowness * pace.bytes as f64 * first.busy.as_secs_f64()
            < first.bytes as f64 * pace.busy.as_secs_f64()
}

/// What the machines are to do about automatic senders.
pub enum Deal {
    /// Nothing may be read yet, since the shares' sizes are unknown.
    AwaitsSurvey,
    /// Nor while the machines that have failed to read the store try once more.
    AwaitsProbes,
    /// With the places of the machines that get no share for want of room.
    Done(Shares, Vec<usize>),
}

#[derive(Default)]
pub struct AutomaticSenders {
    /// When the first sender's machine answered the call for a survey.
    surveyed_at: Option<Time>,
    survey: Option<Box<Survey>>,
    /// The incarnations of the machines that are to run none.
    dismissed: BTreeSet<u64>,
    /// The incarnation of each share's latest holder. Empty until the shares are counted.
    holders: Vec<Option<u64>>,
    /// The incarnations of the machines among which a new job's holders were chosen.
    were_weighed: BTreeSet<u64>,
    /// Since when the first master's machine and the first sender's have been prepared.
    awaited_since: Option<Time>,
}

/// The machines of a launch, by their places.
pub struct Company<'a> {
    pub settings: &'a Settings,
    pub callers: &'a [&'a Caller],
    /// Their arrivals, without the folders that do not count.
    pub arrivals: &'a [&'a Arrival],
}

impl Company<'_> {
    fn rooms_at(&self, places: &[usize]) -> Vec<&Room> {
        places.iter().map(|&at| &self.arrivals[at].room).collect()
    }

    fn has_read_the_store(&self, at: usize) -> bool {
        self.arrivals[at].reads_the_store || self.callers[at].has_read_the_store
    }
}

impl AutomaticSenders {
    pub fn note(&mut self, now: Time, stage: &Stage) {
        if let (Stage::Surveyed(survey), None) = (stage, self.surveyed_at) {
            (self.surveyed_at, self.survey) = (Some(now), survey.clone());
        }
    }

    pub fn is_dismissed(&self, machine: &Arrival) -> bool {
        self.dismissed.contains(&machine.incarnation)
    }

    /// Adds the automatic senders to the `roles`.
    pub fn decide(&mut self, now: Time, company: &Company, roles: &mut Vec<Roles>, round: u64) -> Deal {
        loop {
            let mut with_senders = roles.clone();
            let deal = self.deal(now, company, &mut with_senders);
            if !matches!(&deal, Deal::Done(shares, _) if self.review(now, company, &with_senders, shares, round))
            {
                *roles = with_senders;
                return deal;
            }
        }
    }

    fn deal(&mut self, now: Time, company: &Company, roles: &mut [Roles]) -> Deal {
        let Company { settings, callers, arrivals } = *company;
        let first = roles.iter().position(Roles::has_first_sender);
        // Senders that cannot answer each other would each read all of the corpus.
        let Some(first) =
            first.filter(|&at| settings.automatic_senders > 0 && arrivals[at].share_port.is_some())
        else {
            return Deal::Done(Shares::of_named_senders(arrivals, roles), Vec::new());
        };
        // A listing only hints at the size of staged copies.
        if let Stage::Prepared { survey: Some(exact), .. } = &callers[first].stage
            && self.survey.as_ref() != Some(exact)
        {
            self.survey = Some(exact.clone());
        }
        let mut candidates = Vec::from_iter((0..arrivals.len()).filter(|&at| {
            let it = arrivals[at];
            at != first
                && it.may_run.contains(&NodeKind::Sender)
                && it.share_port.is_some()
                && !self.is_dismissed(it)
        }));
        // The job depends on a master's machine anyway.
        candidates.sort_by_key(|&at| !roles[at].has(NodeKind::Master));
        // One share binds no other machine, so it gives way to those of a last holder that comes after the deal.
        if self.holders.len() == 1 && arrivals.iter().any(|it| Claim::of(it).is_some()) {
            self.holders.clear();
        }
        if self.holders.is_empty()
            && let Err(wait) = self.count_the_shares(now, company, first, candidates.clone())
        {
            return wait;
        }
        let (mut held, own) = self.keep_holders(company, first, &candidates);
        let others = (0..held.len()).filter(|&share| share != own && held[share].is_some());
        Vec::from_iter(others.skip(settings.automatic_senders)).into_iter().for_each(|it| held[it] = None);

        candidates.retain(|&at| company.has_read_the_store(at) && !held.contains(&Some(at)));
        let may_have_more = |held: &[Option<usize>]| held.iter().flatten().count() < settings.most_senders();
        if let Some(fit) = self.fit(company, first) {
            for number in 0..held.len() {
                if held[number].is_none() && may_have_more(&held) {
                    let share = Share { number, of: held.len() };
                    held[number] = fit
                        .heir_to(share, own, &company.rooms_at(&candidates))
                        .map(|it| candidates.remove(it));
                }
            }
        }
        for (holder, at) in self.holders.iter_mut().zip(&held) {
            // One that is silent keeps its share until another takes that.
            *holder = at.map(|at| arrivals[at].incarnation).or(*holder);
        }
        // A sender keeps its number when another goes, unless there are more shares than numbers.
        let others = held.iter().enumerate().filter(|&(share, _)| share != own).map(|(_, at)| at);
        let others = others.filter(|it| it.is_some() || held.len() <= settings.most_senders());
        for (number, &at) in (1..).zip(others) {
            at.into_iter().for_each(|at| roles[at].0.push((NodeKind::Sender, number)));
        }
        let was_weighed =
            |at: usize| held.contains(&None) || self.were_weighed.contains(&arrivals[at].incarnation);
        candidates.retain(|&at| self.survey.is_some() && may_have_more(&held) && was_weighed(at));
        Deal::Done(Shares::new(arrivals, held), candidates)
    }

    fn fit<'a>(&'a self, company: &'a Company, first: usize) -> Option<Fit<'a>> {
        let survey = self.survey.as_ref()?;
        Some(Fit { survey, machines: company.arrivals.len(), first: &company.arrivals[first].room })
    }

    /// The place of each share's holder so far, and the first sender's share. A last holder has the copies, so it comes
    /// before a machine that has stood in for it.
    fn keep_holders(
        &self,
        company: &Company,
        first: usize,
        candidates: &[usize],
    ) -> (Vec<Option<usize>>, usize) {
        let (arrivals, of) = (company.arrivals, self.holders.len());
        let mut places = [&[first], candidates].concat();
        let place_of =
            |it: &Option<u64>| places.iter().copied().find(|&at| Some(arrivals[at].incarnation) == *it);
        let so_far = Vec::from_iter(self.holders.iter().map(place_of));
        places.sort_by_key(|&at| !so_far.contains(&Some(at)));
        let mut held = last_holders(arrivals, &places, of);
        let share_of_the_first = |held: &[Option<usize>]| held.iter().position(|&it| it == Some(first));
        if let Some(fit) = self.fit(company, first) {
            let own = share_of_the_first(&held).unwrap_or(0);
            for (number, holder) in held.iter_mut().enumerate() {
                holder.take_if(|&mut at| {
                    at != first && !fit.may_keep(Share { number, of }, own, &arrivals[at].room)
                });
            }
        }
        // The launch needs that sender, so it takes another's share if none is free.
        let cost =
            |&share: &usize| (held[share].is_some(), so_far[share] != Some(first), so_far[share].is_some());
        let own = share_of_the_first(&held).or((0..of).min_by_key(cost)).expect("there is a share");
        held[own] = Some(first);
        for (share, holder) in so_far.into_iter().enumerate() {
            if held[share].is_none() && !held.contains(&holder) {
                held[share] = holder;
            }
        }
        (held, own)
    }

    /// A job that has shares keeps their number. Any other gets as many as fit, with their holders.
    fn count_the_shares(
        &mut self,
        now: Time,
        company: &Company,
        first: usize,
        mut candidates: Vec<usize>,
    ) -> Result<(), Deal> {
        let Company { settings, arrivals, .. } = *company;
        let is_new_job = arrivals[first].wants_a_new_job;
        let latest = arrivals.iter().filter_map(|it| Claim::of(it)).max();
        let may_grow = is_new_job && arrivals.iter().all(|it| it.share.is_none());
        let count = latest.map(|it| it.share.of);
        let count = count.filter(|&it| !may_grow || it > candidates.len().min(settings.automatic_senders));
        let held = count.map(|it| last_holders(arrivals, &[&candidates, &[first][..]].concat(), it));
        // A job that had one sender has all its copies on that machine.
        let has_indexed = |it: &Arrival| it.resumed().is_some() && it.has_manifest && !is_new_job;
        if held.is_none() && arrivals.iter().any(|it| has_indexed(it)) {
            candidates.retain(|&at| has_indexed(arrivals[at]));
        }
        // That a machine could not read the store says nothing of it, if the first sender could not either.
        let is_in_doubt = !arrivals[first].reads_the_store
            && held.as_ref().is_none_or(|it| it.contains(&None))
            && candidates.iter().any(|&at| {
                !company.has_read_the_store(at) && held.as_ref().is_none_or(|it| !it.contains(&Some(at)))
            });
        let able = Vec::from_iter(candidates.iter().copied().filter(|&at| company.has_read_the_store(at)));
        match self.surveyed_at {
            None if is_in_doubt || !able.is_empty() || held.is_some() && !candidates.is_empty() => {
                return Err(Deal::AwaitsSurvey);
            }
            Some(at) if is_in_doubt && now < at + STORE_ANSWERS_WITHIN => return Err(Deal::AwaitsProbes),
            _ => {}
        }
        self.were_weighed =
            able.iter().filter(|_| count.is_none()).map(|&at| arrivals[at].incarnation).collect();
        let choose = || {
            let fit = self.fit(company, first);
            let chosen = fit.map(|it| it.choose(&company.rooms_at(&able), settings.most_senders()));
            let places = [first].into_iter().chain(chosen.into_iter().flatten().map(|it| able[it]));
            places.map(|at| Some(arrivals[at].incarnation)).collect()
        };
        self.holders = count.map_or_else(choose, |count| vec![None; count]);
        Ok(())
    }

    /// Notes which senders the launch must do without. Returns whether there are more, whose shares must be dealt again.
    fn review(&mut self, now: Time, company: &Company, roles: &[Roles], shares: &Shares, round: u64) -> bool {
        let Company { settings, callers, arrivals } = *company;
        let Some(first) = roles.iter().position(Roles::has_first_sender) else { return false };
        let automatic =
            Vec::from_iter((0..roles.len()).filter(|&at| settings.has_an_automatic_sender(&roles[at])));
        let is_prepared =
            |at: usize| matches!(callers[at].stage, Stage::Prepared { round: it, .. } if it == round);
        let others =
            Vec::from_iter(automatic.iter().filter_map(|&at| Some((shares.of(at)?, &arrivals[at].room))));
        let is_better_alone = is_prepared(first)
            && self.fit(company, first).is_some_and(|it| it.is_better_alone(&others, &shares.vacant()));
        let are_prepared =
            is_prepared(first) && roles.iter().position(Roles::has_first_master).is_some_and(is_prepared);
        self.awaited_since = are_prepared.then(|| self.awaited_since.unwrap_or(now));
        let dismissed_before = self.dismissed.len();
        for at in automatic {
            let caller = callers[at];
            let has_lasted =
                |limit| self.awaited_since.is_some_and(|since| now >= since.max(caller.stage_since) + limit);
            let must_go = match caller.stage {
                Stage::Withdrawn => true,
                _ if is_better_alone => true,
                _ if is_prepared(at) || caller.holds(callers[first].edition, shares.of(at)) => false,
                Stage::WaitsForTheStore(_) => has_lasted(WAITS_FOR_THE_STORE_FOR),
                // The launch would wait for a master's machine anyway.
                _ if !roles[at].has(NodeKind::Master)
                    && is_too_slow(caller.pace, callers[first].pace, self.holders.len()) =>
                {
                    true
                }
                _ => has_lasted(STANDS_STILL_FOR),
            };
            self.dismissed.extend(must_go.then_some(caller.arrival.incarnation));
        }
        self.dismissed.len() > dismissed_before
    }
}
