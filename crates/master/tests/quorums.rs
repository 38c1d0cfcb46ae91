//! What a master may do on heartbeats alone, and what takes a round of votes.
//!
//! The schedules that make these rules matter are too rare for the simulation to be sure of meeting them.

mod common;

use std::time::Duration;

use common::{AnyLedger, Stage, WORKER, answered, config, remembering};
use reshuffle_master::{MasterConfig, Record};
use reshuffle_node::LinkId;
use reshuffle_plan::Membership;
use reshuffle_wire::{
    control::{GoalProgress, JobState, Order, Release, RoleInfo, Roster, ToMaster, WorkerReport},
    election::{Ballot, Proposal, ProposedRelease, Restart, RollCall, RoundId, Voided, Voter},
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

fn is_caught_up(stage: &Stage, worker: LinkId) -> bool {
    stage.orders_to(worker).any(|order| order == Order::CaughtUp)
}

fn members_told_to(stage: &Stage, worker: LinkId) -> Vec<String> {
    stage.roster_of(worker).members.into()
}

/// Three workers have come and caught up. The first `members` of them are the job's.
fn elected(members: usize) -> Stage {
    let mut stage = Stage::new(members, Default::default());
    for (link, name) in [(W0, "w0"), (W1, "w1"), (W2, "w2")] {
        stage.greet(link, name, WORKER);
    }
    send_heartbeats(&mut stage, &[W0, W1, W2], 1);
    stage.answer_polls(&[W0, W1, W2]);
    assert!([W0, W1, W2].iter().all(|&worker| is_caught_up(&stage, worker)));
    stage
}

const RUN: u32 = 7;

/// Of three workers, with one release.
fn record() -> Record {
    record_of(3)
}

fn record_of(workers: usize) -> Record {
    let members = Membership::numbered(workers).unwrap();
    let release = Release { serial: 1, epoch: 0, checkpoint: None, members: members.clone() };
    Record::new(
        1,
        JobState::new(config(3).spec, Roster { run: RUN, ..Roster::first(members) }, Some(release)),
    )
}

fn with_record(is_shared: bool) -> Stage {
    Stage::start(config(3), Some(record()), AnyLedger { is_shared })
}

fn caught_up_in(run: u32, round: u64) -> Voter {
    Voter { is_caught_up: true, caught_up_in: (run, RoundId(1, 9, round)), ..Voter::default() }
}

fn change(add: &[&str], remove: &[&str], force: bool) -> ToMaster {
    let [add, remove] = [add, remove].map(|names| names.iter().map(|&name| name.into()).collect());
    ToMaster::ChangeMembers { add, remove, force }
}

fn restart_w1(stage: &mut Stage, others: &[LinkId]) {
    stage.greet(RESTARTED, "w1", WORKER);
    send_heartbeats(stage, &[others, &[RESTARTED]].concat(), 20);
}

#[test]
fn a_restarted_worker_catches_up_only_when_a_majority_has_voted_since() {
    let mut stage = elected(3);
    restart_w1(&mut stage, &[W0, W2]);
    stage.answer_polls(&[RESTARTED, W0]);
    assert!(!is_caught_up(&stage, RESTARTED));
    stage.answer_polls(&[RESTARTED, W0, W2]);
    assert!(is_caught_up(&stage, RESTARTED));
}

#[test]
fn an_eviction_waits_for_votes_since_heartbeats_may_be_old() {
    let mut stage = elected(3);
    send_heartbeats(&mut stage, &[W0, W1], UNTIL_OVERDUE);
    assert_eq!(members_told_to(&stage, W0), ["w0", "w1", "w2"]);
    stage.answer_polls(&[W0, W1]);
    assert_eq!(members_told_to(&stage, W0), ["w0", "w1"]);
}

#[test]
fn an_eviction_waits_for_a_new_member_whose_disk_may_be_too_small() {
    let mut stage = elected(3);
    send_heartbeats(&mut stage, &[W0, W1], UNTIL_OVERDUE);
    stage
        .say(OPERATOR, &ToMaster::ChangeMembers { add: vec!["w3".into()], remove: Vec::new(), force: false });
    stage.answer_polls(&[W0, W1]);
    assert_eq!(members_told_to(&stage, W0), ["w0", "w1", "w2", "w3"]);
    stage.greet(LinkId(13), "w3", WORKER);
    stage.answer_polls(&[W0, W1]);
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
    stage.answer_polls(&[W0, W1]);
    restart_w1(&mut stage, &[W0]);
    stage.answer_polls(&[W0, RESTARTED]);
    assert!(!is_caught_up(&stage, RESTARTED));
    stage
        .say(OPERATOR, &ToMaster::ChangeMembers { add: Vec::new(), remove: vec!["w2".into()], force: false });
    stage.answer_polls(&[W0, RESTARTED]);
    assert!(is_caught_up(&stage, RESTARTED));
}

#[test]
fn workers_added_before_the_first_release_cannot_outvote_the_first_members() {
    let mut stage = elected(1);
    stage.say(
        OPERATOR,
        &ToMaster::ChangeMembers { add: vec!["w1".into(), "w2".into()], remove: Vec::new(), force: false },
    );
    send_heartbeats(&mut stage, &[W1, W2], UNTIL_OVERDUE);
    stage.answer_polls(&[W1, W2]);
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
        let voter = Voter {
            promised: ballot,
            accepted,
            is_caught_up: true,
            knows_other_masters: true,
            caught_up_in: (7, Default::default()),
            ..Voter::default()
        }
        .into();
        stage.say(
            link,
            &ToMaster::Hello { term_seen: 1, name: name.into(), incarnation: 1, role: WORKER.into(), voter },
        );
    }
    stage.answer_polls(&[W0, W1]);
    let is_released = |order| matches!(order, Order::Direct(it) if matches!(&it.release, Some((1, portion, _)) if *portion == 5.into()));
    assert!(stage.orders_to(W0).any(is_released));
}

#[test]
fn a_shared_ledger_vouches_for_restarted_workers_unless_it_is_blank_or_has_lost_a_term() {
    for (found, term_seen) in [(Some(record()), 0), (Some(record()), 2), (None, 0)] {
        let is_whole = found.is_some() && term_seen == 0;
        let mut stage = Stage::start(config(3), found, AnyLedger { is_shared: true });
        for (link, name, term_seen) in [(W0, "w0", term_seen), (W1, "w1", 0)] {
            let (name, role, voter) = (name.into(), WORKER.into(), Box::default());
            stage.say(link, &ToMaster::Hello { term_seen, name, incarnation: 1, role, voter });
        }
        stage.answer_polls(&[W0, W1]);
        let was_polled = stage.orders_to(W0).any(|order| matches!(order, Order::Poll(_)));
        assert_eq!(was_polled, is_whole);

        stage.greet(W2, "w2", WORKER);
        stage.answer_polls(&[W0, W1, W2]);
        assert!([W0, W1, W2].iter().all(|&worker| is_caught_up(&stage, worker)));
    }
}

#[test]
fn restarted_workers_are_a_quorum_only_once_the_masters_that_they_list_are_ruled_out() {
    let other = || Some("m1".to_owned());
    for is_shared in [false, true] {
        for (silent, ahead, is_forced, leads) in [
            (None, None, false, true),
            (other(), None, false, false),
            (None, other(), false, false),
            (other(), None, true, true),
        ] {
            let mut stage = with_record(is_shared);
            let roll_call = Some(RollCall { silent, ahead, ..answered() }.into());
            for (link, name) in [(W0, "w0"), (W1, "w1"), (W2, "w2")] {
                stage.greet_as(link, name, WORKER, Voter { knows_other_masters: true, ..Voter::default() });
            }
            for link in [W0, W1, W2] {
                stage.say(
                    link,
                    &ToMaster::Worker(WorkerReport { roll_call: roll_call.clone(), ..Default::default() }),
                );
            }
            if is_forced {
                stage.say(OPERATOR, &change(&[], &[], true));
            }
            stage.answer_polls(&[W0, W1, W2]);
            assert_eq!(stage.status().leads, leads, "{roll_call:?}");
        }
    }
}

#[test]
fn a_worker_that_caught_up_in_another_run_must_do_so_again() {
    for run in [RUN, RUN + 1] {
        let mut stage = Stage::new(3, Default::default());
        stage.greet_as(W0, "w0", WORKER, caught_up_in(run, 1));
        stage.greet_as(W2, "w2", remembering(Some(record().state), None), caught_up_in(RUN, 1));
        stage.answer_polls(&[W0, W2]);
        assert_eq!(stage.status().leads, run == RUN);
    }
}

#[test]
fn a_process_whose_name_another_has_taken_since_has_no_vote() {
    let mut stage = elected(3);
    restart_w1(&mut stage, &[W0, W2]);
    let is_told = |order| matches!(order, Order::Poll(poll) if poll.restarts.iter().any(|it| it.0 == "w1" && it.1 == RESTARTED.0 as u32));
    assert!(stage.orders_to(W2).any(is_told));

    for (w1, caught_up_by, leads) in [(W1, 1, false), (RESTARTED, 2, true), (W1, 3, true)] {
        let mut stage = with_record(false);
        stage.greet_as(w1, "w1", WORKER, caught_up_in(RUN, caught_up_by));
        let restarts = vec![Restart("w1".into(), RESTARTED.0 as u32, RoundId(1, 9, 2), 0)];
        stage.greet_as(W2, "w2", WORKER, Voter { restarts, ..caught_up_in(RUN, 1) });
        stage.answer_polls(&[w1, W2]);
        assert_eq!(stage.status().leads, leads);
    }
}

