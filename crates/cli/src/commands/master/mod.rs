mod change_keeper;
mod epoch_keeper;
mod founding;
mod given_manifest;
mod identity;
mod machine;
mod moves;
mod takedown_looks;

use std::{
    io,
    net::SocketAddr,
    path::Path,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow};
use reshuffle_corpus::CorpusError;
use reshuffle_master::{Master, MasterConfig, Saved, Standby};
use reshuffle_node::Exit;
use reshuffle_program::{
    advice::Advice,
    departure::Move,
    host::{self, retry_while_disk_is_full},
    indexing,
    kept_changes::{ChangedJobs, KeptChanges},
    nodes::MasterSettings,
    pinning::ManifestPlace,
    takedowns::are_said_to_be_none,
};
use reshuffle_shell::{
    Network,
    ledger::{
        FileLedger, LedgerThread, Storage,
        etcd::{Candidate, Etcd, FolderCopy, FormerName, LeaderLease, Leadership},
    },
};
use reshuffle_wire::{
    access::Role,
    control::{MasterId, RunId},
    record::JobRecord,
};

use self::{
    change_keeper::ChangeKeeper,
    founding::Indexer,
    identity::{GivenCorpus, GivenFlags, completed},
    machine::Running,
    takedown_looks::TakedownLooks,
};
use super::node;

const STAND_AGAIN_AFTER: Duration = Duration::from_millis(500);
/// An unnamed job has no `init` that could be refused. So a master that cannot index its corpus exits after this long,
/// unless a worker has brought a record.
const AWAIT_A_RECORD_FOR: Duration = Duration::from_secs(12);

#[derive(clap::Args)]
#[command(mut_arg("corpus", |flag| flag.required_unless_present("job")))]
pub struct Args {
    // Before the settings, since parsing those takes them out of the matches.
    #[command(flatten)]
    given: GivenFlags,
    #[command(flatten)]
    settings: MasterSettings,
}

