//! What the first master's machine does in the operator's name while the launch runs. It has a thread of its
//! own, since a master may be slow to answer.

use std::{
    collections::BTreeSet,
    sync::mpsc::{self, Receiver, Sender},
    thread,
    time::Duration,
};

use anyhow::Result;
use reshuffle_shell::operator;
use reshuffle_wire::{
    access::Role,
    control::{LaunchId, ToMaster},
    status::Status,
};

use super::{
    place::MachineCount,
    rendezvous::protocol::{Roll, Start},
};
use crate::{cluster::announce_when_blocked, security::SecurityFlags};

const LOOK_EVERY: Duration = Duration::from_millis(500);
const ASK_WITHIN: Duration = Duration::from_secs(5);
/// A trainer that has only just asked may be about to give up by itself.
const STUCK_AFTER_LOOKS: u32 = 10;

pub struct Operator {
    rolls: Sender<Roll>,
    verdict: Receiver<String>,
}

impl Operator {
    pub fn start(start: &Start, count: MachineCount, flags: &SecurityFlags) -> Result<Self> {
        let security = flags.load(&[Role::Operator])?;
        let masters: Vec<_> = start.masters.iter().map(ToString::to_string).collect();
        let run = [vec![start.master_list()], flags.to_args(Role::Operator)?].concat().join(" ");
        announce_when_blocked(masters.clone(), security.clone(), run);
        let ((rolls, new_rolls), (give_verdict, verdict)) = (mpsc::channel(), mpsc::channel());
        let ask = move |request: &ToMaster| operator::ask(&masters, request, &security, ASK_WITHIN).ok();
        let launch = start.launch;
        thread::spawn(move || give_verdict.send(watch(&new_rolls, launch, count, ask)));
        Ok(Self { rolls, verdict })
    }

    pub fn take_roll(&self, roll: Roll) {
        _ = self.rolls.send(roll);
    }

    /// Why the commands that still run can never finish, once that is so.
    pub fn verdict(&self) -> Option<String> {
        self.verdict.try_recv().ok()
    }
}

/// Adds each machine that joins to the membership, once. Returns only when the job is stuck for good.
fn watch(
    new_rolls: &Receiver<Roll>,
    launch: LaunchId,
    count: MachineCount,
    ask: impl Fn(&ToMaster) -> Option<Status>,
) -> String {
    let (mut roll, mut added, mut stuck_looks) = (Roll::default(), BTreeSet::new(), 0);
    loop {
        thread::sleep(LOOK_EVERY);
        roll = new_rolls.try_iter().last().unwrap_or(roll);
        let newcomers: Vec<_> =
            roll.joined.iter().filter(|(incarnation, _)| !added.contains(incarnation)).collect();
        let has_work = !newcomers.is_empty() || !roll.ended.is_empty();
        // A later launch may have a master at one of our addresses.
        let status =
            has_work.then(|| ask(&ToMaster::AskStatus)).flatten().filter(|status| status.launch == launch);
        if let (Some(Status { members, .. }), Some((incarnation, name))) = (&status, newcomers.first()) {
            // The head needs only a worker's credentials, so it is held to what this machine's launcher allows.
            let has_room = members.names().len() < count.max;
            let add = ToMaster::ChangeMembers { add: vec![name.clone()], remove: Vec::new() };
            if members.contains(name) || has_room && ask(&add).is_some() {
                added.insert(*incarnation);
            }
        }
        let deadlock = status.and_then(|status| deadlock(&status, &roll.ended));
        stuck_looks = if deadlock.is_some() { stuck_looks + 1 } else { 0 };
        if let Some(line) = deadlock.filter(|_| stuck_looks >= STUCK_AFTER_LOOKS) {
            return line;
        }
    }
}

/// Says so if trainers wait for an epoch that a member whose command has ended will never ask for.
fn deadlock(status: &Status, ended: &[String]) -> Option<String> {
    let members = || status.workers.iter().filter(|worker| worker.member);
    let epoch = members().filter(|worker| !ended.contains(&worker.name)).find_map(|worker| worker.asking)?;
    let missed = members().find(|worker| ended.contains(&worker.name) && worker.asking != Some(epoch))?;
    Some(format!(
        "trainers wait for epoch {epoch}, but the command on the machine of {} has ended",
        missed.name
    ))
}
