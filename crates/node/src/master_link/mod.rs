//! A node's link to whichever master leads, and the fence against those that no longer do.

mod scouting;
mod search;

use std::time::Duration;

use reshuffle_plan::JobId;
use reshuffle_wire::{
    ballot::Standing,
    cadence::{Cadence, HEARTBEAT},
    control::{FromMaster, LaunchId, Order, RoleInfo, RunId, Term, ToMaster},
    message::{self, DecodeError},
    record::JobName,
};

pub use self::search::SETTLED_AFTER;
use self::{scouting::Scouting, search::Search};
use crate::{Action, Follower, Identity, LinkId, Outbox, Time, machine::ms};

const REDIAL_AFTER: Duration = ms(50);
/// If the election is not over after all, going back to the silent master would cost that long again.
const AVOID_SILENT_FOR: Duration = ms(1500);
/// The other masters are asked so long before a silent one is given up.
const SCOUT_AHEAD: Duration = ms(1500);
/// A master of another job may be there for hours.
const RETRY_WRONG_JOB_AFTER: Duration = ms(500);
const OTHER_JOB: &str =
    "it runs another job; to join that one, restart this node, with an empty --dir if it has one";
const OTHER_RUN: &str =
    "it has another run of this job than this worker's folder; give whichever is left over an empty --dir";

pub struct MasterLink {
    identity: Identity,
    addresses: Vec<String>,
    /// The index of the address to dial next.
    next: usize,
    session: Option<Session>,
    /// When to dial if there is no session, or to give the session up if there is.
    deadline: Time,
    /// As the last master has said, if the node is a worker.
    cadence: Cadence,
    /// In a row.
    unanswered_calls: u32,
    /// Absent until the first report on this link.
    reported_at: Option<Time>,
    /// The address last given up for its silence, and until when others are preferred.
    avoided: Option<(usize, Time)>,
    search: Search,
    scouting: Scouting,
    /// When a master last spoke, or else the first was called.
    heard_at: Option<Time>,
    /// The highest that any master has given an order in.
    term: Term,
    /// From `--job`, a worker's record or the first master.
    name: Option<JobName>,
    /// A node serves one job for all its life.
    job: Option<JobId>,
    /// The run of a worker's record, with the launch in which that was made.
    run: Option<(RunId, LaunchId)>,
    /// What was last found in place of the job's master, since that one was last heard.
    wrong_job: Option<String>,
}

/// One link to one master.
struct Session {
    link: LinkId,
    address: usize,
    dialled_at: Time,
    is_of_a_worker: bool,
    is_welcomed: bool,
}

impl MasterLink {
    pub fn new(identity: Identity, name: Option<JobName>, addresses: Vec<String>, term: Term) -> Self {
        assert!(!addresses.is_empty(), "a node needs a master's address");
        Self {
            name,
            run: None,
            identity,
            addresses,
            next: 0,
            session: None,
            deadline: Time::ZERO,
            cadence: Cadence::default(),
            unanswered_calls: 0,
            reported_at: None,
            avoided: None,
            search: Search::default(),
            scouting: Scouting::default(),
            heard_at: None,
            term,
            job: None,
            wrong_job: None,
        }
    }

    /// The incarnation is random, and so gives each node its own place in the spread.
    fn redial_after(&self) -> Duration {
        REDIAL_AFTER + self.cadence.spread() * (self.identity.incarnation.0 % 1024) / 1024
    }

    /// Whether the link leads to a master, so that its events are for [`Self::receive`] and [`Self::closed`].
    pub fn is(&self, link: LinkId) -> bool {
        self.session.as_ref().is_some_and(|session| session.link == link)
            || self.search.is(link)
            || self.scouting.is(link)
    }

    pub fn is_welcomed(&self) -> bool {
        self.session.as_ref().is_some_and(|session| session.is_welcomed)
    }

    pub fn term(&self) -> Term {
        self.term
    }

    pub fn vitals(&self) -> Follower {
        Follower {
            has_master: self.is_welcomed(),
            term: self.term,
            problem: self.wrong_job.clone(),
            worker: None,
        }
    }

    /// Completes "waiting for ...", while no master has welcomed the node.
    pub fn awaited(&self) -> String {
        let why = match &self.wrong_job {
            _ if self.session.is_some() && self.search.lacks_quorum() => {
                " (it hears too few workers; see `reshuffle status`)".into()
            }
            Some(line) => format!(" ({line})"),
            None => String::new(),
        };
        format!("the master at {}{why}", self.addresses.join(", "))
    }

