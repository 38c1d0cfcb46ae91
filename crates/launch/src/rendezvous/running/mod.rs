//! The head's part once the launch has started: telling the machines of each other, and saying when each may go.
//!
//! Machines and workers' names are in two tables. A name has one holder at a time. A machine that has given its name up
//! may stay for its other nodes.

mod latecomers;

use std::{
    collections::{BTreeMap, VecDeque},
    net::IpAddr,
    sync::Arc,
    time::Duration,
};

use reshuffle_node::{LinkId, Time};
use reshuffle_wire::{
    claim::Handovers,
    control::{JoiningId, LaunchId},
};

use super::{
    SILENT_AFTER,
    bulletin::Bulletin,
    caller::{Answers, Caller},
    protocol::{Arrival, FromHead, Joining, Losses, NodeKind, Outsiders, Roll, Settings, Stage, Start},
};

/// A machine that lives dials again many times within this.
const GONE_WITHOUT_LINK_FOR: Duration = Duration::from_secs(3);

/// The masters' machines must first have seen that a broken machine should leave, or they would not remove its worker.
const MAY_LEAVE_AFTER: Duration = Duration::from_secs(2);
/// Ranks hear of no shorter silence, so that a pause of half a minute ends no wait, whatever their group's timeout.
const SILENCE_IS_TOLD_AFTER: Duration = Duration::from_secs(45);

/// How long a machine may be silent.
#[derive(Clone, Copy)]
pub struct Patience {
    /// While the others' commands have all succeeded.
    pub after_success: Duration,
    /// While it has the last node of a kind.
    pub for_a_node: Duration,
}

pub struct Running {
    /// The incarnation of the head's own machine.
    own: u64,
    settings: Settings,
    patience: Patience,
    /// By incarnation.
    machines: BTreeMap<u64, Participant>,
    /// The incarnation of the machine that has each worker's name, or had it last.
    names: BTreeMap<String, u64>,
    handovers: Handovers,
    /// A machine has lost its place while its command may have been running.
    has_stray_command: bool,
    /// The kinds of node that the launch began with.
    needed: Vec<NodeKind>,
    /// A machine that has a master has lost its place, and may be going on behind a cut.
    has_stray_master: bool,
    /// What the masters say of the machines.
    outsiders: Outsiders,
    /// The machines that an operator has removed, and whose names others have taken since.
    turned_away: Vec<(String, Option<JoiningId>)>,
    /// When each spare first called, by its incarnation. A new link does not make it a newcomer.
    spares_since: BTreeMap<u64, Time>,
    /// The last machines whose places others have taken, as in [`Losses::ended`].
    predecessors: VecDeque<(String, u64)>,
    /// As in [`Roll`].
    head_address: Option<IpAddr>,
    bulletin: Bulletin,
}

pub struct Participant {
    incarnation: u64,
    host: String,
    rank: Option<u32>,
    command: Vec<u64>,
    share_port: Option<u16>,
    /// The machine does not know the head as loopback, so the head's address is no guess.
    knows_the_head: bool,
    start: Start,
    has_nodes: bool,
    /// The machine's command has started, so the launch has taken effect.
    has_begun: bool,
    /// As in [`Caller::has_finished`].
    has_finished: bool,
    has_its_name: bool,
    /// Another machine has its rank or its name, and it counts as one that has left.
    is_displaced: bool,
    /// [`Stage::Stopping`] and [`Stage::Stopped`] count as [`Stage::Running`], and are kept in `stop`.
    stage: Stage,
    stop: Option<Stage>,
    asks_to_leave_since: Option<Time>,
    heard_at: Time,
    /// When it last had a link, and that link if it still has.
    linked_at: Time,
    link: Option<LinkId>,
}

