//! How long the nodes of the web-scale job plan: 2 billion samples of 40 KB, 1,000 workers and 8,000 readers.

use std::time::Instant;

use reshuffle_plan::{
    JobSpec, Leg, Membership, Needs, Route, SEGMENTS, SchemeKind, SendingOrder, SizeProfile, StorageMap,
    Stream, layout,
};

const WORKERS: u32 = 1000;

fn timed<T>(what: &str, work: impl FnOnce() -> T) -> T {
    let (began, outcome) = (Instant::now(), work());
    println!("{what}: {:.2} s", began.elapsed().as_secs_f64());
    outcome
}

fn main() {
    let sizes = SizeProfile::of_rising(2_000_000_000, |_| 40_000);
    let spec = JobSpec::of_sizes(SchemeKind::Grid, 2.0, sizes).with_readers(8 * WORKERS);
    let members = Membership::numbered(WORKERS as usize).expect("so many can be members");
    let mut layout = timed("a new layout", || layout(&spec, &members));
    let route = |stream, epoch| Route { stream, epoch, leg: Leg::default() };

    timed("a slice", || layout.slice(100, 0));
    timed("a newcomer's step", || layout.share(route(Stream::Step, 100), 0, &[]));
    let mut share = timed("a worker's fill", || layout.share(route(Stream::Fill, 100), 0, &[]));
    for epoch in 101..104 {
        let held = Vec::from_iter(share.holdings.iter().map(|holding| holding.record));
        share = timed("a worker's step", || layout.share(route(Stream::Step, epoch), 0, &held));
    }

    let mut map = StorageMap::new(WORKERS, spec.sizes.clone());
    (0..WORKERS).for_each(|worker| map.set(worker, Needs::NO_EXCEPTIONS));
    for (stream, order) in [
        (Stream::Step, SendingOrder::Any),
        (Stream::Fill, SendingOrder::Any),
        (Stream::Fill, SendingOrder::Reading(0)),
    ] {
        timed(&format!("1/{SEGMENTS} of a sender's {stream:?}, order {order:?}"), || {
            layout.broadcasts(&map, route(stream, 100), order, 7, &mut |_| {})
        });
    }
}
