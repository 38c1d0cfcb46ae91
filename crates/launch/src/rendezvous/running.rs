//! The head's part once the launch has started: taking in machines that come later, and saying when each may go.

use std::{
    collections::{BTreeMap, VecDeque},
    net::IpAddr,
    time::Duration,
};

use reshuffle_node::{LinkId, Time};
use reshuffle_shell::addresses::address_towards;
use reshuffle_wire::control::{JoiningId, LaunchId};

use super::{
    PLACE_WAS_TAKEN, SILENT_AFTER, assignment,
    caller::{Answers, Caller},
    protocol::{
        Arrival, FromHead, Joining, Losses, NodeKind, Outsiders, Roles, Roll, Settings, Stage, Start,
    },
};

/// A machine that lives dials again many times within this.
const GONE_WITHOUT_LINK_FOR: Duration = Duration::from_secs(3);

/// A machine keeps its place over a cut or a pause that is shorter than this.
const KEEPS_ITS_PLACE_FOR: Duration = Duration::from_secs(10);
/// A machine that comes during a member's silence is somebody's word that the member is lost. A spare that was
/// waiting already is not, so the member outlasts a longer pause, unless the other trainers go on without it.
const KEEPS_ITS_PLACE_FROM_A_SPARE_FOR: Duration = Duration::from_secs(33);
/// A silence outlasts its cut, by the time since the last heartbeat and the time to dial again.
const SILENCE_OUTLASTS_A_CUT_BY: Duration = Duration::from_secs(2);
/// The masters' machines must first have seen that a broken machine should leave, or they would not remove its worker.
const MAY_LEAVE_AFTER: Duration = Duration::from_secs(2);
/// Ranks hear of no shorter silence, so that a pause of half a minute ends no wait, whatever their group's timeout.
const SILENCE_IS_TOLD_AFTER: Duration = Duration::from_secs(45);
/// How many replaced machines are listed among the losses. Ranks look every second, so they need only the latest.
const LISTED_PREDECESSORS: usize = 64;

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
}

pub struct Participant {
    incarnation: u64,
    host: String,
    rank: Option<u32>,
    /// The machine does not know the head as loopback, so the head's address is no guess.
    knows_the_head: bool,
    start: Start,
    has_nodes: bool,
    /// The machine's command has started, so the launch has taken effect.
    has_begun: bool,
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
            knows_the_head: !arrival.head_address.is_loopback(),
            start,
            has_nodes: false,
            has_begun: false,
            stage: Stage::Running,
            stop: None,
            asks_to_leave_since: None,
            heard_at: now,
            linked_at: now,
            link: None,
        }
    }

    /// Whether it had been taken into the job. Its `successor` has its folder.
    fn was_a_member(&self, successor: &Arrival) -> bool {
        let Start { worker, joining, returns, .. } = &self.start;
        let recorded = successor.record.as_ref().and_then(|it| it.payload.roster.joining_of(worker));
        self.has_begun || *returns || joining.is_none() || recorded == *joining
    }

    /// The machine's `reshuffle run` has ended, and so have its nodes. Silence does not show that.
    fn is_gone(&self, now: Time) -> bool {
        matches!(self.stage, Stage::Left | Stage::Broken(_)) || now >= self.linked_at + GONE_WITHOUT_LINK_FOR
    }

    fn is_absent(&self, now: Time) -> bool {
        self.is_gone(now) || now >= self.heard_at + SILENT_AFTER
    }
}

/// Whether a machine that the head does not hear must give its place to a newcomer.
#[derive(Clone, Copy, PartialEq)]
enum Absence {
    /// A master hears it, so it keeps its place.
    FromTheHeadAlone,
    /// The machine may be back in a moment.
    Short,
    /// The machine's place is free.
    Lasting,
}

impl Running {
    pub fn new(own: u64, settings: &Settings, patience: Patience, machines: Vec<Participant>) -> Self {
        let is_run = |kind: &NodeKind| machines.iter().any(|machine| machine.start.roles.has(*kind));
        let needed = NodeKind::ALL.into_iter().filter(is_run).collect();
        let head_address = machines.iter().any(|it| it.knows_the_head).then(|| machines[0].start.address);
        let machines = machines.into_iter().map(|machine| (machine.incarnation, machine)).collect();
        Self {
            own,
            settings: settings.clone(),
            patience,
            machines,
            needed,
            has_stray_master: false,
            outsiders: Outsiders::default(),
            turned_away: Vec::new(),
            predecessors: VecDeque::new(),
            spares_since: BTreeMap::new(),
            head_address,
        }
    }

