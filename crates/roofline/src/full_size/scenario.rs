//! The run itself: steady epochs, then a kill and a restart, then the bare loop.

use std::{
    fs,
    path::{Path, PathBuf},
    process::{Command, Stdio},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use reshuffle_plan::Epoch;
use reshuffle_wire::status::{EpochFigures, Status};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};

use super::{
    bare_loop::BareLoop,
    job::{EpochPlan, Job},
    nodes::Nodes,
    page_cache,
    report::{Report, Restart, Steady, SteadyEpoch, median},
    trainer::Trainer,
};
use crate::node::Node;

const EVICT_EVERY: Duration = Duration::from_millis(200);
/// Verification is taken to have ended once the worker has read less than a sample for this long.
const QUIET_FOR: Duration = Duration::from_secs(2);

pub fn run(job: &Job, program: &Path, parent_dir: &Path) -> Result<Report> {
    ensure_room(job, parent_dir)?;
    let stop = Arc::new(AtomicBool::new(false));
    for signal in [SIGINT, SIGTERM, SIGHUP] {
        signal_hook::flag::register(signal, stop.clone())?;
    }
    let dir = tempfile::Builder::new().prefix("reshuffle-bench-").tempdir_in(parent_dir)?;
    let mut run = Run::start(job, program, dir.path(), &stop)?;
    let steady = run.steady_epochs()?;
    let restart = run.kill_and_restart()?;
    let peak_cached_bytes = run.peak_cached_bytes;
    Ok(Report {
        workers: job.members.count(),
        sample_bytes: job.sample_bytes,
        slice_bytes: job.slice_bytes(),
        steady,
        restart,
        bare_loop_mb_per_s: run.bare_loop()?,
        peak_cached_bytes,
    })
}

fn ensure_room(job: &Job, dir: &Path) -> Result<()> {
    let disk = rustix::fs::statvfs(dir).with_context(|| format!("cannot use {}", dir.display()))?;
    let (free, needed) = (disk.f_bavail * disk.f_frsize, job.disk_bytes() + job.disk_bytes() / 20);
    ensure!(
        free >= needed,
        "this run needs {needed} bytes of disk, and {} has {free}; give another --dir, or fewer --slice-samples",
        dir.display()
    );
    Ok(())
}

struct Run<'a> {
    job: &'a Job,
    program: &'a Path,
    credentials: PathBuf,
    worker_dir: PathBuf,
    stop: &'a AtomicBool,
    nodes: Nodes,
    relay: Option<Node>,
    worker: Option<Node>,
    peak_cached_bytes: u64,
}

impl<'a> Run<'a> {
    fn start(job: &'a Job, program: &'a Path, dir: &Path, stop: &'a AtomicBool) -> Result<Self> {
        let (credentials, worker_dir) = (dir.join("credentials"), dir.join("worker"));
        let made = Command::new(program).arg("credentials").arg(&credentials).stderr(Stdio::null()).status();
        let made = made.with_context(|| format!("cannot run {}; give --program", program.display()))?;
        ensure!(made.success(), "cannot make credentials in {}", dir.display());
        let nodes = Nodes::start(job, &credentials)?;
        let mut run = Self {
            job,
            program,
            credentials,
            worker_dir,
            stop,
            nodes,
            relay: None,
            worker: None,
            peak_cached_bytes: 0,
        };
        run.relay = Some(Node::start_here("relay", &mut run.node_command("relay"))?);
        run.start_worker()?;
        Ok(run)
    }

