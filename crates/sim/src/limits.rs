//! Scripted jobs that go past the fault model's limits, where no rule can keep a promise. Each takes the one step that
//! passes the limit only if it is told to, so that a test can show that the breach comes from that step.

use std::{ops::Range, time::Duration};

use reshuffle_marks::Marks;
use reshuffle_master::Saved;
use reshuffle_plan::{SampleId, SchemeKind, grid::CorpusChange};
use reshuffle_store::Snapshot;
use reshuffle_wire::{control::ToMaster, record::RecordLabel};
use reshuffle_worker::WorkerRecord;

use crate::{
    corpus::MemoryCorpus,
    judge::{Verdict, ensure},
    launcher::Launcher,
    network::Host,
    processes::RESTART_AFTER,
    random::Random,
    scenario::{FaultMix, Scenario},
    trace::Trace,
    world::World,
};

/// Time enough for nodes to find a master, and for that to decide.
pub(crate) const A_WHILE: Duration = Duration::from_secs(15);
pub(crate) const FOR_GOOD: Duration = Duration::from_secs(3600);

/// A partition leaves the standby with one worker of three, and an operator drops a sample there. The leader and the
/// other two hear nothing of that, and a trainer of theirs restarts.
///
/// Only `--force` lets the standby confirm the drop. The majority has the same disks and messages either way.
pub fn drop_behind_a_partition(is_forced: bool) -> Verdict {
    let mut scenario = Scenario { masters: 2, shares_a_ledger: false, ..job_of_three() };
    scenario.spec = scenario.spec.with_readers(3);
    scenario.spec.scheme = SchemeKind::Grid;
    let mut world = World::new(scenario, 0, Trace::default()).rest_after_a_release()?;
    let standby = world.standby()?;

    world.cut_off(&[standby, Host::Worker(1)], FOR_GOOD);
    world.run_for(A_WHILE)?;
    if is_forced {
        world.force(standby);
    }
    world.run_for(A_WHILE)?;
    world.request_change(standby, CorpusChange::Drop([SampleId(0)].into_iter().collect()));
    world.run_for(A_WHILE)?;
    world.stop(Host::Trainer(0, 0), RESTART_AFTER, true);
    world.run_for(A_WHILE)
}

/// A partition leaves the standby with one worker of three, and that side is lost for good just before an upgrade. The
/// leader and the other two workers go on from their converted records. Returns the marks hit from the upgrade on.
///
/// Only if the standby was forced has its side committed anything. The history then forks after the upgrade, and the
/// forced ballot from before it is the only excuse.
pub fn upgrade_after_one_side_is_lost(is_forced: bool) -> Result<Marks, String> {
    let scenario = Scenario { masters: 2, shares_a_ledger: false, evict_after: FOR_GOOD, ..job_of_three() };
    let mut world = World::new(scenario, 0, Trace::default()).rest_after_a_release()?;
    let standby = world.standby()?;

    world.cut_off(&[standby, Host::Worker(1)], 2 * A_WHILE);
    world.run_for(A_WHILE)?;
    if is_forced {
        world.force(standby);
    }
    world.run_for(A_WHILE - RESTART_AFTER)?;
    world.lose_record(standby, false, A_WHILE);
    world.swap_disk(1, &Default::default(), A_WHILE)?;
    ensure!(!world.judge.history.is_lost(), "script: the history forked before the upgrade");

    reshuffle_marks::take();
    world.upgrade(A_WHILE)?;
    world.run_for(2 * A_WHILE)?;
    world.launcher.borrow_mut().resting = false;
    let goes_on = |world: &World| {
        let has_next_epoch = world.launcher.borrow().release.as_ref().is_some_and(|it| it.epoch > 0);
        has_next_epoch && world.all_have_read()
    };
    ensure!(world.run_until(world.now + 4 * A_WHILE, goes_on)?, "the job does not go on after the upgrade");
    Ok(reshuffle_marks::take())
}

