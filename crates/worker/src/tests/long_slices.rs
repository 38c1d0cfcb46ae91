//! What a worker does differently for a slice of very many samples.

use super::*;

/// Restarts a worker that has handed epoch 7 over, takes its slice for a long one, and never gets a plan.
fn restarted_without_a_plan(harm: impl FnOnce(&MemoryDisk)) -> Stage {
    let disk = disk_with_the_corpus();
    let record = Stage::in_epoch_7(&disk).0.record;
    harm(&disk);
    let is_a_plan = |task: &Task| matches!(task, Task::Plan(_));
    let stage = Stage::start_with(&disk, is_a_plan, |it| it.trainer_files.long_slice_samples = 1).unwrap();
    let mut stage = Stage { record, ..stage };
    stage.welcome();
    stage
}

#[test]
fn after_a_restart_the_slice_waits_for_a_master_but_for_no_plan() {
    let mut stage = restarted_without_a_plan(|_| {});
    stage.ask_for(7);
    assert_eq!(stage.first_answer(TRAINER), None);
    stage.release_epoch_7(to_epoch_8());
    assert!(matches!(stage.first_answer(TRAINER), Some(Response::Slice(it)) if it.count == SAMPLES));
}

#[test]
fn the_slice_that_a_disk_remembers_does_not_pass_for_that_of_a_later_release() {
    let mut stage = restarted_without_a_plan(|_| {});
    stage.release_epoch_8();
    stage.ask_for(8);
    assert_eq!(stage.first_answer(TRAINER), None);
    stage.is_stuck = |_| false;
    stage.wait(200);
    assert!(matches!(stage.first_answer(TRAINER), Some(Response::Slice(it)) if it.epoch == 8));
}

#[test]
fn after_a_restart_a_slice_that_has_lost_a_sample_is_not_handed_over() {
    let mut stage = restarted_without_a_plan(|disk| disk.flip_byte(File::Index, 20));
    stage.release_epoch_7(to_epoch_8());
    stage.ask_for(7);
    assert_eq!((stage.last_report().damaged_samples, stage.first_answer(TRAINER)), (1, None));
}

#[test]
fn a_flood_of_discards_takes_several_turns_and_none_is_lost() {
    const LONG: u32 = 70_000;
    let (spec, disk) = (JobSpec { sizes: SizeProfile::of(LONG.into(), |_| 1), ..spec() }, MemoryDisk::new());
    let mut store = BlockingStore::open(Box::new(disk.clone()), spec.id(), "w0", 7).unwrap();
    store.grow_to(LONG.into()).unwrap();
    (0..LONG).for_each(|sample| store.put(&Label::of(sample.into(), "key", &[1]), &[1]).unwrap());
    let mut stage = Stage::start(&disk, |task| matches!(task, Task::Check(..))).unwrap();
    stage.record.payload.spec = spec;
    stage.welcome();
    stage.release_epoch_7(to_epoch_8());
    stage.ask_for(7);
    let Some(Response::Slice(header)) = stage.first_answer(TRAINER) else { panic!("no slice") };

    for positions in Vec::from_iter(0..LONG).chunks(1000) {
        let discard = message::encode(&Request::Discard { lease: header.lease, positions: positions.into() });
        stage.worker.receive(stage.now, TRAINER, discard.slice(LENGTH_BYTES..), &mut stage.out);
    }
    let unread = |stage: &Stage| stage.worker.storage.cache().unwrap().plan().unread_samples();
    assert_eq!(stage.worker.poll(stage.now, &mut stage.out), stage.now);
    assert!((LONG / 2..LONG).contains(&unread(&stage)));
    stage.wait(0);
    assert_eq!(unread(&stage), 0);
}

#[test]
fn a_slice_leaves_with_every_place_though_damage_was_found_while_the_cache_was_lent() {
    let disk = disk_with_the_corpus();
    let mut stage = Stage::start(&disk, |task| matches!(task, Task::Check(..))).unwrap();
    stage.welcome();
    stage.release_epoch_7(to_epoch_8());
    stage.ask_for(8);
    disk.flip_byte(File::Data, 0);
    stage.is_stuck = |task| matches!(task, Task::Check(..) | Task::Turn(_));
    let goal = to_epoch_8().map(|goal| Goal { id: GoalId(2), epoch: 9, ..goal });
    stage.direct(None, Some((2, 8.into(), None)), goal);
    stage.is_stuck = |task| matches!(task, Task::Turn(_));
    stage.wait(0);
    assert_eq!(stage.first_answer(TRAINER), None);

    let turned = stage.pool.0.borrow_mut().0.pop().expect("the cache is lent").run(&disk);
    stage.pool.0.borrow_mut().1.push_back(turned);
    stage.worker.poll(stage.now, &mut stage.out);
    let attached = |it: &Action| if let Action::Attach { list, .. } = it { Some(list.clone()) } else { None };
    let list = stage.out.actions.iter().find_map(attached).expect("the slice is handed over");
    assert!(
        (0..SAMPLES as usize).all(|position| list.with_entry(position, |it| it.is_readable) == Some(true))
    );
}
