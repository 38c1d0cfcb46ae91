//! What an operator does for the job. It acts only where the documents say that somebody must, so a job that needs it
//! for any other reason is found to be stuck.

use std::time::Duration;

use reshuffle_marks::mark;
use reshuffle_node::{Follower, Vitals};
use reshuffle_store::Snapshot;
use reshuffle_wire::{
    control::{RunId, Term, ToMaster},
    record::{JobRecord, RecordLabel},
    status::{Presence, Status},
};
use reshuffle_worker::WorkerRecord;

use crate::{
    judge::Verdict,
    network::Host,
    processes::RESTART_AFTER,
    world::{Event, World},
};

const LOOKS_EVERY: Duration = Duration::from_secs(2);

impl World {
    pub fn act_as_operator(&mut self) -> Verdict {
        self.after(LOOKS_EVERY, Event::OperatorLooks);
        self.give_init();
        self.check_who_should_leave()?;
        if self.injection.is_over && self.now >= self.injection.repaired_at {
            self.vouch_for_a_record();
            self.empty_a_lost_founding();
        }
        (0..self.folders.len()).try_for_each(|worker| self.look_after(worker))
    }

    pub fn request(&mut self, master: Host, request: ToMaster) {
        self.requests.borrow_mut().push((master, request));
        self.wake(Host::Operator, self.now);
    }

    fn vitals(&self, host: Host) -> Option<Vitals> {
        self.processes.get(&host)?.machine.as_ref()?.vitals(self.now)
    }

    pub fn statuses(&self) -> impl Iterator<Item = (Host, Box<Status>)> {
        (0..self.scenario.masters).map(Host::Master).filter_map(|master| match self.vitals(master)? {
            Vitals::Leader(status) => Some((master, status)),
            _ => None,
        })
    }

    /// Has a master go on with the members that it hears, whatever has become of the others.
    pub fn force(&mut self, master: Host) {
        let Some(Vitals::Leader(status)) = self.vitals(master) else { return };
        let is_heard = |name: &&String| {
            status.workers.iter().any(|it| it.name == **name && it.presence == Presence::Live)
        };
        let remove = status.members.names().iter().filter(|name| !is_heard(name)).cloned().collect();
        self.request(master, ToMaster::ChangeMembers { add: Vec::new(), remove, force: true });
    }

    /// Gives `init` to one master, until a ledger has saved that. It does so again only once the faults are over, if
    /// nothing is left of the job.
    fn give_init(&mut self) {
        let mut saved = self.ledger_stores.iter().filter_map(|store| store.saved.as_ref());
        let is_known = saved
            .any(|it| it.logbook.has_init || it.holder.record().is_some_and(|it| it.payload.name.is_some()));
        self.has_given_init |= is_known;
        let is_needed = self.scenario.job.is_some() && self.scenario.launches.members.is_empty();
        if !is_needed || is_known || self.has_given_init && !self.injection.is_over {
            return;
        }
        let mut held = self.folders.iter().filter_map(|folder| WorkerRecord::read(&folder.disk).ok()?);
        // A record from before an upgrade outranks the named ones if it was forced. That takes the first limit.
        let asks_for_a_name = || {
            let mut advice = self.statuses().filter_map(|(_, status)| status.next?.blocked);
            self.injection.was_upgraded
                && self.judge.forgetting.has_reached_the_first_limit()
                && advice.any(|line| line.contains("has no name yet"))
        };
        if held.any(|it| it.holder.record().is_some_and(|record| record.payload.name.is_some()))
            && !asks_for_a_name()
        {
            return;
        }
        let chosen = Host::Master(self.scenario.spec.seed as usize % self.scenario.masters);
        self.request(self.leader.filter(|_| self.scenario.shares_a_ledger).unwrap_or(chosen), ToMaster::Init);
    }

    /// A master may have to ask whether to go on if workers have lost their folders while a ledger is blank, or bring
    /// records from before there were seals on them.
    fn vouch_for_a_record(&mut self) {
        let rightly_asks = |status: &Status| {
            let advice = status.next.as_ref().and_then(|next| next.blocked.as_ref());
            let mut runs = self.ledger_stores.iter().map(|store| store.record().map(|record| record.run));
            match advice.filter(|line| line.contains("keep --force") && !line.contains("the master at")) {
                Some(line) if line.contains("no seal") => self.injection.was_upgraded,
                Some(line)
                    if line.contains("may be left from another run") && self.looks_left_over(status.run) =>
                {
                    mark!("an operator vouches for an unnamed run that few folders have");
                    true
                }
                Some(_) => {
                    runs.any(|run| run != status.run)
                        && (self.judge.forgetting.has_lost_a_folder()
                            || self.has_emptied_most_members(status))
                }
                None => false,
            }
        };
        let asking = self.statuses().find(|(_, status)| rightly_asks(status));
        if let Some((master, _)) = asking {
            self.request(
                master,
                ToMaster::ChangeMembers { add: Vec::new(), remove: Vec::new(), force: true },
            );
        }
    }

