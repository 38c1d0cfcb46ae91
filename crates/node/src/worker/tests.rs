use reshuffle_plan::{Membership, SchemeKind, SizeProfile, Stream};
use reshuffle_store::MemoryDisk;
use reshuffle_wire::{
    control::{Directive, Goal, Roster, ToMaster},
    local::LocalRank,
    message::LENGTH_BYTES,
};

use super::*;
use crate::Action;

fn worker_on(disk: &MemoryDisk) -> Worker {
    let (data_file, lease_file) = Default::default();
    let config = WorkerConfig {
        identity: Identity { name: "w0".into(), incarnation: 1 },
        masters: vec!["m0".into()],
        disk_bytes: None,
        memory: Memory { bytes: 1 << 30 },
        fresh_store_identity: 7,
        counter: Counter { data_file, lease_file, post_lease: Box::new(drop), age_of: |_| Time::ZERO },
    };
    Worker::new(config, Box::new(disk.clone())).unwrap()
}

fn welcome() -> Order {
    let sizes = SizeProfile::of(4, |_| 1);
    let spec = JobSpec {
        seed: 0,
        scheme: SchemeKind::Ring,
        spare: 2.0,
        sizes,
        corpus: [0; 32],
        classes: String::new(),
    };
    Order::Welcome { spec: Box::new(spec), link: Default::default() }
}

fn release_of_epoch_7(goal: Option<Goal>) -> Order {
    let roster = Roster::first(Membership::numbered(1).unwrap());
    Order::Direct(Box::new(Directive { roster: Some(roster), release: Some((1, 7, None)), goal }))
}

#[test]
fn an_open_store_is_reported_before_any_directive() {
    let (mut worker, out) = (worker_on(&MemoryDisk::new()), &mut Outbox::default());
    worker.poll(Time::ZERO, out);
    assert_eq!(worker.report.store_identity, 0);

    worker.obey(Time::ZERO, welcome(), out);
    worker.poll(ms(1000), out);
    assert_eq!(worker.report.store_identity, 7);
}

#[test]
fn a_hello_tells_of_a_release_that_waits_for_the_store_to_open() {
    let disk = MemoryDisk::new();
    let (mut worker, out) = (worker_on(&disk), &mut Outbox::default());
    disk.fail_writes(true);
    worker.obey(Time::ZERO, welcome(), out);
    worker.obey(Time::ZERO, release_of_epoch_7(None), out);

    // That master is gone, and the worker greets the next.
    worker.poll(Time::ZERO, out);
    let Some(Action::Send { head, .. }) = out.actions.iter().find(|it| matches!(it, Action::Send { .. }))
    else {
        panic!("it says nothing");
    };
    let Ok(ToMaster::Hello { role, .. }) = message::decode(&head[LENGTH_BYTES..]) else { panic!("no hello") };
    assert!(matches!(*role, Role::Worker { remembered: Some(state), .. } if state.serial() == 1));
}

#[test]
fn trainers_let_go_of_their_slice_though_a_new_master_has_set_no_goal() {
    let (mut worker, out) = (worker_on(&MemoryDisk::new()), &mut Outbox::default());
    let goal = Some(Goal { id: 1, epoch: 8, stream: Stream::Step });
    for order in [welcome(), release_of_epoch_7(goal), welcome()] {
        worker.obey(Time::ZERO, order, out);
    }
    worker.shelf.as_mut().unwrap().intake.pin(0);
    let rank = LocalRank { index: 0, of: 1 };
    worker.desk.take(
        Time::ZERO,
        LinkId(9),
        Request::Epoch { epoch: 8, members: None, rank, made_at: Time::ZERO },
        out,
    );
    worker.poll(Time::ZERO, out);
    assert!(worker.shelf.unwrap().intake.pinned().is_empty());
}
