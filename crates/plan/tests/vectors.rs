//! Pins what a seed means. If one of these fails, resumed jobs would get other slices than they had,
//! and nodes of different versions would disagree: undo the change, or make it a new kind of job.

use reshuffle_plan::{
    Epoch, JobSpec, Membership, Permutation, RandomKey, Rest, SampleId, SchemeKind, SizeProfile, scheme,
    slice,
};

fn spec(scheme: SchemeKind, spare: f64, sizes: SizeProfile) -> JobSpec {
    JobSpec { seed: 42, ..JobSpec::of_sizes(scheme, spare, sizes) }
}

fn slices(spec: &JobSpec, members: &Membership, epoch: Epoch) -> Vec<Vec<u64>> {
    let mut scheme = scheme(spec, members);
    (0..members.count()).map(|worker| numbers(slice(&mut *scheme, spec, members, epoch, worker))).collect()
}

fn numbers(samples: Vec<SampleId>) -> Vec<u64> {
    samples.into_iter().map(|sample| sample.0).collect()
}

/// The digest of all slices of these epochs.
fn digest(spec: &JobSpec, epochs: &[Epoch]) -> String {
    let members = Membership::numbered(17).unwrap();
    hashed(Vec::from_iter(epochs.iter().map(|&epoch| slices(spec, &members, epoch))))
}

fn hashed(slices: impl std::fmt::Debug) -> String {
    blake3::hash(format!("{slices:?}").as_bytes()).to_hex()[..16].to_owned()
}

fn equal(samples: u64) -> SizeProfile {
    SizeProfile::of(samples, |_| 1_000)
}

fn uneven(samples: u64) -> SizeProfile {
    SizeProfile::of(samples, |sample| 10_000_000 / (samples + 10 - sample))
}

/// Whoever pins other slices below must change this too.
#[test]
fn the_job_id() {
    assert_eq!(spec(SchemeKind::Ring, 2.0, equal(12)).id().0[..4], [252, 35, 49, 97]);
}

#[test]
fn permutations() {
    let first =
        |len| [0, 1, 2, 3, 4].map(|value| Permutation::new(RandomKey::new(42, "vector"), len).forward(value));
    assert_eq!(
        [5, 16, 17, 65_537, u32::MAX].map(first),
        [
            [4, 1, 2, 3, 0],
            [12, 13, 2, 8, 7],
            [10, 13, 0, 11, 8],
            [26594, 47014, 39544, 20243, 418],
            [1803999404, 2231934160, 2153891598, 2066357823, 4024978475]
        ]
    );
}

#[test]
fn slices_of_a_tiny_job() {
    let members = Membership::new(["ada", "bo", "cy"]).unwrap();
    for kind in [SchemeKind::Uncoded, SchemeKind::Structured, SchemeKind::Lookahead] {
        assert_eq!(
            slices(&spec(kind, 2.0, equal(12)), &members, 5),
            [[10, 6, 9, 0], [5, 4, 3, 8], [11, 7, 1, 2]]
        );
    }
    assert_eq!(
        slices(&spec(SchemeKind::Ring, 2.0, equal(12)), &members, 5),
        [[11, 6, 7, 2], [4, 1, 0, 5], [10, 9, 3, 8]]
    );
}

#[test]
fn slices_of_the_independent_shuffle() {
    // The larger job has more seats than there are cells.
    let epochs = [0, 1, 7, 3_000, Epoch::MAX];
    let digests =
        [1_000, 70_001].map(|samples| digest(&spec(SchemeKind::Uncoded, 2.0, equal(samples)), &epochs));
    assert_eq!(digests, ["b0af101191db2bc7", "ca141f7e97571d6d"]);
}

fn ring_digests(digest: impl Fn(&JobSpec) -> String) -> [[String; 4]; 2] {
    [equal(5_000), uneven(5_000)]
        .map(|sizes| [0.0, 0.7, 2.0, 5.0].map(|spare| digest(&spec(SchemeKind::Ring, spare, sizes.clone()))))
}

