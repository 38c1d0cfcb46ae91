//! What the division of the rest of an epoch promises, for any history of memberships.

use std::collections::{BTreeMap, BTreeSet};

use proptest::{collection, prelude::*, sample};
use reshuffle_plan::{
    Checkpoint, CheckpointError, JobSpec, Membership, Rest, SampleId, SchemeKind, SizeProfile, scheme, slice,
};

const EPOCH: u64 = 5;

type Slices = BTreeMap<String, Vec<SampleId>>;

fn spec(scheme: SchemeKind, samples: u32) -> JobSpec {
    let sizes = SizeProfile::of(samples.into(), |sample| 100 + sample.pow(2) / 50);
    JobSpec { seed: 7, ..JobSpec::of_sizes(scheme, 2.0, sizes) }
}

fn slices(spec: &JobSpec, checkpoint: Option<&Checkpoint>, members: &Membership) -> Slices {
    let workers = 0..members.count();
    let slices: Vec<_> = if let Some(checkpoint) = checkpoint {
        let mut rest = Rest::new(spec, EPOCH, checkpoint, members);
        workers.map(|worker| rest.slice(worker)).collect()
    } else {
        let mut scheme = scheme(spec, members);
        workers.map(|worker| slice(&mut *scheme, spec, members, EPOCH, worker)).collect()
    };
    members.names().iter().cloned().zip(slices).collect()
}

/// Some of 24 workers, each with the share of its slice that it trains on.
fn stage() -> impl Strategy<Value = (Membership, Vec<f64>)> {
    let shares = prop_oneof![(0.0..0.7).prop_map(|share| vec![share; 24]), collection::vec(0.0..1.2, 24)];
    (collection::btree_set(0..24, 1..24), shares).prop_map(|(numbers, shares)| {
        (Membership::new(numbers.iter().map(|number| format!("w{number}"))).unwrap(), shares)
    })
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(96))]

    #[test]
    fn each_sample_is_trained_on_once_and_no_more_move_than_must(
        kind in sample::select(&SchemeKind::ALL[..]),
        samples in 1..600_u32,
        stages in collection::vec(stage(), 2..6),
    ) {
        let spec = spec(kind, samples);
        let (mut checkpoint, mut trained, mut left) = (None, Vec::new(), Slices::new());
        for (members, shares) in stages {
            let slices = slices(&spec, checkpoint.as_ref(), &members);
            let mut all = [&trained[..], &slices.values().flatten().copied().collect::<Vec<_>>()].concat();
            all.sort_unstable();
            prop_assert!(all.into_iter().eq((0..samples).map(SampleId::from)));

            let (rest, workers) = (samples as usize - trained.len(), slices.len());
            prop_assert!(slices.values().all(|slice| (rest / workers..=rest.div_ceil(workers)).contains(&slice.len())));
            let own = |name: &String| left.get(name).map_or(&[][..], Vec::as_slice);
            let kept = slices.iter().map(|(name, slice)| own(name).iter().zip(slice).take_while(|(a, b)| a == b).count());
            let lengths = slices.keys().map(|name| own(name).len());
            let most = lengths.clone().map(|length| length.min(rest / workers)).sum::<usize>()
                + lengths.filter(|&length| length > rest / workers).count().min(rest % workers);
            prop_assert_eq!(kept.sum::<usize>(), most);

            let counts = slices.values().zip(shares).map(|(slice, share)| (share * slice.len() as f64) as u32);
            let counts: Vec<_> = counts.collect();
            checkpoint = Some(Checkpoint::new(checkpoint.as_ref(), &members, &counts, false).unwrap());
            left = slices;
            for (slice, count) in left.values_mut().zip(counts) {
                trained.extend(slice.drain(..slice.len().min(count as usize)));
            }
        }
    }
}

#[test]
fn padding_leaves_nobody_without_a_sample_and_counts_for_nothing_later() {
    let (spec, [two, five]) =
        (spec(SchemeKind::Ring, 10), [2, 5].map(|count| Membership::numbered(count).unwrap()));
    let lengths = |text: &str| {
        Vec::from_iter(slices(&spec, Some(&text.parse().unwrap()), &five).values().map(Vec::len))
    };
    assert_eq!(lengths("w0,w1:4"), [1, 1, 0, 0, 0]);
    assert_eq!(lengths("w0,w1:4/pad"), [1; 5]);
    assert_eq!(lengths("w0,w1:5/pad"), [0; 5]);

    let padded = "w0,w1:4/pad".parse().unwrap();
    let rest = Rest::new(&spec, EPOCH, &padded, &five);
    assert_eq!([0, 1, 2, 3, 4].map(|worker| rest.is_padding(worker)), [false, false, true, true, true]);
    let untrained = |checkpoint, members| {
        BTreeSet::from_iter(slices(&spec, Some(checkpoint), members).into_values().flatten())
    };
    let later = Checkpoint::new(Some(&padded), &five, &[0], true).unwrap();
    assert_eq!((untrained(&later, &two), rest.samples()), (untrained(&padded, &five), 2));
}

#[test]
fn a_checkpoint_grows_by_a_few_bytes_for_each_change() {
    let first = Checkpoint::new(None, &Membership::numbered(1000).unwrap(), &[37_500], false).unwrap();
    let lose_one = |earlier, count| {
        Checkpoint::new(Some(&earlier), &Membership::numbered(count).unwrap(), &[99], false).unwrap()
    };
    let last = (980..1000).rev().fold(first.clone(), lose_one);
    assert_eq!(last.to_string().len() - first.to_string().len(), 20 * "/w999:99".len());
}

#[test]
fn a_text_that_names_no_history_is_refused() {
    let too_long = format!("a:1{}", "/:1".repeat(1000));
    assert_eq!(too_long.parse::<Checkpoint>(), Err(CheckpointError::TooManyStages));
    for text in
        ["", "/pad", "a", "a:", "a:-1", "a:1,2", "a,b,c:1,2", ":1", "a:1/a:1", "a b:1", "a:1/", "a:1/pad/:1"]
    {
        assert!(text.parse::<Checkpoint>().is_err(), "{text}");
    }
}

/// Any worker can send a master one. Both texts are about as long, so the machine's speed does not matter.
#[test]
fn checking_a_text_takes_time_by_its_length_and_not_by_members_times_stages() {
    let first = Checkpoint::new(None, &Membership::numbered(20_000).unwrap(), &[1], false).unwrap();
    let [one_stage, many_stages] = [0, 999].map(|more| {
        let text = format!("{first}{}", "/x:1".repeat(more));
        let time = |_| {
            let began = std::time::Instant::now();
            text.parse::<Checkpoint>().unwrap();
            began.elapsed()
        };
        (0..5).map(time).min().unwrap()
    });
    assert!(many_stages < 20 * one_stage, "{many_stages:?} against {one_stage:?}");
}