#[test]
fn a_process_that_was_frozen_while_all_were_restarted_has_no_vote() {
    let mut first = with_record(false);
    for (link, name) in [(W0, "w0"), (W1, "w1"), (W2, "w2")] {
        first.greet(link, name, WORKER);
    }
    first.answer_polls(&[W0, W1, W2]);
    let polls =
        first.orders_to(W2).filter_map(|it| if let Order::Poll(poll) = it { Some(poll) } else { None });
    let poll = polls.last().unwrap();
    let (promised, round) = (Ballot { term: 2, master: poll.master }, RoundId(2, poll.master, poll.round));
    let (restarts, fresh_start) = (poll.restarts, poll.fresh_start);
    let w2 = Voter { promised, caught_up_in: (RUN, round), restarts, fresh_start, ..caught_up_in(RUN, 0) };

    for (w1, leads) in [(caught_up_in(RUN, 1), false), (w2.clone(), true)] {
        let mut second = with_record(false);
        second.greet_as(W1, "w1", WORKER, w1);
        second.greet_as(W2, "w2", WORKER, w2.clone());
        second.answer_polls(&[W1, W2]);
        second.answer_polls(&[W1, W2]);
        assert_eq!(second.status().leads, leads);
    }
}

#[test]
fn a_proposal_is_withdrawn_if_one_of_its_members_is_removed() {
    let mut stage = elected(2);
    let progress = Some(GoalProgress { goal: 1, ready: Some(0), ..Default::default() });
    let ready = WorkerReport { roster_version: 1, asking: Some(0), progress, ..Default::default() };
    for worker in [W0, W1].repeat(3) {
        stage.say(worker, &ToMaster::Worker(ready.clone()));
    }
    let is_release =
        |order| matches!(order, Order::Poll(poll) if matches!(poll.proposal, Some((_, Some(_)))));
    assert!(stage.orders_to(W0).any(is_release));
    stage.answer_polls(&[W0]);
    stage.say(OPERATOR, &change(&[], &["w1"], false));
    stage.answer_polls(&[W0]);
    assert_eq!((stage.status().leads, stage.status().epoch), (true, None));
}

#[test]
fn a_change_is_confirmed_only_once_a_quorum_has_saved_it() {
    for savers in [&[W0][..], &[W0, W1]] {
        let mut stage = elected(3);
        stage.say(OPERATOR, &change(&["w3"], &[], false));
        for &worker in [W0, W1, W2].iter().cycle().take(60) {
            let heard =
                WorkerReport { roster_version: stage.roster_of(worker).version, ..Default::default() };
            stage.say(
                worker,
                &if savers.contains(&worker) { stage.having_saved(worker) } else { ToMaster::Worker(heard) },
            );
        }
        match Vec::from_iter(stage.orders_to(OPERATOR))[..] {
            [Order::Status(_)] => assert_eq!(savers.len(), 2),
            [Order::Unconfirmed(_)] => assert_eq!(savers.len(), 1),
            ref answers => panic!("{answers:?}"),
        }
    }
}

#[test]
fn what_a_worker_had_saved_confirms_nothing_once_another_process_has_come_under_its_name() {
    let mut stage = elected(3);
    stage.say(OPERATOR, &change(&[], &["w2"], false));
    stage.say(W1, &stage.having_saved(W1));
    stage.greet(RESTARTED, "w1", WORKER);
    stage.say(W0, &stage.having_saved(W0));
    assert_eq!(stage.orders_to(OPERATOR).count(), 0);
    // A dead process's heartbeat can arrive late. Only an answer shows that it lives.
    stage.say(W1, &stage.having_saved(W1));
    assert_eq!(stage.orders_to(OPERATOR).count(), 0);
    stage.say(W1, &ToMaster::Pong { number: RESTARTED.0 });
    assert!(matches!(stage.orders_to(OPERATOR).next(), Some(Order::Status(_))));
}

#[test]
fn what_a_worker_had_saved_confirms_nothing_though_the_other_process_has_left_again() {
    let mut stage = elected(3);
    stage.say(OPERATOR, &change(&[], &["w2"], false));
    stage.say(W1, &stage.having_saved(W1));
    stage.greet(RESTARTED, "w1", WORKER);
    stage.hang_up(RESTARTED);
    stage.say(W0, &stage.having_saved(W0));
    assert_eq!(stage.orders_to(OPERATOR).count(), 0);
    stage.say(W1, &ToMaster::Pong { number: RESTARTED.0 });
    assert!(matches!(stage.orders_to(OPERATOR).next(), Some(Order::Status(_))));
}

#[test]
fn no_changes_at_a_master_that_does_not_lead_outbid_a_confirmed_one() {
    let mut leader = with_record(false);
    for (link, name) in [(W0, "w0"), (W1, "w1"), (W2, "w2")] {
        leader.greet(link, name, WORKER);
    }
    leader.answer_polls(&[W0, W1, W2]);
    leader.say(OPERATOR, &change(&["w3"], &[], false));
    let confirmed = JobState { roster: leader.roster_of(W0), ..record().state };

    let mut stale =
        Stage::start(config(3), Some(Record { term: 2, ..record() }), AnyLedger { is_shared: false });
    for name in ["w4", "w5", "w6"].repeat(4) {
        stale.say(OPERATOR, &change(&[name], &[], false));
    }
    stale.greet(W0, "w0", remembering(Some(confirmed), None));
    assert_eq!(stale.status().members.names(), ["w0", "w1", "w2", "w3"]);
}

/// A leader that hears all three, and whose operator has just removed all but `w0`.
fn left_with_one() -> Stage {
    let mut stage = with_record(false);
    for (link, name) in [(W0, "w0"), (W1, "w1"), (W2, "w2")] {
        stage.greet(link, name, WORKER);
    }
    stage.answer_polls(&[W0, W1, W2]);
    stage.say(OPERATOR, &change(&[], &["w1", "w2"], false));
    stage
}

#[test]
fn old_heartbeats_let_no_removal_overrule_the_releases_of_a_later_master() {
    let mut stage = left_with_one();
    send_heartbeats(&mut stage, &[W0, W1, W2], 1);
    let mut further = record().state;
    further.release = Some(Release { serial: 5, epoch: 4, ..further.release.unwrap() });
    stage.greet(RESTARTED, "w0", remembering(Some(further), None));
    assert_eq!(stage.status().epoch, Some(4));
}

#[test]
fn a_generation_that_an_old_vote_begins_is_also_begun_by_the_master_that_the_voter_went_to() {
    let mut stage = left_with_one();
    let taken_along = JobState { roster: stage.roster_of(W0), ..record().state };
    stage.answer_polls(&[W0]);
    assert_eq!((taken_along.roster.generation, stage.roster_of(W0).generation), (0, 1));

    let mut next = with_record(false);
    next.greet(W0, "w0", remembering(Some(taken_along), None));
    next.answer_polls(&[W0]);
    next.answer_polls(&[W0]);
    assert_eq!(next.roster_of(W0).generation, 1);
}

#[test]
fn workers_that_an_operator_has_removed_elect_no_second_master() {
    let mut stage = left_with_one();
    stage.answer_polls(&[W0]);
    let copy = JobState { roster: stage.roster_of(W0), ..record().state };
    let mut other = with_record(false);
    for (link, name) in [(W1, "w1"), (W2, "w2")] {
        other.greet_as(link, name, remembering(Some(copy.clone()), None), caught_up_in(RUN, 1));
    }
    other.answer_polls(&[W1, W2]);
    assert!(!other.status().leads);
}

/// `n0` may have gone on alone, and have lost its disk since.
#[test]
fn workers_that_have_all_been_removed_elect_no_master_with_a_new_member_that_has_not_caught_up() {
    for (n0, leads) in [(Voter::default(), false), (caught_up_in(RUN, 1), true)] {
        let mut other = with_only_new_members(&["n0"]);
        other.greet_as(RESTARTED, "n0", WORKER, listing_two(n0));
        other.report_roll_call(&[W0, W1, W2, RESTARTED], silent_standby());
        other.answer_polls(&[W0, W1, W2, RESTARTED]);
        assert_eq!(other.status().leads, leads);
    }
}

#[test]
fn workers_that_have_all_been_removed_are_told_when_a_new_member_restarts() {
    let mut stage = with_only_new_members(&["n0", "n1"]);
    stage.greet_as(LinkId(20), "n0", WORKER, listing_two(caught_up_in(RUN, 1)));
    stage.greet_as(RESTARTED, "n1", WORKER, listing_two(Voter::default()));
    stage.answer_polls(&[W0, W1, W2, LinkId(20), RESTARTED]);
    assert!(is_caught_up(&stage, RESTARTED) && restarts_told_to(&stage, W0).iter().any(|it| it.0 == "n1"));
}

/// A master that hears all three voters, in whose place an operator has put these.
fn with_only_new_members(names: &[&str]) -> Stage {
    let mut record = record();
    record.state.roster.members = Membership::new(names.iter().copied()).unwrap();
    let mut stage = Stage::start(config(3), Some(record), AnyLedger { is_shared: false });
    (0..3).for_each(|number| come_as_before(&mut stage, number, Vec::new()));
    stage
}

