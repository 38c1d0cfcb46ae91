//! A whole job on this machine, each node a process of its own. `up`, `bench` and `demo` all use it.

mod folder;
mod masters;
mod second_job;
mod shared_disk;

use std::{
    fs,
    net::TcpStream,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    thread,
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use reshuffle_corpus::Manifest;
use reshuffle_folder::overwrite;
use reshuffle_master::identity::GivesUp;
use reshuffle_monitor::announce_when_blocked;
use reshuffle_plan::{JobSpec, Membership};
use reshuffle_program::{
    advice::Adviser,
    corpus::CorpusSpec,
    flags::{JobFlags, JobNameFlag, MetricsFlag, MovedFromFlag, NodeFlags, Transport},
    host, indexing,
    kept_changes::{self, KeptChanges},
    logging,
    nodes::{
        FollowerFlags, MasterSettings, NodeCorpus, NodeEntry, NodeSettings, RelaySettings, Restarts,
        SenderSettings, Supervisor, WorkerSettings,
    },
    other_jobs::OwnDrops,
    pinning::ManifestPlace,
    takedowns::Takedowns,
};
use reshuffle_shell::{
    operator::{self, OperatorError},
    security::Security,
};
use reshuffle_store::{FolderDisk, Header};
use reshuffle_wire::{
    access::Role,
    control::{CONFIRM_WITHIN, ToMaster},
    status::{Presence, Status},
};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};

pub use self::folder::RunFolder;

/// The version of `cluster.json`. It rises when a field is removed or changes its meaning.
const DESCRIPTION_VERSION: u64 = 1;
const CHECK_EVERY: Duration = Duration::from_millis(20);
const ASK_WITHIN: Duration = Duration::from_secs(5);

pub struct Cluster {
    supervisor: Supervisor,
    pub folder: RunFolder,
    pub manifest: Manifest,
    job_name: JobNameFlag,
    masters: Vec<String>,
    security: Security,
    interrupted: Arc<AtomicBool>,
}

/// The `--manifest` of a job on this machine.
#[derive(Clone, Copy)]
pub enum GivenManifest<'a> {
    /// The job keeps its changes and notes beside it. A URL that has no manifest gets one.
    Pinned(&'a ManifestPlace),
    /// The manifest must exist, and nothing is read or written beside it. A benchmark must not pass for a job that
    /// trains.
    ToRead(&'a ManifestPlace),
}

impl<'a> GivenManifest<'a> {
    fn home(self) -> Option<&'a ManifestPlace> {
        if let Self::Pinned(place) = self { Some(place) } else { None }
    }
}

