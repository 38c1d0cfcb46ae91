//! Seeds that once failed, each with the situation that it is kept for.
//!
//! A change of timing gives a seed another course, so each test names the marks that its job must hit. See
//! [`reshuffle_marks`]. For a new test, put a `mark!` at the branch of the fix, where it makes a difference.

use reshuffle_marks::Marks;
use reshuffle_sim::{
    limits::upgrade_after_one_side_is_lost,
    long_waits::{PASS, read_on_after_a_wipe},
    races::{take_back_a_request_for_a_later_epoch, wipe_a_worker_beside_a_lost_founding},
    stragglers::{Upsets, bytes_around_a_run_on, restart_the_master_over_old_hashes},
};

/// So many courses of a test's job are tried before the test asks for another job.
const COURSES: u64 = 2000;

/// Runs this seed's job with the delays and faults of that seed and those after it, until one hits all of the marks. Each
/// must keep the promises. The first few may be `skipped`, which saves the search where the situation is rare.
fn check(job: u64, skipped: u64, marks: &[&str]) {
    const TOOL: &str = "cargo run --profile sim -p reshuffle-sim --";
    match reshuffle_sim::find(Some(job), job + skipped..job + skipped + COURSES, marks) {
        Some((_, Ok(_))) => {}
        Some((seed, Err(breach))) => panic!("{breach}\nTo see how: {TOOL} replay --job {job} {seed}"),
        None => panic!(
            "job {job} no longer reaches this test's situation. For one that does: {TOOL} find --from {job} {}",
            Vec::from_iter(marks.iter().map(|mark| format!("\"{mark}\""))).join(" ")
        ),
    }
}

#[test]
fn after_a_wipe_an_early_read_does_not_wait_behind_other_fetches() {
    let marks = read_on_after_a_wipe(PASS / 2).unwrap();
    for mark in ["a read waits while a long stream goes by", "a read hurries a fetch outside an early start"]
    {
        assert!(marks.contains(mark), "{mark}");
    }
}

/// Late in the next epoch's stream, that has brought many samples which the hurried fetch would send before the awaited one.
#[test]
fn after_a_wipe_a_read_does_not_wait_for_samples_that_the_stream_has_brought() {
    assert_eq!(read_on_after_a_wipe(2 * PASS).err(), None);
}

/// The stream has filled the sender's window, which must not make the relay take that sender for a slow one.
#[test]
fn a_fetch_that_waits_only_for_the_link_is_not_repeated_at_another_sender() {
    let job = 400_390_060_506;
    assert_eq!([0..20, job..job + 1].map(|it| reshuffle_sim::breach_in_other_courses(job, it)), [None, None]);
}

#[test]
#[ignore = "a known issue"]
fn bursts_that_are_taken_back_from_a_relay_count_as_link_bytes() {
    let breach = |job| reshuffle_sim::breach_in_other_courses(job, job..job + 20);
    assert_eq!([127_062_700_300, 427_062_700_151].map(breach), [None, None]);
}

#[test]
#[ignore = "a known issue"]
fn a_read_that_has_waited_for_its_round_is_left_to_the_stream() {
    let job = 627_061_700_097;
    assert_eq!(reshuffle_sim::breach_in_other_courses(job, job..job + 20), None);
}

#[test]
#[ignore = "a known issue"]
fn bursts_that_are_taken_back_count_as_link_bytes_in_a_job_with_slow_syncs() {
    assert_eq!(reshuffle_sim::run(100_071_300_020).err(), None);
}

#[test]
#[ignore = "a known issue"]
fn a_read_that_has_waited_for_a_round_of_a_mix_is_left_to_the_stream() {
    assert_eq!(reshuffle_sim::run(600_072_300_106).err(), None);
}

#[test]
#[ignore = "a known issue"]
fn a_slow_port_does_not_have_other_workers_fetch_their_next_round() {
    let job = 527_062_700_275;
    assert_eq!(reshuffle_sim::breach_in_other_courses(job, job..job + 20), None);
}

#[test]
#[ignore = "a known issue"]
fn repeats_are_not_fetched_from_senders_while_the_master_is_down() {
    let job = 202_061_700_048;
    assert_eq!(reshuffle_sim::breach_in_other_courses(job, job..job + 200), None);
}