/// `w0` is cut off just before the others are added back. The master that confirms that then loses its record, and so
/// answers as one that is no further.
#[test]
fn the_few_elect_no_former_leader_once_their_removal_of_the_rest_was_taken_back() {
    let confirmations =
        |stage: &Stage, link| stage.orders_to(link).filter(|order| matches!(order, Order::Status(_))).count();
    let [mut former, mut leader] = [(); 2].map(|()| {
        let mut stage = leading(3);
        stage.say(OPERATOR, &change(&[], &["w1", "w2"], false));
        [W0, W1].into_iter().for_each(|link| stage.say(link, &stage.having_saved(link)));
        stage
    });
    let operator = LinkId(98);
    leader.say(operator, &change(&["w1", "w2"], &[], false));
    for _ in 0..6 {
        send_heartbeats(&mut leader, &[W1, W2], 1);
        [W1, W2].into_iter().for_each(|link| leader.say(link, &leader.having_saved(link)));
    }
    [W0, W1, W2].into_iter().for_each(|link| former.hang_up(link));
    former.greet_as(RESTARTED, "w0", WORKER, listing_two(caught_up_in(RUN, 1)));
    former.report_roll_call(&[RESTARTED], answered());
    former.answer_polls(&[RESTARTED]);
    assert!(confirmations(&leader, operator) == 0 || !former.status().leads);
}

#[test]
fn those_added_back_hear_of_it_once_one_of_the_few_has_saved_it_or_on_force() {
    for force in [false, true] {
        let mut stage = leading(3);
        stage.say(OPERATOR, &change(&[], &["w1", "w2"], false));
        [W0, W1].into_iter().for_each(|link| stage.say(link, &stage.having_saved(link)));
        stage.say(LinkId(98), &change(&["w1", "w2"], &[], false));
        assert_eq!([W0, W1].map(|link| stage.roster_of(link).members.contains("w1")), [true, false]);
        match force {
            true => stage.say(LinkId(97), &change(&[], &["w0"], true)),
            false => stage.say(W0, &stage.having_saved(W0)),
        }
        assert!(stage.roster_of(W1).members.contains("w1"));
    }
}

#[test]
fn the_few_that_a_confirmed_removal_has_left_go_on_once_the_other_masters_have_answered() {
    for (is_confirmed, call, leads) in
        [(true, answered(), true), (true, silent_standby(), false), (false, answered(), false)]
    {
        let mut stage = leading(3);
        stage.say(OPERATOR, &change(&[], &["w1", "w2"], false));
        for &link in &[W0, W1][..1 + usize::from(is_confirmed)] {
            stage.say(link, &stage.having_saved(link));
        }
        assert_eq!(stage.orders_to(OPERATOR).any(|order| matches!(order, Order::Status(_))), is_confirmed);
        let copy = JobState { roster: stage.roster_of(W0), ..record().state };
        [W0, W1, W2].into_iter().for_each(|link| stage.hang_up(link));
        stage.greet_as(RESTARTED, "w0", remembering(Some(copy), None), listing_two(Voter::default()));
        stage.report_roll_call(&[RESTARTED], call);
        stage.answer_polls(&[RESTARTED]);
        assert_eq!(stage.status().leads, leads);
    }
}

/// The rest may have been added back at another master, which has lost its record since.
#[test]
fn the_few_go_on_only_by_force_if_all_of_them_have_lost_the_last_release() {
    let before_the_release = JobState { release: None, ..record().state };
    for copy in [None, Some(before_the_release)] {
        let mut stage = leading(3);
        stage.say(OPERATOR, &change(&[], &["w1", "w2"], false));
        [W0, W1].into_iter().for_each(|link| stage.say(link, &stage.having_saved(link)));
        [W0, W1, W2].into_iter().for_each(|link| stage.hang_up(link));
        stage.greet_as(RESTARTED, "w0", remembering(copy, None), listing_two(Voter::default()));
        stage.report_roll_call(&[RESTARTED], answered());
        (0..3).for_each(|_| stage.answer_polls(&[RESTARTED]));
        assert!(!stage.status().leads);
        let blocked = stage.status().next.and_then(|next| next.blocked);
        assert!(blocked.as_ref().is_some_and(|line| line.contains("keep --force")), "{blocked:?}");

        stage.say(LinkId(31), &change(&[], &[], true));
        stage.answer_polls(&[RESTARTED]);
        assert!(stage.status().leads);
    }
}

/// A master that has left only `w0` of three, and has lost all its links. Also the copy that they were sent.
fn alone_after_a_removal(is_confirmed: bool) -> (Stage, JobState) {
    let mut stage = leading(3);
    stage.say(OPERATOR, &change(&[], &["w1", "w2"], false));
    for link in [W0, W1].into_iter().filter(|_| is_confirmed) {
        stage.say(link, &stage.having_saved(link));
    }
    let copy = JobState { roster: stage.roster_of(W0), ..record().state };
    [W0, W1, W2].into_iter().for_each(|link| stage.hang_up(link));
    (stage, copy)
}

/// Once `w0` and the next ones have restarted with these copies, and the other master has answered.
fn leads_after_restarts(mut stage: Stage, copies: &[Option<&JobState>]) -> bool {
    let links = &[RESTARTED, LinkId(22), LinkId(23)][..copies.len()];
    for ((&link, copy), name) in links.iter().zip(copies).zip(["w0", "w1", "w2"]) {
        stage.greet_as(link, name, remembering(copy.cloned(), None), listing_two(Voter::default()));
    }
    stage.report_roll_call(links, answered());
    (0..3).for_each(|_| stage.answer_polls(links));
    stage.status().leads
}

#[test]
fn no_empty_disk_removed_machine_or_disk_from_before_the_removal_vouches_for_the_few() {
    let (before, after) = (record().state, alone_after_a_removal(true).1);
    let (before, after) = (Some(&before), Some(&after));
    let cases: [(bool, &[_]); 6] = [
        (true, &[None, None]),
        (true, &[None, after]),
        (true, &[before]),
        (true, &[before, after]),
        (false, &[None, None]),
        (false, &[None, after]),
    ];
    let led = cases.map(|(is_confirmed, it)| leads_after_restarts(alone_after_a_removal(is_confirmed).0, it));
    assert_eq!(led, [false; 6]);
}

#[test]
fn a_power_cut_before_any_worker_has_saved_a_removal_takes_no_force() {
    let copy = record().state;
    assert!(leads_after_restarts(alone_after_a_removal(false).0, &[Some(&copy); 2]));
    assert!(leads_after_restarts(alone_after_a_removal(false).0, &[None, Some(&copy), Some(&copy)]));
    assert!(leads_after_restarts(alone_after_a_removal(false).0, &[None, Some(&copy), None]));
}

#[test]
fn all_voters_go_on_after_a_power_cut_though_the_one_that_is_left_has_lost_its_disk() {
    let (stage, copy) = alone_after_a_removal(true);
    assert!(leads_after_restarts(stage, &[None, Some(&copy), Some(&copy)]));
}

#[test]
fn the_one_that_is_left_may_lose_its_disk_while_those_removed_run_on() {
    let (mut stage, copy) = alone_after_a_removal(true);
    let links = [RESTARTED, LinkId(22), LinkId(23)];
    stage.greet_as(links[0], "w0", WORKER, listing_two(Voter::default()));
    for (link, name) in [(links[1], "w1"), (links[2], "w2")] {
        stage.greet_as(link, name, remembering(Some(copy.clone()), None), listing_two(caught_up_in(RUN, 1)));
    }
    stage.report_roll_call(&links, answered());
    (0..3).for_each(|_| stage.answer_polls(&links));
    assert!(stage.status().leads);
}

/// The standby has not seen the removal confirmed, and `w1` was replaced along with the leader.
#[test]
#[ignore = "a known issue"]
fn an_empty_disk_counts_beside_one_of_the_few_that_has_the_removal() {
    let (stage, copy) = alone_after_a_removal(false);
    assert!(leads_after_restarts(stage, &[Some(&copy), None]));
}

#[test]
fn the_few_go_on_after_a_power_cut_that_has_left_one_of_them_its_folder() {
    let mut stage = Stage::start(config(5), Some(record_of(5)), AnyLedger { is_shared: false });
    (0..3).for_each(|number| come_as_before(&mut stage, number, Vec::new()));
    stage.answer_polls(&[W0, W1, W2]);
    stage.say(OPERATOR, &change(&[], &["w2", "w3", "w4"], false));
    [W0, W1, W2].into_iter().for_each(|link| stage.say(link, &stage.having_saved(link)));
    let copy = JobState { roster: stage.roster_of(W0), ..record_of(5).state };
    [W0, W1, W2].into_iter().for_each(|link| stage.hang_up(link));
    let few = [RESTARTED, LinkId(22)];
    stage.greet_as(few[0], "w0", remembering(Some(copy), None), listing_two(Voter::default()));
    stage.greet_as(few[1], "w1", WORKER, listing_two(Voter::default()));
    stage.report_roll_call(&few, answered());
    stage.answer_polls(&few);
    assert!(stage.status().leads);
}

#[test]
fn the_few_go_on_as_well_under_a_later_leader_that_has_seen_the_removal_saved() {
    let mut record = record();
    record.state.roster.members = Membership::numbered(1).unwrap();
    let mut stage = Stage::start(config(3), Some(record), AnyLedger { is_shared: false });
    (0..3).for_each(|number| come_as_before(&mut stage, number, Vec::new()));
    stage.answer_polls(&[W0, W1, W2]);
    [W0, W1].into_iter().for_each(|link| stage.say(link, &stage.having_saved(link)));
    [W1, W2].into_iter().for_each(|link| stage.hang_up(link));
    stage.report_roll_call(&[W0], answered());
    stage.answer_polls(&[W0]);
    assert!(stage.status().leads);
}

