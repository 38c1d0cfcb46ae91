//! The wait after a loss of many senders, relays or masters.

use std::time::Duration;

use reshuffle_sim::silent_nodes::{Loss, Transport, steps_around_a_pause, wait_after};

fn check(loss: Loss, transports: &[Transport]) {
    let cases = transports.iter().flat_map(|&it| [(it, true), (it, false)]);
    let waits = Vec::from_iter(cases.map(|case| (case, wait_after(loss, case.0, case.1, 0))));
    println!("{loss:?}: {waits:?}");
    assert!(waits.iter().all(|(_, wait)| wait.as_ref().is_ok_and(|&it| it <= Duration::from_secs(15))));
}

const ALL: [Transport; 3] = [Transport::Relays, Transport::Multicast, Transport::Peers];

#[test]
fn silent_senders_and_relays_cost_one_wait() {
    check(Loss::Senders, &ALL);
}

#[test]
fn senders_and_relays_that_only_the_master_reaches_cost_one_wait() {
    check(Loss::SendersWays, &ALL);
}

#[test]
fn silent_masters_cost_one_wait() {
    for has_etcd in [false, true] {
        check(Loss::Masters { has_etcd }, &[Transport::Peers]);
    }
}

#[test]
fn the_waits_for_masters_senders_and_relays_do_not_add_up() {
    for has_etcd in [false, true] {
        check(Loss::Both { has_etcd }, &ALL);
    }
}

/// A ring lasts for four epochs, and is laid in the two before.
#[test]
fn a_pause_costs_bytes_only_until_its_rings_have_ended() {
    let steps = steps_around_a_pause(0).unwrap();
    let most = steps[..5].iter().max().unwrap();
    assert!(steps[5] > *most && steps[12..].iter().all(|bytes| bytes <= most), "{steps:?}");
}
