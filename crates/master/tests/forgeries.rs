//! A worker's key cannot make up a master's word.

mod common;

use common::{Job, Stage, change, named, spec};
use reshuffle_master::{MasterConfig, Sealer};
use reshuffle_node::LinkId;
use reshuffle_plan::Membership;
use reshuffle_wire::{
    control::{BallotNumber, Generation, LaunchId, LinkSettings, Order, Release, RoleInfo, Term, ToMaster},
    frame::Incarnation,
    record::{JobHolder, JobRecord},
};

fn blank(masters: usize) -> Job {
    Job::new(MasterConfig { sealer: Sealer::new(b"this job's key"), ..named(1) }, masters)
}

/// Starts a worker with a changed copy of the record of `w0`, and that one's seal.
fn start_liar(job: &mut Job, name: &str, forge: impl Fn(&mut JobRecord)) -> usize {
    let (mut record, liar) = (job.workers[0].holder.record().unwrap().clone(), job.start_worker(name));
    forge(&mut record);
    job.workers[liar].holder = JobHolder::new(record.number, record);
    liar
}

fn forge_release(record: &mut JobRecord) {
    let members = Membership::numbered(8).unwrap();
    record.payload.release = Some(Release { serial: 9, epoch: 9, checkpoint: None, members });
    record.number.count += 100;
}

#[test]
fn a_release_or_a_proposal_that_no_master_made_does_not_replace_the_record() {
    for is_committed in [true, false] {
        let mut job = blank(1).begun();
        let liar = start_liar(&mut job, "visitor", |record| {
            forge_release(record);
            record.is_committed = is_committed;
        });
        assert_eq!((job.leads(0), job.status(0).epoch), (true, Some(0)));
        assert!(
            job.workers[liar].was_told("the later ones, or new ones"),
            "its credentials may be from a backup"
        );
    }
}

#[test]
fn a_blank_master_takes_a_sealed_copy_over_any_other_whichever_comes_first() {
    for late in [0, 1] {
        let mut job = blank(1).begun();
        start_liar(&mut job, "visitor", forge_release);
        job.wipe_master(0);
        job.route(&[late], None);
        job.run_for(1);
        job.route(&[late], Some(0));
        assert_eq!((job.leads(0), job.status(0).epoch), (true, Some(0)));
    }
}

#[test]
fn a_blank_master_that_only_a_liar_has_come_to_believes_no_part_of_a_forgery() {
    let forgeries: [fn(&mut JobRecord); 6] = [
        forge_release,
        |record| record.number.term.0 += 1,
        |record| record.is_committed = false,
        |record| record.ancestors = record.ancestors.followed_by(record.number, record.number),
        |record| record.earlier_voters.push(record.voters.clone()),
        |record| record.voters = std::sync::Arc::new([("visitor".into(), record.voters["w0"])].into()),
    ];
    for forge in forgeries {
        let mut job = blank(1).begun();
        start_liar(&mut job, "w0", forge);
        job.route(&[0], None);
        job.wipe_master(0);
        assert_eq!((job.leads(0), job.status(0).run), (false, None));
    }
}

#[test]
fn at_an_operators_word_a_blank_master_resumes_from_a_disk_with_no_seal_or_that_of_other_credentials() {
    for (sealer, is_released) in
        [(Sealer::default(), true), (Sealer::new(b"before"), true), (Sealer::default(), false)]
    {
        let mut job = Job::new(MasterConfig { sealer, ..named(1) }, 1);
        assert!(job.confirms(0, ToMaster::Init) && (!is_released || job.releases(3)));
        assert!(job.confirms(0, change(&["w1"], &[], false)));
        job.config.sealer = Sealer::new(b"now");
        job.wipe_master(0);
        assert!(!job.leads(0) && job.advice(0).contains("keep --force"));
        assert!(job.confirms(0, change(&[], &[], true)));
        assert_eq!((job.status(0).epoch, job.members(0).len()), (is_released.then_some(3), 2));
    }
}

