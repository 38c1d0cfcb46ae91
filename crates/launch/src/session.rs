//! The time for which this machine's nodes run: with the command, and then for the other machines' sake.

use std::{
    env,
    net::{IpAddr, SocketAddr},
    path::Path,
    sync::{Arc, atomic::Ordering},
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use reshuffle_folder::write_output;
use reshuffle_monitor::report;
use reshuffle_node::Time;
use reshuffle_program::{host::path_text, logging, nodes::Supervisor};
use reshuffle_shell::{ledger::FileLedger, uptime::uptime};
use reshuffle_wire::{
    access::Role,
    control::ToMaster,
    status::{LaunchReport, Status},
};
use rustix::process::{Signal, geteuid};

use super::{
    Launch,
    agent_guard::{AgentGuard, Store, Treatment},
    fence::{self, CLAIM_IS_LOST, Fence, Permit, rules::Standing},
    inherited,
    keeper::{Keeper, Signals},
    leftovers::Tag,
    nodes,
    operator::{Look, Lookout, Situation},
    rendezvous::{
        Attendee, PLACE_WAS_TAKEN,
        protocol::{FromHead, LastLaunch, Losses, NodeKind, Outsiders, Stage, Start},
    },
    replace::REPLACED,
    stall::Stalls,
    wait::Wait,
};

/// How long a command that we stop has before it is killed. torchrun gives its ranks 30 s.
pub const STOP_WITHIN: Duration = Duration::from_secs(40);
/// How long a machine whose command has failed waits for a silent head before it goes.
const LEAVE_WITHIN: Duration = Duration::from_secs(3);
/// A head that has not heard of a success would give the place to a spare, or leave that waiting. This outlasts any cut
/// that the machine keeps its place over.
const TELL_OF_SUCCESS_WITHIN: Duration = Duration::from_secs(35);
/// With no head, how long the masters must know of no command that runs. Workers take a while to restart, or to move
/// to another master.
const ALL_ENDED_AFTER: Duration = Duration::from_secs(15);
const CHECK_AGAIN_AFTER: Duration = Duration::from_secs(30);

/// What the head is told of an error on this machine. It would end the launch over one that is broken.
pub fn stage_after(error: &anyhow::Error, is_dispensable: bool) -> Stage {
    if is_dispensable { Stage::Left } else { Stage::Broken(format!("{error:#}")) }
}

/// The nodes are killed when it is dropped.
pub struct Session<'a> {
    launch: &'a Arc<Launch>,
    start: &'a Start,
    record: LastLaunch,
    attendee: &'a mut Attendee,
    signals: &'a mut Signals,
    nodes: Supervisor,
    /// Some node runs besides the worker and an automatic sender.
    has_a_needed_node: bool,
    /// The address that the nodes give to other machines.
    address: IpAddr,
    lookout: Lookout,
    situation: Situation,
    /// What the masters have said, on the head's machine.
    outsiders: Outsiders,
    /// Why the leading master has last said that this machine should leave, and whether the head has agreed.
    cause_to_leave: Option<String>,
    is_leaving: bool,
    /// Another machine has its place. Its launcher must not join the others again, so its command gets no time to stop.
    is_displaced: bool,
    /// What the command's ranks have been told.
    published: Option<Arc<Losses>>,
    publishing: Option<JoinHandle<Option<Arc<Losses>>>>,
    stalls: Stalls,
    fence: Option<Fence>,
    /// With the address of torchrun's store. The head has none, since it keeps its place.
    agent_guard: Option<(AgentGuard, SocketAddr)>,
    /// The command has ended, and is not started again.
    has_finished: bool,
    /// The command has succeeded, and this machine has stayed for as long as any other's was known to run.
    has_seen_the_others_out: bool,
    /// The leader's answer at the last look. Only another master could know better, so an only master's last one stands.
    leaders_word: Option<LaunchReport>,
    /// The command has been killed, to be started again.
    is_restarting: bool,
    /// When this process was last told to stop.
    signalled_at: Option<Time>,
    /// This machine's master leads, and the machine of the first is not there to write the report.
    inherits_the_report: bool,
    /// What the command waits for before it starts.
    awaited: Option<String>,
    /// Some of the others have yet to end the epoch that this machine has missed.
    is_early: bool,
    /// When a master last knew of a command that runs, and whether the last to answer knew of none.
    others_ran_at: Time,
    have_all_ended: bool,
    has_told_of_end: bool,
    /// The latest from a master that led. The others' machines may have left by the time of the report.
    status: Option<Status>,
    /// The last check of the corpus for a launch that would replace this one.
    check: Option<JoinHandle<()>>,
}