impl Participant {
    pub fn new(now: Time, arrival: &Arrival, start: Start) -> Self {
        Self {
            incarnation: arrival.incarnation,
            host: arrival.host.clone(),
            rank: arrival.rank,
            command: arrival.command.clone(),
            share_port: arrival.share_port,
            knows_the_head: !arrival.head_address.is_loopback(),
            start,
            has_nodes: false,
            has_begun: false,
            has_finished: false,
            has_its_name: true,
            is_displaced: false,
            stage: Stage::Running,
            stop: None,
            asks_to_leave_since: None,
            heard_at: now,
            linked_at: now,
            link: None,
        }
    }

    /// The machine's `reshuffle run` has ended, and so have its nodes. Silence does not show that.
    fn is_gone(&self, now: Time) -> bool {
        matches!(self.stage, Stage::Left | Stage::Broken(_)) || now >= self.linked_at + GONE_WITHOUT_LINK_FOR
    }

    fn is_absent(&self, now: Time) -> bool {
        self.is_gone(now) || now >= self.heard_at + SILENT_AFTER
    }
}

impl Running {
    pub fn new(own: u64, settings: &Settings, patience: Patience, machines: Vec<Participant>) -> Self {
        let is_run = |kind: &NodeKind| machines.iter().any(|machine| machine.start.roles.has(*kind));
        let needed = NodeKind::ALL.into_iter().filter(is_run).collect();
        let head_address = machines.iter().any(|it| it.knows_the_head).then(|| machines[0].start.address);
        let names = machines.iter().map(|it| (it.start.worker.clone(), it.incarnation)).collect();
        let machines = machines.into_iter().map(|machine| (machine.incarnation, machine)).collect();
        Self {
            own,
            settings: settings.clone(),
            patience,
            machines,
            names,
            handovers: Handovers::new(),
            has_stray_command: false,
            needed,
            has_stray_master: false,
            outsiders: Outsiders::default(),
            turned_away: Vec::new(),
            predecessors: VecDeque::new(),
            spares_since: BTreeMap::new(),
            head_address,
            bulletin: Bulletin::default(),
        }
    }

    pub fn bulletin(&self) -> &Bulletin {
        &self.bulletin
    }

    pub fn set_outsiders(&mut self, workers: Outsiders) {
        self.outsiders = workers;
    }

    fn holders(&self) -> impl Iterator<Item = &Participant> {
        self.machines.values().filter(|it| it.has_its_name)
    }

    /// The machines whose fate is the launch's. Whatever befalls one that was evicted or removed, the others go on.
    fn members(&self) -> impl Iterator<Item = &Participant> {
        self.holders().filter(|machine| !self.outsiders.all.contains(&machine.start.worker))
    }

    pub fn id(&self) -> LaunchId {
        self.head().start.launch
    }

    fn head(&self) -> &Participant {
        &self.machines[&self.own]
    }

    /// Adds to `answers`, or returns the last word to each machine.
    pub fn decide(
        &mut self,
        now: Time,
        callers: &[(LinkId, &Caller)],
        answers: &mut Answers,
    ) -> Option<Answers> {
        let newcomers = self.update_machines(now, callers);
        if let Some(last_word) = self.last_word(now) {
            return Some(self.last_words(now, last_word, &newcomers));
        }
        let has_a_spare = newcomers.iter().any(|(_, it)| it.is_a_spare() && now < it.heard_at + SILENT_AFTER);
        answers
            .extend(newcomers.into_iter().filter_map(|(link, caller)| Some((link, self.meet(now, caller)?))));
        let losses = self.bulletin.update(&self.losses(now));
        for (link, caller) in callers {
            let machine = self.machines.get(&caller.arrival.incarnation).filter(|it| !it.is_displaced);
            answers.extend(
                machine
                    .and_then(|machine| self.answer(now, machine, caller, has_a_spare, &losses))
                    .map(|answer| (*link, answer)),
            );
        }
        None
    }