const LAUNCH: LaunchId = LaunchId(7);

/// The job has released epoch 0 under the first credentials, and is launched with the second.
fn launched_anew(before: &[u8], now: &[u8]) -> Job {
    let mut job = Job::new(MasterConfig { sealer: Sealer::new(before), ..named(1) }, 1).begun();
    job.stop_master(0);
    (job.config.sealer, job.config.launch) = (Sealer::new(now), Some(LAUNCH));
    (job.workers[0].info.launch, job.workers[0].asking) = (Some(LAUNCH), None);
    job
}

#[test]
fn at_a_launch_a_blank_master_believes_no_made_up_record() {
    let mut job = launched_anew(b"key", b"key");
    job.route(&[0], None);
    let liar = start_liar(&mut job, "w0", |record| record.payload.release.as_mut().unwrap().epoch = 9);
    job.workers[liar].info.launch = Some(LAUNCH);
    job.wipe_master(0);
    job.request(0, ToMaster::VouchForUnsealed { launch: LaunchId(6) });
    assert_eq!((job.leads(0), job.status(0).run), (false, None));
    assert!(job.advice(0).contains("keep --force"), "{}", job.advice(0));
}

#[test]
fn a_launch_under_new_credentials_resumes_once_a_trusted_machine_or_an_operator_vouches() {
    for word in [ToMaster::VouchForUnsealed { launch: LAUNCH }, change(&[], &[], true)] {
        let mut job = launched_anew(b"before", b"now");
        job.wipe_master(0);
        assert!(!job.leads(0));
        job.request(0, word);
        assert_eq!((job.leads(0), job.status(0).epoch), (true, Some(0)));
    }
}

#[test]
fn a_proposal_that_a_master_made_is_completed() {
    let mut job = blank(1).begun();
    job.workers[0].has_hung_disk = true;
    assert!(!job.releases(3));
    (job.workers[0].has_hung_disk, job.workers[0].asking) = (false, None);
    job.wipe_master(0);
    assert_eq!((job.leads(0), job.workers[0].epoch()), (true, Some(3)));
}

#[test]
fn a_made_up_promise_leaves_room_to_count_on() {
    let (wild, none) = (u64::MAX / 2 - 1, BallotNumber::default());
    let promises = [
        BallotNumber { term: Term(wild), ..none },
        BallotNumber { generation: Generation(wild), ..none },
        BallotNumber { term: Term(1), count: u64::MAX, master: reshuffle_wire::control::MasterId(1), ..none },
    ];
    for (promised, has_begun) in promises.into_iter().flat_map(|it| [(it, true), (it, false)]) {
        let mut job = if has_begun { blank(1).begun() } else { blank(1) };
        let liar = job.start_worker("visitor");
        job.workers[liar].holder.promise(Default::default(), promised).unwrap();
        job.run_for(1);
        job.route(&[liar], None);
        assert!(job.confirms(0, ToMaster::Init) && job.releases(1));
        let BallotNumber { term, generation, .. } = job.workers[0].holder.promised();
        assert!(term.0.max(generation.0) < 1 << 20);
        assert!(
            term == Term(1) || !has_begun || promised.term.0 != wild,
            "a guest does not drive a leader's term up"
        );
    }
}

/// A liar has driven another master's term up, and the member has promised that.
#[test]
fn a_leader_catches_up_with_a_member_whose_term_is_far_ahead() {
    let mut job = blank(1).begun();
    let (holder, term) = (&mut job.workers[0].holder, Term(4 << 16));
    *holder = JobHolder::new(BallotNumber { term, ..holder.promised() }, holder.record().unwrap().clone());
    job.route(&[0], Some(0));
    assert!(job.leads(0) && job.status(0).term > term);
}