impl<'a> Session<'a> {
    pub fn start(
        launch: &'a Arc<Launch>,
        start: &'a Start,
        attendee: &'a mut Attendee,
        signals: &'a mut Signals,
    ) -> Result<Self> {
        attendee.report(Stage::Started {
            has_master: start.roles.has(NodeKind::Master),
            has_sender: start.roles.has(NodeKind::Sender),
        });
        let place = match start.machines {
            1 => format!("{}, the only worker", start.worker),
            workers => format!("{} of {workers} workers", start.worker),
        };
        logging::notice(&format!(
            "this machine is {place}; `reshuffle status {}{}` shows the job; data and logs are in {}",
            start.master_list(),
            launch.args.security.as_typed(),
            launch.folder.path.display()
        ));
        launch.is_gathering.store(false, Ordering::SeqCst);
        Ok(Self {
            launch,
            start,
            record: launch.record_of(start),
            attendee,
            signals,
            nodes: launch.start_nodes(start)?,
            has_a_needed_node: !launch.settings().needed_of(&start.roles).is_empty(),
            address: start.address,
            lookout: Signals::kept_from_threads(|| Lookout::start(launch, start))?,
            situation: Situation { is_rejoining: launch.place.machines.is_fixed(), ..Situation::default() },
            outsiders: Outsiders::default(),
            cause_to_leave: None,
            is_leaving: false,
            is_displaced: false,
            published: None,
            publishing: None,
            stalls: Stalls::new(launch, start),
            fence: Signals::kept_from_threads(|| Fence::start(launch, start))?,
            agent_guard: None,
            has_finished: false,
            has_seen_the_others_out: false,
            leaders_word: None,
            is_restarting: false,
            signalled_at: None,
            inherits_the_report: false,
            awaited: Some(format!("a master to answer, at {}", start.master_list())),
            is_early: false,
            others_ran_at: Time::ZERO,
            have_all_ended: false,
            has_told_of_end: false,
            status: None,
            check: None,
        })
    }

    pub fn has_begun(&self) -> bool {
        self.situation.has_begun
    }

    pub fn was_signalled(&self) -> bool {
        self.signalled_at.is_some()
    }

    /// Whether the others can do without this machine, and will evict it if it fails.
    pub fn is_dispensable(&self) -> bool {
        self.is_leaving || self.has_begun() && self.situation.is_rejoining
    }

    /// The workers that the launch has succeeded without. Their commands would save an older state.
    pub fn left_out(&self) -> Vec<String> {
        let leaders_word = self.leaders_word.as_ref().filter(|_| self.has_seen_the_others_out);
        leaders_word
            .into_iter()
            .flat_map(|it| it.silent.iter().chain(&self.attendee.roll().silent))
            .cloned()
            .collect()
    }

