//! What senders are told when all workers fall silent in the middle of a stream, and when they come back to one.
//! Also when a few restart, or no sender can read all of the corpus.

mod common;

use common::Stage;
use reshuffle_node::LinkId;
use reshuffle_plan::{Needs, SEGMENTS};
use reshuffle_wire::control::{GoalId, GoalProgress, Order, RoleInfo, SenderReport, ToMaster, WorkerReport};

const WORKERS: [LinkId; 2] = [LinkId(1), LinkId(2)];
const SENDER: LinkId = LinkId(9);

fn asking() -> WorkerReport {
    WorkerReport { roster_version: 1, asking: Some(0), ..WorkerReport::default() }
}

/// Each tick is 200 ms.
fn only_the_sender_speaks(stage: &mut Stage, ticks: usize) {
    let report = ToMaster::Sender(SenderReport { reaches_a_relay: true, ..SenderReport::default() });
    (0..ticks).for_each(|_| stage.say(SENDER, &report));
}

/// The sender's latest goal, and whether it has been given segments of that.
fn senders_work(stage: &Stage) -> (GoalId, bool) {
    stage.orders_to(SENDER).fold((GoalId(0), false), |work, order| match order {
        Order::StartGoal { goal, .. } => (goal.id, false),
        Order::SendSegments { .. } => (work.0, true),
        _ => work,
    })
}

fn report(stage: &mut Stage, worker: LinkId) {
    let ((goal, _), segment_limit) = (senders_work(stage), SEGMENTS);
    let progress = GoalProgress { goal, segment_limit, ..GoalProgress::default() };
    stage.say(worker, &ToMaster::Needs { goal, needs: Needs::NO_EXCEPTIONS });
    stage.say(worker, &ToMaster::Worker(WorkerReport { progress: Some(progress), ..asking() }));
    only_the_sender_speaks(stage, 1);
}

fn stream_under_way() -> Stage {
    let mut stage = Stage::new(2, Default::default());
    for (link, name) in WORKERS.into_iter().zip(["w0", "w1"]) {
        stage.greet_as_worker(link, name);
        stage.say(link, &ToMaster::Worker(asking()));
    }
    stage.greet(SENDER, "s0", RoleInfo::Sender { corpus: [0; 32] });
    WORKERS.into_iter().for_each(|worker| report(&mut stage, worker));
    assert_eq!(senders_work(&stage), (GoalId(1), true));
    stage
}

#[test]
fn the_stream_rests_however_long_all_are_gone_and_begins_again_once_they_have_reported() {
    let mut stage = stream_under_way();
    // Longer than an eviction takes.
    only_the_sender_speaks(&mut stage, 3500);
    assert_eq!(senders_work(&stage), (GoalId(2), false));
    report(&mut stage, WORKERS[0]);
    assert_eq!(senders_work(&stage), (GoalId(2), false));
    report(&mut stage, WORKERS[1]);
    assert_eq!(senders_work(&stage), (GoalId(2), true));
}

#[test]
fn one_that_never_comes_back_is_not_waited_for_for_ever() {
    let mut stage = stream_under_way();
    only_the_sender_speaks(&mut stage, 500);
    (0..20).for_each(|_| report(&mut stage, WORKERS[0]));
    assert_eq!(senders_work(&stage), (GoalId(2), true));
}

#[test]
fn the_stream_goes_on_while_one_is_left() {
    let mut stage = stream_under_way();
    (0..100).for_each(|_| report(&mut stage, WORKERS[0]));
    assert_eq!(senders_work(&stage), (GoalId(1), true));
}