/// Every worker has the record, and hears of the others' incarnations. None hears of their folders.
#[test]
fn no_holder_of_the_key_elects_a_standby_in_the_name_of_a_worker_that_is_elsewhere() {
    for (is_blank, is_cut_off) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut job = blank(2).begun();
        let liar = start_liar(&mut job, "w0", |_| ());
        job.workers[liar].incarnation = job.workers[0].incarnation;
        job.workers[liar].info.folder_secret = job.workers[0].holder.record().unwrap().voters["w0"].folder.0;
        if is_blank {
            job.wipe_master(1);
        }
        job.are_masters_cut_off = is_cut_off;
        job.route(&[liar], Some(1));
        assert!(!job.leads(1));
    }
}

#[test]
fn a_relay_that_is_many_terms_ahead_is_welcomed_once_the_master_has_caught_up() {
    let (mut stage, term_seen) = (Stage::new(1, LinkSettings::default()), Term(200_000));
    stage.greet_as_worker(LinkId(1), "w0");
    let first_welcome = (2..10).map(LinkId).find_map(|link| {
        let (name, role) = ("r0".into(), RoleInfo::Relay { address: "r".into() }.into());
        stage.say(link, &ToMaster::Hello { job: None, term_seen, name, incarnation: Incarnation(9), role });
        (0..10).for_each(|_| stage.say(LinkId(1), &ToMaster::Worker(Default::default())));
        stage.orders_to(link).any(|it| matches!(it, Order::Welcome { .. })).then(|| stage.status().term)
    });
    assert!(first_welcome >= Some(term_seen), "{first_welcome:?}");
}

#[test]
fn no_term_that_a_relay_or_sender_names_keeps_a_new_master_from_resuming() {
    for role in [RoleInfo::Relay { address: "r".into() }, RoleInfo::Sender { corpus: spec().corpus }] {
        let (mut job, term_seen) = (blank(1).begun(), Term(u64::MAX / 2 - 1));
        let (name, incarnation) = ("visitor".into(), Incarnation(9));
        job.request(0, ToMaster::Hello { job: None, term_seen, name, incarnation, role: role.into() });
        assert!(job.releases(1));
        job.wipe_master(0);
        assert!(job.releases(2));
    }
}

#[test]
fn an_unsealed_record_cannot_use_up_the_numbers_that_later_masters_need() {
    const LAST: u64 = u64::MAX / 2 - 1;
    let forgeries: [fn(&mut JobRecord); 5] = [
        |record| record.number.term.0 += 1,
        |record| record.number.term.0 = LAST,
        |record| record.number.generation.0 = LAST,
        |record| record.payload.roster.version = LAST,
        |record| record.payload.release.as_mut().unwrap().serial = LAST,
    ];
    let is_believed = forgeries.map(|forge| {
        let mut job = blank(1).begun();
        job.route(&[0], None);
        job.stop_master(0);
        start_liar(&mut job, "w0", forge);
        job.wipe_master(0);
        job.run_for(1);
        job.request(0, change(&[], &[], true));
        job.run_for(3);
        job.status(0).run.is_some()
    });
    assert_eq!(is_believed, [true, false, false, false, false]);
}

#[test]
#[ignore = "a known issue"]
fn no_holder_of_the_key_votes_in_the_name_of_a_worker_that_is_not_connected() {
    let mut job = blank(1).begun();
    job.route(&[0], None);
    let liar = start_liar(&mut job, "w0", |_| ());
    job.run_for(20);
    assert!(!job.workers[liar].has_vote());
}

#[test]
#[ignore = "a known issue"]
fn at_an_operators_word_a_blank_master_believes_no_made_up_record() {
    let mut job = blank(1).begun();
    job.route(&[0], None);
    job.stop_master(0);
    start_liar(&mut job, "w0", |record| record.payload.release.as_mut().unwrap().epoch = 9);
    job.wipe_master(0);
    job.run_for(1);
    job.request(0, change(&[], &[], true));
    job.run_for(3);
    assert_ne!(job.status(0).epoch, Some(9));
}
