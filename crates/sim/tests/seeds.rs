use rayon::prelude::*;
use reshuffle_sim::{
    FIRST_BACKUP_SEED, FIRST_BREAKDOWN_SEED, FIRST_CAPPED_PEERS_SEED, FIRST_CHANGES_IN_LEGS_SEED,
    FIRST_CHANGES_SEED, FIRST_DAMAGE_SEED, FIRST_FORGERY_SEED, FIRST_LARGE_BURSTS_SEED, FIRST_LAUNCH_SEED,
    FIRST_LEDGER_SEED, FIRST_MIXTURE_SEED, FIRST_MULTICAST_SEED, FIRST_OPEN_EVICTION_SEED,
    FIRST_OPERATOR_SEED, FIRST_PEERS_SEED, FIRST_READERS_SEED, FIRST_REFILL_SEED, FIRST_REGROUPING_SEED,
    FIRST_REPLACEMENT_SEED, FIRST_ROUNDS_SEED, FIRST_SLOW_OWNER_SEED, FIRST_SLOW_RELAY_SEED,
    FIRST_SLOW_SENDER_SEED, FIRST_STALL_SEED, FIRST_UNHEARD_RELEASE_SEED, FIRST_UPGRADE_SEED,
    FIRST_VALIDATION_SEED, Fault, limits, run, sweep,
};

/// About 750 of these start normally, and the rest early.
const SEEDS: u64 = 1160;

#[test]
fn the_promises_hold_under_every_kind_of_fault() {
    assert_all_pass(0..SEEDS);
}

#[test]
fn the_promises_hold_over_multicast() {
    // One seed in 40 goes to a scenario that only multicast has.
    assert_all_pass(FIRST_MULTICAST_SEED..FIRST_MULTICAST_SEED + SEEDS + SEEDS / 39);
}

#[test]
fn the_promises_hold_between_peers() {
    assert_all_pass(FIRST_PEERS_SEED..FIRST_PEERS_SEED + 750);
}

#[test]
fn the_promises_hold_when_a_first_epoch_goes_in_file_order() {
    use reshuffle_sim::FIRST_FILE_ORDER_SEED as FIRST;
    let others = [
        FIRST_VALIDATION_SEED,
        FIRST_LAUNCH_SEED,
        FIRST_READERS_SEED,
        FIRST_MIXTURE_SEED,
        FIRST_CHANGES_SEED,
    ];
    let faults = faults_of_passing(FIRST..FIRST + 200);
    assert!([Fault::Kill, Fault::KillMaster, Fault::Pause].iter().all(|it| faults.contains(it)));
    others.into_iter().for_each(|first| _ = faults_of_passing(FIRST + first..FIRST + first + 25));
}

#[test]
fn senders_help_with_one_slow_owner_and_not_where_all_are_slow() {
    faults_of_passing(FIRST_SLOW_OWNER_SEED..FIRST_SLOW_OWNER_SEED + 8);
}

#[test]
fn no_refill_waits_for_a_slow_sender() {
    assert_eq!(faults_of_passing(FIRST_SLOW_SENDER_SEED..FIRST_SLOW_SENDER_SEED + 10), [Fault::Wipe]);
}

#[test]
fn peers_make_up_for_one_lost_worker() {
    for first in [FIRST_REFILL_SEED, FIRST_READERS_SEED + FIRST_REFILL_SEED] {
        assert_eq!(faults_of_passing(first..first + 16), [Fault::Wipe, Fault::Leave]);
    }
}

#[test]
fn the_promises_hold_while_damaged_workers_restart() {
    faults_of_passing(FIRST_DAMAGE_SEED..FIRST_DAMAGE_SEED + 50);
}

#[test]
fn a_release_that_nobody_heard_of_is_not_contradicted() {
    faults_of_passing(FIRST_UNHEARD_RELEASE_SEED..FIRST_UNHEARD_RELEASE_SEED + 50);
}

#[test]
fn no_forgery_changes_what_is_released() {
    assert!(faults_of_passing(FIRST_FORGERY_SEED..FIRST_FORGERY_SEED + 50).contains(&Fault::Forgery));
}

