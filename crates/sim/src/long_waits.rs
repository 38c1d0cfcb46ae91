//! A scripted job in which reads wait on a slow link. Few seeds reach its situation.

use std::{sync::Arc, time::Duration};

use reshuffle_marks::Marks;

use crate::{
    corpus::MemoryCorpus, judge::ensure, limits::job_of_three, network::Host, processes::RESTART_AFTER,
    trace::Trace, world::World,
};

pub const PASS: Duration = Duration::from_secs(60);

/// Trainers start early, and stand still until their slices are whole. Then every worker is wiped, and fetches its
/// slice again through the one relay while its trainer reads on and the next epoch's stream goes by.
///
/// A slice is a third of the corpus, and the judge lets a read wait for a quarter. So no read may wait behind another
/// worker's fetch. The job ends `lasts` after the wipe. Returns the marks that were hit in that time.
pub fn read_on_after_a_wipe(lasts: Duration) -> Result<Marks, String> {
    let mut scenario = job_of_three();
    scenario.corpus = Arc::new(MemoryCorpus::new(vec![10_000; 300], u32::MAX));
    scenario.spec.sizes = scenario.corpus.sizes();
    scenario.link.bits_per_second = Some(scenario.spec.sizes.bytes() * 8 / PASS.as_secs());
    scenario.long_pass = Some(PASS);
    scenario.workers.iter_mut().for_each(|worker| worker.early_ranks = worker.ranks);
    let mut world = World::new(scenario, 0, Trace::default());
    world.launcher.borrow_mut().restless = false;

    let is_filling = |world: &World| world.launcher.borrow().is_filling;
    ensure!(world.run_until(world.now + PASS, is_filling)?, "script: the first epoch did not start early");
    world.launcher.borrow_mut().resting = true;
    world.run_for(PASS / 10)?;
    let wiped_at = world.now + 2 * PASS;
    (0..3).for_each(|worker| world.pause(Host::Trainer(worker, 0), wiped_at));
    world.run_until(wiped_at - Duration::from_secs(1), |_| false)?;
    ensure!(!is_filling(&world), "script: the slices are not whole");

    reshuffle_marks::take();
    for worker in 0..3 {
        world.swap_disk(worker, &Default::default(), RESTART_AFTER)?;
    }
    world.run_for(lasts)?;
    Ok(reshuffle_marks::take())
}