#[test]
#[ignore = "a known issue"]
fn a_pass_in_file_order_does_not_wait_for_a_sender_that_is_slow_to_plan() {
    let job = 30_072_300_106;
    assert_eq!(reshuffle_sim::breach_in_other_courses(job, job..job + 200), None);
}

#[test]
#[ignore = "a known issue"]
fn a_fetch_that_waits_in_a_busy_senders_queue_is_not_made_twice() {
    let job = 1_321_300_063;
    assert_eq!(reshuffle_sim::breach_in_other_courses(job, job..job + 200), None);
}

#[test]
fn a_fetch_that_waits_for_the_link_at_a_release_counts_towards_that_release() {
    let breach = |job| reshuffle_sim::run(job).err();
    assert_eq!([627_062_700_080, 627_062_700_212, 627_062_700_258].map(breach), [None, None, None]);
}

#[test]
fn a_sender_has_the_cap_as_soon_as_it_is_given_a_pass() {
    let job = 30_007_200_004;
    assert_eq!(reshuffle_sim::breach_in_other_courses(job, job..job + 20), None);
}

#[test]
fn a_sender_that_has_all_of_a_pass_gets_the_whole_cap() {
    let breach = |job| reshuffle_sim::breach_in_other_courses(job, job..job + 20);
    assert_eq!([30_062_700_032, 30_062_700_155].map(breach), [None, None]);
}

#[test]
fn a_worker_that_is_ahead_is_not_ready_for_a_new_master_on_old_hashes() {
    assert_eq!(restart_the_master_over_old_hashes(), Ok(()));
}

#[test]
fn workers_that_restart_ahead_of_a_release_keep_what_the_next_stream_has_brought() {
    for has_an_old_drop in [false, true] {
        let upsets = |has_restarts| Upsets {
            has_a_straggler: true,
            has_restarts,
            has_an_old_drop,
            ..Upsets::default()
        };
        let [calm, restarted] = [false, true].map(|it| bytes_around_a_run_on(upsets(it)).unwrap());
        assert!(restarted <= calm + calm / 10, "{restarted} bytes with the restarts, and {calm} without");
    }
}

#[test]
#[ignore = "a known issue"]
fn a_new_master_has_nothing_sent_again_that_waits_for_a_slow_worker() {
    let bytes = |has_a_straggler, has_a_new_master| {
        bytes_around_a_run_on(Upsets { has_a_straggler, has_a_new_master, ..Upsets::default() }).unwrap()
    };
    let (apart, both) = (bytes(true, false).max(bytes(false, true)), bytes(true, true));
    assert!(both <= apart + apart / 20, "{both} bytes with both upsets, and {apart} with one");
}

#[test]
#[ignore = "a known issue"]
fn a_worker_that_is_behind_and_has_to_fetch_keeps_the_next_stream() {
    let bytes = |has_a_straggler, has_damage| {
        bytes_around_a_run_on(Upsets { has_a_straggler, has_damage, ..Upsets::default() }).unwrap()
    };
    let (apart, both) = (bytes(true, false).max(bytes(false, true)), bytes(true, true));
    assert!(
        both <= apart + apart / 50,
        "{both} bytes with the delay and the damage, and {apart} with either"
    );
}

#[test]
fn a_fork_that_was_forced_is_still_known_as_such_after_an_upgrade() {
    for is_forced in [true, false] {
        let marks = upgrade_after_one_side_is_lost(is_forced).unwrap();
        assert_eq!(marks.contains("a forced fork shows only after an upgrade"), is_forced);
    }
}

/// The script must hit the mark whatever the delays are.
fn check_script(script: fn(u64) -> Result<Marks, String>, mark: &str) {
    let all = Vec::from_iter((0..10).map(|seed| script(seed).map(|marks| marks.contains(mark))));
    assert!(all.iter().all(|is_hit| *is_hit == Ok(true)), "{mark}, by seed: {all:#?}");
}

#[test]
fn trainers_may_be_given_a_slice_that_was_released_before_the_last() {
    let mark = "a worker serves a slice between the last that trainers had and the last release";
    check_script(take_back_a_request_for_a_later_epoch, mark);
}

#[test]
fn a_founding_that_lost_a_race_is_not_forced_on_the_run_that_won() {
    let mark = "an operator empties a master whose founding lost a race";
    check_script(wipe_a_worker_beside_a_lost_founding, mark);
}

