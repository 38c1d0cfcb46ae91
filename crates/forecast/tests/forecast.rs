//! Forecasts against what arithmetic and the schemes' design say they must be.

use reshuffle_corpus::Synthetic;
use reshuffle_forecast::{
    Bottleneck, Caveat, DiskTooSmall, Forecast, Idle, Job, KeyBytes, Multicast, Rates, Training, Transport,
    Warning, caveat, forecast, idle_times, least_passes, warnings,
};
use reshuffle_multicast::groups::Groups;
use reshuffle_plan::{JobSpec, Membership, SchemeKind};

#[derive(Clone, Copy, Debug)]
struct Case {
    scheme: SchemeKind,
    workers: u32,
    samples_each: u32,
    mean_bytes: u64,
    key_bytes: KeyBytes,
    sigma: f64,
    spare: f64,
    disk_slices: Option<f64>,
    loss: f64,
    transport: Transport,
    rates: Rates,
}

const USUAL: Case = Case {
    scheme: SchemeKind::Ring,
    workers: 40,
    samples_each: 240,
    mean_bytes: 16_000,
    key_bytes: KeyBytes { first: 3.0, later: 3.0 },
    sigma: 0.0,
    spare: 2.0,
    disk_slices: None,
    loss: 0.0,
    transport: Transport::Relay,
    rates: Rates { link: 800_000_000, port: None, peers: None, relays: None, disk: None },
};

fn multicast(mtu: u16) -> Transport {
    let groups = Groups::within("239.192.0.0/16".parse().unwrap(), 127).unwrap();
    Transport::Multicast(Multicast { groups, mtu })
}

impl Case {
    fn corpus(self) -> Synthetic {
        let samples = self.workers * self.samples_each;
        Synthetic::new(samples.into(), self.mean_bytes, self.sigma, 0)
    }

    fn spec(self) -> JobSpec {
        JobSpec::of_sizes(self.scheme, self.spare, self.corpus().sizes())
    }

    fn try_plan(self, epochs: u32) -> Result<Forecast, DiskTooSmall> {
        self.with_job(|job| forecast(job, epochs))
    }

    fn with_job<T>(self, ask: impl FnOnce(&Job) -> T) -> T {
        let (corpus, slice_bytes) = (self.corpus(), f64::from(self.samples_each) * self.mean_bytes as f64);
        let job = Job {
            spec: self.spec(),
            members: Membership::numbered(self.workers as usize).unwrap(),
            sizes: &|sample| corpus.size(sample),
            key_bytes: self.key_bytes,
            disk: self.disk_slices.map(|slices| (slices * slice_bytes) as u64),
            rates: self.rates,
            loss: self.loss,
            transport: self.transport,
        };
        ask(&job)
    }

    fn warnings(self) -> Vec<Warning> {
        let members = Membership::numbered(self.workers as usize).unwrap();
        warnings(&self.spec(), self.key_bytes, &members, &[Default::default()], self.transport)
    }

    fn plan(self) -> Forecast {
        self.try_plan(12).unwrap()
    }
}

#[test]
fn uncoded_delivery_sends_what_changed_owner_plus_headers() {
    let Forecast { steady, first_epoch, .. } = Case { scheme: SchemeKind::Uncoded, ..USUAL }.plan();
    assert_eq!((steady.payload_bytes, first_epoch.payload_bytes), (steady.uncoded_bytes, 9_600 * 16_000));
    // A frame, a label, a message's head and an envelope come to about 70 bytes a sample.
    assert!((1.004..1.005).contains(&(1.0 / steady.gain())), "{steady:?}");
    assert!((steady.period_s - steady.link_bytes as f64 / 1e8).abs() < 1e-6);
    assert_eq!(steady.peak_disk_slices, 1.0);
}

#[test]
fn the_scaled_job_meets_its_targets_and_stays_under_the_limit() {
    let scaled = Case { workers: 240, mean_bytes: 125_000, ..USUAL };
    let least_gains = [0.99, 1.75, 4.5, 6.15];
    for (scheme, least_gain) in SchemeKind::ALL.into_iter().zip(least_gains) {
        let Forecast { steady, worst_epoch, first_epoch, .. } =
            Case { scheme, ..scaled }.try_plan(6).unwrap();
        assert!(
            least_gain < worst_epoch.gain() && steady.gain() < 1.0 / least_passes(3.0),
            "{scheme}: {steady:?}"
        );
        assert!(steady.peak_disk_slices <= 3.0 && (72.0..72.5).contains(&first_epoch.period_s), "{scheme}");
    }
}

