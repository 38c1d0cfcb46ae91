//! How long are the runs in which a worker writes its disk, with and without cohorts?
//!
//!     cargo run --release -p reshuffle-store --example placement
//!
//! One of 240 workers follows the real planner and disk policy at a spare of 2.
//! A run ends wherever a write does not begin at the end of an earlier one of the same epoch.

use std::{collections::BTreeSet, f64::consts::TAU, thread};

use reshuffle_plan::{
    Budget, Cohort, DiskPlan, JobSpec, Membership, SEGMENTS, SchemeKind, Share, SizeProfile, Stream,
};
use reshuffle_store::{BlockingStore, File, Label, MemoryDisk};
use twox_hash::XxHash3_64;

const WORKERS: u32 = 240;
const EPOCHS: u64 = 200;
const MEAN_BYTES: f64 = 1000.0;

fn main() {
    println!("scheme      slice  sigma  cohorts  samples a run  extents a sample  bookkeeping of allowance");
    for scheme in [SchemeKind::Ring, SchemeKind::Lookahead] {
        let jobs = [(240, 0.0), (240, 1.0), (1000, 0.0), (1000, 1.0), (1000, 2.0), (10_000, 1.0)];
        let cases = jobs.into_iter().flat_map(|job| [(job, false), (job, true)]);
        let start = |((slice, sigma), cohorts)| thread::spawn(move || run(scheme, slice, sigma, cohorts));
        cases.map(start).collect::<Vec<_>>().into_iter().for_each(|it| println!("{}", it.join().unwrap()));
    }
}

fn run(kind: SchemeKind, slice_samples: u32, sigma: f64, with_cohorts: bool) -> String {
    let samples = WORKERS * slice_samples;
    let mut sizes: Vec<_> = (0..samples).map(|sample| log_normal(sample, sigma)).collect();
    sizes.sort_unstable();
    let profile = SizeProfile::of(samples.into(), |sample| sizes[sample as usize]);
    let spec = JobSpec {
        seed: 0,
        scheme: kind,
        spare: 2.0,
        corpus: [0; 32],
        sizes: profile,
        classes: Default::default(),
        grid: None,
    };
    let members = Membership::numbered(WORKERS as usize).unwrap();
    let (mut scheme, disk) = (reshuffle_plan::scheme(&spec, &members), MemoryDisk::new());
    let mut store = BlockingStore::open(Box::new(disk.clone()), spec.id(), "w0", 1).unwrap();
    let (mut written, mut extents, mut runs, mut outgoing_bytes) = (0, 0, 0, 0);
    for epoch in 0..EPOCHS {
        let stream = if epoch == 0 { Stream::Fill } else { Stream::Step };
        let share = Share::new(&mut *scheme, stream, epoch, 0, samples.into());
        let missing = share.holdings.iter().copied().filter(|it| store.size_of(it.record).is_none());
        let arriving = share.arrivals.iter().flat_map(|it| it.wants.iter().map(|&want| (it.segment, want)));
        let mut coming: Vec<_> = arriving.collect();
        coming.sort_by_key(|&(segment, _)| segment);
        coming.extend(missing.map(|holding| (SEGMENTS, holding.record)));
        let slice_bytes = share.slice().map(|sample| sizes[sample.0 as usize]).sum();

        let budget = Budget::new(None, &spec, WORKERS);
        let mut plan = DiskPlan::new(share, &spec.sizes, budget, store.samples(), [], outgoing_bytes);
        [plan.take_spent(), plan.shed_excess()].concat().into_iter().for_each(|it| store.remove(it));
        let length = plan.limit().max(store.used_bytes());
        store.shrink_to(length).unwrap();
        store.grow_to(plan.limit()).unwrap();
        let mut ends = BTreeSet::new();
        for (segment, record) in coming {
            let sample = record.greatest_sample();
            let bytes = vec![0; sizes[sample.0 as usize] as usize];
            let is_wanted = plan.wants(sample);
            if plan.cohort_has_left_by(segment) || !plan.has_room(bytes.len() as u64) {
                store.sync().unwrap();
                plan.take_spent().into_iter().for_each(|spent| store.remove(spent));
            }
            plan.stop_awaiting(sample);
            let Some(victims) = is_wanted.then(|| plan.make_room(sample, bytes.len() as u64)).flatten()
            else {
                continue;
            };
            victims.into_iter().for_each(|victim| store.remove(victim));
            if store.capacity_bytes() < plan.limit() {
                store.grow_to(plan.limit()).unwrap();
            }
            let cohort = if with_cohorts { plan.join_cohort(sample) } else { Cohort::OF_ONE };
            store.put_among(cohort, &Label::of(sample, [b'k'; 40], &bytes), &bytes).unwrap();
            plan.stored(sample, bytes.len() as u64);
            if epoch >= EPOCHS / 2 {
                written += 1;
                for (offset, len) in store.locate(sample).unwrap().extents {
                    (extents, runs) = (extents + 1, runs + u32::from(!ends.contains(&offset)));
                    ends.insert(offset + len);
                }
            }
        }
        assert!(disk.file_len(File::Data) <= plan.limit());
        plan.take_spent().into_iter().for_each(|spent| store.remove(spent));
        outgoing_bytes = slice_bytes;
    }
    let allowance = 128 * store.samples().count() + (256 << 10);
    format!(
        "{:10} {slice_samples:6} {sigma:6} {with_cohorts:>8} {:14.1} {:17.2} {:24.0}%",
        kind.to_string(),
        f64::from(written) / f64::from(runs),
        f64::from(extents) / f64::from(written),
        100.0 * disk.bookkeeping_bytes() as f64 / allowance as f64,
    )
}

fn log_normal(sample: u32, sigma: f64) -> u64 {
    let uniform = |stream: u8| {
        (XxHash3_64::oneshot(&[&sample.to_le_bytes()[..], &[stream]].concat()) as f64 + 1.0) / 2f64.powi(64)
    };
    let normal = (-2.0 * uniform(0).ln()).sqrt() * (TAU * uniform(1)).cos();
    (MEAN_BYTES * (sigma * normal - sigma * sigma / 2.0).exp()) as u64
}
