//! Two processes that claim one worker's name.

mod common;

use common::{Stage, WORKER, config, remembering};
use reshuffle_node::LinkId;
use reshuffle_wire::{
    control::{JobState, Order, RoleInfo, Roster, ToMaster},
    election::Voter,
};

const FIRST: LinkId = LinkId(1);
const SECOND: LinkId = LinkId(2);

fn clash() -> Stage {
    let mut stage = Stage::new(1, Default::default());
    [FIRST, SECOND].into_iter().for_each(|link| stage.greet(link, "w0", WORKER));
    stage
}

#[test]
fn the_second_is_refused_if_the_first_answers() {
    let mut clash = clash();
    let answer = clash.orders_to(FIRST).find_map(|order| match order {
        Order::Ping { number } => Some(ToMaster::Pong { number }),
        _ => None,
    });
    clash.say(FIRST, &answer.unwrap());
    assert!(
        clash.orders_to(SECOND).any(|order| matches!(order, Order::Refused(line) if line.contains("--name")))
    );
}

#[test]
fn a_second_that_has_served_the_job_keeps_trying_and_the_status_shows_the_clash() {
    const OPERATOR: LinkId = LinkId(3);
    let status = |stage: &mut Stage| {
        stage.say(FIRST, &ToMaster::Worker(Default::default()));
        stage.say(OPERATOR, &ToMaster::AskStatus);
        let Some(Order::Status(status)) = stage.orders_to(OPERATOR).last() else { panic!("no status") };
        status
    };
    let mut stage = Stage::new(1, Default::default());
    stage.greet(FIRST, "w0", WORKER);
    let job = status(&mut stage);
    let remembered = Some(JobState::new(job.spec, Roster { run: 1, ..Roster::first(job.members) }, None));
    stage.greet(
        SECOND,
        "w0",
        RoleInfo::Worker { disk: Default::default(), remembered, seal: None, launch: None },
    );
    stage.say(FIRST, &ToMaster::Pong { number: SECOND.0 });
    assert!(matches!(stage.orders_to(SECOND).last(), Some(Order::WrongJob(_))));
    assert!(status(&mut stage).workers[0].problem.as_ref().unwrap().contains("claims this name"));
    assert!((0..10).any(|_| status(&mut stage).workers[0].problem.is_none()));
}

#[test]
fn the_second_takes_over_however_late_the_dead_firsts_heartbeats_come() {
    let mut clash = clash();
    (0..20).for_each(|_| clash.say(FIRST, &ToMaster::Worker(Default::default())));
    (0..20).for_each(|_| clash.say(SECOND, &ToMaster::Worker(Default::default())));
    assert!(clash.orders_to(SECOND).any(|order| matches!(order, Order::Welcome { .. })));
}

#[test]
fn one_that_was_turned_away_only_stands_in_until_one_comes_that_has_served_the_job() {
    let turned_away = || Voter { was_turned_away: true, ..Voter::default() };
    let served = || {
        let roster = Roster { run: 1, ..Roster::first(config(1).members) };
        remembering(Some(JobState::new(config(1).spec, roster, None)), None)
    };
    for (role, voter, takes_over) in [
        (served(), Voter::default(), true),
        (served(), turned_away(), false),
        (WORKER, Voter::default(), false),
    ] {
        let mut stage = Stage::new(1, Default::default());
        stage.greet_as(FIRST, "w0", served(), turned_away());
        stage.say(FIRST, &ToMaster::Worker(Default::default()));
        stage.greet_as(SECOND, "w0", role, voter);
        assert_eq!(stage.orders_to(SECOND).any(|order| matches!(order, Order::Welcome { .. })), takes_over);
    }
}