    /// Empties the folder of a master that asks for that, if its ledger holds no more than a founding that was cut short.
    fn empty_a_lost_founding(&mut self) {
        let asks = |status: &Status| {
            let advice = status.next.as_ref().and_then(|next| next.blocked.as_ref());
            advice.is_some_and(|line| line.contains("never fully founded"))
        };
        let Some((master, _)) = self.statuses().find(|(_, status)| asks(status)) else { return };
        if self.ledger_store(master).record().is_none_or(|it| RecordLabel::of(it).is_unfinished_founding()) {
            mark!("an operator empties a master whose founding lost a race");
            self.note(format_args!("{master} is given an empty folder"));
            // The product has advised this, so it is no fault, and excuses nothing.
            self.stop(master, RESTART_AFTER, true);
            let store = self.ledger_store(master);
            store.elect(false);
            store.saved = None;
        }
    }

    fn record_in_folder(&self, worker: usize) -> Option<JobRecord> {
        WorkerRecord::read(&self.folders[worker].disk).ok()??.holder.record().cloned()
    }

    /// Whether faults have left most members with no record, going by their disks and not by what they have said.
    fn has_emptied_most_members(&self, status: &Status) -> bool {
        let emptied = (0..self.folders.len()).filter(|&worker| {
            status.members.contains(&Host::Worker(worker).to_string())
                && self.judge.forgetting.was_tampered_with(worker)
                && self.record_in_folder(worker).is_none()
        });
        2 * emptied.count() > status.members.names().len()
    }

    /// Whether the run has no name, and is in no ledger and in under half as many folders as the job began with.
    fn looks_left_over(&self, run: Option<RunId>) -> bool {
        let held = (0..self.folders.len()).filter_map(|worker| self.record_in_folder(worker));
        let held = Vec::from_iter(held.filter(|record| Some(record.run) == run));
        self.ledger_stores.iter().all(|store| store.record().map(|record| record.run) != run)
            && held.iter().all(|record| record.payload.name.is_none())
            && 2 * held.len() < self.scenario.members
    }

    /// Whether `status` says to empty this worker's folder, which was put back from before an upgrade and so has no seal.
    fn is_back_without_a_seal(&self, worker: usize) -> bool {
        let mut advice = self.statuses().filter_map(|(_, status)| status.next?.blocked);
        self.judge.forgetting.has_reached_the_first_limit()
            && self.record_in_folder(worker).is_some_and(|record| record.number.term == Term(0))
            && advice.any(|line| line.contains("no master with these credentials has made"))
    }

    /// Whether `status` says to empty this worker's folder, after a backup has brought back a run that had been lost whole.
    fn is_at_odds_with_a_backup(&self, worker: Host) -> bool {
        let words =
            [&format!("the folder of worker {worker} belongs to another "), "another run of this one"];
        let mut advice = self.statuses().filter_map(|(_, status)| status.next?.blocked);
        self.judge.forgetting.has_reached_the_first_limit()
            && advice.any(|line| words.iter().any(|it| line.contains(it)))
    }

    /// Restarts a worker with more disk, if it says that it needs that and really does.
    /// If the job has had to begin anew, one that remembers the run before is wiped.
    fn look_after(&mut self, worker: usize) -> Verdict {
        let host = Host::Worker(worker);
        let Some(Vitals::Follower(Follower { problem, worker: report, .. })) = self.vitals(host) else {
            return Ok(());
        };
        // The released slice is a reason only until trainers have asked for the next.
        if let Some(report) = report.filter(|report| report.is_blocked)
            && (self.judge.slice_exceeds_disk(worker)
                || report.asking.is_none() && self.judge.released_slice_exceeds_disk(worker))
        {
            self.note(format_args!("{host} is given more disk"));
            self.scenario.workers[worker].disk_bytes = None;
            self.stop(host, RESTART_AFTER, true);
        }
        let says = |words| problem.as_ref().is_some_and(|line| line.contains(words));
        let is_left_over = || {
            says("another run") && self.judge.history.is_lost()
                || says("an empty --dir")
                    && (self.is_at_odds_with_a_backup(host) || self.is_back_without_a_seal(worker))
        };
        if self.injection.is_over && is_left_over() {
            mark!("an operator empties a worker's folder that is of another run", says("another run"));
            self.note(format_args!("{host} is given an empty folder"));
            self.swap_disk(worker, &Snapshot::default(), RESTART_AFTER)?;
        }
        Ok(())
    }
}