#[test]
fn the_promises_hold_while_an_operator_keeps_changing_the_members() {
    faults_of_passing(FIRST_OPERATOR_SEED..FIRST_OPERATOR_SEED + 50);
}

#[test]
fn replaced_workers_that_wake_elect_nobody() {
    assert!(
        faults_of_passing(FIRST_REPLACEMENT_SEED..FIRST_REPLACEMENT_SEED + 30).contains(&Fault::WakeReplaced)
    );
}

#[test]
fn the_promises_hold_while_ledgers_and_workers_lose_what_they_have_saved() {
    let faults = faults_of_passing(FIRST_LEDGER_SEED..FIRST_LEDGER_SEED + 100);
    assert!([Fault::LoseRecord, Fault::HangSaves, Fault::Force].iter().all(|fault| faults.contains(fault)));
}

#[test]
fn a_job_goes_on_after_every_copy_of_its_record_is_lost_and_backups_are_put_back() {
    assert!(faults_of_passing(FIRST_BACKUP_SEED..FIRST_BACKUP_SEED + 50).contains(&Fault::LoseEverything));
}

#[test]
fn the_next_master_does_not_complete_an_early_eviction_by_a_late_quorum() {
    let swept = sweep(FIRST_OPEN_EVICTION_SEED..FIRST_OPEN_EVICTION_SEED + 20);
    assert_eq!(swept.failures, Default::default());
    assert!(swept.total.marks.contains("masters and workers restart during an early eviction"));
}

#[test]
fn a_job_goes_on_without_the_machines_that_its_trainers_have_left_out() {
    let swept = sweep(FIRST_REGROUPING_SEED..FIRST_REGROUPING_SEED + 80);
    assert_eq!(swept.failures, Default::default());
    for mark in [
        "a master evicts a member that trainers have left out",
        "trainers leave out a machine that is well",
        "one machine's trainers still count on a lost one",
    ] {
        assert!(swept.total.marks.contains(mark), "{mark}");
    }
}

#[test]
fn a_member_that_has_yet_to_start_is_not_evicted_at_the_trainers_word() {
    let swept = sweep(reshuffle_sim::FIRST_NEWCOMER_SEED..reshuffle_sim::FIRST_NEWCOMER_SEED + 15);
    assert_eq!(swept.failures, Default::default());
    assert!(swept.total.marks.contains("trainers leave out a member that has yet to start"));
}

#[test]
fn only_a_broken_machine_that_the_job_can_do_without_is_told_to_leave() {
    let swept = sweep(FIRST_BREAKDOWN_SEED..FIRST_BREAKDOWN_SEED + 40);
    assert_eq!(swept.failures, Default::default());
    for mark in ["a broken machine is told to leave", "half of the workers or more break down"] {
        assert!(swept.total.marks.contains(mark), "{mark}");
    }
}

#[test]
fn the_promises_hold_while_relays_fall_behind_with_large_bursts() {
    let swept = sweep(FIRST_LARGE_BURSTS_SEED..FIRST_LARGE_BURSTS_SEED + 10);
    assert_eq!(swept.failures, Default::default());
    for mark in ["a burst goes against a credit", "long queues do not yet pause a capped link"] {
        assert!(swept.total.marks.contains(mark), "{mark}");
    }
}

#[test]
fn the_promises_hold_while_some_relays_are_slow() {
    let swept = sweep(FIRST_SLOW_RELAY_SEED..FIRST_SLOW_RELAY_SEED + 12);
    assert_eq!(swept.failures, Default::default());
    for mark in [
        "a sender gives up a credit",
        "a slow relay takes a burst by itself",
        "a sender takes its bursts back from a slow relay",
    ] {
        assert!(swept.total.marks.contains(mark), "{mark}");
    }
}