pub fn run(Args { given, settings: args }: Args) -> Result<()> {
    let members = args.workers.or(args.members).context("give --workers or --members")?;
    args.job.check(args.corpus.location()?.as_ref(), args.corpus.view())?;
    args.job.check_transport()?;
    args.job.check_workers(members.count())?;
    let (identity, mut network) = node::begin(Role::Master, args.name.clone(), &args.security)?;
    let etcd_urls = args.etcd.urls()?;
    network.gather_messages();
    let address = node::listen(&mut network, &args.listen)?;
    let ledger = host::retry_while_disk_is_full(|| Ok(FileLedger::lock(&args.dir)?))?;
    reshuffle_monitor::endpoint::serve(&args.metrics, "master", &args.name, &network)?;
    let unreadable = || format!("cannot use the job record in {}", args.dir.display());
    let saved = ledger.load().with_context(unreadable)?;
    let record = saved.as_ref().and_then(|saved| saved.holder.record());
    if record.is_none() && args.job_name.name().is_none() && args.launch.is_none() && !args.allow_unnamed {
        return Err(node::refuse_to_guess_the_job(&args.dir));
    }
    let is_supervised = args.corpus.is_supervised();
    saved.iter().filter(|_| !args.corpus.names_a_manifest()).try_for_each(moves::rule_out_two_places)?;
    let recorded = saved.as_ref().map(|it| it.logbook.corpus.clone()).unwrap_or_default();
    // A place that this master's record has is not mistyped. The job waits for it only when it must read the changes.
    let view = args.corpus.view();
    let is_recorded = |place: &ManifestPlace| {
        record.is_some()
            && recorded.pinned == place.to_string()
            && view.is_none_or(|it| it.as_str() == recorded.view)
    };
    let mut expected = given.expected(&args.job, args.job_name.name().is_some());
    if let Some(place) = args.corpus.pinned()?.filter(|it| !is_supervised && !is_recorded(it)) {
        network.reject_callers_during(|| given_manifest::require(&place, view, args.keep_trying))??;
        // A master that names no samples, only the manifest's place, may lead a job on any of its views.
        if view.is_some() || args.corpus.location()?.is_some() {
            network.reject_callers_during(|| given_manifest::insist_on(&place, view, &mut expected))??;
        }
    }
    let mut corpus = args
        .corpus
        .location()?
        .map(|_| GivenCorpus::new(&args.corpus, network.security(), args.launch.is_some()))
        .transpose()?;

    let job = args.job.clone();
    let mut config = MasterConfig {
        incarnation: identity.incarnation,
        id: MasterId::default(),
        fresh_run: RunId::default(),
        job: args.job_name.name().or(record.and_then(|record| record.payload.name.as_ref())).cloned(),
        expected,
        members,
        launch: args.launch,
        link: Arc::new(move |spec| job.link(spec)),
        corpus: corpus.as_ref().map(GivenCorpus::paths).unwrap_or_default(),
        evict_after: args.job.evict_after.0,
        sealer: network.security().sealer(),
    };
    // A master that restarts within its launch has read them, and need not wait for their store again.
    let has_launched = record.is_some_and(|it| Some(it.payload.roster.launch.id) == args.launch);
    let has_readers =
        args.job.grid.key().is_some() || record.is_some_and(|it| it.payload.spec.grid.is_some());
    config.corpus.pinned = args.corpus.pinned()?.map(|it| it.to_string()).unwrap_or_default();
    let paths = &completed(&config.corpus, &recorded);
    let mut changed = ChangedJobs::default();
    let is_concerned =
        KeptChanges::concern(config.job.as_ref(), has_readers, record.is_some() || is_supervised);
    if let Some(manifest) = ManifestPlace::pinned_in(paths).filter(|_| is_concerned && !has_launched) {
        // If the manifest is not there, the job waits for it later, where `status` can say so.
        let attempt = || match KeptChanges::read(&manifest, config.job.as_ref()) {
            Err(_) if manifest.is_shown_absent() => Ok(ChangedJobs::default()),
            // The look for takedowns holds such a job later too.
            Err(error) if !has_readers && error.awaits_other_keys() => Ok(ChangedJobs::default()),
            outcome => outcome,
        };
        let read = || indexing::outlasting_outages(|| false, attempt);
        changed = network.reject_callers_during(read)??;
        corpus.iter_mut().for_each(|corpus| corpus.allow_for(&args.job, &changed.all()));
    }
    record.iter().filter(|_| !is_supervised).try_for_each(|it| changed.admit(&it.payload.spec))?;
    for kept in &changed.own {
        config.expected.changed.extend(match record.filter(|it| it.payload.spec.is_same_job(kept)) {
            Some(own) => {
                reshuffle_program::kept_changes::as_seen_from(paths, &own.payload.spec, Some(kept.clone()))?
            }
            None => Some(kept.clone()),
        });
    }
    let changed = Arc::new(changed);
    let mut node = MasterNode {
        advice: Advice::start(&args.job, corpus.as_ref().map(|it| it.manifest_path().to_owned()))?,
        indexer: Indexer::new(corpus.clone(), args.job.clone(), changed.clone()),
        config,
        corpus,
        knows_its_job: false,
        has_indexed: false,
        is_supervised,
        moved_from: args.corpus.moved_from.place()?,
    };
    if let Some(saved) = saved.as_ref().filter(|_| record.is_some()) {
        node.check(saved)?;
    }
    retry_while_disk_is_full(|| ledger.post_address(address, identity.incarnation).with_context(unreadable))?;
    if etcd_urls.is_empty() {
        return node.lead_alone(network, ledger, &args.dir, address);
    }

    let may_be_upgraded = args.launch.is_none() && args.etcd_job.is_none() && node.config.job.is_some();
    let upgraded = node.corpus.as_ref().filter(|_| may_be_upgraded).map(|it| it.as_upgraded_job(&args.job));
    let former_name = args.former_etcd_job.map(FormerName::Known).or(upgraded);
    let name = match (args.etcd_job.or(node.config.job.as_ref().map(ToString::to_string)), record) {
        (Some(name), _) => name,
        (None, Some(record)) => Etcd::default_name(record.payload.spec.id()),
        (None, None) => {
            let corpus = node.corpus.as_ref().context("give --corpus or --job")?;
            let index = || indexing::outlasting_outages(|| false, || corpus.index_or_recall());
            let manifest = network.reject_callers_during(index)??;
            Etcd::default_name(changed.settings(&manifest, &args.job)?.id())
        }
    };
    let etcd = Etcd::new(etcd_urls, &name).map_err(|line| anyhow!(line))?;
    tracing::info!("the job's keys in etcd are under /reshuffle/{name}/");
    node.config.corpus.etcd_name = name;
    let (paths, copy) = (node.corpus.as_ref().map(GivenCorpus::paths), FolderCopy::new(ledger, saved));
    node.lead_when_elected(
        network,
        Candidate::new(etcd, args.name, args.launch, paths, copy.clone()).formerly(former_name),
        &copy,
    )
}

/// What lasts from one of a master's times in office to the next.
struct MasterNode {
    config: MasterConfig,
    corpus: Option<GivenCorpus>,
    /// The master's corpus has been held against a record.
    knows_its_job: bool,
    has_indexed: bool,
    is_supervised: bool,
    moved_from: Option<ManifestPlace>,
    indexer: Indexer,
    advice: Advice,
}

impl MasterNode {
    /// Fails if what a ledger holds contradicts the flags. It may take as long as indexing does, once.
    fn check(&mut self, saved: &Saved) -> Result<(), Exit> {
        self.config.check(saved)?;
        let Some(corpus) = self.corpus.as_ref().filter(|_| !self.knows_its_job) else { return Ok(()) };
        corpus.check_against(saved).map_err(|error| Exit::Fatal(error.to_string()))?;
        self.knows_its_job = saved.holder.record().is_some();
        let goes_by_the_corpus =
            self.config.launch.is_some() || self.config.job.is_none() && !self.knows_its_job;
        if goes_by_the_corpus && !self.has_indexed {
            self.config.expected.earlier_corpora = corpus.digests_under_earlier_versions();
            match corpus.index_or_recall() {
                Ok(manifest) => {
                    (self.config.expected.corpus, self.has_indexed) = (Some(manifest.digest()), true)
                }
                Err(error) if !may_be_the_corpus_of_a_job(&error) => {
                    return Err(Exit::Fatal(error.to_string()));
                }
                Err(_) => {}
            }
        }
        Ok(())
    }

