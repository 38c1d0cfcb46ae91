//! What a master may do on heartbeats alone, and what takes a round of votes.
//!
//! The schedules that make these rules matter are too rare for the simulation to be sure of meeting them.

mod common;

use common::{AnyLedger, Stage, WORKER};
use reshuffle_node::LinkId;
use reshuffle_plan::Membership;
use reshuffle_wire::{
    control::{GoalProgress, Order, ToMaster, WorkerReport},
    election::{Ballot, Proposal, ProposedRelease, Voter},
};

const W0: LinkId = LinkId(10);
const W1: LinkId = LinkId(11);
const W2: LinkId = LinkId(12);
const RESTARTED: LinkId = LinkId(21);
const OPERATOR: LinkId = LinkId(30);
/// Each message takes 200 ms, so two workers speak this often in more than the 600 s of `--evict-after`.
const UNTIL_OVERDUE: usize = 1600;

fn send_heartbeats(stage: &mut Stage, workers: &[LinkId], times: usize) {
    for &worker in workers.iter().cycle().take(times * workers.len()) {
        stage.say(worker, &ToMaster::Worker(Default::default()));
    }
}

/// For long enough that an election or an eviction can run its course.
fn answer_polls(stage: &mut Stage, workers: &[LinkId]) {
    for &worker in workers.iter().cycle().take(10 * workers.len()) {
        let rounds = stage.orders_to(worker).filter_map(|order| match order {
            Order::Poll(poll) => Some(poll.round),
            _ => None,
        });
        stage.say(worker, &ToMaster::Vote { round: rounds.last().unwrap_or(0) });
    }
}

fn is_caught_up(stage: &Stage, worker: LinkId) -> bool {
    stage.orders_to(worker).any(|order| order == Order::CaughtUp)
}

fn members_told_to(stage: &Stage, worker: LinkId) -> Vec<String> {
    let rosters = stage.orders_to(worker).filter_map(|order| match order {
        Order::Direct(directive) => directive.roster,
        _ => None,
    });
    rosters.last().unwrap().members.into()
}

/// Three workers have come and caught up. The first `members` of them are the job's.
fn elected(members: usize) -> Stage {
    let mut stage = Stage::new(members, Default::default());
    for (link, name) in [(W0, "w0"), (W1, "w1"), (W2, "w2")] {
        stage.greet(link, name, WORKER);
    }
    send_heartbeats(&mut stage, &[W0, W1, W2], 1);
    answer_polls(&mut stage, &[W0, W1, W2]);
    assert!([W0, W1, W2].iter().all(|&worker| is_caught_up(&stage, worker)));
    stage
}

fn restart_w1(stage: &mut Stage, others: &[LinkId]) {
    stage.greet(RESTARTED, "w1", WORKER);
    send_heartbeats(stage, &[others, &[RESTARTED]].concat(), 20);
}

#[test]
fn a_restarted_worker_catches_up_only_when_a_majority_has_voted_since() {
    let mut stage = elected(3);
    restart_w1(&mut stage, &[W0, W2]);
    answer_polls(&mut stage, &[RESTARTED, W0]);
    assert!(!is_caught_up(&stage, RESTARTED));
    answer_polls(&mut stage, &[RESTARTED, W0, W2]);
    assert!(is_caught_up(&stage, RESTARTED));
}

#[test]
fn an_eviction_waits_for_votes_since_heartbeats_may_be_old() {
    let mut stage = elected(3);
    send_heartbeats(&mut stage, &[W0, W1], UNTIL_OVERDUE);
    assert_eq!(members_told_to(&stage, W0), ["w0", "w1", "w2"]);
    answer_polls(&mut stage, &[W0, W1]);
    assert_eq!(members_told_to(&stage, W0), ["w0", "w1"]);
}

#[test]
fn an_eviction_waits_for_a_new_member_whose_disk_may_be_too_small() {
    let mut stage = elected(3);
    send_heartbeats(&mut stage, &[W0, W1], UNTIL_OVERDUE);
    stage.say(OPERATOR, &ToMaster::ChangeMembers { add: vec!["w3".into()], remove: Vec::new() });
    answer_polls(&mut stage, &[W0, W1]);
    assert_eq!(members_told_to(&stage, W0), ["w0", "w1", "w2", "w3"]);
    stage.greet(LinkId(13), "w3", WORKER);
    answer_polls(&mut stage, &[W0, W1]);
    assert_eq!(members_told_to(&stage, W0), ["w0", "w1", "w3"]);
}

