//! How much of an epoch `status` shows as sent.

mod common;

use common::{Stage, spec};
use reshuffle_node::LinkId;
use reshuffle_plan::{Needs, SEGMENTS};
use reshuffle_wire::control::{
    GoalProgress, LinkSettings, Order, RoleInfo, SenderReport, ToMaster, WorkerReport,
};

#[test]
fn segments_that_a_sender_has_in_hand_count_as_far_as_they_have_crossed() {
    let (worker, sender) = (LinkId(1), LinkId(2));
    let mut stage = Stage::new(1, LinkSettings::default());
    stage.greet_as_worker(worker, "w0");
    stage.greet(LinkId(3), "r0", RoleInfo::Relay { address: "r0".into() });
    stage.greet(sender, "s0", RoleInfo::Sender { corpus: spec().corpus });
    let report = WorkerReport { roster_version: 1, asking: Some(0), ..Default::default() };
    stage.say(worker, &ToMaster::Worker(report.clone()));
    let goal_in = |order| if let Order::Direct(directive) = order { directive.goal } else { None };
    let goal = stage.orders_to(worker).filter_map(goal_in).last().unwrap().id;
    let progress = Some(GoalProgress { goal, segment_limit: SEGMENTS, ..Default::default() });
    stage.say(worker, &ToMaster::Needs { goal, needs: Needs::NO_EXCEPTIONS });
    for share in [0.0, 0.75] {
        let unreported_segments = share * f64::from(SEGMENTS);
        let of_sender = SenderReport { reaches_a_relay: true, unreported_segments, ..Default::default() };
        let of_worker = WorkerReport { progress, ..report.clone() };
        stage.say_at_once([(worker, ToMaster::Worker(of_worker)), (sender, ToMaster::Sender(of_sender))]);
        assert_eq!(stage.status().next.unwrap().sent, share);
    }
}