    /// Runs the state machine until it steps down or fails.
    fn lead(
        &mut self,
        network: &mut Network,
        found: Saved,
        (recalled, passed_over): (Option<JobRecord>, Vec<JobRecord>),
        storage: impl Storage,
        lease: Option<&LeaderLease>,
    ) -> Exit {
        let mut config = MasterConfig {
            id: MasterId(host::random() as u32),
            fresh_run: RunId(u128::from(host::random()) << 64 | u128::from(host::random())),
            corpus: completed(&self.config.corpus, &found.logbook.corpus),
            ..self.config.clone()
        };
        config.corpus.etcd_name.clone_from(&self.config.corpus.etcd_name);
        let is_in_doubt = config.job.is_none() && config.expected.corpus.is_none() && !self.knows_its_job;
        let needs_corpus_at = is_in_doubt.then(|| Instant::now() + AWAIT_A_RECORD_FOR);
        let waker = network.waker();
        let keeper = ChangeKeeper::start(config.corpus.clone(), move || _ = waker.wake());
        let waker = network.waker();
        let moving = Move::new(self.moved_from.clone(), config.corpus.clone());
        let looks = TakedownLooks::new(config.corpus.manifest.clone(), moving, move || _ = waker.wake());
        let ledger = Box::new(LedgerThread::start(storage, network.waker()));
        let mut master = match Master::new(config, Some(found), ledger, network.now()) {
            Ok(master) => master,
            Err(exit) => return exit,
        };
        master.report_indexing_by(reshuffle_program::progress::latest_indexing);
        master.await_notes();
        if are_said_to_be_none() {
            master.expect_no_takedowns();
        }
        if self.is_supervised {
            master.note_supervision();
        }
        if let Some(place) = &self.moved_from {
            master.note_a_declared_move(place.to_string());
        }
        if let Some(record) = recalled {
            master.recall(network.now(), record);
        }
        if let Err(line) = passed_over.iter().try_for_each(|record| master.take_changes_in_etcd(record)) {
            return Exit::Fatal(line);
        }
        let mut running =
            Running::new(master, &mut self.indexer, &mut self.advice, keeper, looks, lease, needs_corpus_at);
        network.run(&mut running).unwrap_or_else(|error| Exit::Fatal(error.to_string()))
    }

    fn lead_alone(
        mut self,
        mut network: Network,
        mut ledger: FileLedger,
        dir: &Path,
        address: SocketAddr,
    ) -> Result<()> {
        loop {
            let exit = match self.load_folder(&mut ledger, dir, address) {
                Ok(found) => self.lead(&mut network, found, Default::default(), ledger.clone(), None),
                Err(exit) => exit,
            };
            step_down(&mut network, exit)?;
        }
    }

    /// A disk that fails may work again, and a folder that was deleted is made anew, for the workers to restore.
    fn load_folder(
        &mut self,
        ledger: &mut FileLedger,
        dir: &Path,
        address: SocketAddr,
    ) -> Result<Saved, Exit> {
        let failed = |error: io::Error| {
            let line = format!("cannot use the job record in {}: {error}", dir.display());
            if error.kind() == io::ErrorKind::Unsupported { Exit::Fatal(line) } else { Exit::Deposed(line) }
        };
        if ledger.is_lost() {
            let anew = FileLedger::lock(dir).map_err(|error| Exit::Deposed(error.to_string()))?;
            anew.post_address(address, self.config.incarnation).map_err(failed)?;
            *ledger = anew;
        }
        let saved = ledger.load().map_err(failed)?.unwrap_or_default();
        self.check(&saved).map(|()| saved)
    }

    fn lead_when_elected(
        mut self,
        mut network: Network,
        mut candidate: Candidate,
        copy: &FolderCopy,
    ) -> Result<()> {
        let mut standby =
            Standby { id: MasterId(host::random() as u32), copy: || copy.saved().unwrap_or_default().holder };
        loop {
            let won = network
                .answer_callers_during(&mut standby, || candidate.win(&mut |saved| self.check(saved)))?;
            let Leadership { lease, ledger, found, recalled, passed_over } = won?;
            let exit = self.lead(&mut network, found, (recalled, passed_over), ledger, Some(&lease));
            drop(lease);
            step_down(&mut network, exit)?;
        }
    }
}

/// Whether a corpus that a job began with can come to give this error, as opposed to a mistake in the flags.
fn may_be_the_corpus_of_a_job(error: &CorpusError) -> bool {
    error.is_of_a_partial_copy() || error.is_transient() || matches!(error, CorpusError::Unusable { .. })
}

fn step_down(network: &mut Network, exit: Exit) -> Result<()> {
    match exit {
        Exit::Fatal(line) => return Err(anyhow!(line)),
        Exit::Deposed(cause) => tracing::warn!("stepped down: {cause}"),
    }
    Ok(network.reject_callers_during(|| thread::sleep(STAND_AGAIN_AFTER))?)
}