#[test]
#[ignore = "a known issue"]
fn the_few_that_a_confirmed_removal_has_left_go_on_under_a_master_that_has_lost_its_record() {
    let mut stage = leading(3);
    stage.say(OPERATOR, &change(&[], &["w1", "w2"], false));
    [W0, W1].into_iter().for_each(|link| stage.say(link, &stage.having_saved(link)));
    let copy = JobState { roster: stage.roster_of(W0), ..record().state };
    let mut blank = Stage::new(3, Default::default());
    for link in [W0, RESTARTED] {
        blank.greet_as(link, "w0", remembering(Some(copy.clone()), None), listing_two(caught_up_in(RUN, 1)));
    }
    send_heartbeats(&mut blank, &[RESTARTED], 6);
    blank.report_roll_call(&[RESTARTED], answered());
    blank.answer_polls(&[RESTARTED]);
    assert!(blank.status().leads, "{:?}", blank.status().next.and_then(|next| next.blocked));
}

#[test]
fn members_can_be_added_and_removed_among_new_ones_whose_predecessors_are_gone() {
    let (mut stage, [n0, n1]) = (with_only_new_members(&["n0"]), [LinkId(20), LinkId(22)]);
    for (link, name) in [(n0, "n0"), (n1, "n1")] {
        stage.greet_as(link, name, WORKER, listing_two(caught_up_in(RUN, 1)));
    }
    stage.answer_polls(&[W0, W1, n0]);
    [W0, W1, n0].into_iter().for_each(|link| stage.say(link, &stage.having_saved(link)));
    [W0, W1, W2].into_iter().for_each(|link| stage.hang_up(link));
    stage.report_roll_call(&[n0, n1], answered());
    stage.answer_polls(&[n0, n1]);
    assert!(stage.status().leads);

    stage.say(OPERATOR, &change(&["n1"], &[], false));
    stage.say(n0, &stage.having_saved(n0));
    stage.report_roll_call(&[n0, n1], answered());
    stage.answer_polls(&[n0, n1]);
    assert_eq!((stage.status().leads, stage.status().members.count()), (true, 2));

    [n0, n1].into_iter().for_each(|link| stage.say(link, &stage.having_saved(link)));
    stage.say(LinkId(31), &change(&[], &["n0"], false));
    stage.report_roll_call(&[n0, n1], answered());
    stage.answer_polls(&[n1]);
    assert_eq!((stage.status().leads, stage.status().members.count()), (true, 1));
}

/// A master that knows that only `w0` was kept, and the state in its record.
fn away_from_the_kept_one() -> (Stage, JobState) {
    let mut stage = left_with_one();
    stage.answer_polls(&[W0]);
    let state = JobState { roster: stage.roster_of(W0), ..record().state };
    (Stage::start(config(3), Some(Record::new(2, state.clone())), AnyLedger { is_shared: false }), state)
}

fn greet_the_removed(stage: &mut Stage, knows_other_masters: bool) {
    for (link, name) in [(W1, "w1"), (W2, "w2")] {
        stage.greet_as(link, name, WORKER, Voter { knows_other_masters, ..caught_up_in(RUN, 1) });
    }
    stage.report_roll_call(&[W1, W2], answered());
}

#[test]
fn workers_that_are_added_back_elect_no_second_master() {
    for have_come in [true, false] {
        let (mut other, _) = away_from_the_kept_one();
        if have_come {
            greet_the_removed(&mut other, true);
        }
        other.say(OPERATOR, &change(&["w1", "w2"], &[], false));
        if !have_come {
            greet_the_removed(&mut other, true);
        }
        other.answer_polls(&[W1, W2]);
        assert!(!other.status().leads);
    }
}

/// Its record may be an old one, and `w0` have released more since.
#[test]
fn not_even_the_only_master_adds_workers_back_unforced_while_it_lacks_the_kept_one() {
    let (mut stage, _) = away_from_the_kept_one();
    greet_the_removed(&mut stage, false);
    stage.answer_polls(&[W1, W2]);
    stage.say(OPERATOR, &change(&["w1", "w2"], &[], false));
    assert!(
        stage.orders_to(OPERATOR).any(|it| matches!(it, Order::Refused(line) if line.contains("--force")))
    );
}

#[test]
fn workers_that_are_added_back_in_place_of_a_lost_one_are_not_overruled_when_it_returns() {
    for has_standbys in [true, false] {
        let (mut stage, mut further) = away_from_the_kept_one();
        greet_the_removed(&mut stage, has_standbys);
        stage.say(OPERATOR, &change(&["w1", "w2"], &[], true));
        stage.answer_polls(&[W1, W2]);
        [W1, W2].into_iter().for_each(|link| stage.say(link, &stage.having_saved(link)));
        assert!(stage.orders_to(OPERATOR).any(|order| matches!(order, Order::Status(_))));

        further.release.as_mut().unwrap().serial = 5;
        stage.greet(W0, "w0", remembering(Some(further), None));
        assert_eq!(stage.status().members.count(), 3);
    }
}

#[test]
fn workers_can_be_added_back_by_force_at_a_standby_that_has_never_led() {
    let (mut standby, state) = (Stage::new(3, Default::default()), away_from_the_kept_one().1);
    let voter = listing_two(Voter { promised: Ballot { term: 2, master: 9 }, ..caught_up_in(RUN, 1) });
    for (link, name) in [(W1, "w1"), (W2, "w2")] {
        standby.greet_as(link, name, remembering(Some(state.clone()), None), voter.clone());
    }
    standby.answer_polls(&[W1, W2]);
    for force in [false, true] {
        standby.say(LinkId(30 + u64::from(force)), &change(&["w1", "w2"], &[], force));
        standby.answer_polls(&[W1, W2]);
        assert_eq!(standby.status().leads, force);
    }
}

#[test]
fn all_members_can_be_replaced_one_by_one_within_an_epoch() {
    let mut stage = with_record(false);
    let voter = Voter { knows_other_masters: true, ..caught_up_in(RUN, 1) };
    let mut links = vec![W0, W1, W2];
    for (number, &link) in links.iter().enumerate() {
        stage.greet_as(link, &format!("w{number}"), WORKER, voter.clone());
    }
    stage.answer_polls(&links);
    for number in 0..3 {
        let (link, operator) = (LinkId(40 + number), LinkId(50 + number));
        let (new, old) = (format!("n{number}"), format!("w{number}"));
        stage.greet_as(link, &new, WORKER, Voter { knows_other_masters: true, ..Voter::default() });
        links.push(link);
        stage.say(operator, &change(&[&new], &[&old], false));
        stage.say(W2, &stage.having_saved(W2));
        links.iter().for_each(|&link| stage.vote(link));
        links.iter().for_each(|&link| stage.say(link, &stage.having_saved(link)));
        assert!(stage.orders_to(operator).any(|order| matches!(order, Order::Status(_))), "{old}");
    }
    assert_eq!(stage.status().members.names(), ["n0", "n1", "n2"]);
}

#[test]
fn a_minority_that_an_operator_has_left_is_not_overruled_by_the_releases_of_the_rest() {
    let mut stage = with_record(false);
    stage.greet(W0, "w0", WORKER);
    stage.say(OPERATOR, &change(&[], &["w1", "w2"], false));
    stage.answer_polls(&[W0]);
    stage.answer_polls(&[W0]);
    stage.say(W0, &stage.having_saved(W0));
    assert!(stage.orders_to(OPERATOR).any(|order| matches!(order, Order::Status(_))));

    let mut further = record().state;
    further.release.as_mut().unwrap().serial = 5;
    stage.greet(W1, "w1", remembering(Some(further), None));
    assert_eq!(stage.status().members.names(), ["w0"]);
}

/// The workers that stay have come back on old disks, and so has the master.
#[test]
fn a_worker_or_master_that_an_operator_has_gone_on_without_undoes_nothing_when_it_returns() {
    for (remove, force, is_shared) in [(&["w2"][..], false, false), (&[], true, false), (&[], true, true)] {
        let mut stage = with_record(is_shared);
        let left = &[(W0, "w0"), (W1, "w1"), (W2, "w2")][..3 - remove.len()];
        let links = Vec::from_iter(left.iter().map(|it| it.0));
        for &(link, name) in left {
            stage.greet_as(link, name, WORKER, Voter { knows_other_masters: force, ..Voter::default() });
        }
        stage.say(OPERATOR, &change(&["w3"], remove, force));
        stage.answer_polls(&links);
        links.iter().for_each(|&link| stage.say(link, &stage.having_saved(link)));
        assert!(stage.orders_to(OPERATOR).any(|order| matches!(order, Order::Status(_))));
        let confirmed = stage.status().members;

        let mut further = record().state;
        further.release.as_mut().unwrap().serial = 5;
        stage.greet(RESTARTED, "w2", remembering(Some(further), None));
        assert_eq!(stage.status().members, confirmed);
    }
}

/// The removal had withdrawn it. Then the power was cut, for all but the worker that was removed.
#[test]
fn a_proposal_from_before_a_confirmed_removal_is_not_completed() {
    for signed_off_in in [1, 2] {
        let mut record = Record { term: 2, ..record() };
        let roster = &mut record.state.roster;
        let members = Some(std::mem::replace(&mut roster.members, Membership::numbered(2).unwrap()));
        (roster.term, roster.sign_offs) = (signed_off_in, 1);
        let mut stage = Stage::start(config(3), Some(record), AnyLedger { is_shared: false });
        let (ballot, (checkpoint, uncoded_bytes, is_early)) =
            (Ballot { term: 1, master: 9 }, Default::default());
        let release =
            Some(ProposedRelease { epoch: 1, checkpoint, members, uncoded_bytes, run: RUN, is_early });
        let accepted = Some(Proposal { ballot, serial: 2, release });
        stage.greet_as(W2, "w2", WORKER, Voter { promised: ballot, accepted, ..caught_up_in(RUN, 1) });
        stage.greet(W0, "w0", WORKER);
        stage.greet(W1, "w1", WORKER);
        stage.answer_polls(&[W0, W1]);
        stage.answer_polls(&[W0, W1]);
        assert_eq!((stage.status().leads, stage.status().epoch), (true, Some((signed_off_in == 1).into())));
    }
}

