//! Machines that come and go.

mod common;

use common::Stage;
use reshuffle_node::LinkId;
use reshuffle_wire::control::{Order, ToMaster, WorkerReport};

const W0: LinkId = LinkId(1);
const OPERATOR: LinkId = LinkId(2);

/// How many a worker is told of, once 2,000 with names of this length have left. They are the last to leave.
fn remembered(name_bytes: usize) -> usize {
    let mut stage = Stage::new(1, Default::default());
    stage.greet_as_worker(W0, "w0");
    stage.say(W0, &ToMaster::Worker(Default::default()));
    let names: Vec<_> = (0..2000).map(|number| format!("{number:0name_bytes$}")).collect();
    for some in names.chunks(100) {
        stage.say(OPERATOR, &ToMaster::ChangeMembers { add: some.into(), remove: Vec::new(), force: false });
        stage.say(OPERATOR, &ToMaster::ChangeMembers { add: Vec::new(), remove: some.into(), force: false });
    }
    let removed = &stage.holders[&W0].record().unwrap().payload.roster.removed;
    assert!(names.ends_with(removed));
    removed.len()
}

#[test]
fn former_members_never_outgrow_a_workers_bookkeeping() {
    assert_eq!([4, 64, 128].map(remembered), [1024, 1024, 512]);
}

#[test]
fn an_operator_hears_that_a_worker_is_back_once_that_worker_knows_or_is_given_up_on() {
    const W1: LinkId = LinkId(3);
    const W2: LinkId = LinkId(5);
    let knowing = |roster_version| ToMaster::Worker(WorkerReport { roster_version, ..Default::default() });
    for (w1_version, ticks) in [(3, 1), (2, 10)] {
        let mut stage = Stage::new(3, Default::default());
        for (link, name) in [(W0, "w0"), (W1, "w1"), (W2, "w2")] {
            stage.greet_as_worker(link, name);
            stage.say(link, &knowing(1));
        }
        stage.say(
            LinkId(4),
            &ToMaster::ChangeMembers { add: Vec::new(), remove: vec!["w1".into()], force: false },
        );
        stage.say(
            OPERATOR,
            &ToMaster::ChangeMembers { add: vec!["w1".into()], remove: Vec::new(), force: false },
        );
        [W0, W2].into_iter().for_each(|worker| stage.say(worker, &knowing(3)));
        assert_eq!(stage.orders_to(OPERATOR).count(), 0);
        (0..ticks).for_each(|_| stage.say(W1, &knowing(w1_version)));
        assert!(matches!(Vec::from_iter(stage.orders_to(OPERATOR))[..], [Order::Status(_)]));
    }
}
