//! The head's choice of automatic senders, and its watch over them while the machines index. The launch does without any
//! that fails, stands still, is far too slow or finds another corpus, and that sender's machine stays a worker.

use std::{collections::BTreeSet, net::SocketAddr, time::Duration};

use reshuffle_corpus::StorePace;
use reshuffle_node::Time;

use super::{
    assignment,
    caller::Caller,
    fit::Fit,
    protocol::{Arrival, NodeKind, Roles, Settings, Stage},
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

/// Whether the machine has been in a launch of the job that its line means.
fn resumes(machine: &Arrival) -> bool {
    machine.answers_for_last && machine.last.is_some() && !machine.wants_a_new_job
}

/// Whether the machine has read the corpus for that job. Any other would have to index all of it alone.
fn has_indexed(machine: &Arrival) -> bool {
    resumes(machine) && machine.has_manifest
}

/// Leaves a job that resumes the senders that it had, among the `able` machines. A newcomer between two of those takes a
/// number and is then withdrawn, so that their shares stay as they were. But none takes a number that a former sender
/// needs, since there are only the `most`.
pub fn add_none_on_a_resume(machines: &[&Arrival], able: &mut Vec<usize>, most: usize) {
    if machines.iter().any(|it| resumes(it)) {
        able.truncate(able.iter().rposition(|&at| has_indexed(machines[at])).map_or(0, |last| last + 1));
        let had_a_share = |at: usize| machines[at].last.as_ref().is_some_and(|it| it.share.is_some());
        let mut kept = able.clone();
        kept.sort_by_key(|&at| (!has_indexed(machines[at]), !had_a_share(at)));
        kept.truncate(most);
        able.retain(|at| kept.contains(at));
    }
}

#[derive(Default)]
pub struct AutomaticSenders {
    /// The first sender's machine has answered the call for a survey.
    is_surveyed: bool,
    /// The survey's first answer, which stands, so that no share moves.
    survey: Option<Box<Survey>>,
    /// The incarnations of the machines that are to run none.
    withdrawn: BTreeSet<u64>,
    /// The incarnations of all senders' machines by their numbers, as indexing began.
    numbered: Vec<u64>,
    /// The first master's machine has begun to index.
    may_index: bool,
    /// Since when that machine and the needed senders' have been prepared.
    awaited_since: Option<Time>,
}

/// The first sender's machine, and those of the automatic senders in the order of their numbers.
fn places_of_senders(roles: &[Roles]) -> Option<(usize, Vec<usize>)> {
    let mut places = Vec::from_iter((0..roles.len()).filter(|&at| roles[at].has(NodeKind::Sender)));
    places.sort_by_key(|&at| roles[at].number_of(NodeKind::Sender));
    places.split_first().map(|(first, others)| (*first, others.to_vec()))
}

fn rooms_at<'a>(places: &[usize], machines: &[&'a Caller]) -> Vec<&'a Room> {
    places.iter().map(|&at| &machines[at].arrival.room).collect()
}

impl AutomaticSenders {
    pub fn note(&mut self, stage: &Stage) {
        if let (Stage::Surveyed(survey), false) = (stage, self.is_surveyed) {
            (self.is_surveyed, self.survey) = (true, survey.clone());
        }
    }

    /// Whether nothing may be read yet, since the shares' sizes are unknown.
    pub fn awaits_a_survey(&self, settings: &Settings, roles: &[Roles]) -> bool {
        !self.is_surveyed && roles.iter().any(|it| settings.has_an_automatic_sender(it))
    }

    /// Leaves in the `roles` only the automatic senders that fit. Returns the places of the machines that lack room.
    pub fn choose(&self, settings: &Settings, machines: &[&Caller], roles: &mut [Roles]) -> Vec<usize> {
        let Some((first, mut others)) = places_of_senders(roles).filter(|_| settings.automatic_senders > 0)
        else {
            return Vec::new();
        };
        others.iter().for_each(|&at| roles[at] = settings.needed_of(&roles[at]));
        let Some(survey) = &self.survey else { return Vec::new() };
        let fit = Fit { survey, machines: machines.len(), first: &machines[first].arrival.room };
        let chosen = fit.choose(&rooms_at(&others, machines), settings.most_senders());
        for (number, &at) in (1..).zip(&chosen) {
            roles[others[at]].0.push((NodeKind::Sender, number));
        }
        others.retain(|&at| !roles[at].has(NodeKind::Sender) && chosen.len() < settings.automatic_senders);
        others
    }

    /// A listing only hints at the size of staged copies. If the true ones do not fit, the first sender goes on alone.
    fn review_the_room(&mut self, machines: &[&Caller], roles: &[Roles]) {
        let Some((first, others)) = places_of_senders(roles) else { return };
        let Stage::Prepared { survey: Some(survey), .. } = &machines[first].stage else { return };
        let fit = Fit { survey, machines: machines.len(), first: &machines[first].arrival.room };
        if fit.is_better_alone(&rooms_at(&others, machines)) {
            self.withdrawn.extend(others.iter().map(|&at| machines[at].arrival.incarnation));
        }
    }

