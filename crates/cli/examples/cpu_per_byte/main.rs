//! CPU per byte of each role, against bare loops that do only the unavoidable, timed in the same run.
//!
//! ```text
//! cargo build --release --bins --examples
//! target/release/examples/cpu_per_byte [FLAGS FOR reshuffle bench, such as --credentials DIR]
//! ```
//!
//! The corpus and the stores are in /dev/shm, and take 8 GB. The bare loops never use TLS. With credentials
//! they are timed a second time with its cipher added, and nothing else of it.

mod sealed;

use std::{
    fs::{self, File},
    io::{Read, Write},
    net::{TcpListener, TcpStream},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    process::{Command, Stdio},
    thread,
};

use anyhow::{Context, Result, ensure};
use reshuffle_corpus::Synthetic;
use rustix::time::{ClockId, clock_gettime};
use serde_json::Value;

use self::sealed::Sealed;

const SAMPLE_BYTES: usize = 1_000_000;
const CORPUS: Synthetic = Synthetic::new(1920, SAMPLE_BYTES as u64, 0.0, 0);
const WORKERS: &str = "12";
const EPOCHS: u32 = 24;
/// The bare pipeline has the shape of rings of three: three samples, two packets, six receivers.
const RECEIVERS: usize = 6;
const BARE_RINGS: usize = 2500;
const BARE_STORE_SAMPLES: usize = 480;

fn main() -> Result<()> {
    let memory = tempfile::tempdir_in("/dev/shm")?;
    let corpus = memory.path().join("corpus");
    CORPUS.write_folder(&corpus)?;
    // A fresh virtual machine pays dearly for each page's first use, which would flatter the difference.
    bench(memory.path(), &corpus, 2)?;
    // The difference of two runs leaves out start-up and the first epoch.
    let (short, long) = (bench(memory.path(), &corpus, 2)?, bench(memory.path(), &corpus, 2 + EPOCHS)?);
    let bare = bare_pipeline(memory.path(), &corpus, |socket| socket)?;
    // TLS is off, since it needs credentials, and gains no speed: it about doubles a relay's CPU
    // for a GB (docs/benchmarks.md). Turn it on to measure what TLS costs. See
    // journal/a-cheap-data-path.md.
    let uses_tls = std::env::args().any(|flag| flag.starts_with("--credentials"));
    let sealed = uses_tls.then(|| bare_pipeline(memory.path(), &corpus, Sealed::new)).transpose()?;

    let extra = |figure: &dyn Fn(&Value) -> Option<f64>| Some(figure(&long)? - figure(&short)?);
    let total =
        |field| extra(&|run| run["epochs"].as_array()?.iter().map(|epoch| epoch[field].as_f64()).sum());
    let with_cipher = if uses_tls { "   with cipher   ratio" } else { "" };
    println!("role     per byte      ours s/GB   bare s/GB   ratio{with_cipher}");
    let roles = [
        ("sender", "sent", "payload_bytes"),
        ("relay", "delivered", "uncoded_bytes"),
        ("worker", "stored", "uncoded_bytes"),
    ];
    for (row, (role, per, bytes)) in roles.into_iter().enumerate() {
        let ours = extra(&|run| run["usage"][role]["cpu_s"].as_f64()).zip(total(bytes));
        let ours = ours.map(|(cpu_s, bytes)| cpu_s / bytes * 1e9).context("bench printed something else")?;
        let with_cipher = sealed.map(|sealed| format!(" {:>13.3} {:>7.2}", sealed[row], ours / sealed[row]));
        let (bare, with_cipher) = (bare[row], with_cipher.unwrap_or_default());
        println!("{role:<8} {per:<12} {ours:>10.3} {bare:>11.3} {:>7.2}{with_cipher}", ours / bare);
    }
    Ok(())
}

fn bench(memory: &Path, corpus: &Path, epochs: u32) -> Result<Value> {
    let program = std::env::current_exe()?.with_file_name("..").join("reshuffle");
    let mut command = Command::new(program);
    command
        .args(["bench", "--json", "--workers", WORKERS, "--epochs", &epochs.to_string(), "--corpus"])
        .arg(corpus);
    let output =
        command.args(std::env::args().skip(1)).env("TMPDIR", memory).stdin(Stdio::null()).output()?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    Ok(serde_json::from_slice(&output.stdout)?)
}

