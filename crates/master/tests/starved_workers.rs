//! What the master does while a worker has no room for the slice that its trainers wait for.

mod common;

use common::Stage;
use reshuffle_node::LinkId;
use reshuffle_wire::control::{Goal, GoalProgress, Order, ToMaster, WorkerReport};

const WORKERS: [LinkId; 2] = [LinkId(1), LinkId(2)];

fn last_goal(stage: &Stage) -> Option<Goal> {
    let goals = stage.orders_to(WORKERS[0]).filter_map(|order| match order {
        Order::Direct(directive) => directive.goal,
        _ => None,
    });
    goals.last()
}

fn has_released(stage: &Stage) -> bool {
    stage.status().epoch.is_some()
}

/// Both workers ask for epoch 0, and report for long enough that a release can run its course.
fn report(stage: &mut Stage, ready_for: Option<Goal>, second_is_starved: bool) {
    let progress = ready_for.map(|goal| GoalProgress { goal: goal.id, ready: Some(0), ..Default::default() });
    for &worker in WORKERS.iter().cycle().take(20) {
        let is_starved = second_is_starved && worker == WORKERS[1];
        let report =
            WorkerReport { roster_version: 1, asking: Some(0), progress, is_starved, ..Default::default() };
        stage.say(worker, &ToMaster::Worker(report));
    }
}

#[test]
fn a_slice_that_may_have_made_way_must_be_reported_again_before_a_release() {
    let mut stage = Stage::new(2, Default::default());
    for (link, name) in WORKERS.into_iter().zip(["w0", "w1"]) {
        stage.greet_as_worker(link, name);
    }
    report(&mut stage, None, true);
    let yielding = last_goal(&stage);
    assert!(yielding.unwrap().yields_room);

    report(&mut stage, yielding, false);
    let ordinary = last_goal(&stage);
    assert!(!ordinary.unwrap().yields_room && !has_released(&stage));

    report(&mut stage, ordinary, false);
    assert!(has_released(&stage));
}
