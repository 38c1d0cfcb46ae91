//! What an epoch costs on a real disk, with one thread for each worker that shares it.
//!
//!     cargo run --release -p reshuffle-store --example throughput -- WORKERS SLICE_SAMPLES SAMPLE_BYTES SYNCS
//!
//! Each worker holds three slices, and replaces the oldest in random order, syncing SYNCS times an epoch.
//! The folders are made under $TMPDIR and deleted afterwards.

use std::{path::Path, sync::Barrier, thread, time::Instant};

use reshuffle_plan::JobId;
use reshuffle_store::{FolderDisk, Label, Store};
use xxhash_rust::xxh3::xxh3_64;

const EPOCHS: u32 = 6;

#[derive(Clone, Copy)]
struct Load {
    slice_samples: u32,
    sample_bytes: u32,
    syncs: u32,
}

fn main() {
    let numbers: Vec<u32> = std::env::args().skip(1).map_while(|arg| arg.parse().ok()).collect();
    let [workers, slice_samples, sample_bytes, syncs] = numbers[..] else {
        eprintln!("give four numbers: WORKERS SLICE_SAMPLES SAMPLE_BYTES SYNCS");
        std::process::exit(2);
    };
    let load = Load { slice_samples, sample_bytes, syncs };
    let (root, barrier) = (tempfile::tempdir().unwrap(), &Barrier::new(workers as usize));
    thread::scope(|scope| {
        for worker in 0..workers {
            let dir = root.path().join(worker.to_string());
            scope.spawn(move || run(&dir, load, barrier, worker == 0));
        }
    });
}

fn run(dir: &Path, load: Load, barrier: &Barrier, reports: bool) {
    let open = || Store::open(Box::new(FolderDisk::open(dir).unwrap()), JobId([0; 16]), "w0", 1).unwrap();
    let mut store = open();
    let bytes = vec![1; load.sample_bytes as usize];
    let mut label = Label::of(0, [b'k'; 40], &bytes);
    for epoch in 0..EPOCHS {
        let first = epoch * load.slice_samples;
        let mut leaving: Vec<_> = store.samples().map(|(sample, _)| sample).collect();
        leaving.retain(|sample| sample + 2 * load.slice_samples < first);
        leaving.sort_by_key(|sample| xxh3_64(&sample.to_le_bytes()));
        barrier.wait();
        let (start, mut last_sync_s) = (Instant::now(), 0.0);
        for done in 1..=load.slice_samples {
            leaving.pop().inspect(|&sample| store.remove(sample));
            label.sample = first + done - 1;
            store.put(&label, &bytes).unwrap();
            if done % load.slice_samples.div_ceil(load.syncs) == 0 || done == load.slice_samples {
                let sync_start = Instant::now();
                store.sync().unwrap();
                last_sync_s = sync_start.elapsed().as_secs_f64();
            }
        }
        barrier.wait();
        if reports {
            println!("epoch {epoch}: {:.3} s, last sync {last_sync_s:.3} s", start.elapsed().as_secs_f64());
        }
    }
    if reports {
        drop(store);
        let start = Instant::now();
        let mut store = open();
        println!("open: {} samples in {:.3} s", store.recovery().kept, start.elapsed().as_secs_f64());
        let (samples, start) = (Vec::from_iter(store.samples()), Instant::now());
        samples.iter().for_each(|&(sample, _)| drop(store.locate(sample).unwrap()));
        println!("locate them all: {:.3} s", start.elapsed().as_secs_f64());
    }
}
