//! One sender multicasts `ring`'s stream to 240 workers. A few are real, with trainers that verify, and the rest are null.
//! The rate is the kernel's count over whole epochs, less the part that was repair or fetched.

mod auditor;
mod bare;

use std::{
    path::Path,
    sync::atomic::{AtomicBool, AtomicU64, Ordering},
    thread,
    time::{Duration, Instant},
};

use anyhow::Result;
use reshuffle_wire::{
    frame::{BlockId, Incarnation},
    multicast::Announcement,
    relay::FromRelay,
    repair::RepairRequest,
};

use self::auditor::Auditor;
use crate::{
    bench::{Bench, Medium},
    figure::Figure,
    host,
    node::Node,
    null_workers::NullWorkers,
    trainer,
};

const WORKERS: u32 = 240;
const REAL_WORKERS: u32 = 4;
const NULL_THREADS: usize = 4;
/// The job has each byte of the corpus so many times, unless that makes too many samples to index soon.
const COPIES: usize = 24;
const MOST_SAMPLES: usize = 3_000_000;
const WATCH_LINK_EVERY: Duration = Duration::from_millis(4);
/// In that time. Reports and probes come to less.
const STILL_BELOW_BYTES: u64 = 256 << 10;

#[derive(Clone, Copy)]
struct Network {
    mtu: usize,
    /// For each receiver apart.
    loss: f64,
}

/// What some whole epochs took.
struct Timing {
    seconds: f64,
    link_bytes: f64,
    sender_cpu_s: f64,
    loop_cpu_s: f64,
    /// The share of the time, which is mostly between two epochs' streams.
    still_share: f64,
    /// The share of the link's bytes, by the master's count.
    repair_share: f64,
}

pub fn with_jumbo_frames(bench: &Bench, sample_bytes: usize) -> Result<Figure> {
    measure(bench, sample_bytes, Network { mtu: 9000, loss: 0.0 })
}

pub fn with_small_frames_and_loss(bench: &Bench, sample_bytes: usize) -> Result<Figure> {
    measure(bench, sample_bytes, Network { mtu: 1500, loss: 0.01 })
}

fn measure(bench: &Bench, sample_bytes: usize, network: Network) -> Result<Figure> {
    let folder = bench.folder(Medium::Memory)?;
    let auditor = Auditor::join(bench)?;
    let mut nodes = start_job(bench, folder.path(), sample_bytes, network)?;
    let (nulls, draws) = (NullWorkers::default(), AtomicU64::new(0));
    let listener = |message: &FromRelay| match (auditor.overhear(message), message) {
        (Some(sender), FromRelay::Announced(blocks)) if network.loss > 0.0 => {
            let seeds = draws.fetch_add(blocks.len() as u64, Ordering::Relaxed)..;
            seeds.zip(blocks).filter_map(|(seed, it)| lose_frames(sender, it, network.loss, seed)).collect()
        }
        _ => Vec::new(),
    };
    let stop = || nulls.stop.store(true, Ordering::Relaxed);
    let train = |number| {
        let dir = folder.path().join(format!("w{number}"));
        trainer::train(&dir, &bench.corpus.reader(0)?, &nulls.stop).inspect_err(|_| stop())
    };
    let (timing, audit, trained) = thread::scope(|scope| {
        let null = scope.spawn(|| nulls.run(bench, REAL_WORKERS..WORKERS, NULL_THREADS, &listener));
        let audit = scope.spawn(|| auditor.run(bench, &nulls.stop));
        let trainers = (0..REAL_WORKERS).map(|number| scope.spawn(move || bench.far.run(|| train(number))));
        let trainers = Vec::from_iter(trainers);
        let timing = time_epochs(bench, &nulls, &auditor, &mut nodes);
        stop();
        null.join().expect("null workers do not panic")?;
        let audit = audit.join().expect("the auditor does not panic")?;
        let trained = trainers.into_iter().map(|it| it.join().expect("trainers do not panic"));
        let trained = trained.sum::<Result<u64>>()?;
        anyhow::Ok((timing?, audit, trained))
    })?;
    let remarks = format!(
        "{:.2} CPU s/GB, {:.1} cores, {:.2} in the loop, still for {:.0}%, {} MB, {:.1}% repair; {audit}; trainers checked {trained}",
        timing.sender_cpu_s * 1e9 / timing.link_bytes,
        timing.sender_cpu_s / timing.seconds,
        timing.loop_cpu_s / timing.seconds,
        100.0 * timing.still_share,
        nodes[0].peak_memory_bytes()? / 1_000_000,
        100.0 * timing.repair_share,
    );
    drop(nodes);
    let bare = bare::rate(bench, sample_bytes, network.mtu, &auditor)?;
    drop(auditor);
    let unheard = bare::rate_unheard(bench, sample_bytes, network.mtu)?;
    Ok(Figure {
        real_bytes_per_s: timing.link_bytes * (1.0 - timing.repair_share) / timing.seconds,
        bare,
        remarks: format!("bare {:.1} if unheard; {remarks}", unheard.bytes_per_s * 8e-9),
    })
}

