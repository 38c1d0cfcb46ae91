//! What one short epoch of a mix costs a worker, a sender and the master to plan, early and late in a pass.
//!
//!     cargo run --release -p reshuffle-plan --example mix_cost -- [SAMPLES] [READERS] [SOURCES]

use std::time::Instant;

use reshuffle_plan::{
    Itinerary, JobSpec, Leg, Membership, Needs, Route, SEGMENTS, SchemeKind, SendingOrder, SizeProfile,
    StorageMap, Stream,
    grid::{GridSpec, Schedule, Source, Weight},
    layout,
};

const EPOCH_SAMPLES: u64 = 1_024_000;
const WORKERS: usize = 8;

fn milliseconds<T>(work: impl FnOnce() -> T) -> (T, u128) {
    let began = Instant::now();
    (work(), began.elapsed().as_millis())
}

fn main() {
    let argument = |at, default| std::env::args().nth(at).map_or(default, |it| it.parse().expect("a number"));
    let (readers, count) = (argument(2, 256), argument(3, 64));
    let samples = argument(1, 2_000_000_000) / count;
    let source = |it| Source { name: format!("s{it}"), samples, weight: Weight::ONE, added_at: None };
    let mix = Vec::from_iter((0..count).map(|it| format!("s{it}=1"))).join(",").parse().expect("a mix");
    let grid = GridSpec {
        sources: (0..count).map(source).collect(),
        schedule: Some(Schedule::new(EPOCH_SAMPLES / readers, vec![mix]).expect("a schedule")),
        ..GridSpec::new(readers as u32, 0)
    };
    let sizes = SizeProfile::of_rising(samples * count, |_| 8192);
    let spec = JobSpec { grid: Some(grid), ..JobSpec::of_sizes(SchemeKind::Uncoded, 2.0, sizes) };
    let members = Membership::numbered(WORKERS).expect("members");
    let mut map = StorageMap::new(members.count(), spec.sizes.clone());
    (0..members.count()).for_each(|worker| map.set(worker, Needs::NO_EXCEPTIONS));
    let memory = spec.worker_memory_bytes(members.count(), Stream::Exchange);
    println!("a worker is expected to need {} MB; times are in ms", memory >> 20);
    for epoch in [1, spec.epochs_a_pass() * 9 / 10, 1 << 40] {
        let (slice, slice_ms) = milliseconds(|| layout(&spec, &members).slice(epoch, 0));
        let (_, keepers_ms) = milliseconds(|| layout(&spec, &members).keepers(epoch - 1, Leg::END, &slice));
        let (_, legs_ms) = milliseconds(|| Itinerary::new(&spec, epoch));
        println!("epoch {epoch}: slice of {} {slice_ms}, keepers {keepers_ms}, legs {legs_ms}", slice.len());
        for stream in [Stream::Exchange, Stream::Step, Stream::Fill, Stream::Owners] {
            let (route, mut sent) = (Route { stream, epoch, leg: Leg::default() }, 0);
            let (share, share_ms) = milliseconds(|| layout(&spec, &members).share(route, 0, &[]));
            let ((), send_ms) = milliseconds(|| {
                let mut layout = layout(&spec, &members);
                for segment in 0..SEGMENTS {
                    layout.broadcasts(&map, route, SendingOrder::Any, segment, &mut |it| {
                        sent += it.samples.len()
                    });
                }
            });
            println!(
                "  {stream:?}: share of {} {share_ms}, stream of {sent} {send_ms}",
                share.holdings.len()
            );
        }
    }
}
