//! What the master makes of a relay that says that it cannot keep up.

mod common;

use common::Stage;
use reshuffle_node::LinkId;
use reshuffle_wire::control::{LinkSettings, Order, RoleInfo, ToMaster};

const CAP: u64 = 1_000_000;

#[test]
fn a_swamped_relay_yields_part_of_the_cap_and_a_lone_one_has_it_all() {
    let mut stage = Stage::new(1, LinkSettings { bits_per_second: Some(CAP), ..Default::default() });
    let (slow, fast) = (LinkId(1), LinkId(2));
    let share = |stage: &Stage, relay| {
        let shares = stage.orders_to(relay).filter_map(|order| match order {
            Order::RelayAssignment(charge) => charge.bits_per_second,
            _ => None,
        });
        shares.last().unwrap()
    };
    stage.greet_as_worker(LinkId(3), "w0");
    stage.say(LinkId(3), &ToMaster::Worker(Default::default()));
    stage.greet(slow, "r0", RoleInfo::Relay { address: "r0".into() });
    stage.greet(fast, "r1", RoleInfo::Relay { address: "r1".into() });
    assert_eq!([share(&stage, slow), share(&stage, fast)], [CAP / 2; 2]);

    (0..10).for_each(|_| stage.say(slow, &ToMaster::CannotUseRate));
    assert!(share(&stage, slow) < CAP / 3);
    assert!((CAP - 1..=CAP).contains(&(share(&stage, slow) + share(&stage, fast))));

    // By now the other has been silent for too long.
    (0..10).for_each(|_| stage.say(slow, &ToMaster::CannotUseRate));
    assert_eq!(share(&stage, slow), CAP);
}
