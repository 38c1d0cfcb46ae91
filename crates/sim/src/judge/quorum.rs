//! A master claims a term only while it hears a quorum, and releases only on its votes. It confirms a change only once a
//! quorum has saved it. Every member that it removes of its own accord was
//! silent for long enough while it heard a majority, and leaves a majority whose disks hold the corpus.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use reshuffle_node::Time;
use reshuffle_plan::Membership;
use reshuffle_wire::control::{JobState, Order, Release, RoleInfo, Roster, RunId, Term, ToMaster};

use super::{Verdict, ensure};
use crate::{
    network::{End, Host},
    scenario::Scenario,
};

/// A worker is heard for this long after each message. A master that stands still for longer was paused.
const HEARD_FOR: Duration = Duration::from_secs(1);
/// The master and the judge look at the clock at different moments.
const TOLERANCE: Duration = Duration::from_millis(250);

/// What one master process has heard.
pub struct QuorumWatch {
    evict_after: Duration,
    /// As last saved.
    term: Option<Term>,
    run: RunId,
    members: Option<Membership>,
    /// Of the job, or of this master's launch.
    first_members: Membership,
    /// The members of the last release since, or else those.
    voters: Membership,
    workers: BTreeMap<String, Heard>,
    /// The open connections on which a worker has said hello.
    greeted: BTreeSet<End>,
    /// Removals that are not this master's own idea. Each holds until the master answers on its connection.
    asked_to_remove: Vec<(usize, String)>,
    /// The connections on which an operator awaits the answer to a change.
    changes: BTreeSet<usize>,
    /// As last saved.
    roster: Option<Roster>,
    remembered: Vec<Roster>,
    last_turn: Option<Time>,
    /// The number of the last poll.
    round: u64,
    /// Who voted on the last release that it saved.
    last_voters: Membership,
}

#[derive(Default)]
struct Heard {
    /// How long ago, by the time that the master was awake.
    ago: Option<Duration>,
    /// The part of that in which a majority was heard.
    silence: Duration,
    /// The two above as they were before the last hello.
    before_hello: (Option<Duration>, Duration),
    /// The run that its last hello remembered.
    run: Option<RunId>,
    last_vote: u64,
    saved_roster: u64,
    disk_bytes: Option<u64>,
}

impl QuorumWatch {
    pub fn new(scenario: &Scenario, master: Host) -> Self {
        let workers = (0..scenario.workers.len()).map(|it| (Host::Worker(it).to_string(), Heard::default()));
        Self {
            evict_after: scenario.evict_after,
            term: None,
            run: 0,
            members: None,
            first_members: scenario.members_for(master),
            voters: scenario.members_for(master),
            workers: workers.collect(),
            greeted: BTreeSet::new(),
            asked_to_remove: Vec::new(),
            changes: BTreeSet::new(),
            roster: None,
            remembered: Vec::new(),
            last_turn: None,
            round: 0,
            last_voters: scenario.members_for(master),
        }
    }

    pub fn takes_a_turn(&mut self, now: Time) {
        let elapsed = now - self.last_turn.replace(now).unwrap_or(now);
        if elapsed > HEARD_FOR {
            return;
        }
        let has_majority = self.is_majority(|name| self.hears(name, HEARD_FOR));
        for heard in self.workers.values_mut() {
            heard.ago = heard.ago.map(|ago| ago + elapsed);
            if has_majority {
                heard.silence += elapsed;
            }
        }
    }

    fn hears(&self, name: &str, within: Duration) -> bool {
        self.workers[name].ago.is_some_and(|ago| ago < within)
    }

    fn is_majority(&self, counts: impl Fn(&String) -> bool) -> bool {
        self.voters.names().iter().filter(|name| counts(name)).count() * 2 > self.voters.names().len()
    }

    pub fn heard(&mut self, at: End, message: &ToMaster) {
        if let ToMaster::ChangeMembers { remove, .. } = message {
            self.changes.insert(at.connection);
            self.asked_to_remove.extend(remove.iter().map(|name| (at.connection, name.clone())));
        }
        // A process that was replaced has no vote, but its copy of the record is a true one.
        if let ToMaster::Hello { role, .. } = message
            && let RoleInfo::Worker { remembered: Some(state), .. } = &**role
        {
            self.remembered.push(state.roster.clone());
        }
        let Some(heard) = self.workers.get_mut(&at.peer.to_string()) else { return };
        // What a dead process has sent can arrive after its successor's words, and says nothing of the disk any more.
        let is_latest = !self.greeted.range(at..).any(|end| end.peer == at.peer && *end != at);
        match message {
            ToMaster::Hello { role, .. } => {
                self.greeted.insert(at);
                heard.before_hello = (heard.ago, heard.silence);
                if let RoleInfo::Worker { disk, remembered, .. } = &**role {
                    if is_latest {
                        heard.disk_bytes = disk.fixed_bytes();
                    }
                    heard.run = remembered.as_ref().map(|state| state.roster.run);
                }
            }
            ToMaster::Vote { round } => heard.last_vote = *round,
            ToMaster::Worker(report) if is_latest => heard.saved_roster = report.saved_roster,
            // A probe says nothing of whom the worker follows.
            ToMaster::AskStanding { .. } => return,
            _ => {}
        }
        (heard.ago, heard.silence) = (Some(Duration::ZERO), Duration::ZERO);
    }

    pub fn closed(&mut self, at: End) {
        self.greeted.remove(&at);
    }

