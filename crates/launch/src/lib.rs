//! One machine's part of a launch by `reshuffle run`. [`Launch::run`] has the steps.
//!
//! | module | its part |
//! |---|---|
//! | `flags` | what the user has asked for |
//! | `place`, `inherited` | how many machines the launcher names, and where they meet |
//! | `folder`, `last_launch` | where this machine keeps its worker's name and samples |
//! | `meeting`, `rendezvous` | meeting the others, and agreeing on the names and who runs what |
//! | `prepare`, `job`, `manifest` | which job this is, and whether the launch may begin on this machine |
//! | `probe`, `holder` | whether this machine may run an automatic sender, and that one's share |
//! | `placeholder` | answering `status` until the master runs |
//! | `earlier`, `etcd`, `replace` | whether an earlier launch could go on beside this one |
//! | `fence`, `pause` | with etcd, whether the command may run, or a later launch may have begun |
//! | `agent_guard` | whether an elastic torchrun may act, or this machine may have lost its place |
//! | `session` | running the command, and staying for as long as other machines need this one |
//! | `nodes` | the settings of its nodes |
//! | `room`, `store_warning` | the disk that its worker may need, which mirrors must leave, and the warning if they do not fit |
//! | `keeper`, `leftovers` | the command: its signals, its exit code, and that it leaves nothing behind |
//! | `witness` | whether the command has had a signal already |
//! | `masters`, `operator`, `newcomers`, `leavers` | asking the masters, adding machines that join later, and removing broken ones |
//! | `stall`, `wait` | ending a launch that cannot go on, or cannot begin |
//!
//! What a launch means to the job is in the master's own module of that name.

mod agent_guard;
mod earlier;
mod etcd;
mod fence;
mod flags;
mod folder;
mod holder;
pub mod inherited;
mod job;
pub mod keeper;
mod last_launch;
mod leavers;
mod leftovers;
mod manifest;
mod masters;
mod meeting;
mod moves;
mod newcomers;
mod nodes;
mod one_listing;
mod operator;
mod pause;
mod place;
mod placeholder;
mod prepare;
mod probe;
mod rendezvous;
mod replace;
mod room;
mod session;
mod stall;
mod store_warning;
mod survey;
mod wait;
mod witness;