#[test]
fn a_leader_takes_the_roster_of_a_rival_that_has_won_the_same_term() {
    let mut stage = elected(3);
    let (members, version) = (Membership::numbered(4).unwrap(), 2);
    let roster = Roster { term: 1, sign_offs: 1, version, members, ..stage.roster_of(W0) };
    let voter = Voter { promised: Ballot { term: 1, master: 2 }, ..Voter::default() };
    stage.greet_as(
        RESTARTED,
        "w0",
        remembering(Some(JobState::new(config(3).spec, roster, None)), None),
        voter,
    );
    assert_eq!(stage.status().members.count(), 4);
}

/// The master had saved its own, and told nobody before the power was cut.
#[test]
fn a_release_gives_way_to_one_that_a_later_master_has_made_in_its_place() {
    for term in [1, 2] {
        let (mut stage, mut remade) = (with_record(false), record().state);
        remade.release.as_mut().unwrap().epoch = 8;
        let voter = Voter { promised: Ballot { term, master: 0 }, ..Voter::default() };
        stage.greet_as(W0, "w0", remembering(Some(remade), None), voter);
        assert_eq!(stage.status().epoch, Some(if term == 2 { 8 } else { 0 }));
    }
}

#[test]
fn no_master_begins_the_job_before_the_roll_is_called_or_if_another_is_further() {
    let other = || Some("m1".to_owned());
    for is_shared in [false, true] {
        for (answers, leads) in [(None, false), (Some((None, other())), false), (Some((other(), None)), true)]
        {
            let mut stage = Stage::start(config(1), None, AnyLedger { is_shared });
            stage.greet_as(W0, "w0", WORKER, Voter { knows_other_masters: true, ..Voter::default() });
            let roll_call = answers.map(|(silent, ahead)| RollCall { silent, ahead, ..answered() }.into());
            stage.say(W0, &ToMaster::Worker(WorkerReport { roll_call, ..Default::default() }));
            stage.answer_polls(&[W0]);
            assert_eq!(stage.status().leads, leads);
        }
    }
}

#[test]
fn a_restarted_worker_is_not_charged_for_a_stall_at_whose_end_it_was_heard() {
    let config = MasterConfig { evict_after: Duration::from_millis(1500), ..config(3) };
    let mut stage = Stage::start(config, None, AnyLedger { is_shared: false });
    for (link, name) in [(W0, "w0"), (W1, "w1"), (W2, "w2")] {
        stage.greet(link, name, WORKER);
    }
    stage.answer_polls(&[W0, W1, W2]);
    stage.greet(RESTARTED, "w1", WORKER);
    stage.stall(Duration::from_millis(900), &[W0, W2, RESTARTED]);
    let polls = |stage: &Stage| stage.orders_to(W0).filter(|order| matches!(order, Order::Poll(_))).count();
    let before = polls(&stage);
    // An eviction begins with a poll.
    send_heartbeats(&mut stage, &[W0, W2], 3);
    assert_eq!(polls(&stage), before);
    send_heartbeats(&mut stage, &[W0, W2], 1);
    assert_eq!(polls(&stage), before + 1);
}

#[test]
#[ignore = "a known issue"]
fn a_forced_removal_does_not_split_a_job_whose_other_side_runs() {
    let voter = || Voter { knows_other_masters: true, ..caught_up_in(RUN, 1) };
    let (mut near, mut far) = (with_record(false), with_record(false));
    near.greet_as(W0, "w0", WORKER, voter());
    near.say(OPERATOR, &change(&[], &["w1", "w2"], true));
    far.greet_as(W1, "w1", WORKER, voter());
    far.greet_as(W2, "w2", WORKER, voter());
    for _ in 0..2 {
        near.answer_polls(&[W0]);
        far.answer_polls(&[W1, W2]);
    }
    assert!(!(near.status().leads && far.status().leads));
}

fn listing_two(voter: Voter) -> Voter {
    Voter { knows_other_masters: true, ..voter }
}

/// It leads these workers, which caught up in the term before.
fn leading(workers: usize) -> Stage {
    let mut stage = Stage::start(config(workers), Some(record_of(workers)), AnyLedger { is_shared: false });
    (0..workers).for_each(|number| come_as_before(&mut stage, number, Vec::new()));
    stage.answer_polls(&[W0, W1, W2][..workers]);
    assert!(stage.status().leads);
    stage
}

/// The process that has run since the first term comes, with what it has heard of others' restarts.
fn come_as_before(stage: &mut Stage, number: usize, restarts: Vec<Restart>) {
    let voter = Voter { promised: Ballot { term: 1, master: 9 }, restarts, ..caught_up_in(RUN, 1) };
    stage.greet_as([W0, W1, W2][number], &format!("w{number}"), WORKER, listing_two(voter));
}

fn restarts_told_to(stage: &Stage, worker: LinkId) -> Vec<Restart> {
    stage
        .orders_to(worker)
        .flat_map(|it| if let Order::Poll(poll) = it { poll.restarts } else { Vec::new() })
        .collect()
}

/// Nobody that the old processes meet has heard of the new. To the standby, a job whose first master and `w0` are dead
/// would look the same.
#[test]
fn a_majority_of_replaced_processes_does_not_split_the_job() {
    let (mut near, mut far, running) = (leading(3), with_record(false), [W0, RESTARTED, LinkId(22)]);
    send_heartbeats(&mut near, &[W0], 20);
    near.greet_as(running[1], "w1", WORKER, listing_two(Voter::default()));
    near.greet_as(running[2], "w2", WORKER, listing_two(Voter::default()));
    near.report_roll_call(&running, RollCall { voided: None, ..answered() });
    near.answer_polls(&running);
    assert!(!near.status().leads, "the standby has yet to save it");
    let voided = near.probe(W0, &mut far);
    near.report_roll_call(&running, RollCall { voided, ..answered() });
    near.answer_polls(&running);
    assert!(near.status().leads && running.iter().all(|&link| is_caught_up(&near, link)));

    come_as_before(&mut far, 1, Vec::new());
    come_as_before(&mut far, 2, Vec::new());
    far.answer_polls(&[W1, W2]);
    assert!(!far.status().leads);

    // The new ones can elect it.
    let promised = Ballot { term: near.status().term, master: 1 };
    let caught_up_in = (RUN, RoundId(promised.term, 1, 9));
    let voter = listing_two(Voter { promised, is_caught_up: true, caught_up_in, ..Voter::default() });
    send_heartbeats(&mut far, &[W0], 20);
    far.greet_as(running[1], "w1", WORKER, voter.clone());
    far.greet_as(running[2], "w2", WORKER, voter);
    far.answer_polls(&running[1..]);
    assert!(far.status().leads);
}

#[test]
fn one_replaced_process_that_knows_it_keeps_the_others_from_electing_a_blank_standby() {
    for knowing in [W1, W2] {
        let mut wiped = Stage::new(3, Default::default());
        for (link, name) in [(W1, "w1"), (W2, "w2")] {
            let voided = (link == knowing).then_some((Voided(RUN, 1), None));
            let voter = listing_two(Voter { voided, ..caught_up_in(RUN, 1) });
            wiped.greet_as(link, name, remembering(Some(record().state), None), voter);
        }
        wiped.answer_polls(&[W1, W2]);
        assert!(!wiped.status().leads);
    }
}

/// The standby sees just what it would if the first master and `w0` had died, and it is there to take over then.
#[test]
#[ignore = "a known issue"]
fn a_majority_of_replaced_processes_does_not_elect_a_standby_that_has_lost_its_record() {
    let mut wiped = Stage::new(3, Default::default());
    for (link, name) in [(W1, "w1"), (W2, "w2")] {
        wiped.greet_as(
            link,
            name,
            remembering(Some(record().state), None),
            listing_two(caught_up_in(RUN, 1)),
        );
    }
    wiped.answer_polls(&[W1, W2]);
    assert!(!wiped.status().leads);
}

/// The second to be replaced has voted in the round that replaced the first.
#[test]
fn a_majority_that_was_replaced_one_by_one_does_not_split_the_job() {
    let (mut near, mut far) = (leading(3), with_record(false));
    send_heartbeats(&mut near, &[W0, W2], 10);
    near.greet_as(RESTARTED, "w1", WORKER, listing_two(Voter::default()));
    near.answer_polls(&[W0, RESTARTED, W2]);
    assert!(is_caught_up(&near, RESTARTED));

    far.greet_as(
        W1,
        "w1",
        WORKER,
        listing_two(Voter { promised: Ballot { term: 2, master: 1 }, ..caught_up_in(RUN, 1) }),
    );
    come_as_before(&mut far, 2, restarts_told_to(&near, W2));
    far.answer_polls(&[W1, W2]);
    assert!(!far.status().leads);
}

fn ask_for_epoch_1(stage: &mut Stage, running: &[LinkId], voting: &[LinkId]) {
    for &link in running.iter().cycle().take(10 * running.len()) {
        let goals =
            stage.orders_to(link).filter_map(|it| if let Order::Direct(it) = it { it.goal } else { None });
        let progress =
            Some(GoalProgress { goal: goals.last().unwrap().id, ready: Some(0), ..Default::default() });
        let (roster_version, asking) = (stage.roster_of(link).version, Some(1));
        let ready =
            WorkerReport { release_serial: 1, roster_version, asking, progress, ..Default::default() };
        stage.say(link, &ToMaster::Worker(ready));
        if running.last() == Some(&link) {
            voting.iter().for_each(|&link| stage.vote(link));
        }
    }
}

