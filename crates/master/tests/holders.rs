//! Senders that divide the corpus's files are told which of them the master hears.

mod common;

use std::time::Duration;

use common::Stage;
use reshuffle_node::LinkId;
use reshuffle_wire::control::{Order, RoleInfo, SenderReport, ToMaster};

fn last_word(stage: &Stage) -> (Vec<u32>, Duration) {
    let words = stage.orders_to(LinkId(0)).filter_map(|order| match order {
        Order::Holders { heard, silent_for } => Some((heard, silent_for)),
        _ => None,
    });
    words.last().unwrap()
}

#[test]
fn holders_hear_who_has_left_and_for_how_long_it_has_been_silent() {
    let mut stage = Stage::new(1, Default::default());
    stage.greet_as_worker(LinkId(9), "w0");
    stage.say(LinkId(9), &ToMaster::Worker(Default::default()));
    let corpus = stage.status().spec.unwrap().corpus;
    let report = |it: u32| {
        (LinkId(it.into()), ToMaster::Sender(SenderReport { holder: Some(it), ..Default::default() }))
    };
    (0..3).for_each(|it| stage.greet(LinkId(it), &format!("s{it}"), RoleInfo::Sender { corpus }));
    stage.say_at_once([0, 1, 2].map(report));
    assert_eq!(last_word(&stage), (vec![0, 1, 2], Duration::ZERO));

    stage.hang_up(LinkId(2));
    stage.say_at_once([0, 1].map(report));
    assert!(matches!(last_word(&stage), (heard, silence) if heard == [0, 1] && silence.as_secs() == 0));
    (0..20).for_each(|_| stage.say_at_once([report(0)]));
    assert!(matches!(last_word(&stage), (heard, silence) if heard == [0] && silence.as_secs() == 3));
}