#[test]
fn a_request_that_was_taken_back_during_a_silence_releases_nothing() {
    let mut stage = elected(3);
    let report = |asking| {
        let progress = Some(GoalProgress { goal: 1, ready: Some(0), ..Default::default() });
        ToMaster::Worker(WorkerReport { roster_version: 1, asking, progress, ..Default::default() })
    };
    let has_proposed = |stage: &Stage| {
        let is_release =
            |order| matches!(order, Order::Poll(poll) if matches!(poll.proposal, Some((_, Some(_)))));
        stage.orders_to(W0).any(is_release)
    };
    stage.say(W2, &report(Some(0)));
    send_heartbeats(&mut stage, &[W0, W1], 3);
    for worker in [W0, W1].repeat(5) {
        stage.say(worker, &report(Some(0)));
    }
    assert!(!has_proposed(&stage));
    for (worker, asking) in [(W2, Some(0)), (W2, None), (W0, Some(0)), (W1, Some(0))] {
        stage.say(worker, &report(asking));
    }
    assert!(!has_proposed(&stage));
    stage.say(W2, &report(Some(0)));
    assert!(has_proposed(&stage));
}

#[test]
fn an_evicted_worker_keeps_its_vote_until_an_operator_removes_it() {
    let mut stage = elected(3);
    send_heartbeats(&mut stage, &[W0, W1], UNTIL_OVERDUE);
    answer_polls(&mut stage, &[W0, W1]);
    restart_w1(&mut stage, &[W0]);
    answer_polls(&mut stage, &[W0, RESTARTED]);
    assert!(!is_caught_up(&stage, RESTARTED));
    stage.say(OPERATOR, &ToMaster::ChangeMembers { add: Vec::new(), remove: vec!["w2".into()] });
    answer_polls(&mut stage, &[W0, RESTARTED]);
    assert!(is_caught_up(&stage, RESTARTED));
}

#[test]
fn workers_added_before_the_first_release_cannot_outvote_the_first_members() {
    let mut stage = elected(1);
    stage.say(OPERATOR, &ToMaster::ChangeMembers { add: vec!["w1".into(), "w2".into()], remove: Vec::new() });
    send_heartbeats(&mut stage, &[W1, W2], UNTIL_OVERDUE);
    answer_polls(&mut stage, &[W1, W2]);
    assert_eq!(members_told_to(&stage, W1), ["w0", "w1", "w2"]);
}

#[test]
fn a_new_master_completes_a_release_that_a_single_worker_had_accepted() {
    let (mut stage, members) = (Stage::new(3, Default::default()), Membership::numbered(3).unwrap());
    let ballot = Ballot { term: 1, master: 7 };
    let release = Some(ProposedRelease {
        epoch: 5,
        checkpoint: None,
        members: Some(members),
        uncoded_bytes: 0,
        run: 7,
        is_early: false,
    });
    for (link, name, accepted) in
        [(W0, "w0", None), (W1, "w1", Some(Proposal { ballot, serial: 1, release }))]
    {
        let voter =
            Voter { promised: ballot, accepted, is_caught_up: true, knows_other_masters: true }.into();
        stage.say(
            link,
            &ToMaster::Hello { term_seen: 1, name: name.into(), incarnation: 1, role: WORKER.into(), voter },
        );
    }
    answer_polls(&mut stage, &[W0, W1]);
    let is_released = |order| matches!(order, Order::Direct(it) if matches!(&it.release, Some((1, portion, _)) if *portion == 5.into()));
    assert!(stage.orders_to(W0).any(is_released));
}

#[test]
fn a_shared_ledger_vouches_for_restarted_workers_unless_it_has_lost_a_term() {
    for term_seen in [0, 2] {
        let mut stage = Stage::with_ledger(3, Default::default(), AnyLedger { is_shared: true });
        for (link, name, term_seen) in [(W0, "w0", term_seen), (W1, "w1", 0)] {
            let (name, role, voter) = (name.into(), WORKER.into(), Box::default());
            stage.say(link, &ToMaster::Hello { term_seen, name, incarnation: 1, role, voter });
        }
        answer_polls(&mut stage, &[W0, W1]);
        let was_polled = stage.orders_to(W0).any(|order| matches!(order, Order::Poll(_)));
        assert_eq!(was_polled, term_seen == 0);

        stage.greet(W2, "w2", WORKER);
        answer_polls(&mut stage, &[W0, W1, W2]);
        assert!([W0, W1, W2].iter().all(|&worker| is_caught_up(&stage, worker)));
    }
}
