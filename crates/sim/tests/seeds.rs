use reshuffle_sim::{
    FIRST_BACKUP_SEED, FIRST_CAPPED_PEERS_SEED, FIRST_CHANGES_IN_LEGS_SEED, FIRST_CHANGES_SEED,
    FIRST_DAMAGE_SEED, FIRST_FORGERY_SEED, FIRST_LAUNCH_SEED, FIRST_LEDGER_SEED, FIRST_MIXTURE_SEED,
    FIRST_MULTICAST_SEED, FIRST_OPERATOR_SEED, FIRST_PEERS_SEED, FIRST_READERS_SEED, FIRST_REPLACEMENT_SEED,
    FIRST_ROUNDS_SEED, FIRST_SLOW_OWNER_SEED, FIRST_STALL_SEED, FIRST_UNHEARD_RELEASE_SEED,
    FIRST_UPGRADE_SEED, FIRST_VALIDATION_SEED, Fault, run, sweep,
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
fn senders_help_with_one_slow_owner_and_not_where_all_are_slow() {
    faults_of_passing(FIRST_SLOW_OWNER_SEED..FIRST_SLOW_OWNER_SEED + 8);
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
fn the_samples_of_an_overruled_addition_leave_room_for_the_rest_of_an_epoch() {
    assert_eq!(run(401_890_080_699).err(), None);
}

#[test]
fn samples_that_are_dropped_before_any_release_leave_the_disks_at_once() {
    assert_eq!(run(400_390_060_130).err(), None);
}

#[test]
fn a_stream_is_not_repeated_for_copies_that_only_its_early_release_has_made_room_for() {
    assert_eq!(run(200_140_060_750).err(), None);
}

#[test]
fn a_read_waits_for_no_more_than_two_rounds() {
    faults_of_passing(301_000_400_125..301_000_400_126);
}

#[test]
fn the_promises_hold_with_rounds() {
    faults_on_each_transport(FIRST_ROUNDS_SEED, 40);
}

#[test]
fn holes_cause_no_fetch_in_an_early_start() {
    assert_eq!(run(102_000_000_315).err(), None);
}

fn faults_on_each_transport(first: u64, seeds: u64) -> Vec<Fault> {
    let firsts = [0, FIRST_MULTICAST_SEED, FIRST_PEERS_SEED].map(|transport| first + transport);
    firsts.map(|first| faults_of_passing(first..first + seeds)).concat()
}

/// In these jobs trainers ask at different times, and one worker's ask for no early start.
#[test]
fn a_stream_is_not_begun_again_for_an_early_start_that_cannot_be() {
    for seed in [250_009_173, 2_250_004_605, 2_250_010_332] {
        assert_eq!(run(seed).err(), None);
    }
}

/// In an early start the validation part, a sample that a peer kept back, and an ordinary fetch each waited behind others.
#[test]
fn what_trainers_wait_for_is_not_held_up_by_other_fetches() {
    for seed in [2_250_001_443, 2_250_004_013, 2_250_004_945, 1_250_007_973] {
        assert_eq!(run(seed).err(), None, "seed {seed}");
    }
}

/// A sync failed while the store was being opened, and the next opening kept a copy that the first had found torn.
#[test]
fn a_recovery_that_is_cut_short_can_be_repeated() {
    assert_eq!(run(21_772).err(), None);
}

#[test]
fn a_launch_on_fewer_machines_can_validate_first_on_a_small_disk() {
    for seed in [1_750_009_110, 1_750_011_274] {
        assert_eq!(run(seed).err(), None, "seed {seed}");
    }
}

#[test]
fn an_earlier_launch_does_not_evict_a_worker_that_it_turns_away() {
    assert_eq!(run(1_750_027_613).err(), None);
}

#[test]
fn a_worker_says_so_if_a_slice_that_was_released_early_exceeds_its_disk() {
    assert_eq!(run(208_903).err(), None);
}

/// The simulated operator had left the validation part out, and so ignored a true complaint.
#[test]
fn a_released_slice_may_exceed_a_disk_only_with_its_validation_part() {
    assert_eq!(run(1_294_000_809).err(), None);
}

/// Longer sweeps found these: a plan that waited for one sync after another, old fetches that held up an early
/// start, and a peer that trickled for minutes.
#[test]
fn seeds_that_have_failed_pass() {
    for seed in [87_079, 2_000_005_550, 2_000_017_366, 2_000_013_708, 2_000_303_290] {
        assert_eq!(run(seed).err(), None, "seed {seed}");
    }
}

/// Each waited for an operator, though every voter was there.
#[test]
fn all_voters_go_on_whatever_a_removal_of_most_has_left_on_their_disks() {
    for seed in [8_093_000_202, 8_093_000_332, 8_093_000_488] {
        assert_eq!(run(seed).err(), None, "seed {seed}");
    }
}

/// The judge took a lease that had been refused for that of a slice held over.
#[test]
fn a_lease_that_is_refused_after_a_wipe_holds_nothing_over() {
    assert_eq!(run(3381).err(), None);
}

/// Every worker's first fetch went to the same relay.
#[test]
fn workers_that_all_fetch_at_once_use_all_relays() {
    assert_eq!(run(7_102_521).err(), None);
}

/// One read waited for a fetch behind an earlier stream's turn, and one for a chunk that urgent ones overtook.
#[test]
fn nothing_that_a_read_waits_for_is_overtaken_for_long() {
    for seed in [1_257_170_411, 1_007_080_486] {
        assert_eq!(run(seed).err(), None, "seed {seed}");
    }
}

/// Workers had passed over the senders that ended their fetches for the early start.
#[test]
fn a_read_in_an_early_start_waits_for_under_a_quarter_of_a_pass() {
    assert_eq!(run(1_294_000_359).err(), None);
}

/// Urgent fetches waited out the stream's turn after ordinary ones, which repairs made long.
#[test]
fn a_read_in_an_early_start_on_a_bad_fabric_waits_for_under_a_quarter_of_a_pass() {
    assert_eq!(run(1_084_022_266).err(), None);
}

#[test]
fn announcements_to_many_workers_leave_room_on_a_slow_link() {
    for seed in [1_007_030_435, 1_007_141_159] {
        assert_eq!(run(seed).err(), None, "seed {seed}");
    }
}

#[test]
fn repairs_for_workers_that_have_left_do_not_hold_up_the_members() {
    assert_eq!(run(201_640_080_421).err(), None);
}

#[test]
fn what_peers_copy_after_their_last_reports_counts_towards_the_epoch() {
    assert_eq!([run(202_000_000_002).err(), run(202_000_000_149).err()], [None, None]);
}

#[test]
fn a_job_whose_link_is_full_of_resent_datagrams_is_not_stuck() {
    assert_eq!(run(1_583_016_438).err(), None);
}

#[test]
fn a_copy_that_a_failed_opening_has_torn_may_be_listed_before_it_is_hashed() {
    assert_eq!(run(757_150_298).err(), None);
}

#[test]
fn trainers_may_be_given_a_slice_that_was_released_before_the_last() {
    assert_eq!(run(4058).err(), None);
}

/// The judge took a dead process's late words for those of its successor.
#[test]
fn a_worker_is_judged_by_its_latest_process() {
    for seed in [31_000_040, 2_281_021_019] {
        assert_eq!(run(seed).err(), None, "seed {seed}");
    }
}

#[test]
fn parity_that_is_lost_for_many_workers_does_not_fill_a_slow_link_with_copies() {
    assert_eq!(run(1_031_010_309).err(), None);
}

#[test]
fn repeats_in_a_rest_that_was_released_early_may_take_their_time_on_a_slow_link() {
    assert_eq!(run(1_081_000_293).err(), None);
}

#[test]
fn a_lease_that_was_given_up_for_other_members_stays_revoked_when_the_members_change_back() {
    assert_eq!(run(8_081_006_229).err(), None);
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
fn a_job_with_credentials_begins_after_two_masters_took_changes_that_neither_confirmed() {
    faults_of_passing(8_082_010_204..8_082_010_205);
}

#[test]
fn a_wiped_worker_may_hear_what_its_trainers_hold_before_it_hears_of_its_launch() {
    faults_of_passing(590_002_280..590_002_281);
}

#[test]
fn a_read_in_an_early_start_does_not_wait_long_after_a_wipe_and_a_reset() {
    faults_of_passing(90_015_653..90_015_654);
}

#[test]
fn a_read_in_an_early_start_does_not_wait_long_after_a_reset_that_only_the_relay_has_seen() {
    faults_of_passing(92_005_324..92_005_325);
}

#[test]
fn a_read_in_an_early_start_does_not_wait_long_for_a_fetch_that_is_made_twice() {
    faults_of_passing(95_014_765..95_014_766);
}

#[test]
fn a_read_in_an_early_start_does_not_wait_long_behind_two_relays() {
    faults_of_passing(95_028_348..95_028_349);
}

#[test]
fn a_read_that_resumes_early_in_a_repeated_source_does_not_wait_long() {
    faults_of_passing(200_000_000_197..200_000_000_198);
}

#[test]
fn a_disk_with_rounds_is_cut_back_before_the_stream_goes_on_after_a_launch() {
    for seed in [48, 59, 72, 88, 313].map(|it| 300_500_000_000 + it) {
        assert_eq!(run(seed).err(), None, "seed {seed}");
    }
}

#[test]
fn trainers_with_rounds_can_validate_on_a_disk_that_has_lost_its_part() {
    for seed in [300_250_000_051, 300_250_000_191, 301_390_000_108, 302_390_000_116] {
        assert_eq!(run(seed).err(), None, "seed {seed}");
    }
}

#[test]
fn a_job_with_credentials_goes_on_after_many_cuts_and_forgeries() {
    faults_of_passing(7_090_018_036..7_090_018_037);
}

#[test]
fn a_master_may_ignore_a_forged_release_of_an_earlier_generation() {
    faults_of_passing(7_095_002_272..7_095_002_273);
}

#[test]
fn a_worker_that_is_hung_up_on_for_its_term_is_not_evicted() {
    faults_of_passing(7_100_101_398..7_100_101_399);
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

#[test]
fn a_healthy_owner_at_its_cap_is_not_given_up_and_receipts_are_for_durable_samples() {
    for seed in [102_390_000_047, 102_390_000_158] {
        faults_of_passing(seed..seed + 1);
    }
}

#[test]
fn a_read_does_not_wait_behind_all_the_ordinary_fetches_of_a_repeated_source() {
    for seed in [200_000_013_088, 200_000_015_800] {
        faults_of_passing(seed..seed + 1);
    }
}

#[test]
fn a_read_of_a_repeated_source_does_not_wait_long_after_a_wipe_in_an_early_start() {
    faults_of_passing(200_000_014_574..200_000_014_575);
}

#[test]
fn a_store_that_opens_late_takes_no_room_for_a_source_that_has_no_goal_yet() {
    assert_eq!(run(402_390_010_127).err(), None);
}

#[test]
fn ranks_can_read_on_a_disk_that_holds_only_one_of_their_samples() {
    assert_eq!(run(301_390_003_135).err(), None);
}

#[test]
fn a_read_of_a_mixture_waits_for_the_very_segment_that_has_its_sample() {
    for seed in [202_140_003_001, 200_160_000_002] {
        assert_eq!(run(seed).err(), None, "seed {seed}");
    }
}

#[test]
fn a_list_that_failed_syncs_have_filled_is_handed_over_with_every_place() {
    assert_eq!(run(200_140_060_668).err(), None);
}

#[test]
fn a_sender_that_is_slow_to_plan_does_not_have_a_round_fetched_plain() {
    for seed in [300_020_000_410, 300_020_000_492] {
        assert_eq!(run(seed).err(), None, "seed {seed}");
    }
}

#[test]
fn a_request_is_taken_back_though_its_trainers_death_is_seen_late() {
    assert_eq!(run(2_140_044_190).err(), None);
}

#[test]
fn a_stream_that_is_only_slow_does_not_have_a_round_fetched_plain() {
    assert_eq!(run(301_005_000_912).err(), None);
}

#[test]
fn a_read_waits_for_a_later_leg_of_its_round() {
    assert_eq!(run(300_140_082_054).err(), None);
}

#[test]
fn a_master_that_completes_anothers_release_goes_on_with_coded_rounds() {
    assert_eq!(run(300_020_000_152).err(), None);
}

#[test]
fn a_read_of_the_next_round_is_not_fetched_while_a_heavy_leg_goes_by() {
    assert_eq!(run(300_020_010_245).err(), None);
}

#[test]
fn a_read_does_not_wait_out_two_senders_that_pause_in_turn() {
    assert_eq!(run(200_020_014_263).err(), None);
}

#[test]
fn senders_get_one_head_start_on_a_slow_owner_whose_answers_break() {
    assert_eq!(run(402_140_060_479).err(), None);
}

#[test]
fn a_holder_that_is_wiped_and_then_put_back_from_a_copy_counts_as_an_old_one() {
    for seed in [140_043_941, 10_890_042_200] {
        assert_eq!(run(seed).err(), None, "seed {seed}");
    }
}

#[test]
fn a_job_that_was_founded_twice_goes_on_after_a_backup_of_either_run_is_put_back() {
    for seed in [
        2_140_044_939,
        10_390_043_474,
        10_890_044_231,
        11_140_044_272,
        11_890_048_271,
        13_000_002_780,
        14_000_007_139,
        14_000_019_302,
        14_000_023_822,
    ] {
        assert_eq!(run(seed).err(), None, "seed {seed}");
    }
}

#[test]
fn a_master_that_changes_its_run_needs_the_ledger_that_it_had_taken_for_foreign() {
    assert_eq!(run(14_000_013_856).err(), None);
}

#[test]
fn a_worker_whose_retries_have_no_room_tells_the_master() {
    assert_eq!(run(2_390_030_136).err(), None);
}

#[test]
fn after_a_fork_no_worker_is_told_of_an_earlier_record_than_its_own() {
    for seed in [10_390_041_320, 10_140_049_317, 201_390_080_129] {
        assert_eq!(run(seed).err(), None, "seed {seed}");
    }
}

#[test]
fn a_worker_gives_up_the_slice_of_a_first_release_that_was_overruled() {
    assert_eq!(run(13_000_002_233).err(), None);
}

#[test]
fn a_disk_from_before_a_launch_or_an_upgrade_counts_as_an_old_one() {
    for seed in [13_410_000_213, 13_400_000_102] {
        assert_eq!(run(seed).err(), None, "seed {seed}");
    }
}

#[test]
fn after_a_fork_a_worker_serves_what_was_asked_for_whatever_the_lost_line_had_reached() {
    for seed in [13_320_002_430, 13_020_002_538, 413_020_004_166] {
        assert_eq!(run(seed).err(), None, "seed {seed}");
    }
}

#[test]
fn after_an_upgrade_and_losses_the_job_goes_on_by_what_status_advises() {
    for seed in [13_430_001_203, 13_430_002_492] {
        assert_eq!(run(seed).err(), None, "seed {seed}");
    }
}

#[test]
fn a_master_is_not_held_to_a_proposal_that_it_has_refused() {
    assert_eq!(run(5_890_047_512).err(), None);
}

#[test]
fn a_fork_that_was_forced_is_still_known_as_such_after_an_upgrade() {
    assert_eq!(run(11_890_047_340).err(), None);
}

#[test]
fn a_worker_that_learns_of_forgotten_releases_serves_no_earlier_slice() {
    assert_eq!(run(10_890_041_626).err(), None);
}

#[test]
fn a_flipped_byte_may_be_found_in_the_very_turn_of_a_handover() {
    assert_eq!(run(5_890_200_502).err(), None);
}

#[test]
fn force_lets_a_job_go_on_whose_only_member_was_emptied_in_an_upgrade() {
    assert_eq!(run(11_390_201_514).err(), None);
}

#[test]
fn workers_gather_at_one_master_though_an_old_disk_has_brought_back_a_lost_run() {
    assert_eq!(run(14_390_201_673).err(), None);
}

#[test]
fn a_worker_with_rounds_lists_only_intact_samples_on_a_disk_that_is_often_damaged() {
    assert_eq!(run(300_140_202_270).err(), None);
}

#[test]
fn a_master_gives_no_order_to_a_sender_whose_term_it_has_yet_to_reach() {
    assert_eq!(run(7_390_800_110).err(), None);
}

#[test]
fn one_init_is_enough_though_an_old_disk_brings_a_forced_record_with_no_name() {
    assert_eq!(run(13_890_800_640).err(), None);
}

#[test]
fn status_names_the_other_run_of_a_worker_whose_removal_was_cut_short() {
    assert_eq!(run(13_428_007_081).err(), None);
}

#[test]
fn a_job_goes_on_though_one_folder_has_a_founding_that_was_cut_short() {
    assert_eq!(run(10_179_000_111).err(), None);
}

#[test]
fn a_worker_that_is_added_back_asks_only_for_what_its_ranks_asked_last() {
    assert_eq!(run(308_179_001_642).err(), None);
}

#[test]
fn a_removed_worker_keeps_the_slice_whose_epoch_its_ranks_ask_for_again() {
    assert_eq!(run(13_440_004_745).err(), None);
}

#[test]
fn a_masters_crash_costs_no_more_than_promised() {
    assert_eq!(run(500_181_000_425).err(), None);
}

#[test]
fn a_worker_forgets_no_record_though_its_disk_is_sound() {
    assert_eq!(run(13_181_005_147).err(), None);
}

#[test]
fn a_job_goes_on_though_the_two_sides_of_a_split_have_dropped_all_between_them() {
    assert_eq!(run(413_181_000_330).err(), None);
}

#[test]
fn a_lease_of_a_lost_history_opens_no_slice_with_other_samples() {
    assert_eq!(run(513_440_000_873).err(), None);
}

#[test]
fn trainers_keep_their_slice_though_the_job_turns_to_a_history_with_other_drops() {
    assert_eq!(run(513_441_001_702).err(), None);
}

#[test]
fn what_a_worker_only_passes_on_to_the_readers_of_a_rest_keeps_to_its_budget() {
    for seed in [202_001_000_149, 502_192_000_248, 502_192_000_326] {
        assert_eq!(run(seed).err(), None);
    }
}

#[test]
fn reads_that_run_ahead_do_not_hold_the_next_round_back() {
    assert_eq!(run(302_191_000_380).err(), None);
}

#[test]
fn a_launch_is_repeated_only_with_the_promise_of_every_ledger() {
    assert_eq!(run(14_191_008_801).err(), None);
}

#[test]
fn the_two_sides_of_a_split_keep_their_own_records_through_an_upgrade() {
    assert_eq!(run(13_441_005_515).err(), None);
}

#[test]
fn a_forced_split_is_known_as_such_though_a_master_once_had_another_run() {
    assert_eq!(run(13_442_009_424).err(), None);
}

#[test]
fn a_job_that_begins_with_a_repeated_rest_between_peers_keeps_to_its_disk() {
    assert_eq!(run(502_192_000_248).err(), None);
    assert_eq!(run(502_192_000_326).err(), None);
    assert_eq!(run(202_001_000_149).err(), None);
}

#[test]
fn after_a_wipe_an_early_read_does_not_wait_behind_other_fetches() {
    assert_eq!(run(200_192_000_279).err(), None);
}

#[test]
#[ignore = "a known issue"]
fn the_other_side_of_a_forced_split_hands_over_no_dropped_sample() {
    assert_eq!(run(413_195_002_658).err(), None);
}

#[test]
fn a_repeated_sample_takes_no_more_disk_in_an_eviction() {
    assert_eq!(run(200_197_000_654).err(), None);
}

#[test]
#[ignore = "a known issue"]
fn a_worker_that_was_put_back_while_the_ledgers_were_lost_serves_no_earlier_slice() {
    assert_eq!(run(13_196_008_529).err(), None);
    assert_eq!(run(513_445_001_076).err(), None);
}

#[test]
fn a_master_that_learns_of_a_forced_removal_claims_no_term_without_a_quorum() {
    assert_eq!(run(13_445_008_141).err(), None);
}

#[test]
fn a_restored_job_takes_the_later_record_that_a_removed_worker_has_shown() {
    assert_eq!(run(13_197_001_588).err(), None);
}

#[test]
fn a_founding_that_lost_a_race_is_not_forced_on_the_run_that_won() {
    assert_eq!(run(2_947_000_732).err(), None);
}

#[test]
fn a_job_goes_on_after_an_old_record_and_several_changes_of_members() {
    assert_eq!(run(308_197_001_645).err(), None);
}