#[test]
fn the_promises_hold_while_the_link_runs_on_past_slow_workers() {
    let [ring, grid, changes] =
        [(0, 80), (FIRST_READERS_SEED, 15), (FIRST_CHANGES_SEED, 10)].map(|(kind, seeds)| {
            let first = kind + reshuffle_sim::FIRST_STRAGGLERS_SEED;
            sweep(first..first + seeds)
        });
    for swept in [&ring, &grid, &changes] {
        assert_eq!(swept.failures, Default::default());
        assert!(swept.total.marks.contains("the next stream goes out while a worker is behind"));
    }
    for mark in [
        "a release finds a worker at the next plan",
        "a release finds a worker on its way to the next plan",
        "a worker turns back to the goal",
        "a worker that is behind gives the next stream up",
        "a worker that is ahead is named another next stream",
    ] {
        assert!(ring.total.marks.contains(mark), "{mark}");
    }
}

#[test]
fn the_promises_hold_across_an_upgrade() {
    assert!(faults_of_passing(FIRST_UPGRADE_SEED..FIRST_UPGRADE_SEED + 50).contains(&Fault::Upgrade));
}

#[test]
fn a_job_goes_on_while_most_workers_keep_stalling() {
    faults_of_passing(FIRST_STALL_SEED..FIRST_STALL_SEED + 12);
}

#[test]
fn an_owner_keeps_to_its_cap_when_all_turn_to_it() {
    faults_of_passing(FIRST_CAPPED_PEERS_SEED..FIRST_CAPPED_PEERS_SEED + 20);
}

#[test]
fn the_promises_hold_from_launch_to_launch() {
    for first in [0, FIRST_PEERS_SEED].map(|transport| transport + FIRST_LAUNCH_SEED) {
        assert!(faults_of_passing(first..first + 150).contains(&Fault::Launch));
    }
}

#[test]
fn the_promises_hold_with_a_validation_split() {
    for first in
        [0, FIRST_MULTICAST_SEED, FIRST_PEERS_SEED].map(|transport| transport + FIRST_VALIDATION_SEED)
    {
        assert!(faults_of_passing(first..first + 120).contains(&Fault::Wipe));
    }
    let first = FIRST_LAUNCH_SEED + FIRST_VALIDATION_SEED;
    assert!(faults_of_passing(first..first + 40).contains(&Fault::Launch));
}

#[test]
fn the_promises_hold_with_readers_whatever_becomes_of_stored_xors() {
    let faults = faults_on_each_transport(FIRST_READERS_SEED, 40);
    assert!([Fault::WrongXors, Fault::FlipBytes, Fault::OlderDisk].iter().all(|it| faults.contains(it)));
}

#[test]
fn the_promises_hold_while_relays_pass_on_halves_of_blocks() {
    let first = FIRST_READERS_SEED + reshuffle_sim::FIRST_HALVES_SEED;
    let outcome = |seed| run(seed).unwrap_or_else(|breach| panic!("seed {seed}: {breach}"));
    let mut outcomes: Vec<_> = (first..first + 60).into_par_iter().map(outcome).collect();
    outcomes.retain(|it| it.marks.contains("half of a block is passed on"));
    for mark in ["half of a block is lost", "a relay is killed", "the job has no faults"] {
        assert!(outcomes.iter().any(|it| it.marks.contains(mark)), "{mark}");
    }
    assert!(outcomes.iter().any(|it| it.faults.contains_key(&Fault::Wipe)));
}

#[test]
fn the_promises_hold_for_mixtures() {
    faults_on_each_transport(FIRST_MIXTURE_SEED, 40);
}

#[test]
fn dropped_samples_leave_every_slice_and_disk_while_sources_are_added() {
    assert!(faults_on_each_transport(FIRST_CHANGES_SEED, 40).contains(&Fault::ChangeCorpus));
}

#[test]
fn the_promises_hold_while_a_corpus_with_weights_or_rounds_changes() {
    assert!(faults_on_each_transport(FIRST_CHANGES_IN_LEGS_SEED, 15).contains(&Fault::ChangeCorpus));
}

#[test]
fn no_slice_misses_a_takedown_whatever_becomes_of_the_masters_and_the_manifests_store() {
    let faults = faults_on_each_transport(reshuffle_sim::FIRST_TAKEDOWNS_SEED, 25);
    assert!([Fault::TakeDown, Fault::ManifestOutage].iter().all(|it| faults.contains(it)));
}

#[test]
fn the_promises_hold_with_rounds() {
    faults_on_each_transport(FIRST_ROUNDS_SEED, 40);
}

