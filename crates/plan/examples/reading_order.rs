//! How long a sender plans before the first byte of an early start, against a normal stream's planning in all.
//!
//!     cargo run --release -p reshuffle-plan --example reading_order -- [WORKERS] [SAMPLES] [SIGMA] [EPOCH]

mod common;

use std::time::Instant;

use common::argument;
use reshuffle_plan::{Membership, ReadingOrder, SEGMENTS, SchemeKind, scheme};

fn main() {
    let members = Membership::numbered(argument(1, 240)).expect("a sensible number of workers");
    let (samples, sigma, epoch) = (argument(2, 18_000_000), argument(3, 0.0), argument(4, 0));
    for kind in SchemeKind::ALL {
        let (spec, mut copies) = (common::spec(kind, samples, sigma), 0);

        let began = Instant::now();
        let mut planner = scheme(&spec, &members);
        for segment in 0..SEGMENTS {
            planner.holders(epoch, segment, &mut |_, holders| copies += holders.len());
        }
        let normal = began.elapsed();
        drop(planner);

        let began = Instant::now();
        let order = ReadingOrder::new(&spec, &members, epoch);
        let first = began.elapsed();
        for segment in 0..SEGMENTS {
            order.holders(segment, &mut |_, holders| copies -= holders.len());
        }
        assert_eq!(copies, 0, "both orders lay the same layout");
        println!(
            "{kind}: {first:.1?} to the first segment, {:.1?} in all; normally {normal:.1?}",
            began.elapsed()
        );
    }
}
