use std::{
    io,
    net::SocketAddr,
    path::{Path, PathBuf},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow, ensure};
use reshuffle_corpus::{CorpusError, IndexOptions, Manifest};
use reshuffle_master::{Ledger, Master, MasterConfig, Standby};
use reshuffle_node::{Exit, Time};
use reshuffle_plan::{JobSpec, Membership};
use reshuffle_program::{
    advice::{Advice, Adviser},
    flags::{self, EtcdFlag, JobFlags, MetricsFlag},
    host::{self, retry_while_disk_is_full},
    indexing,
    security::SecurityFlags,
};
use reshuffle_shell::{
    Network,
    ledger::{
        FileLedger,
        etcd::{Candidate, Etcd, Leadership, Mirror, WhileLeading},
    },
};
use reshuffle_wire::{access::Role, control::LaunchId};

use super::{master_callers::is_called_by, master_guess::Guess, node};

const STAND_AGAIN_AFTER: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub struct Args {
    /// A name that no other master of the job has
    #[arg(long, default_value = "m0", value_parser = flags::node_name)]
    name: String,
    /// Where the job record is kept; with --etcd, this master's own copy of it
    #[arg(long)]
    dir: PathBuf,
    /// Where the other nodes and operators reach it
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:7400", value_parser = flags::address)]
    listen: String,
    /// The first members are w0, w1 and so on
    #[arg(long, value_name = "K", value_parser = flags::numbered_workers, required_unless_present = "members")]
    workers: Option<Membership>,
    /// The first members by name, separated by commas
    #[arg(long, value_name = "NAMES", value_parser = flags::named_workers, conflicts_with = "workers")]
    members: Option<Membership>,
    /// The launch that it is started for, whose --members replace any others. `reshuffle run` gives this
    #[arg(long, value_name = "ID", requires = "members", hide = true)]
    launch: Option<LaunchId>,
    #[command(flatten)]
    etcd: EtcdFlag,
    /// The job's name in etcd. Jobs with the same corpus and settings that share an etcd each need their own
    /// [default: made from the corpus and settings]
    #[arg(long, value_name = "NAME", requires = "etcd", value_parser = flags::node_name)]
    etcd_job: Option<String>,
    #[command(flatten)]
    corpus: node::CorpusFlags,
    #[command(flatten)]
    metrics: MetricsFlag,
    #[command(flatten)]
    job: JobFlags,
    #[command(flatten)]
    security: SecurityFlags,
}

