//! Prints a job's slices in training order, as sample ids: one line for each epoch and worker in turn.
//!
//!     cargo run --release -p reshuffle-plan --example slices -- [SCHEME] [WORKERS] [SAMPLES] [EPOCHS] [SEED]
//!         [READERS] [ROUNDS]

mod common;

use common::argument;
use reshuffle_plan::{JobSpec, Membership, SchemeKind, layout};

fn main() {
    let members = Membership::numbered(argument(2, 4)).expect("a sensible number of workers");
    let spec =
        JobSpec { seed: argument(5, 0), ..common::spec(argument(1, SchemeKind::Ring), argument(3, 40), 0.0) };
    let mut layout = layout(&common::with_readers(spec, argument(6, 0), argument(7, 1)), &members);
    for epoch in 0..argument(4, 3) {
        for worker in 0..members.count() {
            println!("{:?}", layout.slice(epoch, worker));
        }
    }
}
