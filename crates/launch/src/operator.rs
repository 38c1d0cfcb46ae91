//! Looking at the masters while the launch runs, and on a master's machine adding members in the operator's name.
//! It has a thread of its own, since a master may be slow to answer.

use std::{
    collections::BTreeSet,
    sync::{
        Arc, Mutex,
        mpsc::{self, Receiver},
    },
    thread,
    time::Duration,
};

use anyhow::Result;
use reshuffle_monitor::announce_when_blocked;
use reshuffle_shell::{ledger::etcd::Etcd, operator, security::Security};
use reshuffle_wire::{
    access::Role,
    control::ToMaster,
    status::{LaunchReport, Presence, Status},
};

use super::{
    Launch,
    masters::ASK_WITHIN,
    place::MachineCount,
    rendezvous::protocol::{LastLaunch, NodeKind, Roll, Start},
};

/// The first looks come sooner, since the command waits for them.
const FIRST_PAUSE: Duration = Duration::from_millis(20);
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// A machine that has no master and hears the head looks only at each so many turns.
const TURNS_BETWEEN_IDLE_LOOKS: u32 = 5;

/// How things stand on this machine.
#[derive(Clone, Default)]
pub struct Situation {
    pub roll: Roll,
    pub has_begun: bool,
    pub is_command_running: bool,
    /// The command has ended, and the launcher puts no other in its place.
    pub has_ended: bool,
    pub is_head_silent: bool,
}

/// What the launch's masters have said.
pub struct Look {
    pub reports: Vec<LaunchReport>,
    /// Only a master's machine may read it.
    pub status: Option<Status>,
    /// They have been told that the command has ended.
    pub has_told_of_end: bool,
}

pub struct Lookout {
    situation: Arc<Mutex<Situation>>,
    looks: Receiver<Look>,
}

impl Lookout {
    pub fn start(launch: &Launch, start: &Start) -> Result<Self> {
        let (record, security) = (launch.record_of(start), launch.security.clone());
        let mut operator =
            start.roles.has(NodeKind::Master).then(|| Operator::new(launch, start)).transpose()?;
        let (shared, (send, looks)) = (Arc::<Mutex<Situation>>::default(), mpsc::channel());
        let situation = shared.clone();
        thread::spawn(move || {
            let (mut pause, mut has_told_of_end) = (FIRST_PAUSE, false);
            for turn in 0.. {
                thread::sleep(record.pause(pause));
                pause = (pause * 5 / 4).min(LOOK_EVERY);
                let now = shared.lock().expect("nothing panics under it").clone();
                let is_needed = operator.is_some()
                    || !now.has_begun
                    || now.is_head_silent
                    || now.has_ended != has_told_of_end;
                if !is_needed && turn % TURNS_BETWEEN_IDLE_LOOKS != 0 {
                    continue;
                }
                has_told_of_end = now.has_ended;
                let look = Look {
                    has_told_of_end,
                    reports: record.ask_masters(&security, now.has_ended),
                    status: operator.as_mut().and_then(|operator| operator.look(&now.roll)),
                };
                if send.send(look).is_err() {
                    return;
                }
            }
        });
        Ok(Self { situation, looks })
    }

    /// Takes how things stand, and returns the next look if there has been one.
    pub fn exchange(&self, situation: &Situation) -> Option<Look> {
        self.situation.lock().expect("nothing panics under it").clone_from(situation);
        self.looks.try_recv().ok()
    }
}

pub struct Operator {
    launch: LastLaunch,
    security: Security,
    count: MachineCount,
    /// Until it has been told where the launch's masters are.
    etcd: Option<Etcd>,
    /// The incarnations of the machines that came later and have been made members, or removed since.
    added: BTreeSet<u64>,
    /// The machines that were joining at the last look.
    joining: BTreeSet<u64>,
    /// The machines that were joining while the job had their names, as members or as evicted.
    named: BTreeSet<u64>,
    /// Those whose joining has yet to be confirmed, though the master may list them.
    unconfirmed: Vec<String>,
}

