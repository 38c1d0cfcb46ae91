//! Machines that come and go under ever-new names.

mod common;

use common::{Stage, WORKER};
use reshuffle_node::LinkId;
use reshuffle_wire::control::{Order, ToMaster};

const W0: LinkId = LinkId(1);
const OPERATOR: LinkId = LinkId(2);

/// How many a worker is told of, once 2,000 with names of this length have left. They are the last to leave.
fn remembered(name_bytes: usize) -> usize {
    let mut stage = Stage::new(1, Default::default());
    stage.greet(W0, "w0", WORKER);
    stage.say(W0, &ToMaster::Worker(Default::default()));
    let names: Vec<_> = (0..2000).map(|number| format!("{number:0name_bytes$}")).collect();
    for some in names.chunks(100) {
        stage.say(OPERATOR, &ToMaster::ChangeMembers { add: some.into(), remove: Vec::new() });
        stage.say(OPERATOR, &ToMaster::ChangeMembers { add: Vec::new(), remove: some.into() });
    }
    let rosters = stage.orders_to(W0).filter_map(|order| match order {
        Order::Direct(directive) => directive.roster,
        _ => None,
    });
    let removed = rosters.last().unwrap().removed;
    assert!(names.ends_with(&removed));
    removed.len()
}

#[test]
fn former_members_never_outgrow_a_workers_bookkeeping() {
    assert_eq!([4, 64, 128].map(remembered), [1024, 1024, 512]);
}