    fn steady_epochs(&mut self) -> Result<Steady> {
        let (job, trainer) = (self.job, Trainer::new(&self.worker_dir, self.job, self.stop));
        eprintln!("epoch {}", job.first_epoch);
        let mut slice = self.supervise(|| trainer.ask(job.first_epoch))?;
        let (before, mut samples_checked) = (self.worker_usage()?, 0);
        self.supervise(|| {
            for epoch in job.first_epoch + 1..=job.last_steady_epoch {
                eprintln!("epoch {epoch}");
                samples_checked += trainer.read_all(&slice)?;
                slice = trainer.ask(epoch)?;
            }
            Ok(())
        })?;
        let (after, status) = (self.worker_usage()?, self.nodes.status()?);
        let epochs = (job.first_epoch + 1..)
            .zip(job.steady_plans())
            .map(|(epoch, plan)| steady_epoch(job, plan, &status, epoch));
        let epochs = epochs.collect::<Result<Vec<_>>>()?;
        let stored_bytes = epochs.iter().map(|epoch| epoch.stored_bytes).sum::<u64>() as f64;
        let per_byte = |counter: usize| (after[counter] - before[counter]) / stored_bytes;
        Ok(Steady {
            first_epoch_s: figures_of(&status, job.first_epoch)?.period_s,
            median_mb_per_s: median(epochs.iter().map(|epoch| epoch.mb_per_s)),
            epochs,
            samples_checked,
            heartbeat_late_s: self.nodes.observer.take_heartbeat_delay().as_secs_f64(),
            peak_resident_bytes: self.worker().peak_memory_bytes()?,
            cpu_ns_per_byte: per_byte(0),
            disk_reads_per_byte: per_byte(1),
            disk_writes_per_byte: per_byte(2),
        })
    }

    /// The next stream is held back until verification has ended. Otherwise the share sent plain would only
    /// tell which of the two is faster, and not whether the worker has regained its side information.
    fn kill_and_restart(&mut self) -> Result<Restart> {
        let (job, trainer) = (self.job, Trainer::new(&self.worker_dir, self.job, self.stop));
        let (released, next) = (job.last_steady_epoch, job.last_steady_epoch + 1);
        eprintln!("killing the worker, and restarting it");
        self.worker = None;
        page_cache::evict_all(&self.worker_dir)?;
        let cached_bytes = page_cache::cached_bytes(&self.worker_dir)?;
        // The time for which it was dead is no late heartbeat.
        thread::sleep(EVICT_EVERY);
        self.nodes.observer.take_heartbeat_delay();

        let restarted_at = Instant::now();
        self.start_worker()?;
        let (slice, first_read) = self.supervise(|| {
            let slice = trainer.ask(released)?;
            trainer.read_first(&slice)?;
            Ok((slice, restarted_at.elapsed()))
        })?;
        let verified_at = self.await_verification()?;

        eprintln!("epoch {next}");
        self.nodes.observer.resume_stream();
        let samples_checked =
            self.supervise(|| Ok(trainer.read_all(&slice)? + trainer.read_all(&trainer.ask(next)?)?))?;
        let plan = job.plan(next).expect("the epoch after the restart is planned");
        Ok(Restart {
            cached_bytes,
            first_read_s: first_read.as_secs_f64(),
            verified_s: (verified_at - restarted_at).as_secs_f64(),
            plain_share: plain_bytes(job, plan, figures_of(&self.nodes.status()?, next)?)
                / job.slice_bytes() as f64,
            samples_checked,
            heartbeat_late_s: self.nodes.observer.take_heartbeat_delay().as_secs_f64(),
            peak_resident_bytes: self.worker().peak_memory_bytes()?,
        })
    }

    /// Returns when the worker last read its disk.
    fn await_verification(&mut self) -> Result<Instant> {
        let (mut read_at, mut read_bytes) = (Instant::now(), 0);
        while read_at.elapsed() < QUIET_FOR {
            self.tend()?;
            let now_read = self.worker().io_bytes("rchar:")?;
            if now_read >= read_bytes + self.job.sample_bytes {
                (read_at, read_bytes) = (Instant::now(), now_read);
            }
        }
        Ok(read_at)
    }