    pub fn will_dial(&self, now: Time) -> bool {
        now >= self.deadline
    }

    /// Keeps the link up, and returns when to be polled again.
    pub fn poll(&mut self, now: Time, out: &mut Outbox, role: impl FnOnce() -> RoleInfo) -> Time {
        if self.will_dial(now) {
            self.dial(now, role(), out);
        }
        let Some(session) = &self.session else { return self.deadline };
        let report_at =
            self.report_at(if self.heartbeat_is_due(now) { self.cadence.repeat_every() } else { HEARTBEAT });
        let mut wake = self.deadline.min(report_at.max(now + ms(1)));
        // Of two masters, the other is called next in any case.
        if self.addresses.len() > 2 {
            let scout_at = *self.heard_at.get_or_insert(now) + self.cadence.give_up_after(0) - SCOUT_AHEAD;
            let patience = self.cadence.give_up_after(self.unanswered_calls);
            wake = wake.min(match now >= scout_at {
                true => self.scouting.poll(now, patience, &self.addresses, session.address, out),
                false => scout_at,
            });
        }
        let grace = self.redial_after();
        wake.min(self.search.poll(now, grace, &self.addresses, session.address, out))
    }

    fn dial(&mut self, now: Time, mut role: RoleInfo, out: &mut Outbox) {
        if let Some(silent) = &self.session {
            self.avoided = Some((silent.address, now + AVOID_SILENT_FOR));
            self.unanswered_calls = self.unanswered_calls.saturating_add(1);
            self.scouting.note_end(silent.address, Duration::MAX);
        }
        self.hang_up(now, out);
        let is_avoided =
            |address| self.avoided.is_some_and(|(silent, until)| silent == address && now < until);
        let in_turn = (self.next..self.addresses.len()).chain(0..self.next);
        let address = self.scouting.choose(in_turn.filter(|&it| !is_avoided(it))).unwrap_or(self.next);
        self.next = (address + 1) % self.addresses.len();

        if let RoleInfo::Worker(info) = &mut role {
            (info.masters, info.dialled) = (self.addresses.clone(), address as u32);
            if let Some(label) = &info.holder.record {
                self.job = Some(label.job.id);
                self.run = (!label.is_unfinished_founding()).then_some((label.run, label.number.launch));
                self.name = self.name.take().or_else(|| label.name.clone());
            }
        }
        let link = out.dial_master(&self.addresses[address]);
        let Identity { name, incarnation } = self.identity.clone();
        let (job, term_seen) = (self.name.clone(), self.term);
        let is_of_a_worker = matches!(role, RoleInfo::Worker(_));
        let hello = ToMaster::Hello { job, term_seen, name, incarnation, role: role.into() };
        out.send(link, &hello);
        self.session = Some(Session { link, address, dialled_at: now, is_of_a_worker, is_welcomed: false });
        (self.deadline, self.reported_at) = (now + self.cadence.give_up_after(self.unanswered_calls), None);
    }

    /// Returns the order if it is one for the node itself to act on.
    pub fn receive(&mut self, now: Time, link: LinkId, body: &[u8], out: &mut Outbox) -> Option<Order> {
        if self.scouting.answered(link) {
            out.close(link);
            return None;
        }
        let message = message::decode::<FromMaster>(body);
        if let Some(address) = self.search.end(link) {
            out.close(link);
            if let Ok(FromMaster { order: Order::Standing(standing), .. }) = message {
                self.move_if_better(now, address, standing, out);
            }
            return None;
        }
        self.scouting.stop(out);
        let FromMaster { term, order } = match message {
            Ok(message) => message,
            Err(DecodeError::OtherVersion(other)) => {
                FromMaster { term: Term(0), order: Order::WrongJob(other.to_string()) }
            }
            Err(DecodeError::Malformed(_)) => {
                self.hang_up(now, out);
                return None;
            }
        };
        self.hear(now);
        // These order nothing, so they need no fence. Terms of different jobs say nothing about each other.
        match order {
            Order::Alive => {}
            Order::Refused(line) => out.fail(line),
            order @ (Order::OtherCorpus { .. } | Order::NameIsTaken) => return Some(order),
            // A ballot is fenced by its number.
            order @ Order::Ballot(_) => return Some(order),
            Order::WrongJob(line) => self.pass_over(now, line, out),
            Order::Ping { number } => self.send(&ToMaster::Pong { number }, out),
            Order::Welcome { spec, .. } if self.is_other_job(spec.id()) => {
                self.pass_over(now, OTHER_JOB.into(), out)
            }
            Order::Standing(standing) => {
                if self.session.as_ref().is_some_and(|session| session.is_of_a_worker) {
                    self.cadence = standing.cadence;
                    self.hear(now);
                }
                self.search.set_standing(now, standing)
            }
            order => return self.fence(now, term, order, out),
        }
        None
    }