#[test]
fn a_smaller_disk_costs_more_and_is_never_exceeded() {
    for scheme in [SchemeKind::Structured, SchemeKind::Lookahead, SchemeKind::Ring] {
        let gains = [1.0, 2.0, 2.6, 3.5].map(|slices| {
            let steady = Case { scheme, disk_slices: Some(slices), ..USUAL }.plan().steady;
            assert!(steady.peak_disk_slices <= slices);
            steady.gain()
        });
        assert!(gains[0] > 0.95 && gains.is_sorted_by(|less, more| less < more), "{scheme}: {gains:?}");
    }
    let too_small = Case { disk_slices: Some(0.5), ..USUAL }.try_plan(1);
    assert_eq!(too_small, Err(DiskTooSmall { disk_bytes: 120 * 16_000, slice_bytes: 240 * 16_000 }));
}

#[test]
fn few_workers_gain_less_only_because_fewer_samples_move() {
    for (workers, least_gain) in [(4, 4.6), (8, 5.4), (16, 5.8)] {
        let Forecast { steady, worst_epoch, .. } = Case { workers, samples_each: 1_000, ..USUAL }.plan();
        assert!(worst_epoch.gain() > least_gain && steady.repair_bytes == 0, "{workers}: {worst_epoch:?}");
    }
}

#[test]
fn few_workers_need_less_disk_because_a_sample_owned_twice_is_stored_once() {
    let case = Case { workers: 8, samples_each: 1_000, disk_slices: Some(2.65), ..USUAL };
    assert!(case.plan().steady.gain() > 5.4);
}

#[test]
fn disks_that_hold_the_corpus_need_nothing_after_the_first_epoch() {
    for case in [Case { workers: 3, ..USUAL }, Case { disk_slices: Some(40.0), ..USUAL }] {
        let Forecast { steady, first_epoch, .. } = case.try_plan(2).unwrap();
        assert_eq!((steady.link_bytes, first_epoch.payload_bytes), (0, case.spec().sizes.bytes()));
    }
}

#[test]
fn a_disk_that_holds_the_corpus_only_beside_a_heavy_slice_is_sent_a_little_again() {
    let case = Case { workers: 3, samples_each: 1_000, sigma: 1.0, ..USUAL };
    let Forecast { steady, first_epoch, .. } = case.plan();
    assert!((1..first_epoch.link_bytes / 50).contains(&steady.link_bytes), "{steady:?}");
}

#[test]
fn loss_adds_repair_and_nothing_else() {
    let large = Case { mean_bytes: 1_000_000, ..USUAL };
    let (clean, lossy) = (large.plan().steady, Case { loss: 0.01, ..large }.plan().steady);
    // With no loss at all a block is one frame, so the bytes without repair are compared at two rates of loss.
    let rare = Case { loss: 1e-9, ..large }.plan().steady;
    assert!((lossy.link_bytes - lossy.repair_bytes).abs_diff(rare.link_bytes - rare.repair_bytes) < 10);
    assert!((1.015..1.025).contains(&(lossy.link_bytes as f64 / clean.link_bytes as f64)), "{lossy:?}");
}

#[test]
fn a_few_disks_stand_for_the_rest_only_while_the_layout_fits() {
    let large = Case { workers: 200, samples_each: 3_000, ..USUAL };
    assert!(large.try_plan(1).unwrap().workers_followed < 200);
    assert_eq!(Case { disk_slices: Some(2.0), ..large }.try_plan(1).unwrap().workers_followed, 200);
}

