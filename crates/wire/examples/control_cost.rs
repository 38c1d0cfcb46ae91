//! Prints the bytes and the CPU time of the commonest control messages of a job with 1,000 workers, beside
//! those of postcard, which cannot gain fields.
//!
//! ```sh
//! cargo run --release -p reshuffle-wire --example control_cost
//! ```

use std::{
    hint::black_box,
    sync::Arc,
    time::{Duration, Instant},
};

use reshuffle_plan::{JobSpec, Membership, Needs, SchemeKind, SizeProfile, Stream};
use reshuffle_wire::{
    ballot::ToHolder,
    control::{
        BallotNumber, Directive, FromMaster, Goal, GoalId, GoalProgress, Order, Release, RunId, Term,
        ToMaster, WorkerReport,
    },
    frame::Incarnation,
    message::{self, LENGTH_BYTES, Message},
    patch::Patch,
    record::{Decisions, JobRecord, seat_of},
};
use serde::{Serialize, de::DeserializeOwned};

const SAMPLES: u64 = 18_000_000;

fn main() {
    let order = |order| FromMaster { term: Term(3), order };
    let goal = Some(Goal {
        id: GoalId(400),
        epoch: 400,
        stream: Stream::Step,
        leg: Default::default(),
        pace: Default::default(),
        yields_room: false,
        first_step: None,
        by_files: None,
        early_start: None,
    });
    // Sizes from 10 kB to 10 MB.
    let sizes = SizeProfile::of(1000, |sample| (1e4 * 1000_f64.powf(sample as f64 / 1000.0)) as u64);
    let spec = JobSpec {
        seed: 0,
        scheme: SchemeKind::Ring,
        spare: 2.0,
        sizes,
        corpus: [200; 32],
        classes: Default::default(),
        grid: None,
    };
    let members = Membership::numbered(1000).unwrap();
    let voters = Arc::new(
        (0..).zip(members.names()).map(|(it, name)| (name.clone(), seat_of(it, Incarnation(0)))).collect(),
    );
    let number = BallotNumber { term: Term(3), count: 400, ..BallotNumber::default() };
    let base = JobRecord {
        number,
        voters,
        ..JobRecord::origin(RunId(1), Decisions::first(None, spec.clone(), members.clone()))
    };
    let mut released = base.clone();
    released.payload.release = Some(Release { serial: 400, epoch: 399, checkpoint: None, members });
    let patch = |base| Arc::new(Patch::between(base, &released));
    let directive = Directive { record: Some(patch(Some(&released))), goal, checkpoint: None };
    let progress =
        GoalProgress { goal: GoalId(400), segment_limit: 1024, slice_samples: 18_000, ..Default::default() };
    let report = WorkerReport { progress: Some(progress), store_identity: u64::MAX, ..Default::default() };
    let wiped = Needs { lacks: (0..SAMPLES).step_by(500).map(Into::into).collect(), ..Needs::NO_EXCEPTIONS };

    println!("| message | bytes: postcard | ours | µs to encode and decode: postcard | ours |");
    println!("|---|---|---|---|---|");
    row("heartbeat to a worker", &order(Order::Alive));
    row("a release proposed", &order(Order::Ballot(ToHolder::Propose(patch(Some(&base))))));
    row("the same as a whole record", &order(Order::Ballot(ToHolder::Propose(patch(None)))));
    row("its commit and the next goal", &order(Order::Direct(directive.into())));
    row(
        "welcome, uneven sizes",
        &order(Order::Welcome {
            job: None,
            run: Default::default(),
            spec: spec.into(),
            link: Default::default(),
        }),
    );
    row("a worker's report", &ToMaster::Worker(report));
    row("a wiped worker's needs", &ToMaster::Needs { goal: GoalId(400), needs: wiped });
}

fn row<M: Message + Serialize + DeserializeOwned>(name: &str, message: &M) {
    let postcard = || postcard::to_stdvec(black_box(message)).unwrap();
    let ours = || message::encode(black_box(message));
    println!(
        "| {name} | {} | {} | {:.2} | {:.2} |",
        LENGTH_BYTES + postcard().len(),
        ours().len(),
        microseconds(|| postcard::from_bytes::<M>(&postcard()).unwrap()),
        microseconds(|| message::decode::<M>(&ours()[LENGTH_BYTES..]).unwrap()),
    );
}

/// The median of three means.
fn microseconds<T>(work: impl Fn() -> T) -> f64 {
    let mut means = [(); 3].map(|()| {
        let (started, mut rounds) = (Instant::now(), 0);
        while started.elapsed() < Duration::from_millis(200) {
            for _ in 0..100 {
                black_box(work());
            }
            rounds += 100;
        }
        started.elapsed().as_secs_f64() * 1e6 / f64::from(rounds)
    });
    means.sort_by(f64::total_cmp);
    means[1]
}