impl Cluster {
    /// Returns once every node has reached the master, and `cluster.json` is written. That may take an operator, and
    /// `once_masters_run` is called before any such wait.
    pub fn start(
        dir: &Path,
        corpus: &CorpusSpec,
        given_manifest: Option<GivenManifest>,
        moved_from: &MovedFromFlag,
        job: &JobFlags,
        nodes: &NodeFlags,
        once_masters_run: fn(&Self),
    ) -> Result<Self> {
        job.check(Some(&corpus.location), corpus.view.as_ref())?;
        job.check_transport()?;
        job.check_workers(nodes.workers.count())?;
        host::allow_many_files();
        let security = nodes.security.load(&[Role::Operator])?;
        for role in [Role::Master, Role::Sender, Role::Relay, Role::Worker] {
            nodes.security.load(&[role])?;
        }
        masters::check_election(nodes)?;
        let folder = RunFolder::claim(dir)?;
        let described = workers_described(&folder)?;
        let workers_before = folder.worker_count().or(described);
        let mut stored_name = folder.records().find_map(|record| record.name);
        let has_peers = job.transport == Transport::Peers;
        let request = |gives_up| job.request(nodes.job_name.name(), gives_up);
        let gives_up = if has_peers { GivesUp::OtherSeed } else { GivesUp::Nothing };
        let may_take_over = folder.is_given_up_by(&request(gives_up))?.unwrap_or(has_peers);
        let mut name = masters::job_name(nodes, &folder, stored_name.as_ref().filter(|_| !may_take_over))?;
        let is_named = stored_name.is_some() && stored_name.as_ref() == nodes.job_name.name();
        let mut changed = Vec::from_iter(folder.records().take(1).map(|record| record.spec));
        let home = given_manifest.and_then(GivenManifest::home);
        let has_readers = job.grid.key().is_some();
        let place = home.filter(|_| KeptChanges::concern(name.as_ref(), has_readers, !changed.is_empty()));
        // A mistyped place is refused, and not waited for.
        place.filter(|it| !matches!(it.exists(), Ok(true))).map(ManifestPlace::open_existing).transpose()?;
        let kept = place.map(|it| KeptChanges::read(it, name.as_ref())).transpose()?.unwrap_or_default();
        changed.extend(kept.all());
        let allow_for_changes = &|manifest: &_| kept_changes::allow_for(manifest, job, &changed);
        let manifest = folder.index(
            &folder.with_staging(corpus),
            given_manifest,
            has_readers && home.is_some(),
            is_named,
            allow_for_changes,
        )?;
        job.check_view(&manifest)?;
        let takedowns = home.map(|it| Takedowns::admit(it, &manifest, has_readers)).transpose()?;
        allow_for_changes(&manifest)?;
        ensure!(
            folder.recorded_corpus().is_none_or(|digest| digest == manifest.digest()),
            "{} belongs to another job, on other samples; put its corpus back, or give a new --dir",
            folder.path.display()
        );
        let corpus = &folder.with_staging(&corpus.selecting_as(&manifest));
        indexing::stage_all(corpus, &manifest)?;
        check_disk(&job.spec(&manifest), nodes)?;
        let may_found = may_take_over || folder.recorded_scheme().is_none();
        let kept_scheme = if may_found { kept.scheme(&manifest, job)? } else { None };
        if may_take_over {
            if second_job::take_over(&folder, job, &manifest)? {
                stored_name = None;
            } else {
                folder.is_given_up_by(&request(GivesUp::Nothing))?;
            }
            name = masters::job_name(nodes, &folder, stored_name.as_ref())?;
        }
        // A master that has a record holds the settings to that. Without one it would begin another job.
        let job = &match folder.recorded_scheme() {
            None => job_of_workers_folders(&folder, job, &manifest, nodes)?.resuming(kept_scheme),
            recorded => job.resuming(recorded),
        };
        kept.admit(&job.spec(&manifest))?;
        if let Some((home, takedowns)) = home.zip(takedowns.as_ref()) {
            OwnDrops { job, recorded: &changed, takedowns }.warn_of_others(&kept, home, &manifest);
        }
        let is_new = folder.recorded_scheme().is_none() && workers_before.is_none();
        let adviser = Adviser::new(job, &manifest)?;
        adviser.report_mixes(
            changed.iter().chain(&kept.own),
            &takedowns.unwrap_or_default(),
            is_new && nodes.etcd.urls()?.is_empty(),
        )?;
        let warnings = adviser.before_start(&nodes.workers, &[nodes.worker.disk_limit()], is_new)?;
        let masters = masters::addresses(nodes)?;
        let mut cluster = Self {
            supervisor: Supervisor::default(),
            folder,
            manifest,
            job_name: JobNameFlag { name },
            masters,
            security,
            interrupted: Arc::default(),
        };
        for signal in [SIGINT, SIGTERM] {
            signal_hook::flag::register(signal, cluster.interrupted.clone())?;
        }
        // Under `nohup` the job must outlive its terminal.
        if !host::ignores_signal(SIGHUP) {
            signal_hook::flag::register(SIGHUP, cluster.interrupted.clone())?;
        }
        let corpus = NodeCorpus::supervised(corpus, cluster.folder.manifest(), home)?.moving(moved_from)?;
        // 0.1.0 kept the number only in `cluster.json`, which goes now.
        if let Some(count) = workers_before {
            cluster.folder.save_worker_count(count)?;
        }
        cluster.start_masters(&corpus, job, nodes)?;
        job_of_workers_folders(&cluster.folder, job, &cluster.manifest, nodes)?;
        for warning in warnings {
            logging::warning(&warning.to_string());
        }
        once_masters_run(&cluster);
        cluster.start_carriers(&corpus, job, nodes)?;
        // A worker that is about to be added back would tell its trainers that it was removed, so it starts afterwards.
        let count = nodes.workers.names().len();
        let members = cluster.await_status(|_| true)?.members;
        let grows =
            workers_before != Some(count) && members.names().iter().all(|it| nodes.workers.contains(it));
        if grows && members != nodes.workers {
            cluster.folder.save_worker_count(0)?;
            cluster.ask_ahead_for(&nodes.workers);
        }
        cluster.start_workers(nodes, if grows { &members } else { &nodes.workers })?;
        if cluster.job_name.name != stored_name {
            cluster.request(&ToMaster::Init)?;
        }
        let status = cluster.await_status(|status| status.run.is_some())?;
        // The same --workers leaves the membership as operators made it; another number asks for a new one.
        if workers_before != Some(count) && !(status.members == nodes.workers && (is_new || status.leads)) {
            let add = nodes.workers.names().to_vec();
            let remove =
                status.members.names().iter().filter(|name| !nodes.workers.contains(name)).cloned().collect();
            // If we are stopped now, the membership is that of no number, and the next start sets it.
            cluster.folder.save_worker_count(0)?;
            cluster.start_workers(nodes, &status.members)?;
            // We hold the folder, so no other node of the job runs.
            cluster.request(&ToMaster::ChangeMembers { add, remove, force: true })?;
        }
        cluster.folder.save_worker_count(count)?;
        cluster.start_workers(nodes, &nodes.workers)?;
        // Until the master is elected, losing one worker would stop the job.
        cluster.await_status(|status| {
            status.leads || status.members.names().iter().any(|name| !nodes.workers.contains(name))
        })?;
        cluster.describe()?;
        Ok(cluster)
    }

