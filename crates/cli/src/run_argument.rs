//! The `RUN` argument: the folder of `reshuffle up` or `run`, a master's own folder, or masters' addresses.

use std::{
    collections::BTreeSet,
    fmt,
    io::ErrorKind,
    net::SocketAddr,
    path::{Path, PathBuf},
    sync::OnceLock,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use reshuffle_corpus::Manifest;
use reshuffle_launch::MachineFolder;
use reshuffle_master::Saved;
use reshuffle_plan::JobSpec;
use reshuffle_program::{
    course::Course, flags, pinning::ManifestPlace, security::SecurityFlags, settings::words, views::ViewName,
};
use reshuffle_shell::{
    ledger::FileLedger,
    operator::{self, OperatorError},
    security::Security,
};
use reshuffle_wire::{
    access::Role,
    access::needed_at_master,
    control::ToMaster,
    status::{Status, with_run},
};

use crate::cluster::RunFolder;

/// How long a master is waited for: enough for one that has just started to hear from its workers first.
const ANSWER_WITHIN: Duration = Duration::from_secs(5);
/// Time for the leader to find a standby that has just started, and for that to save its address.
const HEARS_OF_THE_LEADER_WITHIN: Duration = Duration::from_secs(3);
const CALL_AGAIN_AFTER: Duration = Duration::from_millis(100);

/// A change may last or not, for this reason.
#[derive(Debug)]
pub struct Unconfirmed(pub String);

impl fmt::Display for Unconfirmed {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "the change is not confirmed, and may yet be made or lost, so repeat it: {}", self.0)
    }
}

impl std::error::Error for Unconfirmed {}

#[derive(clap::Args)]
pub struct RunArgument {
    /// The job's folder, or a master's address
    run: String,
    #[command(flatten)]
    security: SecurityFlags,
    /// Kept once there are any, so that all of one command is about one job.
    #[arg(skip)]
    master_dirs_of_run: OnceLock<Vec<PathBuf>>,
}

impl RunArgument {
    /// Asks whichever master leads.
    pub fn ask(&self, request: &ToMaster) -> Result<Status> {
        self.await_word_of_the_leader();
        self.try_to_ask(request)?
    }

    fn await_word_of_the_leader(&self) {
        let give_up_at = Instant::now() + HEARS_OF_THE_LEADER_WITHIN;
        while Instant::now() < give_up_at && self.may_be_a_new_standby() {
            thread::sleep(CALL_AGAIN_AFTER);
        }
    }

    /// Whether this is a folder that leads only to a master with no workers.
    fn may_be_a_new_standby(&self) -> bool {
        let path = Path::new(&self.run);
        path.is_dir()
            && RunFolder::master_dirs(path).is_empty()
            && matches!(self.try_to_ask(&ToMaster::AskStatus), Ok(Ok(status)) if status.live_workers() == 0)
    }

    /// As [`Self::ask`], but waits so long for a master to answer.
    pub fn ask_within(&self, request: &ToMaster, patience: Duration) -> Result<Status> {
        let give_up_at = Instant::now() + patience;
        loop {
            match self.try_to_ask(request)? {
                Err(_) if Instant::now() < give_up_at => thread::sleep(CALL_AGAIN_AFTER),
                outcome => return outcome,
            }
        }
    }

    /// As [`Self::ask`]. The inner error is that no master answers.
    fn try_to_ask(&self, request: &ToMaster) -> Result<Result<Status>> {
        let security = self.security.load(needed_at_master(request).roles)?;
        let master_dirs = self.master_dirs()?;
        let mut addresses = self.addresses(&master_dirs)?;
        let elsewhere = self.run_that_goes_on_elsewhere(&master_dirs, &security);
        addresses.extend(elsewhere.iter().flat_map(|recorded| recorded.masters.clone()));
        let is_ours = |status: &Status| {
            self.is_ours(&master_dirs, status) || elsewhere.as_ref().is_some_and(|it| it.run == status.run)
        };
        match operator::ask_among(&addresses, &is_ours, request, &security, ANSWER_WITHIN) {
            Ok(status) => Ok(Ok(status.with_run(&self.as_typed()))),
            Err(OperatorError::Refused(line)) => Err(anyhow!(with_run(&line, &self.as_typed()))),
            Err(OperatorError::Unconfirmed(cause)) => {
                Err(Unconfirmed(with_run(&cause, &self.as_typed())).into())
            }
            Err(OperatorError::Unreachable(cause)) => Ok(Err(anyhow!(
                "no master of {} answers ({cause}); start the job, or a master of it",
                self.run
            ))),
        }
    }