/// One that has not been told could make up a majority with an earlier process of that name.
#[test]
fn a_release_with_a_new_member_waits_until_every_member_has_been_told_of_it() {
    let (mut stage, running) = (leading(3), [W0, W1, W2, RESTARTED]);
    stage.greet_as(RESTARTED, "w3", WORKER, listing_two(Voter::default()));
    stage.answer_polls(&running);
    stage.say(OPERATOR, &change(&["w3"], &[], false));
    for (voting, members) in [(&[W0, W1, RESTARTED][..], 3), (&running, 4)] {
        ask_for_epoch_1(&mut stage, &running, voting);
        assert_eq!(stage.status().released_members.unwrap().count(), members);
    }
}

/// A machine hangs and is evicted. Another is added under its name, and then the first wakes.
#[test]
fn a_process_that_was_evicted_has_no_vote_once_another_has_joined_under_its_name() {
    let (mut near, running) = (leading(2), [W0, W1, RESTARTED]);
    near.greet_as(RESTARTED, "w2", WORKER, listing_two(Voter::default()));
    near.answer_polls(&running);
    near.say(OPERATOR, &change(&["w2"], &[], false));
    ask_for_epoch_1(&mut near, &running, &running);
    assert_eq!(near.status().released_members.unwrap().count(), 3);

    let mut far =
        Stage::start(config(3), Some(Record { term: 2, ..record() }), AnyLedger { is_shared: false });
    come_as_before(&mut far, 1, restarts_told_to(&near, W1));
    come_as_before(&mut far, 2, Vec::new());
    far.answer_polls(&[W1, W2]);
    assert!(!far.status().leads);
}

/// If each side of a cut could make up its other half, both would lead.
#[test]
fn half_of_the_voters_need_no_other_masters_answer_only_if_the_rest_have_their_own_folders() {
    let seen = || Voter { promised: Ballot { term: 1, master: 9 }, ..Voter::default() };
    let own = || remembering(Some(record_of(2).state), None);
    let replaced = || vec![Restart("w1".into(), 77, RoundId(1, 9, 2), 0)];
    for (role, voter, restarts, voided, leads) in [
        (own(), seen(), Vec::new(), None, true),
        (WORKER, Voter::default(), Vec::new(), None, false),
        (own(), Voter { promised: seen().promised, ..caught_up_in(RUN, 1) }, replaced(), None, false),
        (own(), seen(), Vec::new(), Some(Voided(RUN, 1)), false),
    ] {
        let record = Record { term: 2, voided: Vec::from_iter(voided), ..record_of(2) };
        let mut stage = Stage::start(config(2), Some(record), AnyLedger { is_shared: false });
        let w0 =
            Voter { is_caught_up: true, caught_up_in: (RUN, RoundId(2, 9, 1)), restarts, ..Voter::default() };
        stage.greet_as(W0, "w0", WORKER, listing_two(w0));
        stage.greet_as(W1, "w1", role, listing_two(voter));
        stage.report_roll_call(&[W0, W1], silent_standby());
        stage.answer_polls(&[W0, W1]);
        assert_eq!(stage.status().leads, leads);
    }
}

#[test]
fn a_master_takes_a_term_above_those_that_the_others_have_answered_with() {
    let mut stage = with_record(false);
    for (link, name) in [(W0, "w0"), (W1, "w1"), (W2, "w2")] {
        stage.greet_as(link, name, WORKER, listing_two(Voter::default()));
    }
    stage.report_roll_call(&[W0, W1, W2], RollCall { term: 8, ..answered() });
    stage.answer_polls(&[W0, W1, W2]);
    assert_eq!((stage.status().leads, stage.status().term), (true, 9));
}

fn silent_standby() -> RollCall {
    RollCall { silent: Some("m1".into()), ..answered() }
}

/// Whether it begins the job, with a blank `w0` that hears nothing from the standby.
fn begins_without_the_standby(stage: &mut Stage) -> bool {
    stage.greet_as(W0, "w0", WORKER, listing_two(Voter::default()));
    stage.report_roll_call(&[W0], silent_standby());
    stage.answer_polls(&[W0]);
    stage.status().leads
}

#[test]
fn a_master_that_has_heard_of_another_ones_job_does_not_begin_it_again_when_that_falls_silent() {
    for is_shared in [false, true] {
        let blank = || Stage::start(config(1), None, AnyLedger { is_shared });
        let (mut by_answer, mut by_leaver, mut by_relay) = (blank(), blank(), blank());
        by_answer.greet_as(W0, "w0", WORKER, listing_two(Voter::default()));
        by_answer.report_roll_call(&[W0], RollCall { ahead: Some("m1".into()), ..answered() });
        by_answer.report_roll_call(&[W0], silent_standby());
        by_leaver.greet_as(W0, "w0", WORKER, listing_two(Voter::default()));
        by_leaver.say(W0, &ToMaster::Leaving { term: 3 });
        let seen = Voter { promised: Ballot { term: 3, master: 0 }, ..Voter::default() };
        by_relay.greet_as(LinkId(40), "r0", RoleInfo::Relay { address: "r0".into() }, seen);
        for stage in [&mut by_answer, &mut by_leaver, &mut by_relay] {
            stage.greet_as(W0, "w0", WORKER, listing_two(Voter::default()));
            assert!(!begins_without_the_standby(stage));
            send_heartbeats(stage, &[W0], 20);
            assert!(stage.status().next.unwrap().blocked.unwrap().contains("keep --force"));
        }
    }
}

#[test]
fn a_standby_begins_a_job_only_once_the_first_master_has_saved_that_it_does() {
    let config = MasterConfig { incarnation: 2, ..config(1) };
    let mut second = Stage::start(config, None, AnyLedger { is_shared: false });
    let mut first = Stage::new(1, Default::default());
    second.greet_as(W0, "w0", WORKER, listing_two(Voter::default()));
    second.report_roll_call(&[W0], RollCall { voided: None, ..answered() });
    second.answer_polls(&[W0]);
    assert!(!second.status().leads);

    second.probe(W0, &mut first);
    assert!(!first.standing_told_to(LinkId(99)).has_heard_of_another, "it lets that one begin");
    first.greet_as(W0, "w0", WORKER, listing_two(Voter::default()));
    assert!(first.standing_told_to(W0).has_heard_of_another);
}

/// A record that is not blank vouches for its manifest, though the corpus may have changed before any job began.
#[test]
fn word_that_another_master_begins_a_job_leaves_a_record_blank() {
    let blank = Record::new(0, JobState::new(config(1).spec, Roster::first(config(1).members), None));
    let with_void = |term| Record { voided: vec![Voided(RUN, term)], ..blank.clone() };
    assert_eq!([0, 1].map(|term| with_void(term).is_blank()), [true, false]);
}

#[test]
fn a_master_that_may_not_begin_a_job_tells_no_other_that_it_does() {
    let config = MasterConfig { objection_to_founding: Some("a file has changed".into()), ..config(1) };
    let mut stage = Stage::start(config, None, AnyLedger { is_shared: false });
    stage.greet_as(W0, "w0", WORKER, listing_two(Voter::default()));
    stage.report_roll_call(&[W0], RollCall { voided: None, ..answered() });
    stage.answer_polls(&[W0]);
    assert_eq!(stage.standing_told_to(W0).voided, None);
}

/// A standby may take the job over before the first release, which needs no word of this one's.
#[test]
fn a_first_master_that_has_been_asked_by_a_later_ones_node_lets_nobody_begin_a_job() {
    for term in [1, 2] {
        let mut first = Stage::new(1, Default::default());
        assert!(begins_without_the_standby(&mut first));
        first.hang_up(W0);
        first.say(
            LinkId(99),
            &ToMaster::AskStanding { voided: None, follows: Some((config(1).spec.id(), term)), worker: None },
        );
        first.greet_as(RESTARTED, "w0", WORKER, listing_two(Voter::default()));
        assert_eq!(first.standing_told_to(RESTARTED).has_heard_of_another, term == 2);
    }
}

/// It may have replaced that job's standby, and have indexed a corpus that has changed since.
#[test]
fn a_blank_master_that_a_node_of_another_job_lists_does_not_begin_its_own_while_a_master_is_silent() {
    let other_job = reshuffle_plan::JobId([1; 16]);
    for (is_shared, term) in [(false, 0), (false, 1), (true, 0), (true, 1)] {
        let mut stage = Stage::start(config(1), None, AnyLedger { is_shared });
        stage.say(
            LinkId(99),
            &ToMaster::AskStanding { voided: None, follows: Some((other_job, term)), worker: None },
        );
        assert_eq!(begins_without_the_standby(&mut stage), term == 0);
        stage.greet(LinkId(40), "r0", RoleInfo::Relay { address: "r0".into() });
        stage.answer_polls(&[W0]);
        assert_eq!(stage.orders_to(LinkId(40)).any(|it| matches!(it, Order::Welcome { .. })), term == 0);
    }
}

#[test]
fn a_master_that_misses_a_worker_names_the_other_job_that_holds_it_up() {
    let mut stage = Stage::new(3, Default::default());
    for (link, name) in [(W0, "w0"), (W1, "w1")] {
        stage.greet_as(link, name, WORKER, listing_two(Voter::default()));
    }
    let call = RollCall { ahead: Some("m1".into()), is_other_job_ahead: true, ..answered() };
    stage.report_roll_call(&[W0, W1].repeat(10), call);
    let blocked = stage.status().next.and_then(|next| next.blocked);
    assert!(blocked.is_some_and(|line| line.contains("m1 has another job")));
}