    /// As [`Machine::receive_part`](crate::Machine::receive_part), for any link.
    pub fn receive_part(&mut self, now: Time, link: LinkId) {
        if self.session.as_ref().is_some_and(|session| session.link == link) {
            self.hear(now);
        }
    }

    /// For a node that has left its links unread until now.
    pub fn excuse_silence(&mut self, now: Time) {
        if self.session.is_some() {
            self.hear(now);
        }
    }

    fn hear(&mut self, now: Time) {
        (self.deadline, self.unanswered_calls) = (now + self.cadence.give_up_after(0), 0);
        self.heard_at = Some(now);
    }

    fn is_other_job(&self, job: JobId) -> bool {
        self.job.is_some_and(|ours| ours != job)
    }

    /// Lets an order pass only from a master that has welcomed the node, in a term no older than any seen.
    fn fence(&mut self, now: Time, term: Term, order: Order, out: &mut Outbox) -> Option<Order> {
        let session = self.session.as_mut()?;
        let is_acceptable = match &order {
            _ if term < self.term => false,
            Order::Welcome { spec, .. } => spec.is_valid(),
            _ => session.is_welcomed,
        };
        if !is_acceptable {
            tracing::warn!(%term, newest = %self.term, "refused an order");
            self.hang_up(now, out);
            return None;
        }
        self.term = term;
        if let Order::Welcome { job, spec, .. } = &order {
            (session.is_welcomed, self.wrong_job, self.job) = (true, None, Some(spec.id()));
            self.name = self.name.take().or_else(|| job.clone());
            out.actions.push(Action::Follow(session.link));
        }
        Some(order)
    }

    fn move_if_better(&mut self, now: Time, address: usize, other: Standing, out: &mut Outbox) {
        // A master of another job or run would turn this node or its fellows away, however far it has got. But a launch
        // takes workers of any earlier run.
        let is_our_run = |(job, run)| {
            let launch = other.record.launch;
            let takes_the_node = match self.run {
                Some((ours, made_in)) => ours == run || made_in < launch,
                None if other.has_quorum || launch > LaunchId(0) => true,
                // Otherwise blank workers could stay divided between the masters of two runs.
                None if self.search.has_waited_in_vain(now) || self.search.has_just_made_a_trial(now) => true,
                None => self.search.present_run().is_none_or(|present| present == run),
            };
            takes_the_node && !self.is_other_job(job)
        };
        let is_ours = (self.name.is_none() || self.name == other.name) && other.run.is_none_or(is_our_run);
        let is_rival = |(job, run)| self.run.is_some() && self.job == Some(job) && !is_our_run((job, run));
        if self.name == other.name && other.run.is_some_and(is_rival) && self.search.has_waited_in_vain(now) {
            self.note_wrong_job(address, OTHER_RUN);
        } else if self.session.is_some() && is_ours && self.search.prefers(now, &other) {
            tracing::info!(to = self.addresses[address], "moving to another master");
            self.send(&ToMaster::Leaving { term: other.term }, out);
            self.hang_up(now, out);
            self.scouting.stop(out);
            (self.next, self.avoided, self.deadline) = (address, None, now);
        }
    }

    /// For a worker that finds, only after the welcome, that its disk belongs to another job.
    pub fn disown_job(&mut self, now: Time, line: String, out: &mut Outbox) {
        (self.job, self.run, self.term) = (None, None, Term(0));
        self.pass_over(now, line, out);
    }

    /// Leaves a master that runs another job, for the reason given, and keeps looking for the right one.
    fn pass_over(&mut self, now: Time, line: String, out: &mut Outbox) {
        let Some(session) = &self.session else { return };
        self.note_wrong_job(session.address, &line);
        self.hang_up(now, out);
        self.deadline = now + RETRY_WRONG_JOB_AFTER;
    }

    fn note_wrong_job(&mut self, address: usize, reason: &str) {
        let line = format!("the one at {} will not do: {reason}", self.addresses[address]);
        if self.wrong_job.as_ref() != Some(&line) {
            tracing::warn!("waiting for this job's master; {line}");
        }
        self.wrong_job = Some(line);
    }

