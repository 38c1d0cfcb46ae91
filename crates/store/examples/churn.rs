//! How split do samples get, and how big does the index grow, after many epochs on a full disk?
//!
//!     cargo run --release -p reshuffle-store --example churn
//!
//! The budget is three slices, of which the worker leaves some headroom unused. Each epoch a share of the
//! outgoing slice is freed at once, and the rest in batches as room runs out. Keys are 40 bytes.

use std::{collections::VecDeque, f64::consts::TAU, thread};

use reshuffle_plan::JobId;
use reshuffle_store::{File, Label, MemoryDisk, Store};
use xxhash_rust::xxh3::xxh3_64;

const MEAN_BYTES: f64 = 4000.0;
const BATCHES_PER_EPOCH: f64 = 30.0;

fn main() {
    println!(
        "  slice  epochs  sigma  freed at once  headroom  extents: mean    max  index B/sample  of allowance"
    );
    for (slice_samples, epochs) in [(240, 2000), (10_000, 100)] {
        for sigma in [0.0, 1.0, 2.0] {
            let cases = [(1.0, 0.0), (0.5, 0.0), (0.0, 0.0), (0.5, 0.01), (0.0, 0.01), (0.0, 0.02)];
            let start =
                |(freed, headroom)| thread::spawn(move || run(slice_samples, epochs, sigma, freed, headroom));
            cases.map(start).into_iter().for_each(|case| println!("{}", case.join().unwrap()));
        }
    }
}

fn run(slice_samples: usize, epochs: usize, sigma: f64, freed_at_once: f64, headroom: f64) -> String {
    let disk = MemoryDisk::new();
    let mut store = Store::open(Box::new(disk.clone()), JobId([0; 16]), "w0", 1).unwrap();
    let slices = |count: f64| (count * slice_samples as f64 * MEAN_BYTES) as u64;
    let (budget, most_used) = (slices(3.0), slices(3.0 * (1.0 - headroom)));
    store.allow_growth_to(budget);
    let (mut leaving_order, mut next_sample) = (VecDeque::new(), 0);
    let (mut most_held, mut worst_share) = (0, 0f64);
    for _ in 0..epochs {
        let mut arrived = Vec::new();
        let mut room_wanted = slices(freed_at_once);
        for _ in 0..slice_samples {
            next_sample += 1;
            let bytes = vec![0; log_normal(next_sample, sigma).min(slices(0.25)) as usize];
            if store.used_bytes() + bytes.len() as u64 > most_used {
                room_wanted = room_wanted.max(slices(1.0 / BATCHES_PER_EPOCH)).max(bytes.len() as u64);
            }
            while store.used_bytes() + room_wanted > most_used {
                store.remove(leaving_order.pop_front().expect("a slice is smaller than the disk"));
            }
            room_wanted = 0;
            store.put(&Label::of(next_sample, [b'k'; 40], &bytes), &bytes).unwrap();
            arrived.push(next_sample);
            most_held = most_held.max(leaving_order.len() + arrived.len());
        }
        arrived.sort_by_key(|sample| xxh3_64(&sample.to_be_bytes()));
        leaving_order.extend(arrived);
        store.sync().unwrap();
        assert!(disk.take_peak_len(File::Data) <= budget);
        worst_share =
            worst_share.max(disk.bookkeeping_bytes() as f64 / (128 * most_held + (256 << 10)) as f64);
    }
    let extents: Vec<_> =
        leaving_order.iter().map(|&id| store.locate(id).unwrap().unwrap().extents.len()).collect();
    format!(
        "{slice_samples:7}  {epochs:6}  {sigma:5}  {freed_at_once:13}  {headroom:8}  {:13.2}  {:5}  {:14.0}  {:11.0}%",
        extents.iter().sum::<usize>() as f64 / extents.len() as f64,
        extents.iter().max().unwrap(),
        disk.bookkeeping_bytes() as f64 / most_held as f64,
        100.0 * worst_share,
    )
}

fn log_normal(sample: u32, sigma: f64) -> u64 {
    let uniform =
        |stream: u8| (xxh3_64(&[&sample.to_le_bytes()[..], &[stream]].concat()) as f64 + 1.0) / 2f64.powi(64);
    let normal = (-2.0 * uniform(0).ln()).sqrt() * (TAU * uniform(1)).cos();
    (MEAN_BYTES * (sigma * normal - sigma * sigma / 2.0).exp()) as u64
}