/// Seconds of CPU a gigabyte: of sender, relay and worker.
fn bare_pipeline<S: Read + Write + Send>(
    memory: &Path,
    corpus: &Path,
    wrap: fn(TcpStream) -> S,
) -> Result<[f64; 3]> {
    let files = files_under(corpus)?;
    let socket_pair = || socket_pair().map(|(near, far)| (wrap(near), wrap(far)));
    let (to_relay, from_sender) = socket_pair()?;
    let (to_workers, from_relay): (Vec<_>, Vec<_>) =
        (0..RECEIVERS).map(|_| socket_pair()).collect::<Result<_>>()?;
    let sent_gb = (BARE_RINGS * 2 * SAMPLE_BYTES) as f64 / 1e9;
    thread::scope(|scope| {
        let sender = scope.spawn(|| cpu_s(|| bare_sender(&files, to_relay)));
        let relay = scope.spawn(|| cpu_s(|| bare_relay(from_sender, to_workers)));
        let start_worker =
            |socket| scope.spawn(move || cpu_s(|| bare_worker(socket, tempfile::tempfile_in(memory)?)));
        let workers: Vec<_> = from_relay.into_iter().map(start_worker).collect();
        let join = |thread: thread::ScopedJoinHandle<Result<f64>>| thread.join().expect("no loop panics");
        let delivered_gb = sent_gb * RECEIVERS as f64;
        let workers = workers.into_iter().map(join).sum::<Result<f64>>()?;
        Ok([join(sender)? / sent_gb, join(relay)? / delivered_gb, workers / delivered_gb])
    })
}

fn bare_sender(files: &[PathBuf], mut socket: impl Write) -> Result<()> {
    let (mut files, mut samples) = (files.iter().cycle(), vec![vec![0; SAMPLE_BYTES]; 3]);
    for _ in 0..BARE_RINGS {
        for (sample, path) in samples.iter_mut().zip(&mut files) {
            File::open(path)?.read_exact(sample)?;
            std::hint::black_box(blake3::hash(sample));
        }
        let (middle, ends) = samples.split_first_mut().expect("there are three");
        for packet in ends {
            packet.iter_mut().zip(middle.iter()).for_each(|(byte, other)| *byte ^= other);
            socket.write_all(packet)?;
        }
    }
    Ok(())
}

fn bare_relay(mut from: impl Read, mut to: Vec<impl Write>) -> Result<()> {
    let mut packet = vec![0; SAMPLE_BYTES];
    for _ in 0..BARE_RINGS * 2 {
        from.read_exact(&mut packet)?;
        to.iter_mut().try_for_each(|socket| socket.write_all(&packet))?;
    }
    Ok(())
}

fn bare_worker(mut socket: impl Read, store: File) -> Result<()> {
    let mut sample = vec![0; SAMPLE_BYTES];
    for slot in (0..BARE_STORE_SAMPLES).cycle().take(BARE_RINGS * 2) {
        socket.read_exact(&mut sample)?;
        std::hint::black_box(blake3::hash(&sample));
        store.write_all_at(&sample, (slot * SAMPLE_BYTES) as u64)?;
    }
    Ok(())
}

fn cpu_s(work: impl FnOnce() -> Result<()>) -> Result<f64> {
    work()?;
    let spent = clock_gettime(ClockId::ThreadCPUTime);
    Ok(spent.tv_sec as f64 + spent.tv_nsec as f64 / 1e9)
}

fn socket_pair() -> Result<(TcpStream, TcpStream)> {
    let listener = TcpListener::bind("127.0.0.1:0")?;
    Ok((TcpStream::connect(listener.local_addr()?)?, listener.accept()?.0))
}

fn files_under(path: &Path) -> Result<Vec<PathBuf>> {
    if path.is_file() {
        return Ok(vec![path.into()]);
    }
    let nested: Result<Vec<_>> = fs::read_dir(path)?.map(|entry| files_under(&entry?.path())).collect();
    Ok(nested?.concat())
}