    /// Starts the first master, and the standbys once it has accepted the job.
    fn start_masters(&mut self, corpus: &NodeCorpus, job: &JobFlags, nodes: &NodeFlags) -> Result<()> {
        let description_before = fs::read(self.folder.description());
        _ = fs::remove_file(self.folder.description());

        let urls = nodes.etcd.urls()?;
        let etcd_job = (!urls.is_empty()).then(|| self.folder.name_in_etcd(&urls)).transpose()?;
        self.folder.note_a_copys_epoch()?;
        let launch_master = |cluster: &mut Self, number: usize| {
            let name = format!("m{number}");
            cluster.launch(NodeSettings::Master(Box::new(MasterSettings {
                dir: cluster.folder.node_dir("master", &name),
                name,
                job_name: cluster.job_name.clone(),
                allow_unnamed: cluster.job_name.name.is_none(),
                listen: cluster.masters[number].clone(),
                corpus: corpus.clone(),
                job: job.clone(),
                workers: Some(nodes.workers.clone()),
                etcd: nodes.etcd.checked()?,
                etcd_job: etcd_job.clone(),
                metrics: MetricsFlag { metrics: Some(masters::metrics_address(nodes, number)?) },
                security: nodes.security.for_role(Role::Master)?,
                ..Default::default()
            })))
        };
        launch_master(self, 0)?;
        // The master goes first, so that a job that it refuses has touched no worker's folder.
        let spec = job.spec(&self.manifest);
        let accepted = self.await_status(|_| true).and_then(|status| {
            let run = self.folder.path.display();
            ensure!(
                status.spec.is_none_or(|it| it.is_same_job(&spec)),
                "etcd has another job for {run}; put its corpus back, or give a new --dir"
            );
            Ok(())
        });
        accepted.inspect_err(|_| {
            _ = description_before.and_then(|before| overwrite(&self.folder.description(), &before));
        })?;
        for number in 1..self.masters.len() {
            launch_master(self, number)?;
        }
        Ok(())
    }