/// Trainers get epoch 1. Then the ledger is wiped, and the only worker that still knows of that epoch is cut off. A
/// trainer asks for epoch 0 again, and that worker returns while the slice is being fetched.
///
/// Only if the other two disks are put back does nobody know better. A job that had never got further has the same
/// disks and messages, and must serve that slice, since trainers elsewhere may have theirs.
pub fn ask_again_after_the_ledger_is_lost(are_disks_put_back: bool) -> Verdict {
    let mut scenario = job_of_three();
    scenario.spec.spare = 0.0;
    let mut world = World::new(scenario, 0, Trace::default()).rest_after_a_release()?;
    let first_release = world.launcher.borrow().release.clone();

    // The last copies from before the second release have given up the first slice to make room.
    world.launcher.borrow_mut().resting = false;
    let mut copies = [1, 2].map(|worker| (worker, world.folders[worker].disk.snapshot()));
    while world.releases() < 2 || !world.all_have_read() {
        world.step()?;
        world.launcher.borrow_mut().resting = false;
        for (worker, copy) in &mut copies {
            let disk = &world.folders[*worker].disk;
            let saved = WorkerRecord::read(disk).ok().flatten();
            if saved.is_some_and(|it| it.holder.record().is_some_and(|record| record.payload.serial() == 1)) {
                *copy = disk.snapshot();
            }
        }
        let has_second_release = world.releases() == 2;
        world.launcher.borrow_mut().resting = has_second_release;
    }

    world.cut_off(&[Host::Worker(0)], 2 * A_WHILE);
    world.cut_off(&[Host::Sender(0)], 3 * A_WHILE);
    world.lose_record(Host::Master(0), false, RESTART_AFTER);
    for (worker, copy) in copies.iter().filter(|_| are_disks_put_back) {
        world.swap_disk(*worker, copy, RESTART_AFTER)?;
    }
    world.stop(Host::Trainer(1, 0), A_WHILE, true);
    world.run_for(A_WHILE - RESTART_AFTER)?;
    world.launcher.borrow_mut().release = first_release;
    world.run_for(A_WHILE / 2)?;
    // The trainer would otherwise follow the launcher to epoch 1, and take its request back.
    world.pause(Host::Trainer(1, 0), world.now + FOR_GOOD);
    world.run_for(4 * A_WHILE)
}

/// An addition is confirmed, every worker is wiped, and the next epoch begins. While trainers hold that, the master
/// and all workers restart, and two workers come back with their disks from before the wipe.
///
/// Only if the ledger was restored along with the wipe has that epoch begun without the addition. The master then takes
/// the addition back in, and overrules the release, since its slices lack the added samples.
pub fn bring_back_an_addition(is_ledger_restored: bool) -> Verdict {
    let world = epoch_after_an_addition(is_ledger_restored, None)?;
    let launcher = world.launcher.borrow();
    let is_overruled = launcher.release.as_ref().is_some_and(|it| launcher.launch.overrules(it));
    ensure!(!is_overruled, "barrier: the release that trainers hold is overruled");
    Ok(())
}

/// As [`bring_back_an_addition`], with a trainer that is handed its slice before the restarts and reads it after them.
pub fn read_on_after_an_addition_is_back(is_ledger_restored: bool) -> Verdict {
    let trainer = Host::Trainer(2, 0);
    let mut world = epoch_after_an_addition(is_ledger_restored, Some(trainer))?;
    world.resume(trainer);
    let until = world.now + A_WHILE;
    while world.now < until {
        // Like a real trainer, this one is not told that its release is overruled.
        world.launcher.borrow_mut().launch = Default::default();
        world.step()?;
    }
    world.launcher.borrow_mut().launch = Default::default();
    ensure!(world.all_have_read(), "script: the trainer has not read its slice");
    Ok(())
}

/// The steps of [`bring_back_an_addition`]. The slow trainer is paused from the second release on.
fn epoch_after_an_addition(is_ledger_restored: bool, slow_trainer: Option<Host>) -> Result<World, String> {
    let mut scenario = job_of_three();
    scenario.spec = scenario.spec.with_readers(3);
    scenario.spec.scheme = SchemeKind::Grid;
    scenario.plan_changes();
    scenario.faults.clear();
    let mut world = World::new(scenario, 0, Trace::default()).rest_after_a_release()?;
    let master = Host::Master(0);
    let backup = world.ledger_store(master).saved.clone();
    let addition = world.addition().ok_or("script: there is nothing to add")?;
    world.request_change(master, addition);
    world.run_for(A_WHILE)?;
    let copies = [0, 1].map(|worker| world.folders[worker].disk.snapshot());

    if is_ledger_restored {
        world.ledger_store(master).backups = Vec::from_iter(backup);
        world.lose_record(master, true, RESTART_AFTER);
    } else {
        world.stop(master, RESTART_AFTER, true);
    }
    for worker in 0..3 {
        world.swap_disk(worker, &Default::default(), RESTART_AFTER)?;
    }
    world.run_for(A_WHILE)?;

    world.launcher.borrow_mut().resting = false;
    let is_released = world.run_until(world.now + A_WHILE, |world| world.releases() == 2)?;
    ensure!(is_released, "script: the second epoch did not begin");
    if let Some(trainer) = slow_trainer {
        world.pause(trainer, world.now + FOR_GOOD);
    }
    world.launcher.borrow_mut().resting = true;
    world.run_for(A_WHILE)?;

    world.stop(master, RESTART_AFTER, true);
    world.stop(Host::Worker(2), RESTART_AFTER, true);
    for (worker, copy) in copies.iter().enumerate() {
        world.swap_disk(worker, copy, RESTART_AFTER)?;
    }
    world.run_for(A_WHILE)?;
    Ok(world)
}