pub fn run(args: Args) -> Result<()> {
    let (identity, mut network) = node::begin(Role::Master, args.name.clone(), &args.security)?;
    let etcd_urls = args.etcd.urls()?;
    let address = node::listen(&mut network, &args.listen)?;
    let ledger = host::retry_while_disk_is_full(|| Ok(FileLedger::lock(&args.dir)?))?;
    reshuffle_monitor::endpoint::serve(&args.metrics, "master", &args.name, &network)?;
    let unreadable = || format!("cannot use the job record in {}", args.dir.display());
    let (corpus, manifest_path) = args.corpus.resolve()?;

    let record = ledger.load().with_context(unreadable)?;
    let job = args.job.resuming(record.as_ref().map(|record| record.state.spec.scheme));
    let record = record.filter(|record| !record.is_blank());
    if let Some(record) = &record {
        corpus.check_against(&record.corpus)?;
    }
    // A replacement is in a hurry, and need not list the corpus again: senders hash all that they read.
    // And a launch has only just listed it.
    let is_the_jobs_corpus =
        record.as_ref().is_some_and(|it| it.corpus.location == corpus.location.to_string());
    let recorded = record.map(|record| record.state.spec);
    let vouches = recorded.is_some() && !ledger.doubts_the_corpus();
    let is_recorded =
        |manifest: &Manifest| recorded.as_ref().is_some_and(|it| it.corpus == manifest.digest());
    let open_manifest = || {
        let at_hand =
            Manifest::open(&manifest_path).ok().filter(|it| is_recorded(it) || args.launch.is_some());
        let set_aside = || indexing::take_back(&corpus, &manifest_path, recorded.as_ref()?.corpus);
        if (vouches || args.launch.is_some())
            && let Some(manifest) = at_hand.or_else(set_aside)
        {
            return Ok(manifest);
        }
        let has_begun = recorded.is_some() || args.corpus.names_a_manifest() && manifest_path.exists();
        let options = IndexOptions { has_begun, ..corpus.index_options() };
        // With a manifest to guess by, a master that cannot vouch for it need not wait: see below.
        let has_one = Manifest::open(&manifest_path).is_ok();
        let can_guess = has_one && !vouches;
        let index = || {
            indexing::index(&corpus.location, &manifest_path, &options).inspect(|made| {
                if !has_one && args.corpus.names_a_manifest() {
                    indexing::note_as_found(&manifest_path, made);
                }
            })
        };
        let is_meant = |it: &&JobSpec| {
            vouches
                && is_the_jobs_corpus
                && args.launch.is_none()
                && (it.seed, it.spare) == (job.seed, job.spare)
        };
        // A --manifest of other samples asks for another job, unless a node has made it, so a master that waits must
        // not make one. What lies in the cache may always be a sender's, of the corpus as it found it.
        let is_given = args.corpus.names_a_manifest() && indexing::is_chosen(&manifest_path);
        if !is_given && let Some(job) = recorded.as_ref().filter(is_meant) {
            let remake = || indexing::try_to_remake(&corpus, &manifest_path, job.corpus);
            match indexing::outlasting_outages(|| true, remake) {
                Ok(Some(manifest)) => return Ok(manifest),
                Ok(None) => {
                    tracing::warn!(
                        "the job record is of other samples; for a new job, give a new --dir; {}",
                        indexing::IF_BEGUN_EARLIER
                    );
                    // Beside a manifest, each try costs only a listing.
                    let apart = manifest_path.with_added_extension("waiting");
                    _ = indexing::index(&corpus.location, &apart, &options);
                    indexing::await_remake(&corpus, &apart, job.corpus)?;
                    return indexing::await_remake(&corpus, &manifest_path, job.corpus);
                }
                // Indexing finds that the corpus is back by now, or says why it is refused.
                Err(_) => {}
            }
        }
        match (
            if can_guess {
                index()
            } else {
                indexing::outlasting_outages(|| is_the_jobs_corpus && !has_one, index)
            },
            &recorded,
        ) {
            (Err(error @ CorpusError::Changed { .. }), Some(job)) => {
                indexing::remake(&corpus, &manifest_path, job.corpus).ok_or(error)
            }
            (outcome, _) => outcome,
        }
    };
    let opened =
        if etcd_urls.is_empty() { open_manifest() } else { network.reject_callers_during(open_manifest)? };
    let (manifest, objection_to_founding) = match opened {
        // The job may be under way, with its record in etcd or on the workers. Then it waits for the file.
        Err(
            error @ (CorpusError::Changed { .. }
            | CorpusError::NoCorpus { .. }
            | CorpusError::Empty { .. }
            | CorpusError::Unusable { .. }
            | CorpusError::Unavailable { .. }),
        ) if !vouches => {
            // What an `--exclude` matched may be gone by now, and a new machine's mount may be yet to come.
            let may_be_no_typo = match error {
                CorpusError::Unusable { .. } => !corpus.selection.exclude.is_empty(),
                CorpusError::NoCorpus { .. } | CorpusError::Empty { .. } => recorded.is_none(),
                _ => false,
            };
            let manifest = match Manifest::open(&manifest_path) {
                Ok(manifest) => manifest,
                Err(_) if may_be_no_typo && is_called_by(&mut network, &error.to_string(), |_| true)? => {
                    let index = || indexing::index_to_join(&corpus, &manifest_path);
                    let made =
                        network.reject_callers_during(|| indexing::outlasting_outages(|| true, index))??;
                    if args.corpus.names_a_manifest() {
                        indexing::note_as_found(&manifest_path, &made);
                    }
                    made
                }
                Err(_) => return Err(error.into()),
            };
            manifest.check_selection(&corpus.selection)?;
            tracing::warn!("this master can take a job over, but cannot begin one: {error}");
            (manifest, Some(error.to_string()))
        }
        opened => (opened?, None),
    };
    ensure!(
        !is_recorded(&manifest) || recorded.as_ref().is_some_and(|it| it.classes == manifest.classes()),
        "the corpus now has other classes than the job record; start a new job in another --dir; {}",
        indexing::IF_BEGUN_EARLIER
    );
    let members = args.workers.or(args.members).context("give --workers or --members")?;
    let spec = job.spec(&manifest);
    let config = MasterConfig {
        incarnation: identity.incarnation,
        members,
        launch: args.launch,
        link: job.link(&spec),
        spec,
        corpus: corpus.to_record(manifest.path()),
        evict_after: job.evict_after,
        sealer: network.security().sealer(),
        objection_to_founding,
    };
    // It was only a copy of etcd's, and the corpus has been indexed for a new job since.
    if recorded.is_some() && !vouches && !is_recorded(&manifest) && !etcd_urls.is_empty() {
        ledger.clone().save(&config.blank_record()).map_err(|line| anyhow!(line))?;
    }
    retry_while_disk_is_full(|| {
        ledger.set_doubts_the_corpus(config.objection_to_founding.is_some()).with_context(unreadable)
    })?;
    let advice = Adviser::new(&job, &manifest)?.in_background();
    retry_while_disk_is_full(|| ledger.post_address(address, identity.incarnation).with_context(unreadable))?;

    let (named_scheme, try_at) = (args.job.scheme, Instant::now());
    let mut guess =
        Guess { config: config.clone(), named_scheme, corpus, manifest_path, ledger: ledger.clone(), try_at };
    if etcd_urls.is_empty() {
        return lead_alone(network, &advice, &mut guess, ledger, &args.dir, address);
    }
    let job = args.etcd_job.unwrap_or_else(|| Etcd::default_name(config.spec.id()));
    let etcd = Etcd::new(etcd_urls, &job).map_err(|line| anyhow!(line))?;
    tracing::info!("the job's keys in etcd are under /reshuffle/{job}/");
    let mirror = Mirror::of(ledger);
    lead_when_elected(
        network,
        &config,
        &advice,
        &mut guess,
        Candidate::new(etcd, args.name, &config, mirror.clone()),
        &mirror,
    )
}