    /// Waits until the command may start. Returns an exit code if a signal comes first.
    fn await_turn(&mut self) -> Result<Option<u8>> {
        // A command that started sooner could fail and take its worker away before the launch has taken effect, or
        // be told that it is no member.
        let mut wait = Wait::new(self.launch.args.launch_timeout);
        let handover = self.start.takes_over_from.map_or(Duration::ZERO, fence::handover_time);
        let (mut handover_wait, mut took_effect_at) = (Wait::new(Duration::MAX), None);
        // The others may never end their epoch, if they wait for this command. Only starting it tells.
        let mut epoch_wait =
            Wait::new(self.launch.args.launch_timeout / if self.has_begun() { 1 } else { 4 });
        loop {
            if let Some(awaited) = &self.awaited {
                wait.go_on(awaited)?;
            } else if took_effect_at.get_or_insert_with(Instant::now).elapsed() < handover {
                wait = Wait::new(self.launch.args.launch_timeout);
                handover_wait.go_on("any command that is left of an earlier launch to stand still")?;
            } else if self.is_early
                && epoch_wait.go_on("the others to end the epoch that began without this machine").is_ok()
            {
                wait = Wait::new(self.launch.args.launch_timeout);
            } else if self.permit() != Permit::Valid {
                wait.go_on("a master or etcd to confirm that this launch is the job's latest")?;
            } else {
                return Ok(None);
            }
            self.tend()?;
            ensure!(!self.attendee.is_dismissed(), "the launch has ended before this machine could begin");
            if let Some(signal) = self.signals.pending().find(|signal| signal.is_to_stop()) {
                return Ok(Some(signal.exit_code()));
            }
        }
    }

    /// Returns the command's exit code.
    pub fn run(&mut self) -> Result<u8> {
        loop {
            if let Some(code) = self.await_turn()? {
                return Ok(code);
            }
            if let Some(code) = self.try_command()? {
                return Ok(code);
            }
        }
    }

    /// Returns its exit code, unless it is to be tried again.
    fn try_command(&mut self) -> Result<Option<u8>> {
        (self.situation.has_begun, self.situation.is_command_running) = (true, true);
        self.attendee.report(Stage::Running);
        if self.start.was_unnamed && self.record.name().is_some() {
            _ = self.launch.folder.record(&self.record);
        }
        let mut keeper = Keeper::start(
            &self.launch.args.command,
            self.variables()?,
            Tag::of(&self.launch.folder.path).ok(),
        )?;
        self.obey_the_fence(&mut keeper);
        self.agent_guard =
            self.launch.place.torch_rendezvous.as_ref().filter(|_| !self.start.is_head).map(|it| {
                let mut store = self.attendee.head();
                store.set_port(it.port);
                (AgentGuard::new(uptime(), Duration::from_secs(it.timeout_s)), store)
            });
        let was_early = self.is_early;
        let outcome = match self.await_command(&mut keeper) {
            Ok(code) if self.was_signalled() => {
                self.serve_those_that_save();
                Ok(code)
            }
            Ok(_) if std::mem::take(&mut self.is_restarting) => return Ok(None),
            Ok(1..) if self.situation.is_rejoining && was_early => {
                logging::notice(
                    "the command has failed with no slice; it starts again once the others end their epoch",
                );
                self.situation.is_command_running = false;
                return Ok(None);
            }
            Ok(code @ 1..) if self.is_dispensable() => Ok(code),
            Ok(code) => {
                self.serve_the_others(code);
                Ok(code)
            }
            Err(error) => {
                self.attendee.report(stage_after(&error, self.is_dispensable()));
                let signalled_before = self.signalled_at;
                let code = self.stop_command(keeper)?;
                if self.signalled_at != signalled_before {
                    logging::warning(&format!("{error:#}"));
                    Ok(code)
                } else {
                    Err(error)
                }
            }
        };
        if let Some(path) = self.report_path() {
            self.write_report(path)
                .unwrap_or_else(|error| logging::warning(&format!("no report: {error:#}")));
        }
        outcome.map(Some)
    }

