//! Scripted jobs that force races which few seeds reach. Each returns the marks that it has hit. The seed draws only
//! delays and identities.

use std::time::Duration;

use reshuffle_marks::Marks;
use reshuffle_plan::SchemeKind;
use reshuffle_wire::{control::ToMaster, record::RecordLabel};

use crate::{
    judge::{Verdict, ensure},
    limits::{A_WHILE, FOR_GOOD, job_of_three},
    network::Host,
    processes::RESTART_AFTER,
    scenario::Scenario,
    trace::Trace,
    world::{TURN, World},
};

/// Ample for a request to reach a worker, and too short for the worker to give its master up.
const A_MOMENT: Duration = Duration::from_millis(1500);

/// A trainer is down as epoch 1 is released, and then asks for epoch 2. It takes that back and asks for epoch 1 while word
/// of epoch 2's release is held up. With readers the worker's answer waits for the master, and so comes after that word.
pub fn take_back_a_request_for_a_later_epoch(seed: u64) -> Result<Marks, String> {
    let mut scenario = job_of_three();
    scenario.spec = scenario.spec.with_readers(3);
    scenario.spec.scheme = SchemeKind::Grid;
    let mut world = World::new(scenario, seed, Trace::default()).rest_after_a_release()?;
    let (trainer, last_to_ask) = (Host::Trainer(0, 0), Host::Trainer(1, 0));

    world.let_all_ask_but(last_to_ask)?;
    world.stop(trainer, A_WHILE, true);
    world.resume(last_to_ask);
    world.wait_for("epoch 1 is released", |world| world.releases() == 2)?;
    world.launcher.borrow_mut().resting = true;
    world.wait_for("the trainer is back", |world| world.processes.contains_key(&trainer))?;
    let skipped = world.launcher.borrow().release.clone().ok_or("script: there is no release")?;
    world.launcher.borrow_mut().finish(trainer, skipped.clone());
    world.wait_for("the others have read epoch 1", World::all_have_read)?;

    world.let_all_ask_but(last_to_ask)?;
    reshuffle_marks::take();
    world.resume(last_to_ask);
    world.wait_for("epoch 2 is released", |world| world.releases() == 3)?;
    world.network.cut(Host::Master(0), Host::Worker(0), world.now + A_MOMENT);
    let last = world.launcher.borrow_mut().release.replace(skipped);
    world.launcher.borrow_mut().forget(trainer);
    world.resume(trainer);
    world.run_for(2 * TURN)?;
    // The trainer would otherwise follow the launcher to epoch 2.
    world.pause(trainer, world.now + FOR_GOOD);
    world.launcher.borrow_mut().release = last;
    world.launcher.borrow_mut().resting = true;
    world.run_for(A_WHILE)?;

    world.launcher.borrow_mut().resting = false;
    world.resume(trainer);
    world.injection.is_over = true;
    world.finish()?;
    Ok(reshuffle_marks::take())
}

/// A master stops with a founding that only its own ledger has, and the other founds the job. The only worker is then
/// wiped, and reaches only the first. The job must go on as the run that won.
pub fn wipe_a_worker_beside_a_lost_founding(seed: u64) -> Result<Marks, String> {
    let mut scenario = Scenario { masters: 2, shares_a_ledger: false, members: 1, ..job_of_three() };
    scenario.workers.truncate(1);
    let mut world = World::new(scenario, seed, Trace::default());
    let (_, winner) = world.lose_a_race_to_found()?;
    let run = world.ledger_store(winner).record().map(|it| it.run);

    reshuffle_marks::take();
    world.swap_disk(0, &Default::default(), RESTART_AFTER)?;
    let until = world.now + 4 * A_WHILE;
    world.network.cut(Host::Worker(0), winner, until);
    world.network.cut(winner, Host::Worker(0), until);
    world.injection.is_over = true;
    world.run_for(4 * A_WHILE)?;
    world.launcher.borrow_mut().resting = false;
    world.finish()?;
    let mut records = world.ledger_stores.iter().filter_map(|store| store.record());
    ensure!(records.all(|it| Some(it.run) == run), "a ledger has another run than the one that won");
    Ok(reshuffle_marks::take())
}

impl World {
    /// One master stops with an uncommitted founding, the other founds the job and releases an epoch, and the first
    /// comes back. Returns both, in that order.
    pub(crate) fn lose_a_race_to_found(&mut self) -> Result<(Host, Host), String> {
        self.launcher.borrow_mut().restless = false;
        let founder = |world: &World| world.ledger_stores.iter().position(|store| store.record().is_some());
        self.wait_for("a founding is saved", |world| founder(world).is_some())?;
        let first = founder(self).ok_or("script: no ledger has a record")?;
        let (loser, winner) = (Host::Master(first), Host::Master(1 - first));
        let founding = self.ledger_store(loser).record().map(RecordLabel::of);
        ensure!(founding.is_some_and(|it| it.is_unfinished_founding()), "script: the founding is complete");

        self.stop(loser, 4 * A_WHILE, true);
        self.run_for(A_WHILE)?;
        self.request(winner, ToMaster::Init);
        self.wait_for("the other master releases an epoch", |world| world.releases() > 0)?;
        self.launcher.borrow_mut().resting = true;
        self.run_for(4 * A_WHILE)?;
        Ok((loser, winner))
    }

    fn wait_for(&mut self, what: &str, done: impl Fn(&Self) -> bool) -> Verdict {
        let is_done = self.run_until(self.now + 2 * A_WHILE, done)?;
        ensure!(is_done, "script: waited in vain until {what}");
        Ok(())
    }

    /// The next release then awaits only the request of this trainer, which is paused.
    fn let_all_ask_but(&mut self, trainer: Host) -> Verdict {
        self.pause(trainer, self.now + FOR_GOOD);
        self.launcher.borrow_mut().resting = false;
        self.run_for(A_WHILE)
    }
}
