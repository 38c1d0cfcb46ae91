//! What the ring planner alone costs on a huge job. Linux only, for the figure of memory.
//!
//!     cargo run --release -p reshuffle-plan --example scale -- [WORKERS] [SAMPLES] [SIGMA] [EPOCH] [SENDERS]

mod common;

use std::time::Instant;

use common::argument;
use reshuffle_plan::{Checkpoint, Membership, Rest, SEGMENTS, SchemeKind, scheme, slice};

fn timed(work: impl FnOnce() -> String) {
    let start = Instant::now();
    let what = work();
    let seconds = start.elapsed().as_secs_f64();
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap_or("unknown").trim();
    println!("{seconds:8.2} s  peak {peak:>10}  {what}");
}

fn main() {
    let members = Membership::numbered(argument(1, 10_000)).expect("a sensible number of workers");
    let spec = common::spec(SchemeKind::Ring, argument(2, 1_000_000_000), argument(3, 0.0));
    let (first, senders): (u64, u32) = (argument(4, 100), argument(5, 32));

    let mut planner = None;
    for epoch in first..first + 2 {
        timed(|| {
            let planner = planner.get_or_insert_with(|| scheme(&spec, &members));
            let samples = slice(&mut **planner, &spec, &members, epoch, 0).len();
            format!("a worker's slice of epoch {epoch}: {samples} samples")
        });
    }
    timed(|| {
        let held = planner.as_mut().map_or(0, |planner| planner.holdings(first + 1, 0).len());
        format!("all that it holds then: {held} samples")
    });
    timed(|| {
        let planner = planner.as_mut().expect("it has planned");
        let coming = planner.slice(first + 1, 0);
        format!("the last owners of its slice, for peers: {} samples", planner.owners(first, &coming).len())
    });

    let (count, half) = (members.count() as usize, spec.sizes.samples() as u32 / members.count() / 2);
    let checkpoint = Checkpoint::new(None, &members, &[half], false).expect("one count serves for all");
    for (what, count) in [("a survivor's, with one worker fewer", count - 1), ("a newcomer's", count + 1)] {
        let then = Membership::numbered(count).expect("a sensible number of workers");
        let last = then.index_of(&format!("w{}", count - 1)).expect("it is a member");
        timed(|| {
            let samples = Rest::new(&spec, first, &checkpoint, &then).slice(last).len();
            format!("the rest of epoch {first}, {what}: {samples} samples")
        });
    }

    // Long enough for every lane to start a rotation, and then to go on from there.
    let mut planner = scheme(&spec, &members);
    for epoch in first..first + 8 {
        timed(|| {
            let (mut groups, mut longest_s) = (0, 0.0);
            for segment in 0..SEGMENTS / senders {
                let start = Instant::now();
                planner.groups(epoch, segment, &mut |_| groups += 1);
                longest_s = start.elapsed().as_secs_f64().max(longest_s);
            }
            format!(
                "1/{senders} of the step to epoch {epoch}: {groups} groups, {longest_s:.2} s the slowest segment"
            )
        });
    }
}
