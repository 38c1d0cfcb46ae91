//! How many samples get another owner when one worker leaves or joins.
//!
//!     cargo run --release -p reshuffle-plan --example movement -- [WORKERS] [SAMPLES] [SIGMA] [SEEDS]

mod common;

use common::argument;
use reshuffle_plan::{JobSpec, Membership, SEGMENTS, SchemeKind, scheme};

/// The share of samples that move, for each worker leaving and for as many strangers joining.
fn moved_shares(spec: &JobSpec, workers: usize) -> Vec<f64> {
    let everyone: Vec<usize> = (0..workers).collect();
    let before = owners(spec, &everyone);
    let leaves = (0..workers).map(|gone| [&everyone[..gone], &everyone[gone + 1..]].concat());
    let joins = (workers..2 * workers).map(|new| [&everyone[..], &[new]].concat());
    let moved = |numbers: Vec<usize>| {
        before.iter().zip(owners(spec, &numbers)).filter(|(old, new)| *old != new).count()
    };
    leaves.chain(joins).map(|numbers| moved(numbers) as f64 / before.len() as f64).collect()
}

/// The number in the name of each sample's owner.
fn owners(spec: &JobSpec, numbers: &[usize]) -> Vec<usize> {
    let members =
        Membership::new(numbers.iter().map(|number| format!("w{number}"))).expect("two or more workers");
    let number: Vec<usize> = members.names().iter().flat_map(|name| name[1..].parse()).collect();
    let (mut scheme, mut owners) = (scheme(spec, &members), vec![0; spec.sizes.samples() as usize]);
    for segment in 0..SEGMENTS {
        scheme.holders(0, segment, &mut |sample, holders| {
            owners[sample.0 as usize] = number[holders[0] as usize]
        });
    }
    owners
}

fn main() {
    let (workers, samples, sigma, seeds) =
        (argument(1, 240), argument(2, 57_600), argument(3, 0.0), argument(4, 4));
    for kind in [SchemeKind::Ring, SchemeKind::Uncoded] {
        let spec = common::spec(kind, samples, sigma);
        let shares: Vec<f64> =
            (0..seeds).flat_map(|seed| moved_shares(&JobSpec { seed, ..spec.clone() }, workers)).collect();
        let (mean, worst) =
            (shares.iter().sum::<f64>() / shares.len() as f64, shares.iter().copied().fold(0.0, f64::max));
        println!(
            "{kind:8} {} changes: mean {:.2}%, worst {:.2}%, least possible {:.2}%",
            shares.len(),
            100.0 * mean,
            100.0 * worst,
            100.0 / workers as f64
        );
    }
}
