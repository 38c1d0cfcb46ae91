//! One sender or one relay sends over TLS to nodes that store nothing. The rate is the kernel's count over whole epochs.

mod bare;
mod null_relay;

use std::{
    sync::atomic::Ordering,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};

use crate::{
    bench::{Bench, Medium},
    figure::Figure,
    host,
    node::Node,
    null_workers::NullWorkers,
};

const WORKERS: u32 = 48;
const NULL_THREADS: usize = 4;
const NULL_RELAYS: u32 = 8;
const SENDERS_FOR_A_RELAY: usize = 2;
/// The job has each byte of the corpus so many times, unless that makes too many samples to index soon.
const COPIES: usize = 8;
const MOST_SAMPLES: usize = 2_000_000;
/// More than all that nodes say before a stream begins.
const STREAM_HAS_BEGUN_BYTES: u64 = 4 << 20;

/// `ring`'s stream, to eight relays.
pub fn sender(bench: &Bench, sample_bytes: usize) -> Result<Figure> {
    let start = |corpus: &str| Ok(vec![bench.start(&bench.near, "sender", corpus)?]);
    let figure = measure(bench, sample_bytes, Job::Ring { null_relays: NULL_RELAYS }, start)?;
    Ok(Figure { bare: bare::sender(bench, sample_bytes, 3)?, ..figure })
}

/// The plain stream with which `peers` begins, straight to the workers.
pub fn first_epoch_sender(bench: &Bench, sample_bytes: usize) -> Result<Figure> {
    let start = |corpus: &str| Ok(vec![bench.start(&bench.near, "sender", corpus)?]);
    let figure = measure(bench, sample_bytes, Job::FirstEpoch, start)?;
    Ok(Figure { bare: bare::sender(bench, sample_bytes, 1)?, ..figure })
}

/// The relay copies `ring`'s stream to the workers. What it delivers counts.
pub fn relay(bench: &Bench, sample_bytes: usize) -> Result<Figure> {
    let start = |corpus: &str| {
        let relay = bench.start(&bench.near, "relay", &format!("--listen {}:0", bench.near.address));
        let sender = |number| bench.start(&bench.far, "sender", &format!("{corpus} --name s{number}"));
        [relay].into_iter().chain((0..SENDERS_FOR_A_RELAY).map(sender)).collect()
    };
    let figure = measure(bench, sample_bytes, Job::Ring { null_relays: 0 }, start)?;
    Ok(Figure { bare: bare::relay(bench)?, ..figure })
}

#[derive(Clone, Copy)]
enum Job {
    Ring { null_relays: u32 },
    FirstEpoch,
}

/// `start` gets the flags of the corpus, and returns the node to measure first. The bare rate is left at zero.
fn measure(
    bench: &Bench,
    sample_bytes: usize,
    job: Job,
    start: impl FnOnce(&str) -> Result<Vec<Node>>,
) -> Result<Figure> {
    let folder = bench.folder(Medium::Memory)?;
    let samples = (COPIES * bench.corpus.bytes() / sample_bytes).clamp(WORKERS as usize, MOST_SAMPLES);
    let corpus = bench.index(folder.path(), sample_bytes, samples)?;
    let (flags, null_relays, want_first_epoch) = match job {
        Job::Ring { null_relays } => ("--transport relay --scheme ring", null_relays, false),
        Job::FirstEpoch => ("--transport peers", 0, true),
    };
    let master = bench.start_master(folder.path(), &format!("{corpus} --workers {WORKERS} {flags}"))?;
    let mut nodes = start(&corpus)?;
    nodes.push(master);
    let nulls = &NullWorkers { want_first_epoch, ..Default::default() };
    thread::scope(|scope| {
        let workers = scope.spawn(|| nulls.run(bench, 0..WORKERS, NULL_THREADS, &|_| Vec::new()));
        let relay = |number| scope.spawn(move || null_relay::run(bench, number, &nulls.stop));
        let threads = Vec::from_iter((0..null_relays).map(relay).chain([workers]));
        let figure = time_epochs(bench, nulls, &mut nodes);
        nulls.stop.store(true, Ordering::Relaxed);
        threads.into_iter().try_for_each(|it| it.join().expect("null nodes do not panic"))?;
        figure
    })
}

fn time_epochs(bench: &Bench, nulls: &NullWorkers, nodes: &mut [Node]) -> Result<Figure> {
    if nulls.want_first_epoch {
        await_stream(nodes)?;
    } else {
        // The first epoch is empty, and in the second the nodes' memory is new.
        (0..2).try_for_each(|_| nulls.await_release(nodes))?;
    }
    let (start, bytes_before, cpu_before) = (Instant::now(), host::link_bytes()?, nodes[0].cpu_s()?);
    nulls.await_release(nodes)?;
    while !nulls.want_first_epoch && start.elapsed() < bench.duration {
        nulls.await_release(nodes)?;
    }
    let (seconds, bytes) = (start.elapsed().as_secs_f64(), (host::link_bytes()? - bytes_before) as f64);
    let (cpu_s, memory_mb) = (nodes[0].cpu_s()? - cpu_before, nodes[0].peak_memory_bytes()? / 1_000_000);
    let remarks =
        format!("{:.2} CPU s/GB, {:.1} cores, {memory_mb} MB", cpu_s * 1e9 / bytes, cpu_s / seconds);
    Ok(Figure { real_bytes_per_s: bytes / seconds, bare: Default::default(), remarks })
}

fn await_stream(nodes: &mut [Node]) -> Result<()> {
    let (start, before) = (Instant::now(), host::link_bytes()?);
    while host::link_bytes()? < before + STREAM_HAS_BEGUN_BYTES {
        nodes.iter_mut().try_for_each(Node::ensure_running)?;
        ensure!(start.elapsed() < Duration::from_secs(120), "the stream does not begin");
        thread::sleep(Duration::from_millis(1));
    }
    Ok(())
}
