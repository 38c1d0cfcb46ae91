//! What a holder of the worker's key tells the master, which passes it on to others.

mod common;

use common::{Job, Stage};
use reshuffle_node::{Action, LinkId};
use reshuffle_wire::control::{Order, ToMaster, WorkerReport};

#[test]
fn workers_are_told_only_the_addresses_of_members_and_only_short_ones() {
    let mut stage = Stage::new(3, Default::default());
    let workers =
        [("w0", "a:1".into()), ("w1", "b:1".into()), ("w2", "c".repeat(999)), ("guest", "d:1".into())];
    for (link, (name, address)) in (1..).map(LinkId).zip(workers) {
        stage.greet_as_worker(link, name);
        stage.say(link, &ToMaster::Worker(WorkerReport { address: Some(address), ..Default::default() }));
    }
    (0..10).for_each(|_| stage.say(LinkId(1), &ToMaster::Worker(Default::default())));
    let told = stage.orders_to(LinkId(1)).flat_map(|order| match order {
        Order::Peers(addresses) => addresses,
        _ => Vec::new(),
    });
    assert_eq!(told.map(|(name, _)| name).collect::<Vec<_>>(), ["w0", "w1"]);
}

#[test]
fn callers_that_are_no_members_can_leave_only_so_many_checkpoints() {
    let names = Vec::from_iter((0..8200).map(|number| format!("{number:0128}"))).join(",");
    let turned_away = |count_of: fn(u64) -> u64| {
        let mut stage = Stage::new(1, Default::default());
        for guest in 1..=10 {
            stage.greet_as_worker(LinkId(guest), &format!("guest{guest}"));
            let megabyte = format!("{names}:{}", count_of(guest)).parse().unwrap();
            stage.say(LinkId(guest), &ToMaster::Checkpoint(megabyte));
        }
        stage.out.actions.iter().filter(|action| matches!(action, Action::Close(_))).count()
    };
    assert_eq!((turned_away(|_| 1), turned_away(|guest| guest)), (0, 2));
}

#[test]
fn a_workers_words_are_passed_on_without_control_characters() {
    let mut stage = Stage::new(1, Default::default());
    stage.greet_as_worker(LinkId(1), "w0");
    let problem = Some("a\x1b]52\x07b\u{9b}c\nd".into());
    stage.say(LinkId(1), &ToMaster::Worker(WorkerReport { problem, is_blocked: true, ..Default::default() }));
    stage.say(LinkId(2), &ToMaster::AskStatus);
    let Some(Order::Status(status)) = stage.orders_to(LinkId(2)).last() else { panic!("no status") };
    assert_eq!(status.workers[0].problem.as_deref(), Some("a ]52 b c d"));
    assert!(status.events.iter().all(|event| !event.text.contains(char::is_control)));
}

#[test]
fn a_guest_does_not_change_where_commands_look_for_masters() {
    let mut job = Job::running(3, 2);
    let guest = job.start_worker("guest");
    job.workers[guest].info.masters = vec!["0".into(); 2];
    job.run_for(1);
    assert_eq!(job.status(0).masters, ["0", "1"]);
}
