//! A worker's key cannot make up a master's word.

mod common;

use common::{AnyLedger, Stage, WORKER, config, remembering};
use reshuffle_master::{MasterConfig, Sealer};
use reshuffle_node::LinkId;
use reshuffle_plan::Membership;
use reshuffle_wire::{
    control::{GoalProgress, JobState, Order, Release, RoleInfo, Roster, Seal, Term, ToMaster, WorkerReport},
    election::{Ballot, Proposal, Voided, Voter},
};

const W0: LinkId = LinkId(10);
const LIAR: LinkId = LinkId(20);
const OURS: &[u8] = b"this job's key";

fn blank_master(key: &[u8]) -> Stage {
    Stage::start(MasterConfig { sealer: Sealer::new(key), ..config(1) }, None, AnyLedger { is_shared: false })
}

fn follow(stage: &mut Stage) {
    // A master that has yet to hear a report waits for one.
    stage.answer_polls(&[W0]);
    stage.answer_polls(&[W0]);
}

/// It has put epoch 3 to the vote of its one worker.
fn proposing(key: &[u8]) -> Stage {
    let mut stage = blank_master(key);
    stage.greet(W0, "w0", WORKER);
    follow(&mut stage);
    let progress = Some(GoalProgress { goal: 1, ready: Some(0), ..Default::default() });
    let ready = WorkerReport { roster_version: 1, asking: Some(3), progress, ..Default::default() };
    (0..3).for_each(|_| stage.say(W0, &ToMaster::Worker(ready.clone())));
    stage
}

/// It has released that epoch. With what the worker then remembers.
fn having_released(key: &[u8]) -> (Stage, JobState, Option<(Term, Seal)>) {
    let mut stage = proposing(key);
    follow(&mut stage);
    let (mut state, mut seal) = (JobState::new(config(1).spec, stage.roster_of(W0), None), None);
    for order in stage.orders_to(W0) {
        if let Order::Direct(directive) = order {
            seal = directive.seal.or(seal);
            state.apply_release(directive.release);
        }
    }
    assert_eq!(stage.status().epoch, Some(3));
    (stage, state, seal)
}

fn forged(mut state: JobState, seal: Option<(Term, Seal)>) -> RoleInfo {
    state.set_release(Release {
        serial: 9,
        epoch: 9,
        checkpoint: None,
        members: Membership::numbered(8).unwrap(),
    });
    remembering(Some(state), seal)
}

#[test]
fn a_release_that_no_master_made_does_not_replace_the_record() {
    let (mut stage, state, seal) = having_released(OURS);
    stage.greet(LIAR, "visitor", forged(state, seal));
    assert_eq!(stage.status().epoch, Some(3));
    assert!(matches!(stage.orders_to(LIAR).next(), Some(Order::WrongJob(_))));
}

#[test]
fn a_blank_master_takes_a_sealed_copy_over_any_other_whichever_comes_first() {
    let (_, state, seal) = having_released(OURS);
    for is_liar_first in [false, true] {
        let mut hellos = [
            (W0, "w0", remembering(Some(state.clone()), seal)),
            (LIAR, "visitor", forged(state.clone(), seal)),
        ];
        hellos.rotate_left(is_liar_first.into());
        let mut stage = blank_master(OURS);
        for (link, name, role) in hellos {
            stage.greet(link, name, role);
        }
        assert_eq!(stage.status().epoch, Some(3));
    }
}

#[test]
fn at_an_operators_word_a_blank_master_resumes_from_a_disk_with_no_seal_or_that_of_other_credentials() {
    let (_, state, seal) = having_released(b"the key before");
    for seal in [seal, None] {
        let mut stage = blank_master(OURS);
        stage.greet(LinkId(9), "w0", remembering(Some(state.clone()), seal));
        (0..10).for_each(|_| stage.wait());
        assert!(stage.status().next.unwrap().blocked.unwrap().contains("keep --force"));
        stage.say(LinkId(30), &ToMaster::ChangeMembers { add: Vec::new(), remove: Vec::new(), force: true });
        stage.greet(W0, "w0", remembering(Some(state.clone()), seal));
        follow(&mut stage);
        assert_eq!((stage.status().leads, stage.status().epoch), (true, Some(3)));
    }
}

#[test]
fn a_change_of_members_before_the_first_release_is_not_dropped_for_want_of_a_seal() {
    let (_, state, _) = having_released(b"the key before");
    let (first_members, members) = (Some(state.roster.members.clone()), Membership::numbered(2).unwrap());
    let roster = Roster { version: 2, term: 1, sign_offs: 1, members, first_members, ..state.roster };
    let mut stage = blank_master(OURS);
    stage.greet(W0, "w0", remembering(Some(JobState::new(state.spec, roster, None)), None));
    (0..10).for_each(|_| stage.wait());
    assert!(stage.status().next.unwrap().blocked.is_some_and(|line| line.contains("keep --force")));
}

#[test]
fn a_master_whose_credentials_are_from_a_backup_names_the_remedy() {
    let (mut stage, state, _) = having_released(OURS);
    stage.greet(LinkId(11), "w0", forged(state, None));
    let is_advised =
        |order| matches!(order, Order::WrongJob(line) if line.contains("the later ones, or new ones"));
    assert!(stage.orders_to(LinkId(11)).any(is_advised));
}