    /// Gives automatic senders the numbers that they had when indexing began, since files are dealt by those. A machine that
    /// has come since gets none. Returns the senders' addresses, with port 0 for each that has gone.
    pub fn keep_numbers(
        &mut self,
        settings: &Settings,
        machines: &[&Arrival],
        roles: &mut [Roles],
    ) -> Vec<SocketAddr> {
        let holder_of = |roles: &[Roles], number| {
            roles.iter().position(|it| it.number_of(NodeKind::Sender) == Some(number))
        };
        if !self.may_index {
            self.numbered =
                (0..).map_while(|number| Some(machines[holder_of(roles, number)?].incarnation)).collect();
        }
        for (machine, roles) in
            machines.iter().zip(&mut *roles).filter(|it| settings.has_an_automatic_sender(it.1))
        {
            let number = self.numbered.iter().position(|&it| it == machine.incarnation);
            *roles = settings.needed_of(roles);
            roles
                .0
                .extend(number.filter(|&it| it >= settings.senders).map(|number| (NodeKind::Sender, number)));
        }
        let mut senders = assignment::senders(machines, roles);
        if let Some(first) = senders.first().copied() {
            for gone in (settings.senders..self.numbered.len()).filter(|&it| holder_of(roles, it).is_none()) {
                senders.insert(gone.min(senders.len()), SocketAddr::new(first.ip(), 0));
            }
        }
        senders
    }

    /// Notes which senders the launch must do without. `roles` has one entry for each of the `machines`.
    pub fn review(
        &mut self,
        now: Time,
        settings: &Settings,
        machines: &[&Caller],
        roles: &[Roles],
        round: u64,
        has_listed_again: bool,
    ) {
        self.review_the_room(machines, roles);
        let each = || machines.iter().zip(roles);
        let job_of = |caller: &Caller| match caller.stage {
            Stage::Prepared { job, round: theirs, .. } if theirs == round => Some(job),
            _ => None,
        };
        self.may_index |= each().any(|(it, roles)| {
            roles.has_first_master()
                && matches!(
                    it.stage,
                    Stage::Indexing(_) | Stage::WaitsForTheStore(_) | Stage::Prepared { .. }
                )
        });
        let needed =
            each().filter(|(_, it)| it.has_first_master() || settings.needed_of(it).has(NodeKind::Sender));
        let jobs: Option<Vec<_>> = needed.map(|(caller, _)| job_of(caller)).collect();
        self.awaited_since = jobs.as_ref().map(|_| self.awaited_since.unwrap_or(now));
        let is_resumed = machines.iter().any(|it| resumes(&it.arrival));
        let first = each().find(|(_, it)| it.number_of(NodeKind::Sender) == Some(0)).map(|(it, _)| it.pace);
        for (caller, roles) in each().filter(|(_, roles)| settings.has_an_automatic_sender(roles)) {
            let has_lasted =
                |limit| self.awaited_since.is_some_and(|since| now >= since.max(caller.stage_since) + limit);
            let must_go = match (&caller.stage, job_of(caller)) {
                (Stage::Withdrawn, _) => true,
                _ if is_resumed && !has_indexed(&caller.arrival) => true,
                (_, Some(job)) => has_listed_again && jobs.as_ref().is_some_and(|jobs| !jobs.contains(&job)),
                (Stage::WaitsForTheStore(_), _) => has_lasted(WAITS_FOR_THE_STORE_FOR),
                // The launch would wait for a master's machine anyway.
                _ if !roles.has(NodeKind::Master)
                    && first.is_some_and(|first| is_too_slow(caller.pace, first, self.numbered.len())) =>
                {
                    true
                }
                _ => has_lasted(STANDS_STILL_FOR),
            };
            self.withdrawn.extend(must_go.then_some(caller.arrival.incarnation));
        }
    }

    /// Takes those senders out of the `roles`. They keep their numbers among the `senders`, or nearly every file would
    /// get another holder, and be read again.
    pub fn withdraw(
        &self,
        settings: &Settings,
        machines: &[&Caller],
        roles: &mut [Roles],
        senders: &mut [SocketAddr],
    ) {
        for (caller, roles) in machines.iter().zip(roles) {
            if self.withdrawn.contains(&caller.arrival.incarnation) && settings.has_an_automatic_sender(roles)
            {
                let address = roles.number_of(NodeKind::Sender).and_then(|number| senders.get_mut(number));
                address.into_iter().for_each(|it| it.set_port(0));
                *roles = settings.needed_of(roles);
            }
        }
    }

    /// The roles for which a machine is to prepare now. Machines that share a cache index one at a time, so an automatic
    /// sender that came first and then stood still would hold up the master's machine for ever.
    pub fn to_prepare_for(&self, settings: &Settings, roles: &Roles) -> Roles {
        if self.may_index || roles.has(NodeKind::Master) { roles.clone() } else { settings.needed_of(roles) }
    }
}