#[test]
fn a_new_sender_gets_long_needs_at_its_own_pace_and_no_work_before_it_has_them_all() {
    let mut stage = stream_under_way();
    let needs = Needs { lacks: (0..300_000).map(Into::into).collect(), ..Needs::NO_EXCEPTIONS };
    for worker in WORKERS {
        stage.say(worker, &ToMaster::Needs { goal: GoalId(1), needs: needs.clone() });
    }
    stage.say(SENDER, &ToMaster::Sender(SenderReport::default()));
    let new = LinkId(10);
    stage.greet(new, "s1", RoleInfo::Sender { corpus: [0; 32] });
    for (listed, has_work) in [(1 << 18, false), (1 << 19, false), (600_000, true)] {
        stage.say(new, &ToMaster::Sender(SenderReport { reaches_a_relay: true, ..SenderReport::default() }));
        let told = stage.orders_to(new).fold((0, false), |(listed, has_work), order| match order {
            Order::WorkerNeeds { needs, .. } => (listed + needs.lacks.len(), has_work),
            Order::NeedsPage { page, .. } => (listed + page.needs.lacks.len(), has_work),
            order => (listed, has_work || matches!(order, Order::SendSegments { .. })),
        });
        assert_eq!(told, (listed, has_work));
        stage.say(new, &ToMaster::NextPage);
    }
}

#[test]
fn senders_that_fail_in_turn_at_different_files_skip_them_and_keep_their_work_while_they_read_on() {
    let (mut stage, other) = (stream_under_way(), LinkId(10));
    stage.greet(other, "s1", RoleInfo::Sender { corpus: [0; 32] });
    // Whether the first sender has segments afterwards, and if so whether it may skip.
    let mut after = |link, problem: Option<&str>, reads_on| {
        let problem = problem.map(String::from);
        let report = SenderReport { reaches_a_relay: true, problem, reads_on, ..SenderReport::default() };
        stage.say(link, &ToMaster::Sender(report));
        let progress =
            Some(GoalProgress { goal: GoalId(1), segment_limit: SEGMENTS, ..GoalProgress::default() });
        for worker in WORKERS {
            stage.say(worker, &ToMaster::Worker(WorkerReport { progress, ..asking() }));
        }
        stage.orders_to(SENDER).fold(None, |skips, order| match order {
            Order::StartGoal { .. } => None,
            Order::SendSegments { skips_unreadable, .. } => Some(skips_unreadable),
            _ => skips,
        })
    };
    after(other, None, false);
    assert_eq!(after(SENDER, Some("cannot read a"), true), None);
    assert_ne!(after(SENDER, None, false), Some(true));
    assert_eq!(after(other, Some("cannot read b"), true), Some(true));
    after(other, None, false);
    assert_eq!(after(SENDER, Some("cannot read a"), true), Some(true));
    assert_eq!(after(SENDER, Some("cannot read c"), false), None);
}

/// Whether a stream begins just after so many workers have hung up, and perhaps come back with no needs told yet.
fn streams_during_restarts(workers: u64, restarting: u64, are_back: bool) -> bool {
    let (mut stage, link) = (Stage::new(workers as usize, Default::default()), |worker| LinkId(100 + worker));
    let report_all = |stage: &mut Stage, first: u64| {
        let (goal, _) = senders_work(stage);
        let progress = Some(GoalProgress { goal, segment_limit: SEGMENTS, ..GoalProgress::default() });
        let words = [
            ToMaster::Needs { goal, needs: Needs::NO_EXCEPTIONS },
            ToMaster::Worker(WorkerReport { progress, ..asking() }),
        ];
        let links = Vec::from_iter((first..workers).map(link).filter(|it| stage.holders.contains_key(it)));
        stage.say_at_once(links.into_iter().flat_map(|link| words.clone().map(|word| (link, word))));
    };
    for worker in 0..workers {
        stage.greet_as_worker(link(worker), &format!("w{worker}"));
        report_all(&mut stage, 0);
    }
    stage.greet(SENDER, "s0", RoleInfo::Sender { corpus: [0; 32] });
    report_all(&mut stage, 0);
    (0..restarting).for_each(|worker| stage.hang_up(link(worker)));
    report_all(&mut stage, restarting);
    for worker in (0..restarting).filter(|_| are_back) {
        stage.greet_as_worker(link(workers + worker), &format!("w{worker}"));
    }
    only_the_sender_speaks(&mut stage, 1);
    senders_work(&stage).1
}

#[test]
fn the_stream_waits_for_workers_that_restart_only_if_they_are_over_one_in_64() {
    for are_back in [false, true] {
        let streams =
            [(64, 1), (64, 2), (63, 1)].map(|(all, few)| streams_during_restarts(all, few, are_back));
        assert_eq!(streams, [true, false, false]);
    }
}