/// The whole job is put back to its first epoch, and makes the same second release again. A trainer is handed that
/// slice, and reads it only once the job has been put forward to the second release that it made first.
///
/// Only if that line of history had dropped a sample is its slice another.
pub fn read_on_in_another_line(has_dropped: bool) -> Verdict {
    let mut scenario = job_of_three();
    scenario.spec = scenario.spec.with_readers(3);
    scenario.spec.scheme = SchemeKind::Grid;
    let mut world = World::new(scenario, 0, Trace::default()).rest_after_a_release()?;
    let (trainer, first_epoch) = (Host::Trainer(2, 0), world.back_up());
    let first_release = world.launcher.borrow().release.clone();
    if has_dropped {
        let all_but_few = (0..20).map(SampleId).collect();
        world.request_change(Host::Master(0), CorpusChange::Drop(all_but_few));
    }
    world.run_for(A_WHILE)?;
    world.release_once_more()?;
    world.run_for(A_WHILE)?;
    let first_line = world.back_up();

    world.restore(&first_epoch, 0..3)?;
    (0..3).for_each(|worker| world.stop(Host::Trainer(worker, 0), RESTART_AFTER, true));
    *world.launcher.borrow_mut() = Launcher::new(&world.scenario, false, Random::new(0, "limits"));
    world.release_once_more()?;
    ensure!(world.launcher.borrow().release == first_release, "script: the job has not gone back");
    world.run_for(A_WHILE)?;
    world.release_once_more()?;
    world.pause(trainer, world.now + FOR_GOOD);
    world.run_for(A_WHILE)?;

    world.restore(&first_line, 0..2)?;
    world.swap_disk_under_trainers(2, &first_line.disks[2], RESTART_AFTER);
    world.run_for(A_WHILE)?;
    world.resume(trainer);
    world.run_for(A_WHILE)?;
    ensure!(world.all_have_read(), "script: the trainer has not read its slice");
    Ok(())
}

/// Every copy of the job is lost, and it is founded again, but releases nothing. The ledger and two disks of the first
/// run are then put back, and the third worker gives up the second, whose ballots are the higher.
pub fn give_up_a_second_run() -> Verdict {
    let mut world = World::new(job_of_three(), 0, Trace::default()).rest_after_a_release()?;
    let (master, first_run) = (Host::Master(0), world.back_up());
    (0..3).for_each(|worker| world.stop(Host::Trainer(worker, 0), FOR_GOOD, true));
    world.restore(&Backup::default(), 0..3)?;
    world.run_for(A_WHILE)?;
    world.request(master, ToMaster::Init);
    world.run_for(A_WHILE)?;
    let held = |world: &World, worker: usize| {
        WorkerRecord::read(&world.folders[worker].disk).ok()??.holder.record().map(RecordLabel::of)
    };
    let second_run = held(&world, 0).ok_or("script: the job was not founded again")?.run;
    world.stop(master, RESTART_AFTER, true);
    let has_voted = |world: &World| held(world, 0).is_some_and(|it| it.is_unfinished_founding());
    ensure!(world.run_until(world.now + A_WHILE, has_voted)?, "script: w0 has saved no proposal");

    world.stop(Host::Worker(0), A_WHILE, true);
    world.restore(&first_run, 1..3)?;
    world.run_for(4 * A_WHILE)?;
    let [own, other] = [0, 1].map(|worker| held(&world, worker).map(|it| it.run));
    ensure!(own != Some(second_run) && own == other, "script: w0 has kept the second run");
    Ok(())
}

