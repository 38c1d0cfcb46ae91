//! Looking at the masters while the launch runs, and on a master's machine adding members in the operator's name.
//! It has a thread of its own, since a master may be slow to answer.

use std::{
    sync::{
        Arc, Mutex,
        mpsc::{self, Receiver},
    },
    thread,
    time::Duration,
};

use anyhow::Result;
use reshuffle_monitor::announce_when_blocked;
use reshuffle_program::settings::words;
use reshuffle_shell::{operator, security::Security};
use reshuffle_wire::{
    access::Role,
    control::ToMaster,
    status::{LaunchReport, Status},
};

use super::{
    Launch,
    fence::Claimant,
    leavers::Leavers,
    masters::{ASK_WITHIN, Asker, Reply},
    newcomers::Newcomers,
    rendezvous::protocol::{LastLaunch, NodeKind, Roll, Start},
};

/// The first looks come sooner, since the command waits for them.
const FIRST_PAUSE: Duration = Duration::from_millis(20);
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// Any machine but the head and the masters' looks only at each so many turns, while it hears the head and a leader.
const TURNS_BETWEEN_IDLE_LOOKS: u32 = 5;

/// How things stand on this machine.
#[derive(Clone, Default)]
pub struct Situation {
    pub roll: Roll,
    pub has_begun: bool,
    /// This machine has come back to a fixed launch that went on without it, and has had no slice since. The
    /// commands of an elastic launch restart for such a machine.
    pub is_rejoining: bool,
    pub is_command_running: bool,
    /// The command has ended, and the launcher puts no other in its place.
    pub has_ended: bool,
    /// The command has failed, and another machine may have the worker's name by now.
    pub has_given_up_its_name: bool,
    pub is_head_silent: bool,
}

/// What the launch's masters have said.
pub struct Look {
    pub reports: Vec<LaunchReport>,
    /// The number of the one that leads.
    pub leader: Option<usize>,
    /// Only a master's machine may read it.
    pub status: Option<Status>,
    /// The masters have been told that the command has ended.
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
        let (situation, joining) = (shared.clone(), start.joining.filter(|_| !start.returns));
        let (is_head, claimant) = (start.is_head, Claimant::new(launch, start)?);
        let voucher = launch.operator_to_vouch(start);
        reshuffle_threads::spawn(move || {
            let (mut pause, mut has_told_of_end, mut is_led) = (FIRST_PAUSE, false, false);
            for turn in 0.. {
                thread::sleep(record.pause(pause));
                pause = (pause * 5 / 4).min(LOOK_EVERY);
                let now = shared.lock().expect("nothing panics under it").clone();
                // Without a leader it looks at each turn. Otherwise two outages could pass for one long one.
                let is_needed = operator.is_some()
                    || is_head
                    || !is_led
                    || !now.has_begun
                    || now.is_rejoining
                    || now.is_head_silent
                    || now.has_ended != has_told_of_end;
                if !is_needed && turn % TURNS_BETWEEN_IDLE_LOOKS != 0 {
                    continue;
                }
                has_told_of_end = now.has_ended;
                let asker = match now.has_given_up_its_name {
                    true => Asker { is_head, ..Asker::default() },
                    false => Asker { joining, has_ended: now.has_ended, is_head, ..record.asker() },
                };
                if let Some(security) = voucher.as_ref().filter(|_| !is_led && !now.has_begun) {
                    record.vouch_for_unsealed(security);
                }
                let replies = record.call_until_led(&security, asker);
                if let Some((claimant, leader)) =
                    claimant.as_ref().zip(replies.iter().filter_map(Reply::report).find(|it| it.leads))
                {
                    claimant.keep_up(leader, &now.roll);
                }
                let look = Look {
                    has_told_of_end,
                    reports: replies.iter().filter_map(Reply::report).cloned().collect(),
                    leader: replies.iter().position(|it| it.report().is_some_and(|report| report.leads)),
                    status: operator.as_mut().and_then(|operator| operator.look(&now.roll)),
                };
                is_led = look.leader.is_some();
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
    newcomers: Newcomers,
    leavers: Leavers,
    /// The masters have been told of one that is lost, and so must hear if it is back.
    has_excused: bool,
}

impl Operator {
    fn new(launch: &Launch, start: &Start) -> Result<Self> {
        let (flags, record) = (&launch.args.security, launch.record_of(start));
        let security = flags.load(&[Role::Operator])?;
        if start.roles.has_first_master() {
            let run =
                [vec![start.master_list()], words(&flags.for_role(Role::Operator)?)?].concat().join(" ");
            announce_when_blocked(record.master_addresses(), security.clone(), run);
        }
        let newcomers = Newcomers::new(launch.place.machines);
        Ok(Self { launch: record, security, newcomers, leavers: Leavers::default(), has_excused: false })
    }

    fn look(&mut self, roll: &Roll) -> Option<Status> {
        self.has_excused |= !roll.lost_masters.is_empty();
        if self.has_excused {
            self.launch.excuse_masters(&self.security, &roll.lost_masters);
        }
        let status = self.launch.ask_leader(&self.security, &ToMaster::AskStatus)?;
        let removal = self.leavers.request(&status, roll);
        if let Some(request) = self.newcomers.request(&status, roll).or(removal)
            && let Some(changed) = self.launch.ask_leader(&self.security, &request)
        {
            self.newcomers.note_committed(&request);
            return Some(changed);
        }
        Some(status)
    }
}

impl Launch {
    /// The operator's credentials, if this machine is trusted and knows the job from before its present credentials.
    /// Otherwise a record with no seal may be made up, by any holder of the workers' key.
    fn operator_to_vouch(&self, start: &Start) -> Option<Security> {
        let record = self.folder.job_record().filter(|it| it.payload.spec.id() == start.job.id)?;
        let sealer = self.args.security.load(&[Role::Master]).ok()?.sealer();
        self.args.security.load(&[Role::Operator]).ok().filter(|_| !sealer.accepts(record))
    }
}

impl LastLaunch {
    /// A later launch may have a master at one of the addresses.
    pub fn ask_leader(&self, security: &Security, request: &ToMaster) -> Option<Status> {
        let is_ours = |status: &Status| status.launch == self.id;
        operator::ask_among(&self.master_addresses(), &is_ours, request, security, ASK_WITHIN).ok()
    }
}