    pub fn set_outsiders(&mut self, workers: Outsiders) {
        self.outsiders = workers;
    }

    /// The machines whose fate is the launch's. Whatever befalls one that was evicted or removed, the others go on.
    fn members(&self) -> impl Iterator<Item = &Participant> {
        self.machines.values().filter(|machine| !self.outsiders.all.contains(&machine.start.worker))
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
            let has_succeeded = last_word == FromHead::Over
                && self.machines.values().any(|machine| machine.stage == Stage::Succeeded)
                && self.members().filter(|it| it.has_begun).all(|machine| machine.stage == Stage::Succeeded);
            // Machines that do not hear this could go on only under a master of their own.
            let is_over_everywhere = self.head().start.needs_the_head
                || !self.has_stray_master
                    && self.machines.values().all(|machine| machine.stage != Stage::Running);
            let words = is_over_everywhere.then_some(FromHead::EndsEverywhere).into_iter().chain([last_word]);
            let links = self.machines.values().filter_map(|machine| machine.link);
            let to_machines = links.flat_map(|link| words.clone().map(move |word| (link, word)));
            let spares = newcomers.iter().filter(|(_, it)| has_succeeded && it.is_a_spare());
            return Some(to_machines.chain(spares.map(|(link, _)| (*link, FromHead::Over))).collect());
        }
        let has_a_spare = newcomers.iter().any(|(_, it)| it.is_a_spare() && now < it.heard_at + SILENT_AFTER);
        for (link, caller) in newcomers {
            if caller.is_a_spare() {
                self.spares_since.entry(caller.arrival.incarnation).or_insert(caller.arrived_at);
            }
            if caller.has_started() {
                answers.push((link, FromHead::Abort(PLACE_WAS_TAKEN.into())));
            } else if self.was_removed(&caller.arrival) {
                let line = "an operator has removed this machine from the job, and another has its worker's name; \
                            delete the job's folder in --dir to join as a new machine";
                answers.push((link, FromHead::Abort(line.into())));
            } else if now >= caller.heard_at + SILENT_AFTER {
                // A newcomer or spare that is itself silent would only take a place from one that can fill it.
            } else if let Err(awaited) = self.take_in(now, caller) {
                // A machine that comes once a command has ended is meant for the next launch.
                let is_a_spare = caller.is_a_spare()
                    || caller.arrival.may_be_a_spare && self.is_full() && !self.is_ending();
                answers
                    .push((link, if is_a_spare { FromHead::Spare } else { FromHead::Wait(awaited.into()) }));
            }
        }
        let losses = self.losses(now);
        for (link, caller) in callers {
            let machine = self.machines.get(&caller.arrival.incarnation);
            answers.extend(
                machine
                    .and_then(|machine| self.answer(now, machine, caller, has_a_spare, &losses))
                    .map(|answer| (*link, answer)),
            );
        }
        None
    }

    fn was_removed(&self, arrival: &Arrival) -> bool {
        let last = arrival.last.as_ref().filter(|last| last.id == self.id());
        last.is_some_and(|last| self.turned_away.contains(&(last.worker.clone(), last.joining)))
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
            let Some(machine) = self.machines.get_mut(&caller.arrival.incarnation) else {
                others.push((link, caller));
                continue;
            };
            (machine.link, machine.linked_at, machine.heard_at) = (Some(link), now, caller.heard_at);
            machine.asks_to_leave_since =
                caller.asks_to_leave.then(|| machine.asks_to_leave_since.unwrap_or(now));
            machine.stop =
                matches!(caller.stage, Stage::Stopping | Stage::Stopped).then(|| caller.stage.clone());
            machine.has_begun |= machine.stop.is_some()
                || matches!(caller.stage, Stage::Running | Stage::Succeeded | Stage::Failed);
            match caller.stage {
                Stage::Waiting
                | Stage::Spare
                | Stage::Ready
                | Stage::LacksManifest
                | Stage::Indexing(_)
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
        others
    }

    fn answer(
        &self,
        now: Time,
        machine: &Participant,
        caller: &Caller,
        has_a_spare: bool,
        losses: &Losses,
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
                has_nodes: it.has_nodes,
                returns: it.start.returns,
            })
        };
        let successors =
            self.machines.values().filter(|it| it.has_nodes && !it.start.roles.has(NodeKind::Master));
        let master_of =
            |it: &Participant| it.start.beside_masters.iter().position(|name| *name == it.start.worker);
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
            lost_masters: successors.filter_map(master_of).collect(),
            head_address: self.head_address,
            losses: Losses::default(),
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

    /// For a machine that [is absent](Participant::is_absent).
    fn absence_of(&self, now: Time, machine: &Participant, newcomer: &Caller) -> Absence {
        if machine.is_gone(now) {
            return Absence::Lasting;
        }
        let (Outsiders { all, silent, .. }, worker) = (&self.outsiders, &machine.start.worker);
        let is_no_member = all.contains(worker) || machine.start.is_late() && !machine.has_begun;
        // A launch of a fixed size has no spares. A second machine with a rank is the user's word that the first is to
        // go, even if only its `run` is silent.
        let is_given_up = self.settings.machines.is_fixed() && silent.contains(worker);
        let to_the_masters = if is_no_member || is_given_up {
            Some(Duration::MAX)
        } else {
            self.silence_to_the_masters(machine)
        };
        let was_a_spare = self
            .spares_since
            .get(&newcomer.arrival.incarnation)
            .is_some_and(|&since| since <= machine.heard_at);
        let patience =
            if was_a_spare && !is_no_member { KEEPS_ITS_PLACE_FROM_A_SPARE_FOR } else { KEEPS_ITS_PLACE_FOR };
        let is_long_to_the_head = now >= machine.heard_at + patience + SILENCE_OUTLASTS_A_CUT_BY;
        match to_the_masters {
            None => Absence::FromTheHeadAlone,
            Some(silence) if silence >= patience && is_long_to_the_head => Absence::Lasting,
            Some(_) => Absence::Short,
        }
    }

    /// The machine whose place this newcomer takes, if any. Fails if that machine may yet be back.
    fn predecessor_of(&self, now: Time, caller: &Caller) -> Result<Option<&Participant>, &'static str> {
        let arrival = &caller.arrival;
        let absent = || self.machines.values().filter(|it| it.is_absent(now) && it.incarnation != self.own);
        let last = arrival.last_launch_of(self.head().start.job.id);
        let has_its_name = |machine: &Participant| last.is_some_and(|it| it.worker == machine.start.worker);
        if last.is_some_and(|last| last.id == self.id())
            && let Some(former_self) = absent().find(|it| has_its_name(it))
        {
            return Ok(Some(former_self));
        }
        // A spare has no rank of its own, since all are taken.
        let takes_any_rank = self.is_full() && !self.settings.machines.is_fixed();
        let candidates = absent()
            .filter(|it| has_its_name(it) || it.rank == arrival.rank || takes_any_rank)
            .filter(|it| self.absence_of(now, it, caller) != Absence::FromTheHeadAlone);
        // A machine that was lost long ago has been evicted, and the job waits for the last.
        match candidates.max_by_key(|it| (has_its_name(it), it.rank == arrival.rank, it.heard_at)) {
            Some(machine) if self.absence_of(now, machine, caller) == Absence::Short => {
                Err("a silent machine to come back, or to stay silent and give up its place")
            }
            found => Ok(found),
        }
    }

    fn is_ending(&self) -> bool {
        let ends_the_launch =
            |it: &Participant| self.has_ended(it) || it.incarnation == self.own && it.stage != Stage::Running;
        self.head().stop.is_some() || self.members().any(ends_the_launch)
    }

    fn is_full(&self) -> bool {
        self.machines.len() >= self.settings.machines.max
    }

    /// Gives a machine that comes after the start the place of one that is absent, or a new place if the launcher
    /// allows more. Otherwise says what it must wait for.
    fn take_in(&mut self, now: Time, caller: &Caller) -> Result<(), &'static str> {
        const NEXT_LAUNCH: &str = "the launch that is running at the head to end";
        let arrival = &caller.arrival;
        if self.is_ending() {
            return Err(NEXT_LAUNCH);
        }
        // It may be a machine that was here a moment ago, and whose name must not stay a member beside a new one.
        let is_in_doubt = |it: &Participant| !it.is_absent(now) && it.heard_at <= caller.arrived_at;
        if self.machines.values().any(is_in_doubt) {
            return Err("the head to hear from the other machines");
        }
        let last = arrival.last_launch_of(self.head().start.job.id);
        let own_name = last.map(|last| &last.worker);
        let (predecessor, is_full) = (self.predecessor_of(now, caller)?, self.is_full());
        let succeeds_another = predecessor.is_some_and(|machine| !machine.is_gone(now));
        let is_its_folder = |it: &&Participant| {
            last.is_some_and(|last| last.id == self.id() && last.worker == it.start.worker)
        };
        let former_self = predecessor.filter(is_its_folder);
        let (is_same_folder, returns) = (
            former_self.is_some(),
            !self.settings.machines.is_fixed() && former_self.is_some_and(|it| it.was_a_member(arrival)),
        );
        let is_removed = |it: &&Participant| {
            let Start { worker, joining, returns, .. } = &it.start;
            (it.has_begun || *returns || joining.is_none())
                && self.outsiders.all.contains(worker)
                && !self.outsiders.evicted.contains(worker)
        };
        let removed =
            predecessor.filter(|it| !self.settings.machines.is_fixed() && !is_same_folder && is_removed(it));
        let removed = removed.map(|it| (it.start.worker.clone(), it.start.joining));
        let predecessor = predecessor.map(|it| it.incarnation);
        self.turned_away.extend(removed);
        let worker = match predecessor.and_then(|it| self.machines.remove(&it)) {
            Some(Participant { start: Start { worker, roles, .. }, stage, incarnation, .. }) => {
                self.predecessors.truncate(LISTED_PREDECESSORS - 1);
                self.predecessors.push_front((worker.clone(), incarnation));
                self.has_stray_master |=
                    !is_same_folder && stage == Stage::Running && roles.has(NodeKind::Master);
                // It may have had the last node of a kind.
                if !roles.is_empty() && self.last_word(now).is_some() {
                    return Err(NEXT_LAUNCH);
                }
                worker
            }
            None if is_full => return Err(NEXT_LAUNCH),
            None => {
                let is_free =
                    |name: &String| self.machines.values().all(|machine| machine.start.worker != *name);
                let mut candidates = own_name.cloned().into_iter().chain(assignment::name_candidates(None));
                candidates.find(is_free).expect("candidates never run out")
            }
        };
        let is_free = |rank: &usize| self.machines.values().all(|machine| machine.start.rank != *rank);
        let mut start = Start {
            machines: self.machines.len() + 1,
            rank: (0..self.machines.len()).find(is_free).unwrap_or(self.machines.len()),
            worker,
            address: arrival.address,
            roles: Roles::default(),
            is_head: false,
            joining: Some(JoiningId(arrival.incarnation)),
            succeeds_another,
            returns,
            // Its port is not the one that the other senders know, so its sender has no share.
            senders: Vec::new(),
            share: None,
            takes_over_from: self.head().start.takes_over_from.filter(|_| !self.head().has_begun),
            ..self.head().start.clone()
        };
        // A head that began alone could only guess its own address, and prefers IPv4 where the others may lack it.
        let own_address = self.head().start.address;
        if !arrival.head_address.is_loopback()
            && address_towards(arrival.head_address).is_ok_and(|own| own == arrival.head_address)
            && self.head_address.is_none_or(|it| it.is_ipv4() && arrival.head_address.is_ipv6())
        {
            self.head_address = Some(arrival.head_address);
        }
        // A machine that has both families follows a launch that runs over IPv6.
        let over_ipv6 = arrival
            .over_ipv6
            .filter(|_| self.head_address.is_some_and(|it| it.is_ipv6()) && arrival.head_address.is_ipv4());
        let (address, head_address) = over_ipv6.unwrap_or((arrival.address, arrival.head_address));
        start.address = address;
        for master in start.masters.iter_mut().filter(|master| master.ip() == own_address) {
            master.set_ip(head_address);
        }
        // Workers that have restarted wait for every master that they list, and that list is fixed.
        let number = start.beside_masters.iter().position(|name| *name == start.worker);
        let can_run = |&number: &usize| {
            start.masters[number].ip() == address && arrival.may_run.contains(&NodeKind::Master)
        };
        start.roles.0.extend(number.filter(can_run).map(|number| (NodeKind::Master, number)));
        // It gets no automatic sender, for which it would have to index all of the corpus while the others wait.
        let wanted = [(NodeKind::Sender, self.settings.senders), (NodeKind::Relay, self.settings.relays)];
        for (kind, count) in wanted.into_iter().filter(|(kind, _)| arrival.may_run.contains(kind)) {
            let is_vacant = |role: &_| self.machines.values().all(|it| !it.start.roles.0.contains(role));
            start.roles.0.extend((0..count).map(|number| (kind, number)).find(is_vacant));
        }
        self.machines.insert(arrival.incarnation, Participant::new(now, arrival, start));
        Ok(())
    }
}