    /// The folder's record, if the workers are with another of the masters that it lists. So the folder of a standby,
    /// or of a former head, leads to the leader. That of `up` has all its masters.
    fn run_that_goes_on_elsewhere(&self, master_dirs: &[PathBuf], security: &Security) -> Option<Status> {
        RunFolder::master_dirs(Path::new(&self.run)).is_empty().then_some(())?;
        let mut recorded = self.recorded_status().ok()??;
        if self.has_outlived(&recorded).ok()? {
            recorded.masters =
                master_dirs.iter().flat_map(|dir| MachineFolder::last_masters_around(dir)).collect();
        }
        recorded.masters.first()?;
        let has_workers = |other: &Status| other.run == recorded.run && other.live_workers() > 0;
        let found = operator::ask_among(
            &recorded.masters,
            &has_workers,
            &ToMaster::AskStatus,
            security,
            ANSWER_WITHIN,
        );
        (!self.is_ours(master_dirs, &found.ok()?)).then_some(recorded)
    }

    /// The job's status: from the master if it answers, and else from the record that it left.
    pub fn status(&self) -> Result<Status> {
        let recorded = self.recorded_status()?;
        let mut answer = self.try_to_ask(&ToMaster::AskStatus)?;
        if answer.as_ref().is_ok_and(|status| status.run.is_none()) {
            self.await_word_of_the_leader();
            answer = self.try_to_ask(&ToMaster::AskStatus)?;
        }
        answer.or_else(|unanswered| {
            recorded.ok_or_else(|| match self.masters_elsewhere() {
                Some(masters) => anyhow!(
                    "no master of {} answers, since its launch had them at {masters}; give that address while it \
                     runs, or else the --dir on that machine",
                    self.run
                ),
                None => anyhow!("{unanswered}, or give the folder of a job that has ended"),
            })
        })
    }

    /// The masters of the last launches in this folder, if it has never had one itself.
    fn masters_elsewhere(&self) -> Option<String> {
        let root = Path::new(&self.run);
        let runs = std::fs::read_dir(root).ok()?.flatten().map(|it| it.path()).chain([root.to_owned()]);
        let master_dirs = Vec::from_iter(runs.map(|run| run.join(Role::Master.name())));
        let masters = master_dirs.iter().map(|dir| MachineFolder::last_masters_around(dir).join(","));
        let masters = BTreeSet::from_iter(masters.filter(|it| !it.is_empty()));
        let is_elsewhere = !masters.is_empty() && !master_dirs.iter().any(|dir| dir.exists());
        is_elsewhere.then(|| Vec::from_iter(masters).join(" or "))
    }

    /// As [`Self::status`]. But if no master answers, a folder may also lead to a launch that is indexing its corpus.
    pub fn current_status(&self) -> Result<Status> {
        let status = self.status();
        if status.as_ref().is_ok_and(|it| it.next.is_some()) {
            return status;
        }
        let ask = |(address, incarnation): (SocketAddr, _)| {
            let security = self.security.load(needed_at_master(&ToMaster::AskStatus).roles).ok()?;
            let is_it = |answer: &Status| answer.master_incarnation == Some(incarnation);
            operator::ask_among(
                &[address.to_string()],
                &is_it,
                &ToMaster::AskStatus,
                &security,
                ANSWER_WITHIN,
            )
            .ok()
        };
        let mut indexing =
            Vec::from_iter(MachineFolder::placeholders(Path::new(&self.run)).into_iter().filter_map(ask));
        ensure!(
            indexing.len() <= 1,
            "{} holds several jobs that are indexing; give one's own folder",
            self.run
        );
        indexing.pop().map_or(status, Ok)
    }

    /// The status of the same run at whichever master that its workers list has had the latest term. Nobody tells a
    /// former leader that it was replaced.
    pub fn latest_after(&self, known: Status) -> Status {
        let is_later = |other: &Status| {
            (other.spec.as_ref().map(JobSpec::id), other.run)
                == (known.spec.as_ref().map(JobSpec::id), known.run)
                && (other.launch, other.term, other.leads) > (known.launch, known.term, known.leads)
        };
        // The listed masters may be an earlier launch's, if the present one has only this folder's.
        if (self.has_outlived(&known).unwrap_or(false) || self.may_be_outdated(&known))
            && let Ok(Ok(status)) = self.try_to_ask(&ToMaster::AskStatus)
            && is_later(&status)
        {
            return status;
        }
        if known.leads || known.masters.is_empty() {
            return known;
        }
        let ask = |security| {
            operator::ask_among(&known.masters, &is_later, &ToMaster::AskStatus, &security, ANSWER_WITHIN)
                .ok()
        };
        let later = self.security.load(needed_at_master(&ToMaster::AskStatus).roles).ok().and_then(ask);
        later.unwrap_or(known)
    }

