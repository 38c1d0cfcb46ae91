//! Which machines get automatic senders, and the head's watch over those while they index. The launch does without any
//! that fails, stands still or finds another corpus, and that sender's machine stays a worker.

use std::{collections::BTreeSet, net::SocketAddr, time::Duration};

use reshuffle_node::Time;

use super::{
    caller::Caller,
    protocol::{Arrival, NodeKind, Roles, Settings, Stage},
};

/// How long an automatic sender may wait for the store, once the machines that the launch needs are prepared.
const WAITS_FOR_THE_STORE_FOR: Duration = Duration::from_secs(10);
/// How long it may then report no progress.
const STANDS_STILL_FOR: Duration = Duration::from_secs(60);

/// Whether the machine has been in a launch of the job that its line means.
fn resumes(machine: &Arrival) -> bool {
    machine.answers_for_last && machine.last.is_some() && !machine.wants_a_new_job
}

/// Whether the machine has read the corpus for that job. Any other would have to index all of it alone.
fn has_indexed(machine: &Arrival) -> bool {
    resumes(machine) && machine.has_manifest
}

/// The size of the largest corpus of which the machine can hold one share in so many, beside its worker.
fn capacity(machine: &Arrival, shares: usize) -> Option<f64> {
    machine.room.map(|room| room.bytes as f64 / (1.0 / shares as f64 + room.worker_part))
}

/// Those of the `able` machines that get a sender's number, in order. `first` is the needed sender's machine.
///
/// Each must have room for its share of any corpus that `first` could hold alone, also once the launch has lost all the
/// machines that it can. So no job runs short of room that would not have with one sender.
pub fn choose(
    machines: &[&Arrival],
    settings: &Settings,
    first: Option<usize>,
    mut able: Vec<usize>,
) -> Vec<usize> {
    let alone = first.and_then(|at| capacity(machines[at], 1)).unwrap_or(0.0);
    let losses = machines.len().saturating_sub(settings.machines.min);
    loop {
        let senders = (settings.senders + able.len()).min(settings.most_senders());
        let shares = senders.saturating_sub(losses).max(2);
        let smallest = (able.iter().enumerate())
            .filter(|&(_, &at)| !has_indexed(machines[at]))
            .filter_map(|(place, &at)| Some((place, capacity(machines[at], shares)?)))
            .min_by(|a, b| a.1.total_cmp(&b.1));
        match smallest {
            Some((place, capacity)) if capacity < alone => _ = able.remove(place),
            _ => break,
        }
    }
    // A job keeps the senders that it had. A newcomer between two of them takes a number and is withdrawn, so that
    // their shares stay as they were.
    if machines.iter().any(|it| resumes(it)) {
        able.truncate(able.iter().rposition(|&at| has_indexed(machines[at])).map_or(0, |last| last + 1));
    }
    able
}

#[derive(Default)]
pub struct AutomaticSenders {
    /// The incarnations of the machines that are to run none.
    withdrawn: BTreeSet<u64>,
    /// The first master's machine has begun to index.
    may_index: bool,
    /// Since when that machine and the needed senders' have been prepared.
    awaited_since: Option<Time>,
}

impl AutomaticSenders {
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
        for (caller, _) in each().filter(|(_, roles)| settings.has_an_automatic_sender(roles)) {
            let has_lasted =
                |limit| self.awaited_since.is_some_and(|since| now >= since.max(caller.stage_since) + limit);
            let must_go = match (&caller.stage, job_of(caller)) {
                (Stage::Withdrawn, _) => true,
                _ if is_resumed && !has_indexed(&caller.arrival) => true,
                (_, Some(job)) => has_listed_again && jobs.as_ref().is_some_and(|jobs| !jobs.contains(&job)),
                (Stage::WaitsForTheStore(_), _) => has_lasted(WAITS_FOR_THE_STORE_FOR),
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
