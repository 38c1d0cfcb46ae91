//! A job whose worker `w0` runs on the near host, with that worker's trainer.

use std::{
    ops::{ControlFlow, Range},
    path::PathBuf,
    sync::atomic::Ordering,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use reshuffle_client::{Progress, Slice, Worker};
use reshuffle_plan::Epoch;
use rustc_hash::FxHashSet;
use tempfile::TempDir;

use crate::{
    bench::{Bench, Medium},
    company::Company,
    node::Node,
    null_workers::NullWorkers,
    trainer,
};

/// With two of each, their links set the pace, and not the worker.
const SENDERS: usize = 4;
const RELAYS: usize = 4;
const LONGEST_SLICE: usize = 100_000;
/// This time only bounds a hang.
const PATIENCE: Duration = Duration::from_secs(120);

#[derive(Clone, Copy)]
pub enum Transport {
    Relay,
    Multicast,
    Peers,
}

pub struct Job<'a> {
    bench: &'a Bench,
    /// The measured worker comes first.
    nodes: Vec<Node>,
    null_workers: Range<u32>,
    slice: Option<Slice>,
    worker_dir: TempDir,
    folder: TempDir,
}

impl<'a> Job<'a> {
    /// A slice is half as large as the bench's corpus. `flags` are for the measured worker.
    pub fn start(
        bench: &'a Bench,
        sample_bytes: usize,
        transport: Transport,
        medium: Medium,
        flags: &str,
    ) -> Result<Self> {
        let (workers, real_workers, relays, settings) = match transport {
            Transport::Relay => (8, 1, RELAYS, "--scheme ring"),
            Transport::Multicast => (8, 1, 0, "--scheme ring --transport multicast --mtu 9000"),
            Transport::Peers => (3, 3, 0, "--transport peers --spare 1"),
        };
        let (folder, worker_dir) = (bench.folder(Medium::Memory)?, bench.folder(medium)?);
        let slice_samples = (bench.corpus.bytes() / 2 / sample_bytes).clamp(1, LONGEST_SLICE);
        let corpus = bench.index(folder.path(), sample_bytes, workers as usize * slice_samples)?;
        let mut nodes = vec![
            bench.start(
                &bench.near,
                "worker",
                &format!("--name w0 --dir {} {flags}", worker_dir.path().display()),
            )?,
            bench.start_master(folder.path(), &format!("{corpus} --workers {workers} {settings}"))?,
        ];
        for number in 1..real_workers {
            let flags = format!("--name w{number} --dir {}/w{number}", folder.path().display());
            nodes.push(bench.start(&bench.far, "worker", &flags)?);
        }
        for number in 0..relays {
            nodes.push(bench.start(
                &bench.far,
                "relay",
                &format!("--name r{number} --listen {}:0", bench.far.address),
            )?);
        }
        for number in 0..SENDERS {
            nodes.push(bench.start(&bench.far, "sender", &format!("--name s{number} {corpus}"))?);
        }
        Ok(Self { bench, nodes, null_workers: real_workers..workers, slice: None, worker_dir, folder })
    }

    /// Runs the null workers beside `measure`, and then checks the last slice.
    pub fn run<T>(mut self, measure: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        let (bench, numbers) = (self.bench, self.null_workers.clone());
        let nulls =
            NullWorkers { are_deaf: true, company: Some(Company::default()), ..NullWorkers::default() };
        thread::scope(|scope| {
            let running = scope.spawn(|| nulls.run(bench, numbers, 1, &|_| Vec::new()));
            let outcome = measure(&mut self).and_then(|figures| {
                let slice = self.slice.as_ref().context("no epoch was released")?;
                trainer::check(slice, &bench.corpus.reader(0)?, &mut patiently()).map(|()| figures)
            });
            nulls.stop.store(true, Ordering::Relaxed);
            running.join().expect("null workers do not panic").and(outcome)
        })
    }

    /// Returns the length of the slice.
    pub fn next_epoch(&mut self) -> Result<usize> {
        let epoch = self.epochs();
        let ask =
            |dir: PathBuf| Worker::at(dir.join("worker.sock")).epoch(epoch, None, None, &mut patiently());
        let slice = thread::scope(|scope| {
            for number in 1..self.null_workers.start {
                let dir = self.folder.path().join(format!("w{number}"));
                scope.spawn(move || drop(ask(dir)));
            }
            ask(self.worker_dir.path().into())
        })?;
        Ok(self.slice.insert(slice).len())
    }

    /// How many have been released.
    pub fn epochs(&self) -> Epoch {
        self.slice.as_ref().map_or(0, |slice| slice.epoch() + 1)
    }

    /// Discards the last, whose room the stream may need.
    pub fn await_next_slice(&mut self) -> Result<()> {
        self.slice.iter().try_for_each(|slice| slice.discard(0..slice.len()))?;
        let start = Instant::now();
        loop {
            thread::sleep(Duration::from_millis(100));
            let status = self.bench.status()?;
            if status.next.is_some_and(|next| next.epoch == Some(self.epochs()))
                && status.workers.iter().all(|it| it.ready)
            {
                return Ok(());
            }
            self.nodes.iter_mut().try_for_each(Node::ensure_running)?;
            ensure!(start.elapsed() < PATIENCE, "the job is stuck");
        }
    }

    /// What the layouts of these epochs each add to the one before.
    pub fn stored_bytes(&self, epochs: Range<Epoch>) -> Result<f64> {
        let status = self.bench.status()?;
        let spec = status.spec.context("the job has not begun")?;
        let mut scheme = reshuffle_plan::scheme(&spec, &status.members);
        let mut layout = |epoch| FxHashSet::from_iter(scheme.holdings(epoch, 0).iter().map(|it| it.record));
        let (mut held, mut bytes) = (epochs.start.checked_sub(1).map(&mut layout).unwrap_or_default(), 0);
        for next in epochs.map(layout) {
            bytes += next.difference(&held).map(|&record| spec.sizes.estimate(record)).sum::<u64>();
            held = next;
        }
        Ok(bytes as f64)
    }

    pub fn first_period_s(&self) -> Result<f64> {
        Ok(self.bench.status()?.epochs.first().context("no epoch was released")?.period_s)
    }

    pub fn data_file(&self) -> PathBuf {
        self.worker_dir.path().join("reshuffle.data")
    }

    pub fn cpu_s(&self) -> Result<f64> {
        self.nodes[0].cpu_s()
    }

    pub fn remarks(&self, cpu_s: f64, bytes: f64) -> Result<String> {
        Ok(format!(
            "{:.2} CPU s/GB, {} MB",
            cpu_s * 1e9 / bytes,
            self.nodes[0].peak_memory_bytes()? / 1_000_000
        ))
    }
}

fn patiently() -> impl FnMut(&Progress) -> ControlFlow<()> {
    let start = Instant::now();
    move |_| if start.elapsed() < PATIENCE { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
}