#[test]
fn a_master_tells_a_worker_of_another_whether_it_misses_that_name() {
    let mut stage = elected(3);
    stage.hang_up(W2);
    for (name, does_without) in [("w1", true), ("w2", false), ("w3", true)] {
        send_heartbeats(&mut stage, &[W0, W1], 1);
        stage.say(
            LinkId(99),
            &ToMaster::AskStanding { voided: None, follows: None, worker: Some(name.into()) },
        );
        assert_eq!(stage.standing_told_to(LinkId(99)).does_without_the_asker, does_without, "{name}");
    }
}

/// A node of the earlier job has called once, and no more for a minute.
#[test]
#[ignore = "a known issue"]
fn a_new_job_begins_without_its_standby_once_an_earlier_job_at_its_addresses_is_stopped() {
    let mut stage = Stage::new(1, Default::default());
    let follows = Some((reshuffle_plan::JobId([1; 16]), 1));
    stage.say(LinkId(99), &ToMaster::AskStanding { voided: None, follows, worker: None });
    stage.greet_as(W0, "w0", WORKER, listing_two(Voter::default()));
    send_heartbeats(&mut stage, &[W0], 300);
    stage.report_roll_call(&[W0], silent_standby());
    stage.answer_polls(&[W0]);
    assert!(stage.status().leads);
}

/// The worker leaves the second master just as its note is saved at the first, comes there, and goes back.
/// A fourth is not running.
#[test]
fn a_new_job_begins_though_its_workers_have_left_the_master_that_was_about_to_begin_it() {
    let config = MasterConfig { incarnation: 2, ..config(1) };
    let mut second = Stage::start(config, None, AnyLedger { is_shared: false });
    let mut first = Stage::new(1, Default::default());
    second.greet_as(W0, "w0", WORKER, listing_two(Voter::default()));
    second.report_roll_call(&[W0], RollCall { voided: None, ..silent_standby() });
    second.probe(W0, &mut first);
    second.hang_up(W0);
    first.greet_as(W0, "w0", WORKER, listing_two(Voter::default()));
    let is_first = !first.standing_told_to(W0).has_heard_of_another;
    first.report_roll_call(&[W0], RollCall { is_first, ..silent_standby() });
    first.answer_polls(&[W0]);
    assert!(!first.status().leads);
    first.probe(W0, &mut second);
    let answer = second.standing_told_to(LinkId(99));
    assert!(
        answer.is_unused() && !answer.has_heard_of_another && answer.voided.is_some_and(|it| it.0.1 == 0)
    );
    first.hang_up(W0);
    second.greet_as(RESTARTED, "w0", WORKER, listing_two(Voter::default()));
    let voided = second.probe(RESTARTED, &mut first);
    let is_first = !first.standing_told_to(LinkId(99)).has_heard_of_another;
    second.report_roll_call(&[RESTARTED], RollCall { is_first, voided, ..silent_standby() });
    second.answer_polls(&[RESTARTED]);
    assert!(second.status().leads);
}

/// With etcd, they may have been removed without their knowing, and etcd have gone back since.
#[test]
fn workers_that_have_run_throughout_elect_no_leader_whose_standby_is_further() {
    let ahead = RollCall { ahead: Some("m1".into()), ..answered() };
    for (call, leads) in [(None, false), (Some(ahead), false), (Some(silent_standby()), true)] {
        let mut stage = with_record(true);
        (0..3).for_each(|number| come_as_before(&mut stage, number, Vec::new()));
        if let Some(call) = call {
            stage.report_roll_call(&[W0, W1, W2], call);
        }
        [W0, W1, W2].repeat(4).into_iter().for_each(|link| stage.vote(link));
        assert_eq!(stage.status().leads, leads);
    }
}

#[test]
fn half_of_the_voters_and_empty_disks_wait_for_a_silent_standby_if_etcd_is_in_doubt() {
    for is_in_doubt in [false, true] {
        let record = Record { is_in_doubt, ..record_of(2) };
        let mut stage = Stage::start(config(2), Some(record), AnyLedger { is_shared: true });
        stage.greet_as(W0, "w0", WORKER, listing_two(Voter::default()));
        come_as_before(&mut stage, 1, Vec::new());
        stage.report_roll_call(&[W0, W1], silent_standby());
        stage.answer_polls(&[W0, W1]);
        assert_eq!(stage.status().leads, !is_in_doubt);
    }
}

#[test]
fn a_new_job_begins_while_its_standby_is_not_running() {
    assert!(begins_without_the_standby(&mut Stage::new(1, Default::default())));
}

/// The job has grown, and goes on at the second master. What is wiped has no state, so this is the test above
/// message for message, and only one of the two can pass.
#[test]
#[ignore = "a known issue"]
fn a_wiped_first_master_and_first_members_do_not_begin_the_job_again() {
    assert!(!begins_without_the_standby(&mut Stage::new(1, Default::default())));
}

/// Of a job of three that has shrunk to `w0`.
fn shrunk() -> RoleInfo {
    let mut state = record().state;
    state.roster.members = Membership::numbered(1).unwrap();
    state.release.as_mut().unwrap().members = state.roster.members.clone();
    remembering(Some(state), None)
}

#[test]
fn the_advice_on_a_leftover_says_that_etcd_has_a_copy_of_it_too() {
    for is_shared in [false, true] {
        let mut stage = Stage::start(config(3), None, AnyLedger { is_shared });
        stage.greet(W0, "w0", remembering(Some(record().state), None));
        stage.greet(W1, "w1", WORKER);
        stage.greet(W2, "w2", WORKER);
        send_heartbeats(&mut stage, &[W0, W1, W2], 6);
        let advice = stage.status().next.unwrap().blocked.unwrap();
        assert!(advice.contains("empty those folders"), "{advice}");
        assert_eq!(advice.contains("--etcd-job"), is_shared);
    }
}

/// A job that has lost its record and its other disks looks the same, so an operator must say which it is.
#[test]
fn a_new_job_does_not_resume_a_leftover_that_began_with_the_same_workers() {
    for is_new in [true, false] {
        let mut stage = Stage::new(3, Default::default());
        stage.greet(W1, "w1", WORKER);
        stage.greet(W2, "w2", WORKER);
        stage.greet(W0, "w0", shrunk());
        send_heartbeats(&mut stage, &[W1, W2], 6);
        assert_eq!((stage.status().epoch, stage.status().members.count()), (None, 3));
        assert!(stage.status().next.unwrap().blocked.unwrap().contains("keep --force"));
        if !is_new {
            stage.say(OPERATOR, &change(&[], &[], true));
        }
        stage.greet(RESTARTED, "w0", if is_new { WORKER } else { shrunk() });
        let workers = if is_new { &[RESTARTED, W1, W2][..] } else { &[RESTARTED] };
        stage.answer_polls(workers);
        stage.answer_polls(workers);
        assert_eq!((stage.status().leads, stage.status().members.count() as usize), (true, workers.len()));
    }
}

/// The simulation's operator would answer the question, and so hide that it was asked.
#[test]
fn a_job_that_most_of_its_first_members_bring_is_rebuilt_with_no_operator() {
    let (mut stage, mut state) = (Stage::new(3, Default::default()), record().state);
    state.roster.members = Membership::numbered(2).unwrap();
    for (link, name) in [(RESTARTED, "w0"), (W1, "w1"), (W0, "w0")] {
        stage.greet(link, name, remembering(Some(state.clone()), None));
    }
    stage.answer_polls(&[W0, W1]);
    stage.answer_polls(&[W0, W1]);
    assert_eq!((stage.status().leads, stage.status().epoch), (true, Some(0)));
}

#[test]
fn blank_first_members_begin_no_job_while_another_worker_offers_one_that_began_with_them() {
    let (mut stage, mut grown) = (Stage::new(3, Default::default()), record().state);
    grown.roster.members = Membership::numbered(4).unwrap();
    stage.greet(LinkId(13), "w3", remembering(Some(grown), None));
    for (link, name) in [(W0, "w0"), (W1, "w1"), (W2, "w2")] {
        stage.greet(link, name, WORKER);
    }
    stage.answer_polls(&[W0, W1, W2]);
    assert!(!stage.status().leads);
}

/// The members that a blank master of three has, once a worker of the shrunk job has come that has run throughout.
fn members_after_a_running_worker() -> u32 {
    let mut stage = Stage::new(3, Default::default());
    stage.greet_as(W0, "w0", shrunk(), caught_up_in(RUN, 1));
    stage.status().members.count()
}

#[test]
fn a_replacement_takes_over_a_job_that_has_shrunk_to_one_worker() {
    assert_eq!(members_after_a_running_worker(), 1);
}

/// This is the test above message for message, and only one of the two can pass.
#[test]
#[ignore = "a known issue"]
fn a_new_job_does_not_resume_one_whose_worker_was_left_running() {
    assert_eq!(members_after_a_running_worker(), 3);
}

#[test]
fn a_majority_that_is_not_heard_is_removed_only_by_force_whatever_other_masters_have_answered() {
    for force in [false, true] {
        let mut stage = with_record(false);
        stage.greet_as(W0, "w0", WORKER, Voter { knows_other_masters: true, ..caught_up_in(RUN, 1) });
        let roll_call = Some(answered().into());
        stage.say(W0, &ToMaster::Worker(WorkerReport { roll_call, ..Default::default() }));
        stage.answer_polls(&[W0]);
        stage.say(OPERATOR, &change(&[], &["w1", "w2"], force));
        stage.answer_polls(&[W0]);
        let is_refused = |order| matches!(order, Order::Refused(line) if line.contains("--force"));
        assert_eq!((stage.orders_to(OPERATOR).any(is_refused), stage.status().leads), (!force, force));
    }
}