#[test]
fn the_slowest_part_of_the_way_sets_the_period() {
    let (slice_bits, slow) = (240.0 * 16_000.0 * 8.0, Some(1_000_000));
    let cases = [
        (Transport::Relay, Rates { disk: slow, peers: Some(1), ..USUAL.rates }, Bottleneck::Disks, 1.0),
        (Transport::Relay, Rates { relays: slow, ..USUAL.rates }, Bottleneck::Relays, 40.0),
        (multicast(9000), Rates { port: slow, relays: Some(1), ..USUAL.rates }, Bottleneck::Ports, 3.2),
        (Transport::Peers, Rates { port: slow, ..USUAL.rates }, Bottleneck::Ports, 1.0),
        (
            Transport::Peers,
            Rates { port: Some(2_000_000), peers: slow, ..USUAL.rates },
            Bottleneck::Peers,
            1.0,
        ),
    ];
    for (transport, rates, bottleneck, slices) in cases {
        let steady = Case { transport, rates, ..USUAL }.try_plan(2).unwrap().steady;
        assert_eq!(steady.bottleneck, bottleneck);
        assert!((0.85..1.15).contains(&(steady.period_s * 1e6 / slice_bits / slices)), "{steady:?}");
    }
}

/// The period and the first stream's time, and the idle times with no option, an early start, discarding, and both.
fn idle(case: Case, training_periods: f64) -> (f64, f64, [Idle; 4]) {
    case.with_job(|job| {
        let forecast = forecast(job, 2).unwrap();
        let (period_s, fill_s) = (forecast.steady.period_s, forecast.first_epoch.period_s);
        let training = Training { epoch_s: training_periods * period_s, epochs: 10, trust_hashes_s: 5.0 };
        (period_s, fill_s, idle_times(job, &forecast, training).unwrap().try_into().unwrap())
    })
}

#[test]
fn trainers_wait_for_what_their_disks_had_no_room_for() {
    let (period_s, _, [keeping, _, discarding, _]) = idle(USUAL, 1.5);
    assert!((0.85..0.95).contains(&(keeping.wait_s / period_s)), "{keeping:?}");
    assert_eq!(discarding.wait_s, 0.0);
    let (_, fill_s, [roomy, ..]) = idle(Case { disk_slices: Some(4.0), ..USUAL }, 1.5);
    assert_eq!((roomy.wait_s, roomy.idle_s), (0.0, fill_s));
}

#[test]
fn peers_copy_as_much_during_training_as_the_spare_holds() {
    let peers =
        Case { transport: Transport::Peers, rates: Rates { port: Some(1 << 20), ..USUAL.rates }, ..USUAL };
    let (_, _, [roomy, ..]) = idle(Case { spare: 1.1, ..peers }, 1.5);
    assert_eq!(roomy.wait_s, 0.0);
    let (period_s, _, [keeping, _, discarding, _]) = idle(Case { spare: 0.25, ..peers }, 1.5);
    assert!((0.7..0.8).contains(&(keeping.wait_s / period_s)), "{keeping:?}");
    assert!(discarding.wait_s < keeping.wait_s / 2.0, "{discarding:?}");
}

#[test]
fn an_early_start_hides_only_as_much_of_the_streams_as_there_is_training() {
    let roomy = Case { disk_slices: Some(4.0), ..USUAL };
    // The link never rests, so the last epoch is released when ten streams have crossed it.
    let (period_s, fill_s, [_, hurried, ..]) = idle(roomy, 0.5);
    assert!((hurried.idle_s + 9.0 * 0.5 * period_s - (fill_s + 9.0 * period_s)).abs() < 1e-9, "{hurried:?}");
    let (_, fill_s, [_, leisurely, ..]) = idle(roomy, 10.0);
    assert_eq!(leisurely.idle_s, fill_s / 1024.0);
}

/// `benchmarks/sweep.py` runs the whole grid.
#[test]
fn every_epoch_sends_at_most_half_unless_a_caveat_says_so() {
    let mut promised = 0;
    for workers in [2, 3, 4, 5, 9, 40] {
        for (samples_each, sigma) in
            [10, 40, 300].into_iter().flat_map(|n| [0.0, 0.5, 1.0, 2.0].map(|s| (n, s)))
        {
            let case = Case { workers, samples_each, sigma, ..USUAL };
            let sizes = case.spec().sizes;
            let has_huge_sample = sizes.largest() * 4 * u64::from(workers) > sizes.bytes();
            if caveat(&case.spec(), case.key_bytes, workers, None, Transport::Relay).is_some() {
                assert!(has_huge_sample, "{case:?} has no excuse");
            } else {
                promised += 1;
                assert!(case.plan().worst_epoch.gain() >= 2.0, "{case:?}");
            }
        }
    }
    assert!(promised > 30);
}