    fn last_words(&self, now: Time, last_word: FromHead, newcomers: &[(LinkId, &Caller)]) -> Answers {
        let machines = || self.machines.values();
        // Machines that do not hear this could go on only under a master of their own.
        let is_over_everywhere = self.head().start.needs_the_head
            || !self.has_stray_master && machines().all(|machine| machine.stage != Stage::Running);
        // No command begins before the earlier launches' permits have run out.
        let has_waited = self.head().start.takes_over_from.is_none() || machines().any(|it| it.has_begun);
        let is_clean = has_waited && !self.has_stray_command && machines().all(|it| it.has_finished);
        let roll = Roll { is_clean, losses: self.losses(now).into(), ..self.roll(now) };
        let mut words = Vec::new();
        for (machine, link) in machines().filter_map(|it| Some((it, it.link?))) {
            words.extend(
                machine.start.roles.has(NodeKind::Master).then(|| (link, FromHead::Roll(roll.clone()))),
            );
            words.extend(is_over_everywhere.then_some((link, FromHead::EndsEverywhere)));
            words.push((link, last_word.clone()));
        }
        let has_succeeded = last_word == FromHead::Over
            && machines().any(|machine| machine.stage == Stage::Succeeded)
            && self.members().filter(|it| it.has_begun).all(|machine| machine.stage == Stage::Succeeded);
        let spares = newcomers.iter().filter(|(_, it)| has_succeeded && it.is_a_spare());
        words.extend(spares.map(|(link, _)| (*link, FromHead::Over)));
        words
    }