    /// Starts the relays and the senders.
    fn start_carriers(&mut self, corpus: &NodeCorpus, job: &JobFlags, nodes: &NodeFlags) -> Result<()> {
        let relays = if job.transport == Transport::Relay { nodes.relays } else { 0 };
        for number in 0..relays {
            let (name, node) = (format!("r{number}"), self.follower(Role::Relay, nodes)?);
            self.launch(NodeSettings::Relay(Box::new(RelaySettings { name, node, ..Default::default() })))?;
        }
        for number in 0..nodes.senders {
            let (name, node) = (format!("s{number}"), self.follower(Role::Sender, nodes)?);
            let sender = SenderSettings { name, corpus: corpus.clone(), node, ..Default::default() };
            self.launch(NodeSettings::Sender(Box::new(sender)))?;
        }
        Ok(())
    }

    /// Leaves a request for these members waiting at the masters, where it goes before any release. Otherwise trainers
    /// that already wait could get an epoch among the former members. The answer does not matter, since it is repeated.
    fn ask_ahead_for(&self, members: &Membership) {
        let request =
            ToMaster::ChangeMembers { add: members.names().to_vec(), remove: Vec::new(), force: false };
        let (masters, security) = (self.masters.clone(), self.security.clone());
        reshuffle_threads::spawn(move || operator::ask_all(&masters, &request, &security, CONFIRM_WITHIN));
    }

    /// Starts those workers `among` these that it has not yet, and waits until the master has heard every node.
    fn start_workers(&mut self, nodes: &NodeFlags, among: &Membership) -> Result<()> {
        let (started, node) = (self.nodes().count(), self.follower(Role::Worker, nodes)?);
        let allow_unnamed = self.job_name.name.is_none();
        for name in (0..nodes.workers.count()).map(|number| format!("w{number}")) {
            if among.contains(&name) && self.nodes().all(|it| it.name != name) {
                let (dir, flags) = (self.folder.node_dir("worker", &name), nodes.worker.clone());
                let worker = WorkerSettings {
                    name: Some(name),
                    dir,
                    flags,
                    allow_unnamed,
                    node: node.clone(),
                    ..Default::default()
                };
                self.launch(NodeSettings::Worker(Box::new(worker)))?;
            }
        }
        if self.nodes().count() == started {
            return Ok(());
        }
        let (masters, followers) =
            (self.masters.clone(), self.nodes().filter(|it| it.role != "master").count());
        self.await_status(|status| {
            let workers = status.workers.iter().filter(|it| nodes.workers.contains(&it.name));
            let presences = workers.map(|it| it.presence).chain(status.nodes.iter().map(|it| it.presence));
            presences.filter(|&it| it != Presence::Absent).count() >= followers
                && masters.iter().all(|master| TcpStream::connect(master).is_ok())
        })?;
        Ok(())
    }

    fn follower(&self, role: Role, nodes: &NodeFlags) -> Result<FollowerFlags> {
        FollowerFlags::supervised(role, &self.masters, &self.job_name, &nodes.security)
    }

    fn launch(&mut self, settings: NodeSettings) -> Result<()> {
        let log = self.folder.log(settings.name());
        self.supervisor.start(settings, log, Restarts::Never)
    }

    fn await_status(&mut self, is_up: impl Fn(&Status) -> bool) -> Result<Status> {
        loop {
            thread::sleep(CHECK_EVERY);
            ensure!(!self.is_interrupted(), "interrupted while starting");
            if let Some(ending) = self.ended_nodes()?.first() {
                bail!("{ending}");
            }
            if let Some(status) = self.status().filter(&is_up) {
                return Ok(status);
            }
        }
    }

    /// Repeats an operator's request until it is confirmed.
    fn request(&mut self, request: &ToMaster) -> Result<()> {
        loop {
            match operator::ask(&self.masters, request, &self.security, ASK_WITHIN) {
                Ok(_) => return Ok(()),
                Err(OperatorError::Refused(line)) => bail!("cannot set the job up: {line}"),
                Err(OperatorError::Unconfirmed(cause) | OperatorError::Unreachable(cause)) => {
                    logging::notice(&format!("the job's setup is not confirmed yet: {cause}"));
                }
            }
            self.await_status(|_| true)?;
        }
    }