fn faults_on_each_transport(first: u64, seeds: u64) -> Vec<Fault> {
    let firsts = [0, FIRST_MULTICAST_SEED, FIRST_PEERS_SEED].map(|transport| first + transport);
    firsts.map(|first| faults_of_passing(first..first + seeds)).concat()
}

fn assert_all_pass(seeds: std::ops::Range<u64>) {
    assert_eq!(faults_of_passing(seeds), Fault::ALL);
}

fn faults_of_passing(seeds: std::ops::Range<u64>) -> Vec<Fault> {
    let sweep = sweep(seeds);
    assert!(
        sweep.failures.is_empty(),
        "see `cargo run -p reshuffle-sim -- replay SEED`: {:#?}",
        sweep.failures
    );
    sweep.total.faults.into_keys().collect()
}

#[test]
fn the_promises_hold_under_mixes_that_launches_change() {
    use reshuffle_sim::FIRST_MIXES_SEED as FIRST;
    for first in [FIRST, FIRST + FIRST_MULTICAST_SEED, FIRST + FIRST_PEERS_SEED] {
        faults_of_passing(first..first + 40);
    }
    for first in [FIRST + FIRST_LAUNCH_SEED, FIRST + FIRST_PEERS_SEED + FIRST_LAUNCH_SEED] {
        let swept = sweep(first..first + 30);
        assert_eq!(swept.failures, Default::default());
        assert!(swept.total.marks.contains("a launch brings other mixes"));
    }
}

#[test]
fn a_seed_replays_exactly() {
    for seed in (0..20)
        .chain(FIRST_MULTICAST_SEED..FIRST_MULTICAST_SEED + 10)
        .chain(FIRST_PEERS_SEED..FIRST_PEERS_SEED + 10)
    {
        let first = run(seed);
        assert_eq!(first, std::thread::spawn(move || run(seed)).join().unwrap());
        assert_ne!(first, run(seed + 1));
    }
}

/// These claim no situation, since their courses have changed. `journal/seeds-name-their-situations.md` says what covers each.
#[test]
fn seeds_that_once_failed_pass() {
    #[rustfmt::skip]
    const SEEDS: &[u64] = &[
        3_381, 4_058, 21_772, 87_079, 208_903, 7_102_521, 31_000_040, 90_015_653, 92_005_324, 95_014_765,
        95_028_348, 140_043_941, 590_002_280, 757_150_298, 1_007_030_435, 1_007_080_486, 1_007_141_159,
        1_031_010_309, 1_081_000_293, 1_084_022_266, 1_250_007_973, 1_257_170_411, 1_294_000_359,
        1_294_000_809, 1_750_009_110, 1_750_011_274, 1_750_027_613, 2_000_005_550, 2_000_013_708,
        2_000_017_366, 2_000_303_290, 2_140_044_190, 2_140_044_939, 2_250_004_013, 2_250_004_605,
        2_250_004_945, 2_250_010_332, 2_281_021_019, 2_390_030_136, 2_947_000_732, 5_890_047_512,
        5_890_200_502, 10_220_005_007,
        7_090_018_036, 7_095_002_272, 7_390_800_110, 8_081_006_229, 8_082_010_204, 8_093_000_202,
        8_093_000_332, 8_093_000_488, 10_140_049_317, 10_179_000_111, 10_390_041_320, 10_390_043_474,
        10_890_041_626, 10_890_044_231, 11_140_044_272, 11_220_004_292, 11_390_201_514, 11_890_047_340,
        11_220_000_763, 11_890_048_271, 14_191_011_769, 14_191_013_882,
        13_000_002_233, 13_000_002_780, 13_020_002_538, 13_181_005_147, 13_197_001_588, 13_320_002_430,
        13_400_000_102, 13_428_007_081, 13_430_001_203, 13_430_002_492, 13_442_009_424, 13_445_008_141,
        13_890_800_640, 14_000_007_139, 14_000_013_856, 14_000_019_302, 14_000_023_822, 14_390_201_673,
        15_240_000_301, 16_240_000_286, 16_250_000_227,
        102_390_000_158, 200_000_000_197, 200_000_014_574, 200_000_015_800, 200_020_014_263, 200_140_060_668,
        200_140_060_750, 200_160_000_002, 200_192_000_279,
        201_390_080_129, 201_640_080_421, 202_000_000_002, 202_000_000_149,
        300_020_000_152, 300_020_000_492, 300_020_010_245, 300_140_202_270, 300_250_000_051, 300_250_000_191,
        602_500_000_115,
        300_500_000_048, 300_500_000_059, 300_500_000_072, 300_500_000_088, 300_500_000_313, 301_390_000_108,
        302_390_000_116, 308_197_001_645, 400_390_060_130, 401_890_080_699, 402_390_010_127, 413_020_004_166,
        413_181_000_330, 500_181_000_425, 502_192_000_248, 502_192_000_326, 513_440_000_873, 513_441_001_702,
        31_597, 427_062_700_005, 13_470_005_009, 14_220_004_392, 513_460_000_976, 513_480_001_326,
    ];
    SEEDS.par_iter().for_each(|&seed| assert_eq!(run(seed).err(), None, "seed {seed}"));
}