#[test]
fn slices_of_the_ring_shuffle() {
    assert_eq!(
        ring_digests(|spec| digest(spec, &[0, 1, 7, 1_023])),
        [
            ["58b3b6be4b5f9dd5", "3fab31fd3b3c94b7", "a437e34ede098d45", "32aaabfb27daeaa0"],
            ["6d758baadf820d3b", "8ed00a473261ab6c", "10dabb016e190e89", "7b7db4fd7111d460"]
        ]
    );
}

/// One worker's only, since each replays an era.
#[test]
fn far_slices_of_the_ring_shuffle() {
    let members = Membership::numbered(17).unwrap();
    let digest = |spec: &JobSpec| {
        let mut scheme = scheme(spec, &members);
        hashed([3_000, 30_000, Epoch::MAX].map(|epoch| slice(&mut *scheme, spec, &members, epoch, 7)))
    };
    assert_eq!(
        ring_digests(digest),
        [
            ["729b1f05537dd3c0", "81ec423b2542cc5a", "da3f16591bf21690", "d93d55bc06632c8f"],
            ["17569ab0cf32d569", "6fb10597e9a6c93a", "4b46b262d232e0f9", "5288e8b6d48dff18"]
        ]
    );
}

#[test]
fn slices_of_a_large_ring_job_after_restarts() {
    let (spec, members) =
        (spec(SchemeKind::Ring, 2.0, equal(2_000_000)), Membership::numbered(1_000).unwrap());
    assert_eq!(
        numbers(slice(&mut *scheme(&spec, &members), &spec, &members, 3_000, 7))[..6],
        [462286, 1840533, 1620811, 1477604, 688058, 1532717]
    );
}

#[test]
fn slices_of_a_ring_job_with_many_blocks() {
    let (spec, members) =
        (spec(SchemeKind::Ring, 2.0, uneven(2_000_000)), Membership::numbered(1_000).unwrap());
    assert_eq!(
        numbers(slice(&mut *scheme(&spec, &members), &spec, &members, 100, 7))[..6],
        [1935919, 627594, 203374, 1672019, 1059753, 1114734]
    );
}

/// Saved checkpoints mean these slices.
#[test]
fn the_rest_of_an_epoch() {
    let rest = |spec: &JobSpec, checkpoint: &str, members: &Membership| {
        let mut rest = Rest::new(spec, 3, &checkpoint.parse().unwrap(), members);
        Vec::from_iter((0..members.count()).map(|worker| numbers(rest.slice(worker))))
    };
    let tiny = spec(SchemeKind::Ring, 2.0, equal(17));
    let [first, fewer, more] = [&["ada", "bo", "cy"][..], &["ada", "cy"], &["ada", "cy", "di"]]
        .map(|names| Membership::new(names.to_vec()).unwrap());
    assert_eq!(
        slices(&tiny, &first, 3),
        [&[10, 0, 5, 12, 6, 13][..], &[1, 11, 16, 3, 8, 15], &[2, 9, 14, 4, 7]]
    );
    assert_eq!(rest(&tiny, "ada,bo,cy:2", &fewer), [&[5, 12, 6, 13, 16, 3][..], &[14, 4, 7, 8, 15]]);
    assert_eq!(rest(&tiny, "ada,bo,cy:2/bo:1", &more), [[12, 6, 13], [4, 7, 8], [16, 3, 15]]);

    let checkpoint =
        format!("{}:100/w3,w20:50/w4,w5,w6:7", Membership::numbered(17).unwrap().names().join(","));
    let digest = |kind| {
        hashed(rest(&spec(kind, 2.0, uneven(10_007)), &checkpoint, &Membership::numbered(18).unwrap()))
    };
    assert_eq!(
        SchemeKind::ALL.map(digest),
        ["1bc96bb287693337", "1bc96bb287693337", "1bc96bb287693337", "4131fa6d60d9140a"]
    );
}
