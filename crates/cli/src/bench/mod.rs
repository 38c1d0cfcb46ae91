//! Running a real cluster under stand-in trainers, checking all that they get, and measuring it.

mod check;
mod free_space;
mod trainer;
mod usage;

use reshuffle_plan::SampleId;
use std::{
    collections::BTreeMap,
    path::Path,
    sync::atomic::{AtomicBool, Ordering},
    thread::{self, ScopedJoinHandle},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use reshuffle_corpus::Location;
use reshuffle_monitor::overview::Steady;
use reshuffle_program::{
    corpus::CorpusSpec,
    flags::{JobFlags, NodeFlags},
    indexing::progress_bar,
    pinning::ManifestPlace,
    units::show_bytes,
};
use reshuffle_wire::status::{EpochFigures, Status};
use serde::Serialize;

pub use self::trainer::Training;
use self::{
    trainer::Checksum,
    usage::{FolderPeak, Usage},
};
use crate::cluster::{Cluster, GivenManifest};

const WATCH_EVERY: Duration = Duration::from_millis(100);
const LAST_FIGURES_WITHIN: Duration = Duration::from_secs(120);

/// What `bench --json` prints: the job's status, and what only a watcher can know.
#[derive(Serialize)]
pub struct Outcome {
    #[serde(flatten)]
    pub status: Status,
    pub steady: Option<Steady>,
    /// What the link needs at its cap for a median steady epoch's bytes: the floor under the period.
    pub median_bytes_time_s: Option<f64>,
    pub samples_checked: u64,
    /// From nothing to all nodes listening, indexing included.
    pub up_s: f64,
    /// The most that any worker's folder was seen to hold, bookkeeping included.
    pub peak_disk_slices: f64,
    pub files_per_worker: usize,
    pub usage: BTreeMap<&'static str, Usage>,
}

pub fn measure(
    dir: Option<&Path>,
    corpus: &CorpusSpec,
    manifest: Option<&ManifestPlace>,
    job: &JobFlags,
    nodes: &NodeFlags,
    training: &Training,
) -> Result<Outcome> {
    let temporary = tempfile::Builder::new().prefix("reshuffle-bench-").tempdir();
    let temporary = temporary.context("cannot make a temporary folder; set TMPDIR")?;
    let dir = dir.unwrap_or(temporary.path());
    // A generated corpus need not be hashed to know that it is too large.
    let known_bytes = match &corpus.location {
        Location::Synthetic(it) if corpus.view.is_none() => it.sizes().bytes(),
        _ => 0,
    };
    free_space::check_for_slices(dir, known_bytes, nodes)?;
    let began = Instant::now();
    let mut cluster = Cluster::start(
        dir,
        corpus,
        manifest.map(GivenManifest::ToRead),
        &Default::default(),
        job,
        nodes,
        |_| (),
    )?;
    let up_s = began.elapsed().as_secs_f64();
    let is_fresh = cluster.status().is_some_and(|status| status.epoch.is_none());
    ensure!(
        is_fresh,
        "{} has run before, so its disks are not empty; give a new --dir",
        cluster.folder.path.display()
    );

    free_space::check_for_slices(dir, cluster.manifest.sizes().bytes(), nodes)?;
    cluster.warn_of_small_disk(job, nodes);

    let sockets: Vec<_> = cluster.nodes().filter_map(|node| node.socket.clone()).collect();
    let (manifest, stop) = (cluster.manifest.clone(), AtomicBool::new(false));
    let has_failed = AtomicBool::new(false);
    let (peak, checksums, whole) = thread::scope(|scope| {
        let train = |socket| trainer::train(socket, training, &stop);
        let trainers: Vec<_> = sockets.iter().map(|socket| scope.spawn(move || train(socket))).collect();
        let all = (0..manifest.sizes().samples()).take_while(|_| !has_failed.load(Ordering::Relaxed));
        let whole = scope.spawn(|| Checksum::of_samples(&manifest, all.map(SampleId)));
        let watched = watch(&mut cluster, trainers, training);
        stop.store(true, Ordering::Relaxed);
        has_failed.store(watched.is_err(), Ordering::Relaxed);
        let (peak, checksums) = watched?;
        anyhow::Ok((peak, checksums, whole.join().expect("summing does not panic")?))
    })?;

    for (index, epoch) in training.epochs.clone().enumerate() {
        let slices = Vec::from_iter(checksums.iter().map(|checksums| checksums[index]));
        check::epoch(&job.spec(&manifest), &manifest, whole, epoch, &slices)?;
    }
    let status = status_with_all_figures(&mut cluster)?;
    let slice_bytes = job.spec(&manifest).epoch_bytes().max(1) as f64 / sockets.len() as f64;
    let steady = Steady::of(&status.epochs);
    let bytes_time = |(steady, rate): (&Steady, u64)| steady.median_link_bytes as f64 * 8.0 / rate as f64;
    Ok(Outcome {
        median_bytes_time_s: steady.as_ref().zip(job.rate).map(bytes_time),
        steady,
        samples_checked: checksums.iter().flatten().map(|checksum| checksum.samples).sum(),
        up_s,
        peak_disk_slices: peak.bytes as f64 / slice_bytes,
        files_per_worker: peak.files,
        usage: usage::by_role(cluster.nodes()),
        status,
    })
}

/// With rounds, trainers may finish an epoch before the master has heard that all of it has come.
fn status_with_all_figures(cluster: &mut Cluster) -> Result<Status> {
    let give_up_at = Instant::now() + LAST_FIGURES_WITHIN;
    loop {
        let status = cluster.status().context("the master does not answer")?;
        if status.epochs.last().map(|last| last.epoch) == status.epoch {
            return Ok(status);
        }
        ensure!(!cluster.is_interrupted(), "interrupted");
        ensure!(Instant::now() < give_up_at, "the master has no figures for the last epoch; see its log");
        thread::sleep(WATCH_EVERY);
    }
}

type Trainer<'scope> = ScopedJoinHandle<'scope, Result<Vec<Checksum>>>;

/// Shows progress until all trainers are done. Returns the most files and bytes seen in a worker's folder.
fn watch(
    cluster: &mut Cluster,
    mut trainers: Vec<Trainer>,
    training: &Training,
) -> Result<(FolderPeak, Vec<Vec<Checksum>>)> {
    let (bar, mut peak, mut checksums, mut shown) = (progress_bar(), FolderPeak::default(), Vec::new(), 0);
    bar.set_length(1000);
    while !trainers.is_empty() {
        thread::sleep(WATCH_EVERY);
        ensure!(!cluster.is_interrupted(), "interrupted");
        if let Some(ending) = cluster.ended_nodes()?.first() {
            bail!("{ending}");
        }
        for trainer in trainers.extract_if(.., |trainer| trainer.is_finished()) {
            checksums.push(trainer.join().expect("trainers do not panic")?);
        }
        for dir in cluster.nodes().filter(|node| node.role == "worker").filter_map(|node| node.dir.as_ref()) {
            peak.observe(dir);
        }
        let Some(Status { epochs, workers, next: Some(next), .. }) = cluster.status() else {
            free_space::check_for_master(&cluster.folder.path)?;
            continue;
        };
        // A real job would wait for its disks, or go on with less side information. Neither is worth timing.
        let failing =
            workers.iter().find_map(|it| Some(format!("worker {} {}", it.name, it.problem.as_ref()?)));
        // What only the epoch after the last runs into spoils nothing.
        if let Some(why) =
            next.blocked.or(failing).filter(|_| next.epoch.is_none_or(|it| training.epochs.contains(&it)))
        {
            bail!("{why}");
        }
        for figures in epochs.iter().filter(|figures| figures.serial > shown) {
            let EpochFigures { epoch, link_bytes, peer_bytes, period_s, .. } = *figures;
            let between_peers = || format!("and {} between peers", show_bytes(peer_bytes));
            let saving = figures.gain().map_or_else(between_peers, |gain| format!("gain {gain:.2}"));
            bar.suspend(|| {
                eprintln!("  epoch {epoch}: {} in {period_s:.2} s, {saving}", show_bytes(link_bytes))
            });
        }
        shown = epochs.last().map_or(0, |last| last.serial);
        if let Some(epoch) = next.epoch.filter(|epoch| training.epochs.contains(epoch)) {
            bar.set_position((next.sent * 1000.0) as u64);
            bar.set_message(format!("epoch {epoch}: {} sent", show_bytes(next.link_bytes)));
        }
    }
    bar.finish_and_clear();
    Ok((peak, checksums))
}