#[test]
#[ignore = "a known issue"]
fn the_other_side_of_a_forced_split_hands_over_no_dropped_sample() {
    assert_eq!(limits::drop_behind_a_partition(true), Ok(()));
}

#[test]
fn only_force_lets_one_side_of_a_partition_drop_a_sample_that_the_other_serves() {
    assert_eq!(limits::drop_behind_a_partition(false), Ok(()));
    let breach = limits::drop_behind_a_partition(true).unwrap_err();
    assert_eq!(breach, "promise 1: w0 hands over a slice with 0 of 1 changed samples");
}

#[test]
#[ignore = "a known issue"]
fn a_worker_that_was_put_back_while_the_ledgers_were_lost_serves_no_earlier_slice() {
    assert_eq!(limits::ask_again_after_the_ledger_is_lost(true), Ok(()));
}

#[test]
fn a_worker_serves_an_earlier_slice_after_the_loss_of_the_ledger_only_if_disks_were_put_back() {
    assert_eq!(limits::ask_again_after_the_ledger_is_lost(false), Ok(()));
    let breach = limits::ask_again_after_the_ledger_is_lost(true).unwrap_err();
    assert!(breach.starts_with("barrier: w1 serves Release { serial: 1,"), "{breach}");
}

#[test]
fn an_addition_that_comes_back_overrules_a_release_only_if_the_ledger_was_restored_with_the_wipe() {
    assert_eq!(limits::bring_back_an_addition(false), Ok(()));
    let breach = limits::bring_back_an_addition(true).unwrap_err();
    assert_eq!(breach, "barrier: the release that trainers hold is overruled");
}

#[test]
fn a_worker_refuses_a_slice_after_an_addition_is_back_only_if_the_ledger_was_restored_with_the_wipe() {
    assert_eq!(limits::read_on_after_an_addition_is_back(false), Ok(()));
    let breach = limits::read_on_after_an_addition_is_back(true).unwrap_err();
    assert_eq!(breach, "barrier: w2 took its slice away before all its ranks had asked for another");
}

#[test]
#[ignore = "a known issue"]
fn a_worker_serves_its_trainers_slice_after_the_ledger_and_disks_have_gone_back() {
    assert_eq!(limits::read_on_after_an_addition_is_back(true), Ok(()));
}

#[test]
fn a_worker_refuses_a_slice_of_another_line_of_history_only_if_that_has_other_drops() {
    assert_eq!(limits::read_on_in_another_line(false), Ok(()));
    let breach = limits::read_on_in_another_line(true).unwrap_err();
    assert_eq!(breach, "barrier: w2 took its slice away before all its ranks had asked for another");
}

#[test]
fn a_worker_gives_up_a_second_run_that_has_decided_nothing() {
    assert_eq!(limits::give_up_a_second_run(), Ok(()));
}

#[test]
fn only_force_splits_a_job_from_a_master_that_once_had_another_run() {
    assert_eq!(limits::split_from_a_master_that_had_another_run(false), Ok(false));
    assert_eq!(limits::split_from_a_master_that_had_another_run(true), Ok(true));
}
