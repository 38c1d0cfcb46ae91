//! What the master sends at the very moment of a release.

mod common;

use std::ops::Range;

use common::{Stage, WORKER};
use reshuffle_node::LinkId;
use reshuffle_plan::Needs;
use reshuffle_wire::control::{GoalProgress, Order, Outlook, Role, SenderReport, ToMaster, WorkerReport};

const SENDER: LinkId = LinkId(9);

/// Two workers complete the barrier of epoch 0. Each gives an outlook if it is given a horizon.
fn sent_at_the_release(horizons: [Option<u32>; 2], goals_late: u64) -> Vec<Range<u32>> {
    let (mut stage, workers) = (Stage::new(2, Default::default()), [LinkId(1), LinkId(2)]);
    let asking = WorkerReport { roster_version: 1, asking: Some(0), ..WorkerReport::default() };
    for (link, name) in workers.into_iter().zip(["w0", "w1"]) {
        stage.greet(link, name, WORKER);
        stage.say(link, &ToMaster::Worker(asking.clone()));
    }
    stage.greet(SENDER, "s0", Role::Sender { corpus: [0; 32] });
    stage.say(SENDER, &ToMaster::Sender(SenderReport { reaches_a_relay: true, ..SenderReport::default() }));
    let goal = stage.orders_to(SENDER).find_map(|order| match order {
        Order::Pursue { goal, .. } => Some(goal.id),
        _ => None,
    });
    let goal = goal.unwrap();
    let (held_samples, slice_samples, horizon, missed_much, set_back) = Default::default();
    let progress =
        GoalProgress { goal, horizon, held_samples, slice_samples, ready: Some(2), missed_much, set_back };
    for (link, horizon) in workers.into_iter().zip(horizons) {
        if let Some(horizon) = horizon {
            let outlook = Outlook { after: goal - goals_late, needs: Needs::NO_EXCEPTIONS, horizon };
            stage.say(link, &ToMaster::Outlook(outlook));
        }
        stage.say(link, &ToMaster::Worker(WorkerReport { progress: Some(progress), ..asking.clone() }));
    }
    assert!(stage.orders_to(SENDER).any(|it| matches!(it, Order::Pursue { goal, .. } if goal.epoch == 1)));
    let sent = stage.orders_to(SENDER).filter_map(|order| match order {
        Order::Send { segments } => Some(segments),
        _ => None,
    });
    sent.collect()
}

#[test]
fn the_next_stream_begins_as_far_as_every_outlook_has_room() {
    let sent = sent_at_the_release([Some(90), Some(40)], 0);
    assert!(sent.into_iter().flatten().eq(0..40));
}

#[test]
fn it_waits_for_a_worker_that_gave_none_or_gave_it_for_another_goal() {
    assert_eq!(sent_at_the_release([Some(90), None], 0), []);
    assert_eq!(sent_at_the_release([Some(90), Some(40)], 1), []);
}