fn lead_alone(
    mut network: Network,
    advice: &Advice,
    guess: &mut Guess,
    mut ledger: FileLedger,
    dir: &Path,
    address: SocketAddr,
) -> Result<()> {
    loop {
        let exit = match take_over_folder(&guess.config, &mut ledger, dir, address, network.now()) {
            Ok(master) => network.run(&mut advice.to(master, |master| guess.check(master)))?,
            Err(exit) => exit,
        };
        guess.see_exit(&exit, |_| {})?;
        step_down(&mut network, exit)?;
    }
}

/// A disk that fails may work again, and a folder that was deleted is made anew, for the workers to restore.
fn take_over_folder(
    config: &MasterConfig,
    ledger: &mut FileLedger,
    dir: &Path,
    address: SocketAddr,
    now: Time,
) -> Result<Master, Exit> {
    let failed = |error: io::Error| {
        let line = format!("cannot use the job record in {}: {error}", dir.display());
        if error.kind() == io::ErrorKind::Unsupported { Exit::Fatal(line) } else { Exit::Deposed(line) }
    };
    if ledger.is_lost() {
        let anew = FileLedger::lock(dir).map_err(|error| Exit::Deposed(error.to_string()))?;
        anew.post_address(address, config.incarnation).map_err(failed)?;
        *ledger = anew;
    }
    Master::take_over(config.clone(), ledger.load().map_err(failed)?, Box::new(ledger.clone()), now)
}

fn lead_when_elected(
    mut network: Network,
    config: &MasterConfig,
    advice: &Advice,
    guess: &mut Guess,
    mut candidate: Candidate,
    mirror: &Mirror,
) -> Result<()> {
    let mut standby = Standby(|| mirror.with(|copy| config.standing_by(copy)));
    // Nodes of the job that etcd has, which is not the one that it has guessed, have called here.
    let mut is_awaited = false;
    loop {
        let won = network.answer_callers_during(&mut standby, || candidate.win(|| guess.drop_objection()))?;
        if won.is_err()
            && let Some((job, has_a_leader)) = candidate.other_job()
            && guess.may_be_meant_for(&job)
        {
            guess.give_way_to(&job, has_a_leader);
            let cause = "the corpus does not give the samples of the job in etcd";
            if !is_awaited && is_called_by(&mut network, cause, |theirs| theirs == job.id())? {
                tracing::warn!("that job is under way; put its corpus back, or give its --manifest");
                is_awaited = true;
            }
            if is_awaited {
                network.reject_callers_during(|| thread::sleep(guess.rest()))?;
                continue;
            }
        }
        let Leadership { lease, ledger, found } = won?;
        let exit = match Master::take_over(guess.config.clone(), found, Box::new(ledger), network.now()) {
            Ok(master) => network.run(&mut WhileLeading {
                lease: &lease,
                master: advice.to(master, |master| guess.check(master)),
            })?,
            Err(exit) => exit,
        };
        drop(lease);
        guess.see_exit(&exit, |blank| mirror.replace(blank))?;
        step_down(&mut network, exit)?;
    }
}

fn step_down(network: &mut Network, exit: Exit) -> Result<()> {
    match exit {
        Exit::Fatal(line) => return Err(anyhow!(line)),
        Exit::Deposed(cause) => tracing::warn!("stepped down: {cause}"),
    }
    Ok(network.reject_callers_during(|| thread::sleep(STAND_AGAIN_AFTER))?)
}
