//! The worker as a holder in ballots.

use reshuffle_wire::ballot::{FromHolder, ToHolder};

use super::*;

impl Stage {
    fn ask_to_promise(&mut self, count: u64) {
        self.order(Order::Ballot(ToHolder::Ask(self.record.run, ballot(count))));
    }

    fn propose_epoch_8(&mut self, count: u64) {
        let mut proposal = JobRecord { number: ballot(count), is_committed: false, ..self.record.clone() };
        let members = proposal.payload.roster.members.clone();
        proposal.payload.release = Some(Release { serial: 2, epoch: 8, checkpoint: None, members });
        self.order(Order::Ballot(ToHolder::Propose(Patch::between(None, &proposal).into())));
    }

    fn votes(&self) -> Vec<FromHolder> {
        let vote = |message| if let ToMaster::Vote(vote) = message { Some(vote) } else { None };
        self.told_master().into_iter().filter_map(vote).collect()
    }
}

#[test]
fn a_vote_waits_until_its_save_has_succeeded() {
    for outcome in ["saved", "failed", "hung"] {
        let disk = disk_with_the_corpus();
        let (mut stage, _) = Stage::in_epoch_7(&disk);
        stage.is_stuck = |task| matches!(task, Task::SaveRecord(_));
        stage.ask_to_promise(2);
        (0..145).for_each(|_| stage.order(Order::Alive));
        assert_eq!(stage.votes(), []);
        disk.fail_writes(outcome == "failed");
        if outcome != "hung" {
            stage.is_stuck = |_| false;
        }
        (0..10).for_each(|_| stage.order(Order::Alive));
        assert_eq!(stage.votes().is_empty(), outcome != "saved");
        assert_eq!(stage.last_report().problem.is_none(), outcome == "saved");
        disk.fail_writes(false);
        stage.is_stuck = |_| false;
        (0..10).for_each(|_| stage.order(Order::Alive));
        assert_eq!(stage.votes(), [FromHolder::Promised { ballot: ballot(2), record: Some(ballot(1)) }]);
    }
}

#[test]
fn a_worker_that_cannot_save_a_proposal_gives_no_vote_and_still_answers_a_roll_call() {
    let disk = disk_with_the_corpus();
    let (mut stage, _) = Stage::in_epoch_7(&disk);
    stage.ask_to_promise(2);
    disk.fail_writes(true);
    stage.propose_epoch_8(2);
    (0..200).for_each(|_| stage.order(Order::Alive));
    stage.order(Order::Ballot(ToHolder::RollCall));
    assert_eq!(stage.votes()[1..], [FromHolder::Present]);
    disk.fail_writes(false);
    (0..10).for_each(|_| stage.order(Order::Alive));
    assert_eq!(stage.votes()[2..], [FromHolder::Saved(ballot(2))]);
}

#[test]
fn a_promise_outlasts_a_restart() {
    let disk = disk_with_the_corpus();
    Stage::in_epoch_7(&disk).0.ask_to_promise(5);
    let mut stage = Stage::start(&disk, |_| false).unwrap();
    let master = stage.master();
    stage.ask_to_promise(4);
    assert!(stage.out.actions.contains(&Action::Close(master)));
}

#[test]
fn trainers_get_nothing_of_a_release_that_is_only_proposed() {
    let (mut stage, _) = Stage::in_epoch_7(&disk_with_the_corpus());
    stage.ask_on(LinkId(1001), 8);
    stage.ask_to_promise(2);
    stage.propose_epoch_8(2);
    assert_eq!(stage.votes().last(), Some(&FromHolder::Saved(ballot(2))));
    assert_eq!((stage.last_report().asking, stage.first_answer(LinkId(1001))), (Some(8), None));
}

#[test]
fn a_trainer_that_asks_during_the_ballot_of_a_drop_waits_for_it() {
    let spec = JobSpec { scheme: SchemeKind::Grid, grid: Some(GridSpec::new(1, 0)), ..spec() };
    let mut stage = Stage::start(&disk_with_the_corpus_of(&spec), |_| false).unwrap();
    stage.record.payload.spec = spec.clone();
    stage.welcome();
    stage.release_epoch_7(to_epoch_8());
    stage.ask_to_promise(2);
    stage.record.payload.spec =
        spec.changed(&CorpusChange::Drop([SampleId(2)].into_iter().collect()), Some((1, 7))).unwrap();
    stage.record.payload.roster.version += 1;
    let proposal = JobRecord { number: ballot(2), is_committed: false, ..stage.record.clone() };
    stage.order(Order::Ballot(ToHolder::Propose(Patch::between(None, &proposal).into())));
    stage.ask_for(7);
    stage.order(Order::RecordIsLatest { number: 1 });
    assert_eq!(stage.first_answer(TRAINER), None);
    stage.direct(None, None, to_epoch_8());
    let Some(Response::Slice(header)) = stage.first_answer(TRAINER) else { panic!("no slice") };
    assert_eq!(header.dropped.later.concat().len(), 1);
}