    pub fn closed(&mut self, now: Time, link: LinkId) {
        if self.search.end(link).is_none() && !self.scouting.closed(now, link) {
            if let Some(session) = &self.session {
                self.scouting.note_end(session.address, now.saturating_sub(session.dialled_at));
            }
            // Calls are spread once in each round of the addresses, or a takeover would wait that long for each master.
            let is_passing = self.session.take().is_some_and(|it| !it.is_welcomed && it.address > 0);
            self.deadline = now + if is_passing { REDIAL_AFTER } else { self.redial_after() };
        }
    }

    pub fn hang_up(&mut self, now: Time, out: &mut Outbox) {
        if let Some(session) = self.session.take() {
            out.close(session.link);
        }
        self.search.stop(out);
        self.deadline = now + self.redial_after();
    }

    /// Whether a report is due, unless it only repeats the last.
    pub fn heartbeat_is_due(&self, now: Time) -> bool {
        self.session.is_some() && now >= self.report_at(HEARTBEAT)
    }

    /// Whether it is due even then. Only for a large job's workers is that later.
    pub fn repeat_is_due(&self, now: Time) -> bool {
        self.session.is_some() && now >= self.report_at(self.cadence.repeat_every())
    }

    fn report_at(&self, interval: Duration) -> Time {
        self.reported_at.map_or(Time::ZERO, |at| at + interval)
    }

    /// Sends the node's state, which doubles as its heartbeat.
    pub fn report(&mut self, now: Time, report: &ToMaster, out: &mut Outbox) {
        self.reported_at = Some(now);
        self.send(report, out);
    }