    /// In the worker's place on the disk, and under the same evictions.
    fn bare_loop(mut self) -> Result<Vec<f64>> {
        eprintln!("the bare loop");
        (self.worker, self.relay) = (None, None);
        fs::remove_dir_all(&self.worker_dir)?;
        fs::create_dir(&self.worker_dir)?;
        let (job, stop, path) = (self.job, self.stop, self.worker_dir.join("bare"));
        self.supervise(|| {
            let bare_loop = BareLoop::fill(&path, job, stop)?;
            job.steady_plans().iter().map(|plan| Ok(bare_loop.run(plan)? / 1e6)).collect()
        })
    }

    /// Runs `work` on another thread, and tends the run until it is done.
    fn supervise<T: Send>(&mut self, work: impl FnOnce() -> Result<T> + Send) -> Result<T> {
        thread::scope(|scope| {
            let working = scope.spawn(work);
            while !working.is_finished() {
                self.tend().inspect_err(|_| self.stop.store(true, Ordering::Relaxed))?;
            }
            working.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
        })
    }

    /// Empties the page cache, fails if the run cannot go on, and waits a moment.
    fn tend(&mut self) -> Result<()> {
        self.peak_cached_bytes = self.peak_cached_bytes.max(page_cache::cached_bytes(&self.worker_dir)?);
        page_cache::evict(&self.worker_dir)?;
        ensure!(!self.stop.load(Ordering::Relaxed), "interrupted");
        ensure!(!self.nodes.have_ended(), "the master or the sender has stopped");
        for process in [&mut self.relay, &mut self.worker].into_iter().flatten() {
            process.ensure_running()?;
        }
        thread::sleep(EVICT_EVERY);
        Ok(())
    }

    fn start_worker(&mut self) -> Result<()> {
        let mut command = self.node_command("worker");
        command
            .args([crate::bench::UNNAMED, "--name", self.job.real_worker_name(), "--dir"])
            .arg(&self.worker_dir);
        self.worker = Some(Node::start_here("worker", &mut command)?);
        Ok(())
    }

    fn node_command(&self, role: &str) -> Command {
        let mut command = Command::new(self.program);
        command.args([role, "--master", &self.nodes.master_address, "--credentials"]).arg(&self.credentials);
        command
    }

    fn worker(&self) -> &Node {
        self.worker.as_ref().expect("the worker is running")
    }

    /// The worker's nanoseconds of CPU, and the bytes that it has read from the device and written to it.
    fn worker_usage(&self) -> Result<[f64; 3]> {
        let bytes = |counter| self.worker().io_bytes(counter).map(|bytes| bytes as f64);
        Ok([self.worker().cpu_s()? * 1e9, bytes("read_bytes:")?, bytes("write_bytes:")?])
    }
}

fn figures_of(status: &Status, epoch: Epoch) -> Result<&EpochFigures> {
    let figures = status.epochs.iter().find(|figures| figures.epoch == epoch);
    figures.with_context(|| format!("the master has no figures for epoch {epoch}"))
}

fn steady_epoch(job: &Job, plan: &EpochPlan, status: &Status, epoch: Epoch) -> Result<SteadyEpoch> {
    let &EpochFigures { period_s, payload_bytes, repair_bytes, .. } = figures_of(status, epoch)?;
    let stored_bytes = plan.stored * job.sample_bytes;
    Ok(SteadyEpoch {
        epoch,
        stored_bytes,
        period_s,
        mb_per_s: stored_bytes as f64 / 1e6 / period_s,
        planned_payload_bytes: plan.packets * job.sample_bytes,
        payload_bytes,
        repair_bytes,
    })
}

/// A ring whose side information the worker lacks is sent plain, which takes one packet more than planned.
/// All that the worker takes from such a ring counts as plain, and so does all that it fetches.
fn plain_bytes(job: &Job, plan: &EpochPlan, figures: &EpochFigures) -> f64 {
    let unplanned_bytes =
        figures.payload_bytes.saturating_sub(figures.fetch_bytes + plan.packets * job.sample_bytes);
    let samples_a_ring = plan.stored as f64 / plan.groups as f64;
    unplanned_bytes as f64 * samples_a_ring + figures.fetch_bytes as f64
}