    /// Takes in what the machines of the launch say, and returns the other callers.
    fn update_machines<'a>(
        &mut self,
        now: Time,
        callers: &[(LinkId, &'a Caller)],
    ) -> Vec<(LinkId, &'a Caller)> {
        for machine in self.machines.values_mut() {
            machine.link = None;
        }
        let mut others = Vec::new();
        for &(link, caller) in callers {
            let Some(machine) =
                self.machines.get_mut(&caller.arrival.incarnation).filter(|it| !it.is_displaced)
            else {
                others.push((link, caller));
                continue;
            };
            (machine.link, machine.linked_at, machine.heard_at) = (Some(link), now, caller.heard_at);
            machine.asks_to_leave_since =
                caller.asks_to_leave.then(|| machine.asks_to_leave_since.unwrap_or(now));
            machine.stop =
                matches!(caller.stage, Stage::Stopping | Stage::Stopped).then(|| caller.stage.clone());
            machine.has_finished |= caller.has_finished;
            machine.has_begun |= machine.stop.is_some()
                || matches!(caller.stage, Stage::Running | Stage::Succeeded | Stage::Failed);
            match caller.stage {
                Stage::Waiting
                | Stage::Spare
                | Stage::Ready
                | Stage::LacksManifest
                | Stage::Indexing(_)
                | Stage::Holds(..)
                | Stage::Withdrawn
                | Stage::WaitsForTheStore(_)
                | Stage::Prepared { .. }
                | Stage::Stopping
                | Stage::Stopped => {}
                Stage::Started { has_master, has_sender } => {
                    machine.has_nodes = true;
                    machine.start.roles.0.retain(|(kind, _)| has_master || *kind != NodeKind::Master);
                    machine.start.roles.0.retain(|(kind, _)| has_sender || *kind != NodeKind::Sender);
                }
                _ => machine.stage = caller.stage.clone(),
            }
        }
        let is_done = |it: &Participant| it.is_gone(now) || now >= it.heard_at + self.patience.for_a_node;
        self.machines.retain(|_, it| it.has_its_name || !is_done(it));
        others
    }

    fn answer(
        &self,
        now: Time,
        machine: &Participant,
        caller: &Caller,
        has_a_spare: bool,
        losses: &Arc<Losses>,
    ) -> Option<FromHead> {
        let with_losses = |roll| Some(FromHead::Roll(Roll { losses: losses.clone(), ..roll }));
        match machine.stage {
            _ if !caller.has_started() => Some(FromHead::Start(Box::new(machine.start.clone()))),
            Stage::Left | Stage::Broken(_) => Some(FromHead::Over),
            // Its launcher should learn of the failure at once. Senders can stand in for its worker.
            Stage::Failed if !self.serves_others(now, machine) => Some(FromHead::Over),
            _ if machine.asks_to_leave_since.is_some_and(|since| now >= since + MAY_LEAVE_AFTER)
                && self.can_do_without(now, machine, has_a_spare) =>
            {
                Some(FromHead::MayLeave)
            }
            _ if machine.start.roles.has(NodeKind::Master) => with_losses(self.roll(now)),
            _ => with_losses(Roll::default()),
        }
    }

    /// Whether the launcher would still have enough machines, and the job a node of each kind.
    fn can_do_without(&self, now: Time, machine: &Participant, has_a_spare: bool) -> bool {
        let staying =
            || self.machines.values().filter(|it| it.asks_to_leave_since.is_none() && !it.is_absent(now));
        let training = staying()
            .filter(|it| it.stage == Stage::Running && !self.outsiders.all.contains(&it.start.worker));
        let is_run_elsewhere = |(kind, _): &(NodeKind, usize)| staying().any(|it| it.start.roles.has(*kind));
        machine.incarnation != self.own
            && training.count() + usize::from(has_a_spare) >= self.settings.machines.min
            && machine.start.roles.0.iter().all(is_run_elsewhere)
    }

    /// Whether the machine has any node besides its worker and an automatic sender.
    fn has_a_needed_node(&self, machine: &Participant) -> bool {
        !self.settings.needed_of(&machine.start.roles).is_empty()
    }

    /// Whether the machine must stay after its command has failed. An automatic sender stays only as the last sender.
    fn serves_others(&self, now: Time, machine: &Participant) -> bool {
        let keeps_a_sender = |it: &Participant| {
            it.start.roles.has(NodeKind::Sender)
                && !it.is_absent(now)
                && (it.stage != Stage::Failed || self.has_a_needed_node(it))
        };
        machine.incarnation == self.own
            || self.has_a_needed_node(machine)
            || machine.start.roles.has(NodeKind::Sender) && !self.machines.values().any(keeps_a_sender)
    }

    /// Whether its command is over, and the launcher will not go on without it or start it again.
    fn has_ended(&self, machine: &Participant) -> bool {
        machine.stage == Stage::Succeeded
            || machine.stage == Stage::Failed && self.settings.machines.is_fixed()
    }

    fn roll(&self, now: Time) -> Roll {
        let silent = self.machines.values().filter(|it| it.stage == Stage::Running && it.is_absent(now));
        let joined = self.machines.values().filter(|machine| !machine.has_begun && !machine.is_gone(now));
        let joining = |it: &Participant| {
            Some(Joining {
                id: it.start.joining?,
                worker: it.start.worker.clone(),
                returns: it.start.returns,
            })
        };
        let runs_master = |number| {
            self.machines.values().any(|it| it.start.roles.number_of(NodeKind::Master) == Some(number))
        };
        let has_a_successor = |name| self.machines.get(&self.names[name]).is_some_and(|it| it.has_nodes);
        let beside_masters = self.head().start.beside_masters.iter().enumerate();
        let lost_masters =
            beside_masters.filter(|&(number, name)| has_a_successor(name) && !runs_master(number));
        let stopping =
            self.machines.values().filter(|it| it.stop == Some(Stage::Stopping) && !it.is_absent(now));
        let left_broken =
            self.machines.values().filter(|it| it.asks_to_leave_since.is_some() && it.stage == Stage::Left);
        Roll {
            left_broken: left_broken.map(|machine| machine.start.worker.clone()).collect(),
            stopping: stopping.map(|machine| machine.start.worker.clone()).collect(),
            joined: joined.filter_map(joining).collect(),
            ended: self
                .machines
                .values()
                .filter(|machine| self.has_ended(machine))
                .map(|machine| machine.start.worker.clone())
                .collect(),
            silent: silent.map(|machine| machine.start.worker.clone()).collect(),
            lost_masters: lost_masters.map(|(number, _)| number).collect(),
            head_address: self.head_address,
            handovers: self.handovers.clone(),
            ..Roll::default()
        }
    }

    /// A command that has ended for good is no loss: the launch ends if ranks wait for it.
    fn losses(&self, now: Time) -> Losses {
        let mut losses = Losses { ended: self.predecessors.iter().cloned().collect(), ..Losses::default() };
        for machine in self.members().filter(|it| it.has_begun && !self.has_ended(it)) {
            let worker = || machine.start.worker.clone();
            if machine.is_gone(now) || machine.stage == Stage::Failed || machine.stop == Some(Stage::Stopped)
            {
                losses.ended.push((worker(), machine.incarnation));
            } else if self.settings.machines.is_fixed() {
                // Its launcher could not go on without the machine, which may yet come back.
            } else if let Some(to_the_masters) = self.silence_to_the_masters(machine)
                && let silence = to_the_masters.min(now.saturating_sub(machine.heard_at))
                && silence >= SILENCE_IS_TOLD_AFTER
            {
                losses.silent.insert(worker(), silence.as_secs());
            }
        }
        losses
    }

    /// Ends the launch once no command runs, or once those that do could only wait for ever.
    fn last_word(&self, now: Time) -> Option<FromHead> {
        let machines = || self.machines.values();
        // After a failure the launcher is waiting to launch again, most likely without the silent machine.
        let has_failed = self.members().any(|machine| machine.stage == Stage::Failed);
        let patience = if has_failed { SILENT_AFTER } else { self.patience.after_success.max(SILENT_AFTER) };
        let is_at_work = |machine: &Participant| {
            machine.stage == Stage::Running && !machine.is_gone(now) && now < machine.heard_at + patience
        };
        if !machines().any(is_at_work) {
            return Some(FromHead::Over);
        }
        let is_there = |machine: &Participant| {
            !machine.is_gone(now) && now < machine.heard_at + self.patience.for_a_node.max(SILENT_AFTER)
        };
        let is_run = |kind| machines().any(|machine| machine.start.roles.has(kind) && is_there(machine));
        let lost = self.needed.iter().copied().find(|&kind| !is_run(kind));
        // A launch takes effect only with all the machines that it was started for.
        let needs_all = self.settings.machines.is_fixed() || !machines().any(|machine| machine.has_begun);
        for machine in self.members().filter(|machine| machine.has_begun || !machine.start.is_late()) {
            // An elastic launch has done without a machine that came late, and can do without an automatic sender.
            let has_vital_node = lost.is_some_and(|kind| machine.start.roles.has(kind))
                || !machine.start.is_late() && self.has_a_needed_node(machine);
            if let (Stage::Broken(line), true) = (&machine.stage, needs_all || has_vital_node) {
                return Some(FromHead::Abort(format!("on {}: {line}", machine.host)));
            }
        }
        if needs_all && !self.settings.machines.is_fixed() && !self.head().is_absent(now) {
            let is_missed = |machine: &Participant| machine.is_absent(now) && !machine.start.is_late();
            let present = machines().filter(|machine| !machine.is_absent(now)).count();
            if machines().any(is_missed) && present >= self.settings.machines.min {
                return Some(FromHead::StartOver);
            }
        }
        let abort =
            lost.map(|kind| FromHead::Abort(format!("the {}'s machine has left the launch", kind.role())));
        // The others can go on without a head, and will find it silent.
        abort.or_else(|| self.head().is_gone(now).then_some(FromHead::Alive))
    }

    /// Absent if a master hears its worker. Where no master can say, the head's own view decides.
    fn silence_to_the_masters(&self, machine: &Participant) -> Option<Duration> {
        let unheard = self.outsiders.unheard.as_ref();
        unheard.map_or(Some(Duration::MAX), |unheard| unheard.get(&machine.start.worker).copied())
    }
}
