//! Two processes that claim one worker's name.

mod common;

use common::{Stage, WORKER};
use reshuffle_node::LinkId;
use reshuffle_wire::control::{Order, ToMaster};

const FIRST: LinkId = LinkId(1);
const SECOND: LinkId = LinkId(2);

fn clash() -> Stage {
    let mut stage = Stage::new(1, Default::default());
    [FIRST, SECOND].into_iter().for_each(|link| stage.greet(link, "w0", WORKER));
    stage
}

#[test]
fn the_second_is_refused_if_the_first_answers() {
    let mut clash = clash();
    let answer = clash.orders_to(FIRST).find_map(|order| match order {
        Order::Ping { number } => Some(ToMaster::Pong { number }),
        _ => None,
    });
    clash.say(FIRST, &answer.unwrap());
    assert!(
        clash.orders_to(SECOND).any(|order| matches!(order, Order::Refused(line) if line.contains("--name")))
    );
}

#[test]
fn the_second_takes_over_however_late_the_dead_firsts_heartbeats_come() {
    let mut clash = clash();
    (0..20).for_each(|_| clash.say(FIRST, &ToMaster::Worker(Default::default())));
    (0..20).for_each(|_| clash.say(SECOND, &ToMaster::Worker(Default::default())));
    assert!(clash.orders_to(SECOND).any(|order| matches!(order, Order::Welcome { .. })));
}
