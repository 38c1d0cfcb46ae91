//! What a master says of itself once another has taken over, and of who has added a member.

mod common;

use common::{Job, change};
use reshuffle_wire::control::{JoiningId, ToMaster};

#[test]
fn a_master_that_has_lost_its_lead_is_blocked_only_until_it_hears_from_the_leader() {
    let mut job = Job::running(3, 2);
    job.are_masters_cut_off = true;
    job.route(&[0, 1, 2], Some(1));
    assert!(job.releases(1));
    assert!(job.run_until(700, |job| !job.advice(0).is_empty()));

    job.are_masters_cut_off = false;
    job.run_for(10);
    assert_eq!(job.advice(0), "");
    job.paused_master = Some(1);
    job.run_for(10);
    assert_eq!(job.advice(0), "");

    job.route(&[0], Some(0));
    assert!(job.run_until(700, |job| !job.advice(0).is_empty()));
    assert!(job.advice(0).contains("superseded"), "{}", job.advice(0));
}

#[test]
fn only_an_operators_addition_is_recorded_as_that() {
    let mut job = Job::running(3, 1);
    assert!(job.confirms(0, change(&["w3"], &[], false)));
    let joining = vec![("w4".into(), JoiningId(1))];
    assert!(job.confirms(0, ToMaster::TakeIn { joining, returning: Vec::new() }));
    let events = job.status(0).events.into_iter().map(|event| event.text);
    let additions = Vec::from_iter(events.filter(|text| text.contains(" added ")));
    assert_eq!(additions, ["an operator added w3", "`reshuffle run` added w4"]);
}

#[test]
fn the_removal_of_a_broken_machine_is_not_recorded_as_an_operators() {
    let mut job = Job::running(5, 1);
    assert!(job.confirms(0, change(&[], &["w3"], false)));
    assert!(job.confirms(0, ToMaster::LetGo(vec!["w4".into()])));
    let events = job.status(0).events.into_iter().map(|event| event.text);
    let removals = Vec::from_iter(events.filter(|text| text.contains(" removed ")));
    assert_eq!(removals, ["an operator removed w3", "`reshuffle run` removed w4"]);
}