#[test]
fn only_a_proposal_that_a_master_made_is_completed() {
    let polls = proposing(OURS)
        .orders_to(W0)
        .filter_map(|it| if let Order::Poll(poll) = it { Some(poll) } else { None })
        .collect::<Vec<_>>();
    let poll = polls.last().unwrap();
    for members in [1, 8] {
        let (ballot, (serial, mut release)) =
            (Ballot { term: 1, master: poll.master }, poll.proposal.clone().unwrap());
        release.as_mut().unwrap().members = Membership::numbered(members).ok();
        let accepted = Some(Proposal { ballot, serial, release });
        let mut stage = blank_master(OURS);
        stage.greet_as(
            W0,
            "w0",
            WORKER,
            Voter { promised: ballot, accepted, seal: poll.seal, ..Voter::default() },
        );
        follow(&mut stage);
        assert_eq!(stage.status().epoch, (members == 1).then_some(3));
    }
}

#[test]
fn a_made_up_term_leaves_room_to_count_on() {
    let wild = || Voter { promised: Ballot { term: u64::MAX / 2 - 1, master: 0 }, ..Voter::default() };
    let (mut leader, ..) = having_released(OURS);
    leader.greet_as(LIAR, "visitor", WORKER, wild());
    follow(&mut leader);
    assert_eq!((leader.status().leads, leader.status().term), (true, 1));

    let mut blank = blank_master(OURS);
    blank.greet_as(LIAR, "visitor", WORKER, wild());
    blank.greet(W0, "w0", WORKER);
    follow(&mut blank);
    assert!(blank.status().leads && blank.status().term < 1 << 20);
}

/// A liar has driven another master's term up, and the member has heard that with no seal.
#[test]
fn a_leader_catches_up_with_a_member_whose_term_is_far_ahead() {
    let (mut leader, ..) = having_released(OURS);
    leader.hang_up(W0);
    let term_seen = 4 << 16;
    for _ in 0..4 {
        let (name, role, voter) = ("w0".into(), WORKER.into(), Voter::default().into());
        leader.say(W0, &ToMaster::Hello { term_seen, name, incarnation: W0.0 as u32, role, voter });
    }
    follow(&mut leader);
    assert!(leader.status().leads && leader.status().term > term_seen);
}

#[test]
fn only_a_master_can_void_votes() {
    let (mut standby, voided) = (blank_master(OURS), Voided(1, 5));
    standby.say(
        LIAR,
        &ToMaster::AskStanding {
            voided: Some((config(1).spec.id(), voided, None)),
            follows: None,
            worker: None,
        },
    );
    assert_eq!(standby.standing_told_to(LIAR).voided, None);
}

#[test]
fn no_hello_voids_votes_without_a_masters_seal() {
    let (_, state, seal) = having_released(OURS);
    let (mut standby, voided) = (blank_master(OURS), Some((Voided(state.roster.run, 5), None)));
    standby.greet_as(LIAR, "w0", remembering(Some(state), seal), Voter { voided, ..Voter::default() });
    standby.answer_polls(&[LIAR]);
    assert_eq!(standby.standing_told_to(LIAR).voided.filter(|(it, _)| it.1 == 5), None);
}

#[test]
fn a_blank_standby_that_only_a_liar_has_come_to_believes_no_forgery() {
    let (_, state, _) = having_released(OURS);
    let mut standby = blank_master(OURS);
    standby.greet(LIAR, "w0", forged(state, None));
    assert_eq!(standby.status().epoch, None);
}

/// A master that has won no election seals nothing, though it takes an operator's change.
#[test]
fn a_change_that_no_master_has_confirmed_or_sealed_holds_up_no_job() {
    let changed = Roster { run: 7, version: 3, ..Roster::first(config(1).members) };
    let signed_off = Roster { term: 1, sign_offs: 1, ..changed.clone() };
    let of_the_first_release = Roster { founders: None, ..changed.clone() };
    for (roster, leads) in [(changed, true), (signed_off, false), (of_the_first_release, false)] {
        let mut stage = blank_master(OURS);
        stage.greet(W0, "w0", remembering(Some(JobState::new(config(1).spec, roster, None)), None));
        follow(&mut stage);
        assert_eq!(stage.status().leads, leads);
    }
}

/// The real worker would say just that if the first master had died, and the standby must take over then.
#[test]
#[ignore = "a known issue"]
fn no_holder_of_the_key_elects_a_standby_in_the_name_of_a_worker_that_is_elsewhere() {
    let (_, state, seal) = having_released(OURS);
    let (mut standby, caught_up_in) = (blank_master(OURS), (state.roster.run, Default::default()));
    let voter = Voter { is_caught_up: true, caught_up_in, knows_other_masters: true, ..Voter::default() };
    standby.greet_as(LIAR, "w0", remembering(Some(state), seal), voter);
    (0..2).for_each(|_| standby.answer_polls(&[LIAR]));
    assert!(!standby.status().leads);
}