use std::{
    env,
    net::SocketAddr,
    os::unix::process::CommandExt,
    process::Command,
    sync::{Arc, Mutex, OnceLock, atomic::AtomicBool},
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use reshuffle_corpus::{Edition, Location};
use reshuffle_plan::{Epoch, Membership, grid::GridSpec};
use reshuffle_program::{flags::Transport, host, logging, sharing};
use reshuffle_shell::security::Security;
use reshuffle_wire::{access::Role, control::LaunchId};

use self::{
    fence::{CLAIM_IS_LOST, Claimant},
    keeper::Signals,
    meeting::Meeting,
    place::Place,
    prepare::warn_of_withdrawal,
    rendezvous::protocol::{Job, LastLaunch, NodeKind, Origin, Stage, Start},
    replace::REPLACED,
    session::{Session, stage_after},
};
pub use self::{flags::LaunchFlags, folder::MachineFolder, room::LocalWorker};

const HEAD_ENDS_WITHIN: Duration = Duration::from_secs(3);
/// A line with `--replace` that has joined a launch, and sees that replaced within this, was typed for the new one.
const TYPED_TOGETHER_WITHIN: Duration = Duration::from_secs(120);

pub struct Launch {
    args: LaunchFlags,
    place: Place,
    /// `--members`
    members: Option<Membership>,
    folder: MachineFolder,
    /// The worker's credentials, which every machine has.
    security: Security,
    /// No node runs yet, so a signal to stop may simply end the process.
    is_gathering: Arc<AtomicBool>,
    /// Once the head has said it.
    id: OnceLock<LaunchId>,
    /// Where the head has last said that machines offer manifests.
    manifests_at: Mutex<Vec<SocketAddr>>,
    /// The manifest that this machine has settled on.
    settled_on: Mutex<Option<Edition>>,
}

impl Launch {
    pub fn new(args: LaunchFlags) -> Result<Self> {
        host::outlive_warnings()?;
        host::allow_many_files();
        let is_gathering = Arc::new(AtomicBool::new(true));
        Signals::obey_while(&is_gathering)?;
        // A mistake in these is better found before the wait for the others.
        args.check()?;
        let place = Place::find(&args.place, &args.command, &|name| env::var_os(name))?;
        if let Some(dir) = &args.dir {
            args.location().refuse_path_inside("--dir", dir)?;
        }
        args.job.check_workers(place.machines.max as u32)?;
        let members = args.members(place.machines)?;
        let folder = MachineFolder::claim(&args, &place)?;
        let security = args.security.load(&[Role::Worker])?;
        let (id, manifests_at, settled_on) = Default::default();
        Ok(Self { args, place, members, folder, security, is_gathering, id, manifests_at, settled_on })
    }

    /// Returns the command's exit code.
    pub fn run(self: &Arc<Self>) -> Result<u8> {
        let need = self.keep_room_for_the_worker()?;
        let mut meeting = self.attend()?;
        let (mut signals, mut recorded, mut has_begun, mut was_signalled) = (None, None, false, false);
        let (mut joined_at, mut is_being_named, mut is_dispensable) = (None, false, false);
        let (mut claimant, mut left_out) = (None, Vec::new());
        let started = self.await_start(&mut meeting).map_err(|it| self.naming_the_home_first(it));
        let outcome = started.and_then(|started| {
            let Some((mut start, clearing, unkept)) = started else {
                logging::notice("the launch has succeeded, and did not need this spare");
                return Ok(0);
            };
            // A sender that has a share takes the port over.
            meeting.share.take_if(|_| start.share.is_some() || !start.roles.reads_the_corpus());
            self.keep_an_old_job_at_home(&start)?;
            claimant = Claimant::new(self, &start)?;
            joined_at = Some(Instant::now());
            let record = self.record_of(&start);
            is_being_named = start.was_unnamed && record.name().is_some();
            if start.is_head || self.folder.waited_for().is_some() {
                self.warn_of_lost_changes(&start);
            }
            self.folder.begin(
                &LastLaunch { is_being_named, ..record.clone() },
                clearing,
                self.args.job.transport == Transport::Peers,
                self.args.launch_timeout,
            )?;
            self.name_the_offset(&start, |grid, next| {
                let own = self.args.job.grid.order(self.args.job.seed);
                own != grid.order_key() && own.epoch_offset != next
            });
            recorded = Some(record);
            if let Some(Err(error)) = unkept.map(|manifest| self.keep(&manifest)) {
                start.roles = self.settings().needed_of(&start.roles);
                if start.roles.reads_the_corpus() {
                    return Err(error);
                }
                warn_of_withdrawal(&format!("{error:#}"));
            }
            if start.roles.reads_the_corpus() {
                self.cache_under_the_jobs_name();
            }
            if let Some(server) = &meeting.share {
                server.offer_only_manifests();
                sharing::offer_kept(server, &self.folder.manifest());
            }
            if start.roles.has_first_master() && !start.is_late() {
                self.note_a_new_job(start.job)?;
            }
            self.delete_unerasable_copies(&start);
            self.tend_former_copies(&start);
            self.make_room_for_the_worker(&need, &start)?;
            let signals = signals.insert(Signals::catch()?);
            let mut session = Session::start(self, &start, &mut meeting.attendee, signals)?;
            let outcome = session.run();
            (has_begun, was_signalled) = (session.has_begun(), session.was_signalled());
            (is_dispensable, left_out) = (session.is_dispensable(), session.left_out());
            self.name_the_offset(&start, |_, _| matches!(outcome, Ok(0)));
            outcome
        });
        let ended_at = Instant::now();
        let Meeting { mut attendee, head, .. } = meeting;
        if outcome.is_ok() {
            attendee.report_finished();
        }
        attendee
            .leave(outcome.as_ref().map_or_else(|error| stage_after(error, is_dispensable), |_| Stage::Left));
        if let Some(claimant) = claimant {
            claimant.close(attendee.roll(), &left_out);
        }
        if let Some(record) = recorded.filter(|record| record.may_go_on && attendee.ends_everywhere()) {
            // This only spares the next launch a doubt.
            _ = self.folder.record(&LastLaunch {
                may_go_on: false,
                is_being_named: is_being_named && !has_begun,
                ..record
            });
        }
        // The head's last word must reach the others.
        let deadline = Instant::now() + HEAD_ENDS_WITHIN;
        while head.as_ref().is_some_and(|head| !head.is_finished()) && Instant::now() < deadline {
            attendee.next();
        }
        let has_joined_the_wrong_one = self.args.replace
            && !was_signalled
            && attendee.may_be_early()
            && joined_at.is_none_or(|at| ended_at < at + TYPED_TOGETHER_WITHIN)
            && !self.folder.is_asked_for();
        let cause = match &outcome {
            Err(_) if attendee.is_to_start_over() && !has_begun => {
                Some("a machine was lost as the launch began; launching again with those that are left")
            }
            Err(error) if !has_begun && error.to_string().ends_with(CLAIM_IS_LOST) => {
                Some("another launch of this job has begun meanwhile; launching again after that one")
            }
            Err(error) if has_joined_the_wrong_one && error.to_string().ends_with(REPLACED) => Some(
                "this machine had joined the launch that is being replaced; launching again with the new one",
            ),
            _ => None,
        };
        if let Some(cause) = cause {
            Signals::hand_over();
            let stop = signals.iter_mut().flat_map(Signals::pending).find(|signal| signal.is_to_stop());
            let lost = self
                .id
                .get()
                .copied()
                .filter(|_| outcome.is_err_and(|it| it.to_string().ends_with(CLAIM_IS_LOST)));
            return stop.map_or_else(|| start_over(cause, lost), |signal| Ok(signal.exit_code()));
        }
        outcome
    }

    /// Says so if this launch may train on samples that were dropped.
    fn warn_of_lost_changes(&self, start: &Start) {
        let has_run = self.members.is_some() || self.folder.waited_for().is_some_and(|it| it != start.launch);
        let is_on_new_machines = has_run && start.follows.is_empty();
        let keeps_changes = self.args.manifest.is_some() || self.args.has_etcd();
        if let Some(earlier) = self.folder.changed_job().filter(|it| it.id() != start.job.id) {
            logging::warning(&format!(
                "the last job here had added or dropped {} samples, and this new job has only the takedowns beside its \
                 own --manifest; if it must not train on the others, stop it and use `reshuffle takedown` or a view",
                earlier.changed_samples()
            ));
        } else if is_on_new_machines && !keeps_changes && self.args.job.grid.key().is_some() {
            logging::warning(
                "no machine has a record of this job, and it has no --manifest or --etcd, so any earlier `reshuffle \
                 corpus add` or `drop` is forgotten; repeat those, since every epoch until then is without them",
            );
        }
    }

    /// On a master's machine, says with which epoch the disks of a job with readers go on, if that `is_of_use`.
    fn name_the_offset(&self, start: &Start, is_of_use: impl Fn(&GridSpec, Epoch) -> bool) {
        // A master's folder that an older launch has left here is out of date.
        let since =
            start.follows.first().filter(|_| start.roles.has(NodeKind::Master)).unwrap_or(&start.launch);
        let Some((spec, last)) = self.folder.last_epoch(*since) else { return };
        let next = last.saturating_add(1);
        if spec.grid.is_some_and(|grid| grid.schedule.is_none() && is_of_use(&grid, next)) {
            logging::notice(&format!(
                "a job with another --order-seed begins where these disks stand if it has --epoch-offset {next}"
            ));
        }
    }

    /// No link can be followed to a corpus that is missing, so then the same line keeps the place that it had.
    fn origin_of(&self, job: Job) -> Origin {
        let ours = self.args.request().origin;
        let is_missing = matches!(self.args.location(), Location::Folder(folder) if !folder.exists());
        let last = self.folder.last_launch().filter(|last| is_missing && last.job == job);
        let had = last.and_then(|last| last.origin.as_ref()).filter(|it| it.typed == ours.typed);
        Origin { corpus: had.unwrap_or(&ours).corpus.clone(), ..ours }
    }

    /// What the folder keeps for the next launch.
    fn record_of(&self, start: &Start) -> LastLaunch {
        let Start { launch: id, job, worker, members, masters, follows, given_up, .. } = start.clone();
        let has_the_only_master = masters.len() == 1 && start.roles.has_first_master();
        let has_no_deal = start.is_late() || self.settings().most_senders() <= 1;
        let last = self.folder.last_launch().filter(|last| last.job == job && has_no_deal);
        LastLaunch {
            rank: self.place.rank,
            origin: Some(self.origin_of(job)),
            recipe: start.recipe.clone(),
            masters,
            began_beside_another: self.folder.is_beside_another(start),
            came_late: start.is_late(),
            joining: start.joining,
            may_go_on: self.evicts() && !has_the_only_master,
            has_etcd: self.args.has_etcd(),
            etcd_job: self.args.etcd_job().map(str::to_owned),
            follows,
            given_up,
            socket: self.folder.socket.file_name().map(|name| name.to_string_lossy().into_owned()),
            share: start.share.or(last.and_then(|it| it.share)),
            pinned: Some(self.args.typed_manifest()),
            ..LastLaunch::new(id, job, worker, members)
        }
    }

    /// Whether the launch goes on without a machine that is lost. Later launches must then rule this one out, so it
    /// does only if the user has asked for that, or if etcd keeps the two from both going on.
    fn evicts(&self) -> bool {
        self.args.job.evict_after.0.is_some()
            && (!self.place.machines.is_fixed() || self.args.masters > 1 || self.args.has_etcd())
    }
}

/// Becomes a new `run` with the same settings, which frees the folder, the ports and the signals.
fn start_over(cause: &str, lost: Option<LaunchId>) -> Result<u8> {
    logging::warning(cause);
    let lost = lost.map(|id| (etcd::LOST_LAUNCH, id.0.to_string()));
    Err(Command::new(host::program()?).args(&host::restart_line()[1..]).envs(lost).exec())
        .context("cannot launch again")
}
