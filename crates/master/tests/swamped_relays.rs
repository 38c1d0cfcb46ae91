//! What the master makes of a relay, or a multicast sender, that leaves its share of the cap unused.

mod common;

use common::Stage;
use reshuffle_node::LinkId;
use reshuffle_wire::{
    control::{LinkSettings, Order, RelayLoad, RoleInfo, SenderReport, ToMaster},
    multicast::MulticastSettings,
};

const CAP: u64 = 1_000_000;

fn share(stage: &Stage, node: LinkId) -> u64 {
    let shares = stage.orders_to(node).filter_map(|order| match order {
        Order::RelayAssignment(charge) => charge.bits_per_second,
        _ => None,
    });
    shares.last().unwrap()
}

#[test]
fn a_swamped_relay_yields_part_of_the_cap_and_a_lone_one_has_it_all() {
    let mut stage = Stage::new(1, LinkSettings { bits_per_second: Some(CAP), ..Default::default() });
    let (slow, fast) = (LinkId(1), LinkId(2));
    stage.greet_as_worker(LinkId(3), "w0");
    stage.say(LinkId(3), &ToMaster::Worker(Default::default()));
    stage.greet(slow, "r0", RoleInfo::Relay { address: "r0".into() });
    stage.greet(fast, "r1", RoleInfo::Relay { address: "r1".into() });
    assert_eq!([share(&stage, slow), share(&stage, fast)], [CAP / 2; 2]);

    let load = |is_busy| ToMaster::RelayLoad(RelayLoad { is_busy, lag_ms: None });
    stage.say(fast, &load(true));
    (0..9).for_each(|_| stage.say(slow, &load(false)));
    assert!(share(&stage, slow) < CAP / 3);
    assert!((CAP - 1..=CAP).contains(&(share(&stage, slow) + share(&stage, fast))));

    // By now the other has been silent for too long.
    (0..10).for_each(|_| stage.say(slow, &load(false)));
    assert_eq!(share(&stage, slow), CAP);
}

#[test]
fn a_sender_that_had_no_segments_has_its_share_back_as_soon_as_it_sends() {
    let range = "239.192.0.0/16".parse().unwrap();
    let multicast =
        Some(MulticastSettings { range, max_groups: 8, port: 1, ttl: 1, mtu: 1500, has_braids: false });
    let mut stage =
        Stage::new(1, LinkSettings { bits_per_second: Some(CAP), multicast, ..Default::default() });
    let (idle, busy) = (LinkId(1), LinkId(2));
    stage.greet_as_worker(LinkId(3), "w0");
    stage.say(LinkId(3), &ToMaster::Worker(Default::default()));
    let corpus = stage.status().spec.unwrap().corpus;
    stage.greet(idle, "s0", RoleInfo::Sender { corpus });
    stage.greet(busy, "s1", RoleInfo::Sender { corpus });
    let mut share_after = |reports, uses_its_rate| {
        for _ in 0..reports {
            stage.say(busy, &ToMaster::Sender(SenderReport { uses_its_rate: true, ..Default::default() }));
            stage.say(idle, &ToMaster::Sender(SenderReport { uses_its_rate, ..Default::default() }));
        }
        share(&stage, idle)
    };
    assert_eq!(share_after(20, false), CAP / 9);
    assert_eq!(share_after(2, true), CAP / 2);
}
