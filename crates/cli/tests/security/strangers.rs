//! What somebody with none of the job's keys cannot do.

use reshuffle_wire::{
    access::Role,
    control::{Order, ToMaster},
    frame::Incarnation,
    relay::ToRelay,
};

use crate::support::{Caller, Job, Link, burst, fetch_a_sample, holds, insider};

/// The ways to pretend to a role. Another job's certificate has the very same names as ours.
fn strangers(role: Role) -> [Caller; 4] {
    [
        Caller::NoTls,
        Caller::NoCertificate,
        Caller::Showing(role, "theirs", "theirs"),
        Caller::Showing(role, "ours", "theirs"),
    ]
}

#[test]
fn a_stranger_cannot_join_or_see_the_status() {
    let job = Job::start();
    for stranger in strangers(Role::Monitor) {
        assert!(job.dial(stranger, &job.master).say(&ToMaster::AskStatus).learns_nothing(), "{stranger:?}");
    }
    for (role, introduction) in job.introductions() {
        for stranger in strangers(role) {
            assert!(
                job.join(stranger, introduction.clone()).learns_nothing(),
                "{stranger:?} joined as {role}"
            );
        }
    }
    assert!(!format!("{:?}", job.status()).contains("guest"));
    for (role, introduction) in job.introductions() {
        assert!(
            job.join(insider(role), introduction)
                .orders()
                .any(|order| matches!(order, Order::Welcome { .. }))
        );
    }
}

#[test]
fn a_stranger_cannot_change_the_membership() {
    let job = Job::start();
    let change =
        ToMaster::ChangeMembers { add: vec!["guest".into()], remove: vec!["w1".into()], force: false };
    for stranger in strangers(Role::Operator) {
        assert!(job.dial(stranger, &job.master).say(&change).learns_nothing(), "{stranger:?}");
    }
    assert_eq!(job.status().members.names().join(","), "w0,w1");
    job.dial(insider(Role::Operator), &job.master).say(&change).orders().next();
    assert_eq!(job.status().members.names().join(","), "guest,w0");
}

#[test]
fn a_stranger_cannot_read_samples() {
    let job = Job::start();
    let (relay, hello) = (job.relay(), ToRelay::hello_worker(job.numbering(), "guest".into(), None));
    job.read_a_sample(&relay, &hello);
    for stranger in strangers(Role::Worker) {
        assert!(
            job.dial(stranger, &relay).say(&hello).say(&fetch_a_sample()).learns_nothing(),
            "{stranger:?}"
        );
    }
}

#[test]
fn a_stranger_cannot_inject_frames() {
    let job = Job::start();
    let (relay, id) = (job.relay(), job.numbering());
    let mut victim =
        job.attach(Role::Worker, &relay, &ToRelay::hello_worker(id.clone(), "victim".into(), None));
    let hello = ToRelay::hello_sender(id, Incarnation(1));
    for stranger in strangers(Role::Sender) {
        assert!(
            job.dial(stranger, &relay).say(&hello).send(&burst(b"forged")).learns_nothing(),
            "{stranger:?}"
        );
    }
    let mut insider = job.attach(Role::Sender, &relay, &hello);
    insider.send(&burst(b"genuine"));
    let first = victim.bodies().find(|body| holds(body, b"forged") || holds(body, b"genuine"));
    assert!(holds(&first.unwrap(), b"genuine"));
}

#[test]
fn idle_strangers_are_hung_up_on_and_keep_nobody_out() {
    let job = Job::start();
    // The start of a handshake record, whose rest never comes.
    let stall = |_| {
        let mut link = job.dial(Caller::NoTls, &job.master);
        link.send(&[22, 3, 1, 16, 0, 1]);
        link
    };
    let mut idlers: Vec<_> = (0..200).map(stall).chain([job.dial(Caller::NoTls, &job.master)]).collect();
    assert_eq!(job.status().members.count(), 2);
    assert!(idlers.iter_mut().all(Link::learns_nothing));
}