    pub fn ordered(&mut self, from: End, order: &Order) -> Verdict {
        if let (true, Order::Status(_), Some(roster)) =
            (self.changes.remove(&from.connection), order, &self.roster)
        {
            let has_saved = |name: &String| self.workers[name].saved_roster == roster.digest();
            let members = roster.members.names();
            let keeps_a_voter = members.iter().any(|name| self.voters.contains(name));
            let mut kept = members.iter().filter(|name| self.voters.contains(name) || !keeps_a_voter);
            ensure!(
                self.is_majority(has_saved) || kept.all(has_saved),
                "members: {} confirms a change that no quorum has saved",
                from.host
            );
        }
        self.asked_to_remove.retain(|(connection, _)| *connection != from.connection);
        match (order, self.workers.get_mut(&from.peer.to_string())) {
            (Order::Poll(poll), _) => self.round = poll.round,
            // A process whose folder is of another run is not the member, whatever its name.
            (Order::WrongJob(_), Some(heard)) if heard.run.is_some_and(|run| run != self.run) => {
                (heard.ago, heard.silence) = heard.before_hello
            }
            _ => {}
        }
        Ok(())
    }

    /// Checks the votes for a release of this master's own, which it has just saved.
    pub fn released(&self, master: Host, release: &Release, state: &JobState) -> Verdict {
        let (voters, has_voted) =
            (self.last_voters.names(), |name: &&String| self.workers[*name].last_vote == self.round);
        let mut kept = voters.iter().filter(|name| state.roster.members.contains(name));
        ensure!(
            voters.iter().filter(has_voted).count() * 2 > voters.len() || kept.all(|name| has_voted(&name)),
            "promise 1: {master} makes {release:?} before a quorum has voted for it"
        );
        Ok(())
    }

    pub fn saved(&mut self, master: Host, term: Term, state: &JobState, is_launch: bool) -> Verdict {
        if self.term.replace(term).is_some_and(|before| before != term) {
            let hears = |name: &String| self.hears(name, HEARD_FOR + TOLERANCE);
            let mut kept = state.roster.members.names().iter().filter(|name| self.voters.contains(name));
            ensure!(
                self.is_majority(hears) || kept.all(hears),
                "fencing: {master} claims term {term} without a quorum, and so would unseat a master that has one"
            );
        }
        (self.run, self.roster) = (state.roster.run, Some(state.roster.clone()));
        let members = &state.roster.members;
        let before = self.members.replace(members.clone()).unwrap_or_else(|| members.clone());
        let voters = state.release_since_launch().map_or(&self.first_members, |release| &release.members);
        self.last_voters = std::mem::replace(&mut self.voters, voters.clone());
        // This master chose neither of these, so an operator's request is still to be carried out.
        if is_launch || self.remembered.contains(&state.roster) {
            return Ok(());
        }
        let left = before.names().iter().filter(|name| !members.contains(name));
        let mut was_asked_for = |name: &String| {
            let request = self.asked_to_remove.iter().position(|(_, asked)| asked == name);
            !state.roster.evicted.contains(name)
                && request.map(|at| self.asked_to_remove.remove(at)).is_some()
        };
        let evicted: Vec<_> = left.filter(|name| !was_asked_for(name)).collect();
        if evicted.is_empty() {
            return Ok(());
        }
        for name in &evicted {
            let silence = self.workers[*name].silence;
            ensure!(
                silence + TOLERANCE >= self.evict_after,
                "eviction: {master} evicts {name}, silent for {silence:?} while it heard a majority"
            );
        }
        ensure!(
            self.is_majority(|name| members.contains(name)),
            "eviction: {master} evicts {evicted:?}, and leaves a minority of {:?}",
            self.voters.names()
        );
        let mean_slice = state.spec.sizes.bytes() / u64::from(members.count());
        for name in members.names() {
            ensure!(
                self.workers[name].disk_bytes.is_none_or(|disk| disk >= mean_slice),
                "eviction: {master} evicts {evicted:?}, and the disk of {name} cannot hold a slice"
            );
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use reshuffle_plan::DiskLimit;
    use reshuffle_wire::control::WorkerReport;

    use super::*;
    use crate::{network::Network, random::Random};

    const MASTER: Host = Host::Master(0);

    /// With the master's ends of two connections from `w0`, in the order in which they were dialled.
    fn dialled_twice() -> (QuorumWatch, [End; 2]) {
        let mut network = Network::new(Duration::ZERO, Random::new(0, "network"));
        let ends = [(); 2].map(|()| network.connect(Host::Worker(0), MASTER).other());
        (QuorumWatch::new(&Scenario::draw(0), MASTER), ends)
    }

    /// Says hello with a disk of this size, and reports a roster of this digest as saved.
    fn speak(watch: &mut QuorumWatch, at: End, number: u64) {
        let disk = DiskLimit::Bytes(number);
        let role = RoleInfo::Worker { disk, remembered: None, seal: None, launch: None }.into();
        let (name, voter) = ("w0".into(), Default::default());
        watch.heard(at, &ToMaster::Hello { term_seen: 0, name, incarnation: 0, role, voter });
        watch.heard(at, &ToMaster::Worker(WorkerReport { saved_roster: number, ..Default::default() }));
    }

    fn believed(watch: &QuorumWatch) -> (Option<u64>, u64) {
        (watch.workers["w0"].disk_bytes, watch.workers["w0"].saved_roster)
    }

    #[test]
    fn a_disk_is_as_the_later_process_says_whichever_is_heard_last() {
        for order in [[0, 1], [1, 0]] {
            let (mut watch, ends) = dialled_twice();
            for process in order {
                speak(&mut watch, ends[process], 10 + process as u64);
            }
            assert_eq!(believed(&watch), (Some(11), 11));
        }
    }

    #[test]
    fn the_only_process_that_a_master_has_is_believed() {
        let (mut watch, [earlier, later]) = dialled_twice();
        speak(&mut watch, later, 11);
        watch.closed(later);
        speak(&mut watch, earlier, 10);
        assert_eq!(believed(&watch), (Some(10), 10));
    }
}