#[test]
fn the_caveat_on_tiny_samples_comes_before_the_promise_fails() {
    for (workers, bytes) in [(4, 5.0), (40, 5.0), (4, 200.0), (40, 200.0)] {
        let key_bytes = KeyBytes { first: bytes, later: bytes };
        for mean_bytes in [8, 20, 40, 60, 90, 120, 200, 400] {
            let case = Case { workers, mean_bytes, key_bytes, ..USUAL };
            let (warning, gain) = (
                caveat(&case.spec(), key_bytes, workers, None, Transport::Relay),
                case.plan().worst_epoch.gain(),
            );
            assert!(gain >= 2.0 || warning == Some(Caveat::TinySamples { mean_bytes }), "{case:?}: {gain}");
            assert!(gain < 3.5 || warning.is_none(), "{case:?}: {gain}");
        }
    }
}

#[test]
fn a_costly_jump_is_warned_of_with_the_figure_that_planning_it_gives() {
    let paths = KeyBytes { first: 22.5, later: 14.5 };
    let cases = [
        USUAL,
        Case { workers: 3, ..USUAL },
        Case { workers: 240, key_bytes: paths, ..USUAL },
        Case { sigma: 1.0, spare: 6.0, ..USUAL },
        Case { scheme: SchemeKind::Uncoded, ..USUAL },
        Case { scheme: SchemeKind::Lookahead, ..USUAL },
    ];
    for case in
        cases.into_iter().flat_map(|it| [500, 900, 1300, 1700].map(|mean_bytes| Case { mean_bytes, ..it }))
    {
        let planned =
            case.try_plan(1).unwrap().first_epoch.link_bytes as f64 / case.spec().sizes.bytes() as f64;
        match case.warnings()[..] {
            [] => assert!(planned <= 1.05, "{case:?}: {planned}"),
            [Warning::CostlyJumps { passes }] => {
                assert!(
                    planned > 1.05 && (passes - planned).abs() < 0.003,
                    "{case:?}: {passes}, not {planned}"
                )
            }
            ref others => panic!("{case:?}: {others:?}"),
        }
    }
}

#[test]
fn warnings_count_the_headers_of_multicast() {
    let passes = |case: Case| {
        case.try_plan(1).unwrap().first_epoch.link_bytes as f64 / case.spec().sizes.bytes() as f64
    };
    let large = Case { mean_bytes: 200_000, ..USUAL };
    assert_eq!((large.warnings(), Case { transport: multicast(9000), ..large }.warnings()), (vec![], vec![]));
    let small_packets = Case { transport: multicast(1500), ..large };
    let [Warning::CostlyJumps { passes: warned }] = small_packets.warnings()[..] else {
        panic!("no warning")
    };
    assert!((warned - passes(small_packets)).abs() < 0.003, "{warned}");

    let is_over_half = |case: Case| case.warnings().iter().any(|it| matches!(it, Warning::OverHalf(_)));
    let tiny = Case { mean_bytes: 130, ..USUAL };
    assert!(!is_over_half(tiny) && is_over_half(Case { transport: multicast(9000), ..tiny }));
}

/// The jobs are from docs/randomness.md.
#[test]
fn short_slices_are_warned_of_only_where_the_ring_shuffle_is_over_five_percent_off() {
    let is_warned = |case: Case| case.warnings().iter().any(|it| matches!(it, Warning::ShortSlices { .. }));
    let job = |(workers, samples_each, sigma)| Case { workers, samples_each, sigma, ..USUAL };
    for case in [(240, 10, 0.0), (64, 30, 1.0), (16, 4, 0.0)].map(job) {
        assert!(is_warned(case) && !is_warned(Case { scheme: SchemeKind::Lookahead, ..case }), "{case:?}");
    }
    for case in [(240, 40, 0.0), (16, 100, 1.0), (1000, 120, 1.0), (240, 75_000, 0.0), (1, 3, 0.0)].map(job) {
        assert!(!is_warned(case), "{case:?}");
    }
}
