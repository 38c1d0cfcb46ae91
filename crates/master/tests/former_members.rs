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
    let removed = &stage.holders[&W0].record().unwrap().payload.roster.former();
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

#[test]
fn a_restored_job_waits_briefly_for_the_later_record_that_a_removed_worker_has_shown() {
    for (answers, epoch) in [(true, 1), (false, 0)] {
        let (mut job, members) = (common::Job::running(4, 1), [0, 1, 2]);
        assert!(job.confirms(0, common::change(&[], &["w3"], false)));
        job.run_for(1);
        let (ledger, holder) = (job.ledgers[0].0.borrow().saved.clone(), job.workers[0].holder.clone());
        assert!(job.releases(1));
        job.route(&[0, 1, 2, 3], None);
        job.restart(&[0, 1, 2, 3]);
        job.workers.iter_mut().for_each(|worker| worker.asking = None);
        job.ledgers[0].0.borrow_mut().saved = ledger;
        members.iter().for_each(|&worker| job.workers[worker].holder = holder.clone());
        job.restart_master(0);

        job.route(&[3], Some(0));
        assert!(job.run_until(1, |job| !job.workers[3].inbox.is_empty()));
        job.workers[3].is_paused = true;
        job.route(&members, Some(0));
        job.run_for(1);
        job.workers[3].is_paused = !answers;
        job.run_for(2);
        assert_eq!((job.status(0).leads, job.status(0).epoch), (true, Some(epoch)));
    }
}
