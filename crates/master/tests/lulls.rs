//! Multicast can keep a slow port too full for its worker to be heard, so it all but stops before an eviction.

mod common;

use std::time::Duration;

use common::Stage;
use reshuffle_node::LinkId;
use reshuffle_wire::{
    control::{LinkSettings, Order, RoleInfo, ToMaster},
    multicast::MulticastSettings,
};

const SENDER: LinkId = LinkId(9);
const CAP: u64 = 50_000_000;

/// Runs past `--evict-after`, while w2 is heard only if the sender's rate fits its port. Returns how many members are left,
/// and for how many seconds the rate was below the cap.
fn run_behind_a_port_of(bits_per_second: u64, evict_after_s: u64) -> (usize, u64) {
    let range = "239.192.0.0/16".parse().unwrap();
    let multicast = MulticastSettings { range, max_groups: 1, port: 1, ttl: 1, mtu: 1500, has_braids: false };
    let link = LinkSettings { multicast: Some(multicast), bits_per_second: Some(CAP), ..Default::default() };
    let (mut stage, mut rate, mut slow_turns) =
        (Stage::evicting_after(Duration::from_secs(evict_after_s), 3, link), CAP, 0);
    (0..3).for_each(|it| stage.greet_as_worker(LinkId(1 + it), &format!("w{it}")));
    stage.greet(SENDER, "s0", RoleInfo::Sender { corpus: stage.status().spec.unwrap().corpus });
    for _ in 0..(evict_after_s + 30) * 5 {
        let heard = 1..=if rate <= bits_per_second { 3 } else { 2 };
        let reports = heard.map(|it| (LinkId(it), ToMaster::Worker(Default::default())));
        stage.say_at_once(reports.chain([(SENDER, ToMaster::Sender(Default::default()))]));
        for order in stage.take_orders_to(SENDER) {
            if let Order::RelayAssignment(assignment) = order {
                rate = assignment.bits_per_second.unwrap();
            }
        }
        slow_turns += u64::from(rate < CAP);
    }
    (stage.status().members.names().len(), slow_turns.div_ceil(5))
}

#[test]
fn a_worker_that_the_stream_drowns_out_stays_a_member() {
    assert_eq!(run_behind_a_port_of(100_000, 600), (3, 1));
}

#[test]
fn a_dead_worker_is_evicted_after_one_short_lull() {
    assert!(matches!(run_behind_a_port_of(0, 600), (2, ..=9)));
}

#[test]
fn an_eviction_waits_for_a_whole_lull_however_soon_it_is_due() {
    assert!(matches!(run_behind_a_port_of(100_000, 2), (3, _)));
    assert!(matches!(run_behind_a_port_of(0, 2), (2, 8..=9)));
}
