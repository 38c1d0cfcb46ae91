//! What it costs a large job between peers when a quarter of its machines fall silent together.

use std::time::Duration;

use reshuffle_sim::lost_rack::Rack;

const LONGEST_WAIT: Duration = Duration::from_secs(15);

fn check_waits(rack: Rack) {
    let waits = [rack.wait_for_slices().unwrap(), rack.wait_for_an_epoch().unwrap()];
    println!("{rack:?}: {waits:.1?}");
    assert!(waits.iter().all(|&wait| wait <= LONGEST_WAIT), "{rack:?}: {waits:.1?}");
}

#[test]
fn silent_owners_that_follow_each_other_cost_one_wait() {
    check_waits(Rack { workers: 96, is_scattered: false, has_the_leader: false });
}

#[test]
fn the_waits_for_owners_senders_and_the_leader_do_not_add_up() {
    check_waits(Rack { workers: 96, is_scattered: true, has_the_leader: true });
}

#[test]
#[ignore = "a known issue"]
fn owners_that_the_master_hears_and_a_worker_cannot_reach_cost_one_wait() {
    let job = Rack { workers: 48, is_scattered: false, has_the_leader: false };
    let wait = job.wait_behind_a_cut().unwrap();
    assert!(wait <= LONGEST_WAIT, "{wait:.1?}");
}

#[test]
#[ignore = "takes half an hour and 10 GB"]
fn the_wait_does_not_grow_with_the_job() {
    for workers in [64, 256, 1000] {
        for has_the_leader in [false, true] {
            check_waits(Rack { workers, is_scattered: has_the_leader, has_the_leader });
        }
    }
}

#[test]
fn the_epochs_after_a_pause_cost_what_those_before_it_did() {
    for has_the_leader in [false, true] {
        let rack = Rack { workers: 64, is_scattered: false, has_the_leader };
        let (before, after) = rack.periods_around_a_pause().unwrap();
        println!("{before:.2?} {after:.2?}");
        for period in after {
            assert_eq!((before.bytes_from_senders, period.bytes_from_senders), (0, 0), "{rack:?}");
            assert!(period.lasts <= before.lasts.mul_f64(1.25), "{rack:?}: {period:?} after {before:?}");
        }
    }
}