macro_rules! situations {
    ($($test:ident: $job:literal $(+ $skipped:literal)?, $($mark:literal),+;)+) => {$(
        #[test]
        fn $test() {
            check($job, 0 $(+ $skipped)?, &[$($mark),+]);
        }
    )+};
}

situations! {
    a_worker_cuts_its_file_back_before_it_turns_ahead:
        5_052, "a worker that lets no stream in waits before it turns ahead";
    a_sample_is_written_by_the_lane_that_receives_it:
        2_970_000_850, "a sample that has landed is put";
    the_samples_of_an_overruled_addition_leave_room_for_the_rest_of_an_epoch:
        400_390_061_918, "a worker drops the samples of an overruled addition";
    samples_that_are_dropped_before_any_release_leave_the_disks_at_once:
        400_390_060_133, "a worker erases a sample that was dropped before any release";
    a_read_waits_for_no_more_than_two_rounds:
        301_000_400_125, "a read waits while a long stream goes by", "a read that is several rounds ahead is fetched";
    holes_cause_no_fetch_in_an_early_start:
        102_000_000_315, "the job has no faults", "an epoch with holes starts early";
    a_stream_is_not_begun_again_for_an_early_start_that_cannot_be:
        250_009_173, "the job has no faults", "members differ over an early start";
    the_validation_part_is_not_held_up_by_the_fetches_of_an_early_start:
        2_250_001_443, "trainers wait for their validation part before an early release";
    a_recovery_that_is_cut_short_can_be_repeated:
        11_220_003_252 + 170, "a store opens with the record of a move that was torn";
    a_launch_on_fewer_machines_can_validate_first_on_a_small_disk:
        1_750_009_226, "an earlier launch's slice makes way for the validation part";
    an_earlier_launch_does_not_evict_a_worker_that_it_turns_away:
        1_750_009_404, "a master turns away a worker of a later launch";
    a_lease_that_is_refused_after_a_wipe_holds_nothing_over:
        413_220_006_694 + 204, "the lease of a slice that was held over is refused";
    repairs_for_workers_that_have_left_do_not_hold_up_the_members:
        1_750_009_405, "a sender drops the repairs of a worker that has left";
    a_job_whose_link_is_full_of_resent_datagrams_is_not_stuck:
        1_583_016_438, "resent datagrams take an epoch past its usual deadline";
    a_copy_that_a_failed_opening_has_torn_may_be_listed_before_it_is_hashed:
        30_642 + 239, "a failed opening of a store tears a copy";
    a_lease_that_was_given_up_for_other_members_stays_revoked_when_the_members_change_back:
        11_220_002_430 + 164, "all ranks ask for their epoch again after the members have changed";
    a_wiped_worker_may_hear_what_its_trainers_hold_before_it_hears_of_its_launch:
        1_750_010_004, "a worker hears what its trainers hold before it hears of its launch";
    a_read_in_an_early_start_does_not_wait_long_behind_other_fetches:
        95_028_415, "a read waits while a long stream goes by", "a read hurries a fetch in an early start";
    a_read_does_not_wait_behind_all_the_ordinary_fetches_of_a_repeated_source:
        200_000_013_088, "a read waits while a long stream goes by", "a read hurries a fetch in an early start";
    a_read_of_a_mixture_waits_for_the_very_segment_that_has_its_sample:
        202_140_003_001, "a read waits while a long stream goes by";
    trainers_with_rounds_can_validate_on_a_disk_that_has_lost_its_part:
        300_250_000_077, "a round makes way for the validation part";
    a_worker_that_is_hung_up_on_for_its_term_is_not_evicted:
        7_100_101_398, "a master hangs up on a worker whose term it has yet to reach";
    a_healthy_owner_at_its_cap_is_not_given_up_and_receipts_are_for_durable_samples:
        102_390_000_047, "the job has no faults", "an owner says that its cap holds it back";
    ranks_can_read_on_a_disk_that_holds_only_one_of_their_samples:
        301_390_003_135, "several reads wait on a disk that has no room for all their samples";
    a_sender_that_is_slow_to_plan_does_not_have_a_round_fetched_plain:
        300_020_000_410, "only the master crashes", "workers are told that senders are busy";
    a_stream_that_is_only_slow_does_not_have_a_round_fetched_plain:
        301_005_000_912, "a read waits while a long stream goes by", "workers are told that senders are busy";
    a_read_waits_for_a_later_leg_of_its_round:
        300_140_082_054, "the job has no faults", "a read is of a later leg of the round that is arriving";
    a_master_that_completes_anothers_release_goes_on_with_coded_rounds:
        300_020_001_783, "only the master crashes", "a master goes on with steps after another's release";
    a_read_of_the_next_round_is_not_fetched_while_a_heavy_leg_goes_by:
        300_020_001_188, "only the master crashes", "a read of the next round waits while a heavy leg goes by";
    senders_get_one_head_start_on_a_slow_owner_whose_answers_break:
        402_140_060_479, "senders get no second head start on a slow owner";
    a_holder_that_is_wiped_and_then_put_back_from_a_copy_counts_as_an_old_one:
        10_890_042_200, "a holder that was wiped is put back from a copy";
    a_job_that_was_founded_twice_goes_on_after_a_backup_of_either_run_is_put_back:
        13_430_002_473, "an operator empties a worker's folder that is of another run";
    a_worker_whose_retries_have_no_room_tells_the_master:
        2_970_010_527, "only samples that wait for a retry lack room";
    a_worker_gives_up_the_slice_of_a_first_release_that_was_overruled:
        13_430_002_671, "a first release is overruled";
    a_disk_from_before_a_launch_or_an_upgrade_counts_as_an_old_one:
        13_410_000_213, "a worker comes back on a disk from before a launch or an upgrade";
    after_a_fork_a_worker_serves_what_was_asked_for_whatever_the_lost_line_had_reached:
        13_430_001_205, "after a fork a worker serves an earlier serial than the lost line had reached";
    an_unnamed_run_that_few_folders_have_goes_on_at_an_operators_word:
        13_430_002_394, "an operator vouches for an unnamed run that few folders have";
    a_master_is_not_held_to_a_proposal_that_it_has_refused:
        8_081_006_271, "a master refuses another's proposal";
    a_launch_that_finds_only_an_older_record_serves_what_its_trainers_ask_for:
        2_500_000_132,
        "a launch goes on from a record that lacks the release last given",
        "after a fork a worker serves an earlier serial than the lost line had reached";
    a_worker_that_is_added_back_asks_only_for_what_its_ranks_asked_last:
        308_179_001_642, "a removed worker's ranks have asked for another slice";
    a_removed_worker_keeps_the_slice_whose_epoch_its_ranks_ask_for_again:
        13_440_004_745, "a removed worker's ranks ask for the epoch that they have";
    what_a_worker_only_passes_on_to_the_readers_of_a_rest_keeps_to_its_budget:
        202_001_000_149, "peers pass on the rest of an epoch that repeats a source";
    reads_that_run_ahead_do_not_hold_the_next_round_back:
        302_191_000_380,
        "the job has no faults",
        "a worker that reads have made unready does not hold the next round back";
    a_launch_takes_effect_only_with_the_promise_of_every_ledger:
        14_191_018_377, "a launch waits for a ledger's promise";
    the_two_sides_of_a_split_keep_their_own_records_through_an_upgrade:
        13_441_005_515, "a job whose history has forked is upgraded";
    reads_in_file_order_wait_no_longer_than_the_pass:
        30_000_000_032, "a read may wait for the end of a long pass in file order";
    a_repeated_sample_takes_no_more_disk_in_an_eviction:
        200_197_000_654, "an eviction leaves a fixed disk whose slice repeats a sample";
    a_job_goes_on_from_a_record_that_only_another_master_was_shown:
        14_210_000_766, "a master takes a record that was shown to another";
    a_proposal_gives_way_to_a_committed_record_that_it_passes_over:
        13_000_000_784, "a forgotten proposal gives way";
    an_early_start_that_lacks_only_its_repeats_is_not_followed_by_another_pass:
        202_061_700_048 + 284,
        "only the master crashes",
        "an early start goes on to its repeats though trainers have moved on";
    a_read_does_not_wait_behind_a_refill_that_lacks_room:
        202_061_700_141, "a refill passes over a sample that lacks room";
    an_operator_whose_change_of_members_was_overtaken_asks_again:
        8_000_000_000, "a change of members is overtaken";
}

#[test]
fn a_launch_waits_for_a_silent_master() {
    check(500_000_323, 0, &["a launch waits for a silent master"]);
}