/// Two masters found the job, and the one that has lost is emptied and takes the other's record. A partition then leaves
/// the winner with one worker of three. Returns whether the history has forked.
///
/// Only `--force` lets the winner go on. That the other once had another run does not stand for its vote.
pub fn split_from_a_master_that_had_another_run(is_forced: bool) -> Result<bool, String> {
    let scenario = Scenario { masters: 2, shares_a_ledger: false, evict_after: FOR_GOOD, ..job_of_three() };
    let mut world = World::new(scenario, 0, Trace::default());
    let (loser, winner) = world.lose_a_race_to_found()?;
    world.lose_record(loser, false, RESTART_AFTER);
    world.run_for(A_WHILE)?;
    world.release_once_more()?;
    world.run_for(A_WHILE)?;

    world.cut_off(&[winner, Host::Worker(1)], FOR_GOOD);
    world.run_for(A_WHILE)?;
    if is_forced {
        world.force(winner);
    }
    world.run_for(2 * A_WHILE)?;
    Ok(world.judge.history.is_lost())
}

/// The only ledger and the disks of three workers. The default is blank.
#[derive(Default)]
struct Backup {
    ledger: Option<Saved>,
    disks: [Snapshot; 3],
}

/// A named job with one rank on each worker, and no fault but those of the script.
pub(crate) fn job_of_three() -> Scenario {
    let mut scenario =
        Scenario::plain(MemoryCorpus::new(vec![100; 30], u32::MAX), 3, &mut Random::new(0, "limits"));
    scenario.workers.iter_mut().for_each(|worker| (worker.ranks, worker.discards_as_read) = (1, false));
    let job = Some("job".parse().expect("that is a name"));
    Scenario { fault_mix: FaultMix::Random, job, senders: 1, relays: 1, first_epoch: 0, ..scenario }
}

impl World {
    /// Trainers have read the first epoch, and ask for no other.
    pub(crate) fn rest_after_a_release(mut self) -> Result<Self, String> {
        self.launcher.borrow_mut().restless = false;
        let is_released = self.run_until(self.now + A_WHILE, |world| world.releases() == 1)?;
        self.launcher.borrow_mut().resting = true;
        let is_read = self.run_until(self.now + A_WHILE, Self::all_have_read)?;
        ensure!(is_released && is_read, "script: the first epoch was not read");
        Ok(self)
    }

    /// Returns as soon as the launcher has heard of the release.
    fn release_once_more(&mut self) -> Verdict {
        let releases = self.releases();
        self.launcher.borrow_mut().resting = false;
        let is_released = self.run_until(self.now + 2 * A_WHILE, |world| world.releases() > releases)?;
        self.launcher.borrow_mut().resting = true;
        ensure!(is_released, "script: no epoch was released");
        Ok(())
    }

    fn back_up(&mut self) -> Backup {
        let disks = [0, 1, 2].map(|worker| self.folders[worker].disk.snapshot());
        Backup { ledger: self.ledger_store(Host::Master(0)).saved.clone(), disks }
    }

    /// Puts back the ledger, and the disks of these workers.
    fn restore(&mut self, backup: &Backup, mut workers: Range<usize>) -> Verdict {
        self.ledger_store(Host::Master(0)).backups = Vec::from_iter(backup.ledger.clone());
        self.lose_record(Host::Master(0), true, RESTART_AFTER);
        workers.try_for_each(|worker| self.swap_disk(worker, &backup.disks[worker], RESTART_AFTER))
    }

    /// The master of two that does not lead.
    fn standby(&self) -> Result<Host, String> {
        let leader = self.statuses().find(|(_, status)| status.leads).ok_or("script: no master leads")?.0;
        Ok(if leader == Host::Master(0) { Host::Master(1) } else { Host::Master(0) })
    }

    pub(crate) fn run_for(&mut self, time: Duration) -> Verdict {
        self.run_until(self.now + time, |_| false).map(drop)
    }

    fn cut_off(&mut self, nodes: &[Host], lasts: Duration) {
        for outer in self.scenario.nodes().into_iter().filter(|node| !nodes.contains(node)) {
            for &inner in nodes {
                self.network.cut(inner, outer, self.now + lasts);
                self.network.cut(outer, inner, self.now + lasts);
            }
        }
    }
}