impl Operator {
    fn new(launch: &Launch, start: &Start) -> Result<Self> {
        let (flags, record) = (&launch.args.security, launch.record_of(start));
        let security = flags.load(&[Role::Operator])?;
        if start.roles.has_first_master() {
            let run = [vec![start.master_list()], flags.to_args(Role::Operator)?].concat().join(" ");
            announce_when_blocked(record.master_addresses(), security.clone(), run);
        }
        let etcd = launch.args.has_etcd().then(|| launch.args.etcd_of(start.job.id)).transpose()?;
        let (added, joining, named, unconfirmed) = Default::default();
        let count = launch.place.machines;
        Ok(Self { launch: record, security, count, etcd, added, joining, named, unconfirmed })
    }

    fn look(&mut self, roll: &Roll) -> Option<Status> {
        let status = self.launch.ask_leader(&self.security, &ToMaster::AskStatus)?;
        self.etcd.take_if(|etcd| etcd.note_masters(self.launch.id, &self.launch.masters).is_ok());
        let mut add = self.newcomers(&status, roll);
        let is_live =
            |name: &String| status.workers.iter().any(|it| it.name == *name && it.presence == Presence::Live);
        add.extend(self.unconfirmed.drain(..).filter(is_live));
        add.sort();
        add.dedup();
        if add.is_empty() {
            return Some(status);
        }
        let request = ToMaster::TakeIn { names: add.clone() };
        let changed = self.launch.ask_leader(&self.security, &request);
        if changed.is_some() {
            let joined = roll.joined.iter().filter(|(_, name)| add.contains(name));
            self.added.extend(joined.map(|(incarnation, _)| incarnation));
        } else {
            self.unconfirmed = add;
        }
        Some(changed.unwrap_or(status))
    }

    /// Each machine that has joined, once. And where the launcher takes a machine back that was evicted, so does the job.
    fn newcomers(&mut self, status: &Status, roll: &Roll) -> Vec<String> {
        let live = status.workers.iter().filter(|worker| worker.presence == Presence::Live);
        let live: BTreeSet<_> = live.map(|worker| &worker.name).collect();
        let is_seated = |name: &String| status.members.contains(name) && live.contains(name);
        self.added.extend(
            roll.joined.iter().filter(|(_, name)| is_seated(name)).map(|(incarnation, _)| incarnation),
        );
        // Only an operator takes a name off both lists. The master cannot know a worker that has yet to call it.
        for (incarnation, name) in &roll.joined {
            if status.members.contains(name) || status.evicted.contains(name) {
                self.named.insert(*incarnation);
            } else if self.named.contains(incarnation) {
                self.added.insert(*incarnation);
            }
        }

        // A `run` that wakes reads the rolls that it has missed, so one look may catch an old one.
        let before = std::mem::replace(&mut self.joining, roll.joined.iter().map(|it| it.0).collect());
        let joined = roll.joined.iter().filter(|(it, _)| before.contains(it) && !self.added.contains(it));
        let evicted = status.evicted.iter().filter(|_| !self.count.is_fixed());
        let wanted: BTreeSet<_> = joined.map(|(_, name)| name).chain(evicted).collect();
        let is_due = |name: &&String| {
            live.contains(name) && !status.members.contains(name) && !roll.ended.contains(name)
        };
        // The head needs only a worker's credentials, so it is held to what this machine's launcher allows.
        let room = self.count.max.saturating_sub(status.members.names().len());
        wanted.into_iter().filter(is_due).take(room).cloned().collect()
    }
}

impl LastLaunch {
    /// A later launch may have a master at one of the addresses.
    pub fn ask_leader(&self, security: &Security, request: &ToMaster) -> Option<Status> {
        let is_ours = |status: &Status| status.launch == self.id;
        operator::ask_among(&self.master_addresses(), &is_ours, request, security, ASK_WITHIN).ok()
    }
}