    /// The manifest that the job began with: the one `given`, or else wherever this machine or the master has it.
    pub fn manifest(
        &self,
        status: &Status,
        spec: &JobSpec,
        given: Option<&ManifestPlace>,
        view: Option<&ViewName>,
    ) -> Result<Manifest> {
        let is_the_jobs = |path: &PathBuf| Manifest::open(path).is_ok_and(|it| it.digest() == spec.corpus);
        let own_manifests = self.own_manifests()?;
        // Each version has its own name for a manifest in the cache.
        let beside =
            Path::new(&status.corpus.manifest).parent().into_iter().flat_map(std::fs::read_dir).flatten();
        let beside =
            beside.flatten().map(|it| it.path()).filter(|it| it.extension() == Some("manifest".as_ref()));
        let path = own_manifests.into_iter().chain(beside).find(is_the_jobs);
        // The master may have been given no corpus, or its manifest may have been set aside.
        let path = path.unwrap_or_else(|| PathBuf::from(&status.corpus.manifest));
        let home = status.home.as_deref().filter(|_| given.is_none() && !is_the_jobs(&path));
        if let Some(found) =
            home.and_then(|it| Course::in_status(&ManifestPlace::recorded_as(it)?, status).manifest())
        {
            return Ok(found);
        }
        ensure!(
            given.is_some() || !path.as_os_str().is_empty(),
            "the master was given no corpus; give --manifest"
        );
        let own = ManifestPlace::Path(path);
        let manifest = given.map_or_else(|| own.open_existing(), |it| it.open_as(view))?;
        let place = given.map_or(own, |it| it.viewed_as(view));
        ensure!(
            manifest.digest() == spec.corpus,
            "{place} is not this job's manifest; give --manifest, and --view if it has one"
        );
        Ok(manifest)
    }

    /// Whether another master may have a later record than the one that gave this status. The folder of `up` has
    /// the records of them all.
    pub fn may_be_outdated(&self, status: &Status) -> bool {
        !status.leads && !status.masters.is_empty() && RunFolder::master_dirs(Path::new(&self.run)).is_empty()
    }

    /// A folder stands only for the masters that run in it. The port of a job that has stopped may since have gone
    /// to another, with the same settings.
    fn is_ours(&self, master_dirs: &[PathBuf], live: &Status) -> bool {
        let mut posted = master_dirs.iter().filter_map(|dir| FileLedger::posted_incarnation(dir));
        !Path::new(&self.run).is_dir() || posted.any(|posted| Some(posted) == live.master_incarnation)
    }

    /// The status in the newest record that a master has left. Fails only on a record of another version.
    pub fn recorded_status(&self) -> Result<Option<Status>> {
        let mut records = Vec::new();
        for dir in self.master_dirs()? {
            match FileLedger::read(&dir) {
                Err(error) if error.kind() == ErrorKind::Unsupported => {
                    bail!("cannot use the job record in {}: {error}", dir.display());
                }
                outcome => records.extend(outcome.ok().flatten()),
            }
        }
        let rank = |saved: &&Saved| {
            (saved.holder.record().map(|it| (it.number, it.is_committed)), saved.holder.promised())
        };
        Ok(records.iter().max_by_key(rank).and_then(Saved::status))
    }

    /// The arguments with which an operator's command reaches this job.
    fn as_typed(&self) -> String {
        let security = self.security.for_role(Role::Operator).and_then(|it| words(&it)).unwrap_or_default();
        Vec::from_iter([&self.run].into_iter().chain(&security).map(reshuffle_folder::shell_word)).join(" ")
    }

    /// Whether the folder has since been in a later launch, which had its leader elsewhere or has yet to take effect.
    pub fn has_outlived(&self, status: &Status) -> Result<bool> {
        let launches =
            self.master_dirs()?.into_iter().filter_map(|dir| MachineFolder::last_launch_around(&dir));
        Ok(launches.max() > Some(status.launch))
    }

    /// Whether this is the folder of a launch that no longer runs on this machine.
    pub fn has_ended(&self) -> bool {
        self.master_dirs_of_run
            .get()
            .is_some_and(|dirs| dirs.iter().all(|it| MachineFolder::has_ended_around(it)))
    }

    /// Where the job's folder keeps a manifest of its own, if it does. The folder may have moved since the record named it.
    pub fn own_manifests(&self) -> Result<Vec<PathBuf>> {
        let dirs = self.master_dirs()?;
        Ok(dirs.iter().flat_map(|dir| ["../manifest", "../../manifest"].map(|way| dir.join(way))).collect())
    }

    pub fn master_dirs(&self) -> Result<Vec<PathBuf>> {
        let path = Path::new(&self.run);
        let of_run =
            self.master_dirs_of_run.get().cloned().map_or_else(|| MachineFolder::master_dirs(path), Ok)?;
        if !of_run.is_empty() {
            self.master_dirs_of_run.get_or_init(|| of_run.clone());
        }
        Ok([RunFolder::master_dirs(path), of_run, vec![path.to_owned()]].concat())
    }

    fn addresses(&self, master_dirs: &[PathBuf]) -> Result<Vec<String>> {
        if Path::new(&self.run).is_dir() {
            return Ok(master_dirs.iter().filter_map(|dir| FileLedger::posted_address(dir)).collect());
        }
        let addresses: Result<_, _> = self.run.split(',').map(flags::address).collect();
        addresses.ok().with_context(|| {
            format!(
                "{} is no job's folder and no HOST:PORT; give the --dir of `reshuffle run` or `up`",
                self.run
            )
        })
    }
}
