//! Times indexing, checking, and a sender's reads in random order.
//!
//!     cargo run --release -p reshuffle-corpus --example measure_corpus -- CORPUS

use std::{error::Error, thread, time::Instant};

use reshuffle_corpus::{IndexOptions, Location, index, open};
use reshuffle_samples::{Corpus, ReadError};
use reshuffle_vetting::vetter;

const MOST_READS: u32 = 2_000_000;

fn main() -> Result<(), Box<dyn Error>> {
    let location: Location = std::env::args().nth(1).ok_or("name a corpus")?.parse()?;
    let scratch = tempfile::tempdir()?;
    let path = scratch.path().join("manifest");
    let timed_index = |what| {
        let started = Instant::now();
        let manifest = index(&location, &path, &IndexOptions::vetted_by(vetter), &|_| ());
        println!("{what}: {:.3} s", started.elapsed().as_secs_f64());
        manifest.map_err(|error| error.to_string())
    };
    timed_index("index")?;
    let manifest = timed_index("check")?;
    let (samples, bytes) = (manifest.sizes().samples(), manifest.sizes().bytes());
    println!("{samples} samples, {bytes} bytes, manifest of {} bytes", path.metadata()?.len());

    let corpus = open(&location, manifest, &path.with_extension("staged"))?;
    let reads = samples.min(MOST_READS.into());
    // A large prime stride visits the samples in no useful order, as a shuffle does.
    let order: Vec<u32> = (0..reads).map(|n| (n * 2_654_435_761 % samples) as u32).collect();
    for threads in [1, corpus.useful_concurrency()] {
        let started = Instant::now();
        let bytes: u64 = thread::scope(|scope| {
            let shares = order.chunks(order.len().div_ceil(threads));
            let readers: Vec<_> = shares.map(|share| scope.spawn(|| read(&*corpus, share))).collect();
            readers.into_iter().map(|reader| reader.join().unwrap()).sum::<Result<_, _>>()
        })?;
        let seconds = started.elapsed().as_secs_f64();
        let (per_second, megabytes) = (reads as f64 / seconds, bytes as f64 / seconds / 1e6);
        println!("label and read, {threads} threads: {per_second:.0} samples/s, {megabytes:.0} MB/s");
    }
    Ok(())
}

fn read(corpus: &dyn Corpus, samples: &[u32]) -> Result<u64, ReadError> {
    let mut buffer = Vec::new();
    let mut read_one = |sample| {
        let label = corpus.label(sample)?;
        buffer.resize(label.size as usize, 0);
        corpus.read_at(&label, 0, &mut buffer).map(|()| label.size)
    };
    samples.iter().map(|&sample| read_one(sample.into())).sum()
}
