//! What an epoch costs on a real disk, with one thread for each worker that shares it.
//!
//!     cargo run --release -p reshuffle-store --example throughput -- WORKERS SLICE_SAMPLES SAMPLE_BYTES SYNCS COHORTS
//!
//! Each worker holds three slices and replaces the oldest, syncing SYNCS times an epoch. A slice comes as
//! COHORTS mixed cohorts, which leave one after another. With 0, each sample is on its own, as a repair is.
//! The folders are made under $TMPDIR and deleted afterwards.

use std::{path::Path, sync::Barrier, thread, time::Instant};

use reshuffle_plan::{Cohort, Departure, JobId};
use reshuffle_store::{FolderDisk, Label, Store};
use twox_hash::XxHash3_64;

const EPOCHS: u32 = 6;

#[derive(Clone, Copy)]
struct Load {
    slice_samples: u32,
    sample_bytes: u32,
    syncs: u32,
    cohorts: u32,
}

impl Load {
    fn cohort_of(self, sample: u32) -> Cohort {
        let (epoch, position) = (sample / self.slice_samples, sample % self.slice_samples);
        let Some(part) = position.checked_rem(self.cohorts) else { return Cohort::OF_ONE };
        let to_come = (self.slice_samples - 1 - position) / self.cohorts;
        Cohort {
            departure: Departure { epochs: epoch as u16 + 3, part: part as u8 },
            bytes_to_come: u64::from(to_come) * u64::from(self.sample_bytes),
        }
    }
}

fn main() {
    let numbers: Vec<u32> = std::env::args().skip(1).map_while(|arg| arg.parse().ok()).collect();
    let [workers, slice_samples, sample_bytes, syncs, cohorts] = numbers[..] else {
        eprintln!("give five numbers: WORKERS SLICE_SAMPLES SAMPLE_BYTES SYNCS COHORTS");
        std::process::exit(2);
    };
    let load = Load { slice_samples, sample_bytes, syncs, cohorts };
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
    // Three slices and a cohort, whose room is whole only once all of it has left.
    let slice_bytes = u64::from(load.slice_samples) * u64::from(load.sample_bytes);
    store.allow_growth_to(3 * slice_bytes + slice_bytes.checked_div(load.cohorts.into()).unwrap_or(0));
    let bytes = vec![1; load.sample_bytes as usize];
    let mut label = Label::of(0, [b'k'; 40], &bytes);
    for epoch in 0..EPOCHS {
        let first = epoch * load.slice_samples;
        let mut leaving: Vec<_> = store.samples().map(|(sample, _)| sample).collect();
        leaving.retain(|sample| sample + 2 * load.slice_samples < first);
        leaving.sort_by_key(|&sample| {
            (load.cohort_of(sample).departure, XxHash3_64::oneshot(&sample.to_le_bytes()))
        });
        barrier.wait();
        let (start, mut last_sync_s) = (Instant::now(), 0.0);
        for done in 1..=load.slice_samples {
            leaving.pop().inspect(|&sample| store.remove(sample));
            label.sample = first + done - 1;
            store.put_among(load.cohort_of(label.sample), &label, &bytes).unwrap();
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
        let (samples, start) = (Vec::from_iter(store.samples().map(|(sample, _)| sample)), Instant::now());
        assert!(store.locate_all(&samples).iter().all(Option::is_some));
        println!("locate them all: {:.3} s", start.elapsed().as_secs_f64());
    }
}