/// The sender comes first.
fn start_job(bench: &Bench, folder: &Path, sample_bytes: usize, network: Network) -> Result<Vec<Node>> {
    let (Network { mtu, loss }, groups) = (network, Auditor::master_flags());
    let samples = (COPIES * bench.corpus.bytes() / sample_bytes).clamp(WORKERS as usize, MOST_SAMPLES);
    let corpus = bench.index(folder, sample_bytes, samples)?;
    let job = format!("{corpus} --workers {WORKERS} --scheme ring --transport multicast");
    let master = bench.start_master(folder, &format!("{job} {groups} --mtu {mtu} --loss {loss}"))?;
    let mut nodes = vec![bench.start(&bench.near, "sender", &corpus)?, master];
    for number in 0..REAL_WORKERS {
        let flags = format!("--name w{number} --dir {}/w{number}", folder.display());
        nodes.push(bench.start(&bench.far, "worker", &flags)?);
    }
    Ok(nodes)
}

fn time_epochs(bench: &Bench, nulls: &NullWorkers, auditor: &Auditor, nodes: &mut [Node]) -> Result<Timing> {
    // The first epoch is plain, and in the second the sender's memory is new.
    (0..2).try_for_each(|_| nulls.await_release(nodes))?;
    auditor.expect_announced_blocks(true);
    let (start, bytes_before, cpu_before) = (Instant::now(), host::link_bytes()?, nodes[0].cpu_s()?);
    let loop_cpu_before = nodes[0].loop_cpu_s()?;
    let still = time_standstills(|| {
        while start.elapsed() < bench.duration {
            nulls.await_release(nodes)?;
        }
        Ok(())
    })?;
    auditor.expect_announced_blocks(false);
    let (seconds, link_bytes) = (start.elapsed().as_secs_f64(), (host::link_bytes()? - bytes_before) as f64);
    let (sender_cpu_s, loop_cpu_s) =
        (nodes[0].cpu_s()? - cpu_before, nodes[0].loop_cpu_s()? - loop_cpu_before);
    let (still_share, repair_share) = (still.as_secs_f64() / seconds, repair_share(bench)?);
    Ok(Timing { seconds, link_bytes, sender_cpu_s, loop_cpu_s, still_share, repair_share })
}

/// For how long the link stood still during `work`.
fn time_standstills(work: impl FnOnce() -> Result<()>) -> Result<Duration> {
    let is_over = AtomicBool::new(false);
    let watch = || {
        let (mut still, mut before) = (Duration::ZERO, (Instant::now(), host::link_bytes()?));
        while !is_over.load(Ordering::Relaxed) {
            thread::sleep(WATCH_LINK_EVERY);
            let now = (Instant::now(), host::link_bytes()?);
            if now.1 - before.1 < STILL_BELOW_BYTES {
                still += now.0 - before.0;
            }
            before = now;
        }
        Ok(still)
    };
    thread::scope(|scope| {
        let (watcher, outcome) = (scope.spawn(watch), work());
        is_over.store(true, Ordering::Relaxed);
        outcome.and(watcher.join().expect("the watcher does not panic"))
    })
}

fn repair_share(bench: &Bench) -> Result<f64> {
    let status = bench.status()?;
    let timed = status.epochs.iter().skip(2);
    let repair: u64 = timed.clone().map(|it| it.repair_bytes + it.fetch_bytes).sum();
    Ok(repair as f64 / timed.map(|it| it.link_bytes).sum::<u64>().max(1) as f64)
}

/// The request of a null worker that loses each frame by this chance. It takes the first answer for enough.
fn lose_frames(sender: Incarnation, block: &Announcement, loss: f64, seed: u64) -> Option<RepairRequest> {
    let mut random = blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof();
    // The runs between losses are geometric.
    let mut run = || {
        let mut bits = [0; 4];
        random.fill(&mut bits);
        ((f64::from(u32::from_le_bytes(bits)) + 1.0) / 2f64.powi(32)).log(1.0 - loss) as u16
    };
    let (originals, first) = (block.sharding()?.originals, run());
    let lost = std::iter::successors(Some(first), |last| last.checked_add(1)?.checked_add(run()));
    let missing = Vec::from_iter(lost.take_while(|&shard| shard < originals));
    let block = BlockId { sender, number: block.number };
    (!missing.is_empty()).then_some(RepairRequest { block, missing, parity_from: 0 })
}