/// What a standby answers with that has never led, and has restarted.
fn term_of_an_idle_standby() -> u64 {
    let record = Record::new(0, JobState::new(config(1).spec, Roster::first(config(1).members), None));
    let mut standby = Stage::start(config(1), Some(record), AnyLedger { is_shared: false });
    standby.say(W0, &ToMaster::AskStanding { voided: None, follows: None, worker: None });
    standby.standing_told_to(W0).ballot.term
}

#[test]
fn a_new_job_begins_beside_one_standby_that_has_restarted_and_one_that_is_not_running() {
    let mut stage = Stage::new(1, Default::default());
    stage.greet_as(W0, "w0", WORKER, listing_two(Voter::default()));
    stage.report_roll_call(
        &[W0],
        RollCall { masters: 3, term: term_of_an_idle_standby(), ..silent_standby() },
    );
    stage.answer_polls(&[W0]);
    assert!(stage.status().leads);
}

#[test]
fn a_standby_that_has_restarted_lets_no_master_begin_a_job_that_it_may_only_take_over() {
    let config = MasterConfig { objection_to_founding: Some("a file has changed".into()), ..config(1) };
    let mut stage = Stage::start(config, None, AnyLedger { is_shared: false });
    stage.greet_as(W0, "w0", WORKER, listing_two(Voter::default()));
    stage.report_roll_call(&[W0], RollCall { term: term_of_an_idle_standby(), ..answered() });
    stage.answer_polls(&[W0]);
    assert!(!stage.status().leads);
}

/// The operator is right that the third master is gone for good, and has said nothing of the old processes.
#[test]
fn a_majority_that_was_replaced_at_an_operators_word_does_not_split_the_job() {
    let (mut near, mut far, running) = (leading(3), with_record(false), [W0, RESTARTED, LinkId(22)]);
    send_heartbeats(&mut near, &[W0], 20);
    near.greet_as(running[1], "w1", WORKER, listing_two(Voter::default()));
    near.greet_as(running[2], "w2", WORKER, listing_two(Voter::default()));
    near.report_roll_call(&running, RollCall { masters: 3, voided: None, ..silent_standby() });
    near.say(OPERATOR, &change(&[], &[], true));
    near.answer_polls(&running);
    assert!(near.status().leads);
    near.probe(W0, &mut far);

    come_as_before(&mut far, 1, Vec::new());
    come_as_before(&mut far, 2, Vec::new());
    far.answer_polls(&[W1, W2]);
    assert!(!far.status().leads);
}

/// If all four were replaced one by one, each side of a cut could have two new machines and two old ones.
#[test]
fn half_of_the_voters_are_not_made_up_to_a_quorum_by_folders_that_were_replaced() {
    let (links, seen) = ([W0, W1, W2, LinkId(13)], Ballot { term: 1, master: 9 });
    let in_folder =
        |folder: u64| listing_two(Voter { promised: seen, folder_secret: folder << 48, ..Voter::default() });
    let mut first = Stage::start(config(4), Some(record_of(4)), AnyLedger { is_shared: false });
    for (number, link) in links.into_iter().enumerate() {
        let voter = if number < 3 { listing_two(caught_up_in(RUN, 1)) } else { in_folder(2) };
        first.greet_as(link, &format!("w{number}"), WORKER, voter);
    }
    first.answer_polls(&links);
    assert!(is_caught_up(&first, links[3]));

    let links = [W0, W1, RESTARTED, LinkId(22)];
    for (folder, leads) in [(2, true), (1, false)] {
        let record = Record { term: 2, ..record_of(4) };
        let mut stage = Stage::start(config(4), Some(record), AnyLedger { is_shared: false });
        for number in [2, 3] {
            let own = remembering(Some(record_of(4).state), None);
            stage.greet_as(links[number], &format!("w{number}"), own, in_folder(folder));
        }
        come_as_before(&mut stage, 0, restarts_told_to(&first, W0));
        come_as_before(&mut stage, 1, Vec::new());
        stage.report_roll_call(&links, silent_standby());
        stage.answer_polls(&links);
        assert_eq!(stage.status().leads, leads);
    }
}

/// Each one that comes needs a round, so to name them all to all in each would take the cube of their number.
#[test]
fn workers_that_join_one_by_one_are_named_to_nobody_until_a_release_is_due() {
    let (mut stage, mut running) = (leading(2), vec![W0, W1]);
    stage.say(OPERATOR, &change(&["w2", "w3"], &[], false));
    for (link, name) in [(W2, "w2"), (LinkId(13), "w3")] {
        stage.greet(link, name, WORKER);
        running.push(link);
        stage.answer_polls(&running);
        assert!(is_caught_up(&stage, link));
    }
    assert_eq!(restarts_told_to(&stage, W0), []);
}

/// A blank master, to which all workers have come. The first so many have folders of one run, and the rest empty ones.
fn with_folders(folders: usize, workers: usize) -> (Stage, Vec<LinkId>) {
    let (mut stage, links) = (Stage::new(workers, Default::default()), (10..).map(LinkId).take(workers));
    for (number, link) in links.clone().enumerate() {
        let state = (number < folders).then(|| record_of(workers).state);
        stage.greet(link, &format!("w{number}"), remembering(state, None));
    }
    let links = Vec::from_iter(links);
    (0..2).for_each(|_| stage.answer_polls(&links));
    (stage, links)
}

fn tells_of_an_epoch((stage, links): &(Stage, Vec<LinkId>)) -> bool {
    let mut orders = links.iter().flat_map(|&link| stage.orders_to(link));
    orders.any(|order| matches!(order, Order::Direct(it) if it.release.is_some()))
}

/// The slices would be those of a new job, but `Job.epoch` the earlier one's.
#[test]
fn a_new_job_does_not_resume_a_leftover_that_has_the_same_workers() {
    for (folders, workers) in [(1, 3), (1, 4)] {
        let mut job = with_folders(folders, workers);
        assert!(!tells_of_an_epoch(&job) && !job.0.status().leads);
        assert!(job.0.status().next.unwrap().blocked.unwrap().contains("keep --force"));
        job.0.say(OPERATOR, &change(&[], &[], true));
        job.0.answer_polls(&job.1);
        assert!(tells_of_an_epoch(&job) && job.0.status().leads);
    }
}

/// Whatever its trainers ask for. A new job beside one worker that was left running looks the same.
#[test]
fn one_worker_that_has_run_throughout_restores_a_job_that_has_lost_its_other_disks() {
    let mut stage = Stage::new(3, Default::default());
    stage.greet_as(W0, "w0", remembering(Some(record().state), None), caught_up_in(RUN, 1));
    stage.greet(W1, "w1", WORKER);
    stage.greet(W2, "w2", WORKER);
    let mut job = (stage, vec![W0, W1, W2]);
    (0..2).for_each(|_| job.0.answer_polls(&job.1));
    assert!(tells_of_an_epoch(&job) && job.0.status().leads);
}

#[test]
fn a_job_that_has_begun_takes_no_epoch_from_the_leftover_of_a_worker_that_is_no_member() {
    let mut stage = elected(3);
    stage.greet(LinkId(13), "w3", remembering(Some(record().state), None));
    assert_eq!(stage.status().epoch, None);
}

#[test]
fn a_master_with_no_record_resumes_from_half_of_the_folders_with_no_operator() {
    for (folders, workers) in [(1, 1), (1, 2), (2, 3), (2, 4)] {
        let job = with_folders(folders, workers);
        assert!(tells_of_an_epoch(&job) && job.0.status().leads);
    }
}

/// This is a case of the test above, and only one of the two can pass.
#[test]
#[ignore = "a known issue"]
fn a_new_job_does_not_resume_one_that_has_left_half_of_its_folders() {
    assert!(!tells_of_an_epoch(&with_folders(2, 4)));
}

#[test]
fn a_leader_that_wakes_says_that_it_leads_only_once_the_workers_have_voted_again() {
    let mut stage = leading(3);
    stage.stall(Duration::from_secs(10), &[W0, W1, W2]);
    assert!(!stage.status().leads);
    send_heartbeats(&mut stage, &[W0, W1, W2], 2);
    assert!(!stage.status().leads);
    stage.answer_polls(&[W0, W1, W2]);
    assert!(stage.status().leads);
}

/// No pause counts against the workers' heartbeats, so a series of short ones keeps those fresh for good.
#[test]
fn a_leader_that_stalls_again_and_again_says_that_it_leads_only_once_the_workers_have_voted_again() {
    let mut stage = leading(3);
    for _ in 0..10 {
        stage.stall(Duration::from_millis(1600), &[]);
    }
    assert!(!stage.status().leads);
    stage.answer_polls(&[W0, W1, W2]);
    assert!(stage.status().leads);
}

/// Once the promises are counted, it polls with a proposal.
#[test]
fn a_master_that_stalls_in_every_round_still_counts_the_votes() {
    let goes_on = |stall_ms| {
        let mut stage = Stage::start(config(1), Some(record_of(1)), AnyLedger { is_shared: false });
        come_as_before(&mut stage, 0, Vec::new());
        for _ in 0..10 {
            stage.now += Duration::from_millis(stall_ms);
            stage.vote(W0);
        }
        stage.orders_to(W0).any(|order| matches!(order, Order::Poll(poll) if poll.proposal.is_some()))
    };
    assert_eq!([300, 1300].map(goes_on), [true, true]);
}
