//! An early start that a sender's memory would not hold becomes a normal one.

mod common;

use common::Stage;
use reshuffle_node::LinkId;
use reshuffle_wire::control::{GoalProgress, Order, RoleInfo, SenderReport, ToMaster, WorkerReport};

const WORKER: LinkId = LinkId(1);
const SENDER: LinkId = LinkId(2);

/// The worker asks for an early start, for long enough that a release can run its course. Returns whether one came.
fn ask_early(stage: &mut Stage, memory_bytes: u64, ready: Option<u64>) -> bool {
    for _ in 0..10 {
        stage.say(
            SENDER,
            &ToMaster::Sender(SenderReport { memory_bytes: Some(memory_bytes), ..Default::default() }),
        );
        let goals = stage.orders_to(WORKER).filter_map(|order| match order {
            Order::Direct(directive) => directive.goal,
            _ => None,
        });
        let progress = goals.last().map(|goal| GoalProgress { goal: goal.id, ready, ..Default::default() });
        let report = WorkerReport {
            roster_version: 1,
            asking: Some(0),
            asks_early: true,
            progress,
            ..Default::default()
        };
        stage.say(WORKER, &ToMaster::Worker(report));
    }
    stage.status().epoch.is_some()
}

#[test]
fn the_release_waits_for_whole_slices_only_if_a_sender_is_short_of_memory() {
    for (memory_bytes, is_early) in [(1 << 30, true), (1, false)] {
        let mut stage = Stage::new(1, Default::default());
        stage.greet_as_worker(WORKER, "w0");
        stage.greet(SENDER, "s0", RoleInfo::Sender { corpus: stage.status().spec.unwrap().corpus });
        assert_eq!(ask_early(&mut stage, memory_bytes, None), is_early);
        assert!(ask_early(&mut stage, memory_bytes, Some(0)));
    }
}