    fn report_path(&self) -> Option<&'a Path> {
        self.launch
            .args
            .report
            .as_deref()
            .filter(|_| self.start.roles.has_first_master() || self.inherits_the_report)
    }

    fn ask_for_status(&mut self) {
        let security = self.launch.args.security.load(&[Role::Operator]).ok();
        self.take_status(
            security.and_then(|security| self.record.ask_leader(&security, &ToMaster::AskStatus)),
        );
    }

    /// A standby knows no epochs, and may lead for a moment as the others leave.
    fn take_status(&mut self, status: Option<Status>) {
        let progress = |status: &Status| status.epochs.last().map(|figures| figures.serial);
        self.status = [self.status.take(), status].into_iter().flatten().max_by_key(progress);
    }

    fn write_report(&mut self, path: &Path) -> Result<()> {
        let recorded = FileLedger::read(&self.launch.folder.node_dir(Role::Master)).ok().flatten();
        self.take_status(recorded.and_then(|saved| saved.status()));
        self.ask_for_status();
        let page = report::render(self.status.as_ref().context("no master has answered")?)?;
        write_output(path, page.as_bytes()).with_context(|| format!("cannot write {}", path.display()))
    }

    fn variables(&self) -> Result<Vec<(&'static str, String)>> {
        let mut variables = self.launch.place.variables_for_torchrun();
        variables.retain(|(name, _)| env::var_os(name).is_none());
        variables.push(("RESHUFFLE_MACHINES", self.start.machines.to_string()));
        variables.push(("RESHUFFLE_MACHINE_RANK", self.start.rank.to_string()));
        let mut variables = inherited::listed(variables);
        variables.push(("RESHUFFLE_SOCKET", path_text(&self.launch.folder.socket)?));
        // Lets ranks tell that they are of separate launches.
        variables.push(("RESHUFFLE_LAUNCH_ID", self.start.head.to_string()));
        // For a command that changes its user.
        variables.push(("RESHUFFLE_WORKER_USER", geteuid().as_raw().to_string()));
        // Ties a checkpoint to its job.
        variables.push(("RESHUFFLE_JOB_ID", self.start.job.id.to_string()));
        variables.push(("RESHUFFLE_MASTER", self.start.master_list()));
        // Lets waiting ranks ask for a new process group. It is empty in place of one that an outer job has left.
        let rendezvous = self.launch.place.torch_rendezvous.as_ref().map(serde_json::to_string);
        variables.push(("RESHUFFLE_TORCH_RENDEZVOUS", rendezvous.transpose()?.unwrap_or_default()));
        Ok(variables)
    }

    /// One turn of every wait. Fails if the launch cannot go on.
    fn tend(&mut self) -> Result<()> {
        let news = self.attendee.next();
        if let Some((guard, _)) = self.agent_guard.as_mut().filter(|_| news.is_some()) {
            guard.hear_the_head(uptime());
        }
        match news {
            Some(FromHead::Abort(line)) => {
                self.is_displaced |= line == PLACE_WAS_TAKEN;
                bail!(line)
            }
            Some(FromHead::MayLeave) => {
                let cause =
                    self.cause_to_leave.as_ref().context("the head dismisses this machine unasked")?;
                // The command may take long to stop, and the others go on only once the worker is silent.
                self.nodes.stop(Role::Worker);
                self.is_leaving = true;
                bail!("this machine leaves the launch, which goes on without it: {cause}")
            }
            None if self.start.needs_the_head => {
                ensure!(!self.attendee.is_head_gone(), "the master's machine has left the launch");
                let is_lost = self.attendee.silence() >= self.launch.args.launch_timeout;
                ensure!(!is_lost, "the master's machine has been silent for --launch-timeout");
            }
            _ => {}
        }
        self.check_the_claim()?;
        self.situation.roll.clone_from(self.attendee.roll());
        // A disk that refuses this is the nodes' to report.
        _ = self.launch.folder.restore_marks(&self.record);
        self.publish_losses();
        let may_move =
            self.start.is_head && self.launch.args.interface.is_none() && !self.address.is_loopback();
        if let Some(address) = self.situation.roll.head_address.filter(|it| may_move && *it != self.address) {
            nodes::move_to(address, self.start, &mut self.nodes);
            self.address = address;
        }
        self.nodes.tend()?.iter().for_each(|ending| logging::warning(ending));
        self.situation.is_head_silent = self.attendee.silence() >= LEAVE_WITHIN;
        let Some(look) = self.lookout.exchange(&self.situation) else { return Ok(()) };
        ensure!(!(look.reports.is_empty() && self.launch.folder.is_asked_for()), REPLACED);
        let verdict = self.stalls.verdict(self.attendee.now(), &look, &self.situation);
        self.take_look(look);
        verdict.map_or(Ok(()), |line| Err(anyhow!(line)))
    }

    /// On a thread, since the machine must be able to leave while its disk hangs.
    fn publish_losses(&mut self) {
        if let Some(Ok(Some(losses))) = self.publishing.take_if(|it| it.is_finished()).map(JoinHandle::join) {
            self.published = Some(losses);
        }
        let is_due = self.published.as_ref() != Some(&self.situation.roll.losses);
        if self.publishing.is_none() && is_due && self.launch.evicts() {
            let (launch, losses) = (self.launch.clone(), self.situation.roll.losses.clone());
            let publish = move || launch.folder.publish_losses(&losses).is_ok().then_some(losses);
            self.publishing = Some(Signals::kept_from_threads(|| reshuffle_threads::spawn(publish)));
        }
    }

    fn check_the_claim(&mut self) -> Result<()> {
        let Some(fence) = &mut self.fence else { return Ok(()) };
        match fence.standing() {
            Standing::Superseded if !fence.was_named() && !self.start.is_late() => bail!(CLAIM_IS_LOST),
            // In the words of a master, which may hear of it first.
            Standing::Superseded => bail!("a later launch has taken the job over"),
            Standing::Displaced if !self.has_finished => {
                self.is_displaced = true;
                bail!("{PLACE_WAS_TAKEN}, or the launch has ended without it")
            }
            _ => Ok(()),
        }
    }

    fn take_look(&mut self, Look { reports, leader, status, has_told_of_end }: Look) {
        if let Some((guard, _)) = self.agent_guard.as_mut().filter(|_| !reports.is_empty()) {
            guard.hear_a_master(uptime());
        }
        if self.start.is_head {
            self.outsiders.update(&reports);
            self.attendee.report_outsiders(self.outsiders.clone());
        }
        let cause = reports
            .iter()
            .filter(|it| it.leads && !it.is_worker_silent)
            .find_map(|it| it.should_leave.clone());
        if self.start.lets_machines_leave && (cause.is_some() || self.cause_to_leave.is_some()) {
            self.attendee.set_asks_to_leave(cause.is_some());
            self.cause_to_leave = cause.or(self.cause_to_leave.take());
        }
        if let Some(report) = reports.iter().find(|report| report.leads) {
            if report.is_check_wanted {
                self.check_for_a_successor();
            }
            let is_first_away = self.situation.roll.lost_masters.contains(&0)
                || self.start.beside_masters.first().is_some_and(|name| report.silent.contains(name));
            self.inherits_the_report =
                is_first_away && leader == self.start.roles.number_of(NodeKind::Master);
        }
        let earlier = self.leaders_word.take().filter(|_| self.start.masters.len() == 1);
        self.leaders_word = reports.iter().find(|it| it.leads).cloned().or(earlier);
        self.has_told_of_end = has_told_of_end;
        self.take_status(status);
        let Some(best) = reports.iter().min_by_key(|report| report.awaited.is_some()) else { return };
        self.awaited.clone_from(&best.awaited);
        if best.awaited.is_none() {
            self.situation.is_rejoining &= best.has_missed_the_epoch;
            self.is_early = self.situation.is_rejoining && best.are_others_in_it;
        }
        let patience = self.launch.longest_silence().max(ALL_ENDED_AFTER);
        self.have_all_ended =
            reports.iter().filter_map(|report| report.last_at_work).all(|ago| ago >= patience);
        if !self.have_all_ended {
            self.others_ran_at = self.attendee.now();
        }
    }

    fn check_for_a_successor(&mut self) {
        if self.check.as_ref().is_none_or(JoinHandle::is_finished) && self.start.roles.has(NodeKind::Master) {
            let (launch, record) = (self.launch.clone(), self.record.clone());
            let check = move || {
                if let Err(error) = launch.args.make_way_if_sound(&record, &launch.folder.manifest()) {
                    logging::warning(&format!("{error:#}"));
                    thread::sleep(CHECK_AGAIN_AFTER);
                }
            };
            self.check = Some(Signals::kept_from_threads(|| reshuffle_threads::spawn(check)));
        }
    }

    fn permit(&mut self) -> Permit {
        self.fence.as_mut().map_or(Permit::Valid, Fence::permit)
    }

    /// The command runs only under a valid permit, even to save after a signal.
    fn obey_the_fence(&mut self, keeper: &mut Keeper) -> Permit {
        let permit = self.permit();
        let was_paused = keeper.paused_at().is_some();
        if let Some(fence) = &self.fence {
            keeper.permit_until(fence.valid_until());
        }
        match (was_paused, keeper.paused_at()) {
            (false, Some(_)) if permit != Permit::Revoked => logging::warning(&match keeper.unpaused() {
                None => "the command is paused until a master or etcd answers, since a later launch may have begun".into(),
                Some(process) => format!(
                    "cannot pause process {} of the command, which is another user's, though a later launch may have \
                     begun; stop it, or start `reshuffle run` as that user",
                    process.as_raw_pid()
                ),
            }),
            (true, None) => logging::notice("no later launch has begun, and the command goes on"),
            _ => {}
        }
        permit
    }

    fn guard_the_agent(&mut self, keeper: &mut Keeper) {
        let Some((guard, store)) = &mut self.agent_guard else { return };
        // An agent that obeys a signal leaves the rendezvous open.
        let treatment = match self.signalled_at {
            None => guard.treatment(uptime(), self.attendee.silence(), || Store::probe(*store)),
            Some(_) => Treatment::Run,
        };
        let why = match treatment {
            Treatment::Run => return keeper.free_the_agent(),
            Treatment::Hold if keeper.hold_the_agent() => {
                return logging::warning("torchrun is paused until the head answers, and its ranks go on");
            }
            Treatment::Hold => return,
            Treatment::Restart => "the head answers again, but too late for torchrun, which is started anew",
            Treatment::Kill => {
                "torchrun is killed, since the head has been out of reach for twice its read_timeout"
            }
        };
        logging::warning(why);
        keeper.kill();
        (self.agent_guard, self.is_restarting) = (None, treatment == Treatment::Restart);
    }

    fn await_command(&mut self, keeper: &mut Keeper) -> Result<u8> {
        let (mut was_stopping, mut failure) = (false, None);
        loop {
            if let Err(error) = self.tend() {
                failure.get_or_insert((error, self.attendee.now()));
            }
            for received in self.signals.pending() {
                keeper.signal(received.signal);
                if received.is_to_stop() {
                    self.signalled_at = Some(self.attendee.now());
                }
            }
            if failure.is_none() || self.was_signalled() && !self.is_displaced {
                self.guard_the_agent(keeper);
            }
            let told_ago = self.signalled_at.map(|at| self.attendee.now() - at);
            let is_stopping = told_ago.is_some_and(|ago| ago < self.launch.args.launch_timeout);
            if is_stopping != std::mem::replace(&mut was_stopping, is_stopping) {
                self.attendee.report(if is_stopping { Stage::Stopping } else { Stage::Running });
            }
            let permit = self.obey_the_fence(keeper);
            // One that was paused before it was told cannot obey.
            if keeper
                .paused_at()
                .zip(told_ago)
                .is_some_and(|(at, ago)| (STOP_WITHIN..at.elapsed()).contains(&ago))
            {
                keeper.kill();
            }
            if let Some(code) = keeper.exit_code(self.nodes.nodes().map(|node| node.pid))? {
                return Ok(code);
            }
            // A command that has been told to stop may be saving a checkpoint. Or it has ignored that, long ago.
            let grace = if self.was_signalled() && permit != Permit::Revoked {
                self.launch.args.launch_timeout
            } else {
                Duration::ZERO
            };
            if let Some((error, _)) = failure.take_if(|(_, since)| self.attendee.now() >= *since + grace) {
                return Err(error);
            }
        }
    }

    /// When all machines are stopped, our signal may come just after the head has left. The command then gets as long
    /// to save as if the signal had come first. Returns its exit code.
    fn stop_command(&mut self, mut keeper: Keeper) -> Result<u8> {
        if keeper.paused_at().is_some() || self.is_displaced {
            keeper.kill()
        } else {
            keeper.signal(Signal::TERM);
            keeper.free_the_agent();
        }
        let (began, mut patience) = (Instant::now(), STOP_WITHIN);
        loop {
            if let Some(code) = keeper.exit_code(self.nodes.nodes().map(|node| node.pid))? {
                return Ok(code);
            }
            self.attendee.next();
            if self.signals.pending().any(|signal| signal.is_to_stop()) {
                self.signalled_at = Some(self.attendee.now());
                patience = patience.max(self.launch.args.launch_timeout);
            }
            if self.obey_the_fence(&mut keeper) == Permit::Revoked || began.elapsed() >= patience {
                keeper.kill();
            }
        }
    }

    fn finish_as(&mut self, stage: Stage) {
        self.has_finished = true;
        self.attendee.report_finished();
        self.attendee.report(stage);
    }

    /// Keeps a master running while other machines' commands save after a signal. One that may not ask etcd has its
    /// permit from the masters alone.
    fn serve_those_that_save(&mut self) {
        self.finish_as(Stage::Stopped);
        while self.fence.as_mut().map(Fence::permit) == Some(Permit::Valid)
            && self.attendee.roll().stopping.iter().any(|worker| *worker != self.start.worker)
            && !self.attendee.is_dismissed()
            && !self.situation.is_head_silent
            && self.tend().is_ok()
            && !self.signals.pending().any(|signal| signal.is_to_stop())
        {}
    }

    /// Keeps the nodes running for as long as other machines' commands do.
    fn serve_the_others(&mut self, code: u8) {
        if self.report_path().is_some() {
            self.ask_for_status();
        }
        let is_for_good = code == 0 || self.launch.place.machines.is_fixed();
        (self.situation.is_command_running, self.situation.has_ended) = (false, is_for_good);
        self.finish_as(if code == 0 { Stage::Succeeded } else { Stage::Failed });
        if !is_for_good {
            // So that it can be evicted, if the launcher goes on without this machine.
            self.nodes.stop(Role::Worker);
            self.situation.has_given_up_its_name = !self.start.is_head;
        }
        // The masters must not take this machine for lost, and go on without it.
        let must_tell = code != 0 && is_for_good && self.launch.evicts();
        while self.may_be_needed(code) || must_tell && !self.has_told_of_end {
            if let Err(error) = self.tend() {
                logging::warning(&format!("{error:#}"));
                return self.attendee.leave(Stage::Broken(format!("{error:#}")));
            }
            if self.signals.pending().any(|signal| signal.is_to_stop()) {
                return;
            }
        }
        self.has_seen_the_others_out = code == 0;
    }

    /// The head says. If that is lost and the job goes on, the masters do.
    fn may_be_needed(&self, code: u8) -> bool {
        // Without the head, an automatic sender is of use only in a launch that outlives that.
        let has_nodes = match self.start.needs_the_head {
            true => self.has_a_needed_node,
            false => !self.start.roles.is_empty(),
        };
        let silence = self.attendee.silence();
        if self.attendee.is_dismissed() {
            return false;
        }
        if code != 0 {
            return silence < LEAVE_WITHIN;
        }
        if self.start.needs_the_head && !has_nodes {
            return silence < TELL_OF_SUCCESS_WITHIN;
        }
        let patience = match (self.have_all_ended, has_nodes) {
            (true, _) => ALL_ENDED_AFTER,
            (false, true) => self.launch.longest_silence().max(TELL_OF_SUCCESS_WITHIN),
            (false, false) => TELL_OF_SUCCESS_WITHIN,
        };
        silence.min(self.attendee.now() - self.others_ran_at) < patience
    }
}