    pub fn send(&self, message: &ToMaster, out: &mut Outbox) {
        if let Some(session) = &self.session {
            out.send(session.link, message);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use reshuffle_wire::frame::Incarnation;

    #[test]
    fn a_silent_master_is_passed_over_while_a_standby_is_being_elected() {
        let identity = Identity { name: "r0".into(), incarnation: Incarnation(1) };
        let mut link = MasterLink::new(identity, None, vec!["paused".into(), "standby".into()], Term(0));
        let dialled = [0, 4000, 4200, 5400, 5600].map(|now| {
            let mut out = Outbox::default();
            link.poll(ms(now), &mut out, || RoleInfo::Relay { address: String::new() });
            if now > 0 {
                link.closed(ms(now), LinkId(1));
            }
            out.actions.into_iter().find_map(|action| match action {
                Action::Dial { address, .. } => Some(address),
                _ => None,
            })
        });
        assert_eq!(dialled.map(Option::unwrap), ["paused", "standby", "standby", "standby", "paused"]);
    }

    #[test]
    fn a_worker_names_the_version_of_an_older_master_and_calls_again_in_its_own() {
        let identity = Identity { name: "w0".into(), incarnation: Incarnation(1) };
        let (mut link, mut out) =
            (MasterLink::new(identity, None, vec!["m0".into()], Term(0)), Outbox::default());
        for (call, version) in (1..).map(LinkId).zip([17, 20, 22, 23]) {
            link.poll(link.deadline, &mut out, || RoleInfo::Worker(Default::default()));
            assert_eq!(link.receive(link.deadline, call, &[0, version], &mut out), None);
            assert!(link.awaited().contains(&format!("the peer speaks version {version} ")));
        }
        let version = |action: &Action| match action {
            Action::Send { head, .. } => Some(head[message::LENGTH_BYTES + 1]),
            _ => None,
        };
        let ours = reshuffle_wire::version::NODES.version;
        assert_eq!(Vec::from_iter(out.actions.iter().filter_map(version)), [ours; 4]);
    }

    #[test]
    fn a_node_leaves_a_master_with_no_quorum_only_for_one_of_its_own_job() {
        let leaves = [Some("new"), Some("earlier"), None].map(|name| {
            let (identity, mut out) =
                (Identity { name: "r0".into(), incarnation: Incarnation(1) }, Outbox::default());
            let mut link =
                MasterLink::new(identity, "new".parse().ok(), vec!["m0".into(), "m1".into()], Term(0));
            let name = name.map(|name| name.parse().unwrap());
            let other =
                Standing { name, has_quorum: true, master: "2".parse().unwrap(), ..Standing::default() };
            for (number, standing) in [(1, Standing::default()), (2, other)] {
                link.poll(ms(500 * number), &mut out, || RoleInfo::Relay { address: String::new() });
                let answer = message::encode(&FromMaster { term: Term(0), order: Order::Standing(standing) });
                link.receive(ms(500 * number), LinkId(number), &answer[message::LENGTH_BYTES..], &mut out);
            }
            out.actions.contains(&Action::Close(LinkId(1)))
        });
        assert_eq!(leaves, [true, false, false]);
    }

    #[test]
    fn a_worker_goes_to_a_master_of_another_run_if_that_is_of_a_later_launch_and_otherwise_names_it() {
        let leaves = [2, 3].map(|launch| {
            let identity = Identity { name: "w0".into(), incarnation: Incarnation(1) };
            let mut link = MasterLink::new(identity, None, vec!["m0".into(), "m1".into()], Term(0));
            let mut out = Outbox::default();
            link.poll(ms(0), &mut out, || RoleInfo::Relay { address: String::new() });
            link.run = Some((RunId(1), LaunchId(2)));
            link.search.set_standing(ms(0), Standing::default());
            let mut other = Standing { master: "2".parse().unwrap(), ..Standing::default() };
            (other.run, other.record.launch) = (Some((JobId([0; 16]), RunId(2))), LaunchId(launch));
            link.job = Some(JobId([0; 16]));
            link.move_if_better(ms(10_000), 1, other, &mut out);
            (link.session.is_none(), link.vitals().problem.is_some_and(|line| line.contains("another run")))
        });
        assert_eq!(leaves, [(false, true), (true, false)]);
    }

    #[test]
    fn a_blank_node_leaves_for_a_master_of_another_run_only_once_it_has_waited_in_vain() {
        let leaves = [1000, 10_000].map(|now| {
            let identity = Identity { name: "w0".into(), incarnation: Incarnation(1) };
            let mut link = MasterLink::new(identity, None, vec!["m0".into(), "m1".into()], Term(0));
            let mut out = Outbox::default();
            link.poll(ms(0), &mut out, || RoleInfo::Worker(Default::default()));
            let [present, other] = [1, 2].map(|run| Standing {
                master: run.to_string().parse().unwrap(),
                run: Some((JobId([0; 16]), RunId(run))),
                ..Standing::default()
            });
            link.search.set_standing(ms(0), present);
            link.move_if_better(ms(now), 1, other, &mut out);
            link.session.is_none()
        });
        assert_eq!(leaves, [false, true]);
    }

    #[test]
    fn a_large_jobs_worker_repeats_itself_less_often_and_waits_longer_for_each_call_that_gets_no_answer() {
        let identity = Identity { name: "w0".into(), incarnation: Incarnation(0) };
        let (mut link, mut out) =
            (MasterLink::new(identity, None, vec!["m0".into()], Term(0)), Outbox::default());
        let role = || RoleInfo::Worker(Default::default());
        link.poll(ms(0), &mut out, role);
        let order =
            Order::Standing(Standing { has_quorum: true, cadence: 4000.into(), ..Standing::default() });
        let standing = message::encode(&FromMaster { term: Term(0), order });
        link.receive(ms(0), LinkId(1), &standing[message::LENGTH_BYTES..], &mut out);
        link.report(ms(0), &ToMaster::Worker(Default::default()), &mut out);
        assert_eq!([0, 200].map(|now| link.poll(ms(now), &mut out, role)), [ms(200), ms(2000)]);
        let calls = [(); 3].map(|()| {
            let due = link.deadline;
            link.poll(due, &mut out, role);
            due.as_secs()
        });
        assert_eq!(calls, [8, 8 + 12, 8 + 12 + 16]);
    }

    #[test]
    fn a_round_of_masters_that_all_hang_up_is_put_off_only_once() {
        let identity = Identity { name: "w0".into(), incarnation: Incarnation(512) };
        let mut link = MasterLink::new(identity, None, vec!["m0".into(), "m1".into(), "m2".into()], Term(0));
        let mut out = Outbox::default();
        link.cadence = 4000.into();
        let calls = [1, 2, 3, 4, 5].map(|number| {
            let now = link.deadline;
            link.poll(now, &mut out, || RoleInfo::Worker(Default::default()));
            link.closed(now, LinkId(number));
            now
        });
        assert_eq!(calls, [0, 550, 600, 650, 1200].map(ms));
    }

    #[test]
    fn the_workers_of_a_large_job_spread_their_calls_over_a_second() {
        let due = [0, 512, 1023].map(|incarnation| {
            let mut link = MasterLink::new(
                Identity { name: "w0".into(), incarnation: Incarnation(incarnation) },
                None,
                vec!["m0".into()],
                Term(0),
            );
            link.cadence = 4000.into();
            link.closed(ms(0), LinkId(1));
            link.deadline.as_millis()
        });
        assert_eq!(due, [50, 550, 1049]);
    }
}