    pub fn status(&self) -> Option<Status> {
        operator::ask(&self.masters, &ToMaster::AskStatus, &self.security, ASK_WITHIN).ok()
    }

    pub fn announce_when_blocked(&self) {
        announce_when_blocked(
            self.masters.clone(),
            self.security.clone(),
            self.folder.path.display().to_string(),
        );
    }

    pub fn nodes(&self) -> impl Iterator<Item = &NodeEntry> {
        self.supervisor.nodes()
    }

    /// A line for each node that has ended since the last call. Fails if one refused its input.
    pub fn ended_nodes(&mut self) -> Result<Vec<String>> {
        self.supervisor.tend()
    }

    /// From now on, a node that has died is started again.
    pub fn restart_dead_nodes(&mut self) {
        self.supervisor.set_restarts(Restarts::UnlessItRefuses(Duration::from_secs(60)));
    }

    pub fn is_interrupted(&self) -> bool {
        self.interrupted.load(Ordering::Relaxed)
    }

    /// Writes `cluster.json`, whole under another name first, so that whoever polls for it never reads half.
    fn describe(&self) -> Result<()> {
        let description =
            serde_json::json!({ "version": DESCRIPTION_VERSION, "nodes": self.nodes().collect::<Vec<_>>() });
        let (path, next) = (self.folder.description(), self.folder.description().with_extension("next"));
        overwrite(&next, &serde_json::to_vec_pretty(&description)?)
            .and_then(|_| fs::rename(&next, &path))
            .with_context(|| format!("cannot write {}", path.display()))
    }
}

/// How many workers the folder's `cluster.json` lists, if it has a readable one. Fails if another version of
/// the program wrote it.
fn workers_described(folder: &RunFolder) -> Result<Option<usize>> {
    let path = folder.description();
    let json = fs::read(&path).unwrap_or_default();
    let last: serde_json::Value = serde_json::from_slice(&json).unwrap_or_default();
    if let Some(version) = last["version"].as_u64().filter(|&version| version != DESCRIPTION_VERSION) {
        bail!(
            "{} has version {version}, and this program reads version {DESCRIPTION_VERSION}; \
             install the version of reshuffle that wrote it, or give another --dir",
            path.display()
        );
    }
    Ok(last["nodes"].as_array().map(|nodes| nodes.iter().filter(|node| node["role"] == "worker").count()))
}

/// These flags, with the scheme that the workers' folders have if they name none.
/// A worker with another job's folder would wait for that job's master, and say so only in its log.
fn job_of_workers_folders(
    folder: &RunFolder,
    job: &JobFlags,
    manifest: &Manifest,
    nodes: &NodeFlags,
) -> Result<JobFlags> {
    let (mut job, dirs) =
        (job.clone(), nodes.workers.names().iter().map(|name| folder.node_dir("worker", name)));
    for dir in dirs.filter(|dir| dir.exists()) {
        let Some(header) = FolderDisk::open(&dir).ok().and_then(|disk| Header::read(&disk).ok()?) else {
            continue;
        };
        let mut candidates = job.schemes().iter().map(|&scheme| job.resuming(Some(scheme)));
        job = candidates.find(|it| it.spec(manifest).id() == header.job).with_context(|| {
            format!(
                "{} belongs to another job; give that job's corpus and settings, or a new --dir",
                dir.display()
            )
        })?;
    }
    Ok(job)
}

fn check_disk(spec: &JobSpec, nodes: &NodeFlags) -> Result<()> {
    let least = spec.least_disk(nodes.workers.count());
    match nodes.worker.disk_limit().fixed_bytes() {
        Some(disk) if disk < least => bail!(
            "--disk {disk} is too small for a slice, which needs {least} bytes or more; raise it, or add workers{}",
            spec.flags_that_fit(disk, nodes.workers.count())
        ),
        _ => Ok(()),
    }
}
