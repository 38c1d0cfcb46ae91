//! Who sits where in one epoch, for many samples or seats at once, by replaying their lanes' eras. Unlike a cursor it
//! keeps nothing, and follows only the one source that the epoch draws on.

use std::{sync::Mutex, thread};

use super::{
    lane::{Lane, Slot},
    lanes::Lanes,
    shape::Move,
};
use crate::{Epoch, NarrowId, permutation::Batch, seats::Seat};

/// Samples times rotations that are worth one more thread: about a tenth of a second.
const WORK_A_THREAD: u64 = 1 << 24;

/// Replaces each seat by the sample that has it in `epoch`.
pub(super) fn seats_to_samples(lanes: &Lanes, epoch: Epoch, seats: &mut [Seat]) {
    by_lane(lanes, epoch, seats, |lane, slots| {
        let (rotation, phase) = lane.clock(epoch);
        let (Move { source, mate }, era) = (lane.route[phase as usize], lane.era_start(rotation));
        Batch::new(&lane.fresh_seating(era, source), slots.len()).inverse(slots);
        for earlier in era..rotation {
            lane.rings(earlier).to_mates(slots, &[-(lane.last_moves()[source as usize].mate as i32)]);
        }
        lane.rings(rotation).to_mates(slots, &[-(mate as i32)]);
        slots.iter().map(|&slot| lane.sample(slot)).collect()
    });
}

/// The inverse.
pub(super) fn samples_to_seats(lanes: &Lanes, epoch: Epoch, samples: &mut [NarrowId]) {
    for sample in &mut *samples {
        *sample = lanes.of(*sample).number_of(*sample);
    }
    by_lane(lanes, epoch, samples, |lane, slots| {
        let (rotation, phase) = lane.clock(epoch);
        let (Move { source, mate }, era) = (lane.route[phase as usize], lane.era_start(rotation));
        lane.rings(rotation).to_mates(slots, &[mate as i32]);
        for earlier in (era..rotation).rev() {
            lane.rings(earlier).to_mates(slots, &[lane.last_moves()[source as usize].mate as i32]);
        }
        Batch::new(&lane.fresh_seating(era, source), slots.len()).forward(slots);
        slots.iter().map(|&slot| lane.seat(slot)).collect()
    });
}

/// Replaces `numbers` by what `answer` gives for their slots, lane by lane. A long replay takes all cores, since
/// trainers are waiting for it.
fn by_lane(
    lanes: &Lanes,
    epoch: Epoch,
    numbers: &mut [Seat],
    answer: impl Fn(&Lane, &mut [Slot]) -> Vec<u32> + Sync,
) {
    let all = Vec::from_iter(lanes.all());
    let mut asked = vec![Vec::new(); all.len()];
    for number in &mut *numbers {
        let index = lanes.index(*number);
        asked[index].push(all[index].slot(*number));
        // Its lane is all that it takes to find the answer again.
        *number = index as u32;
    }
    let work_of = |(lane, slots): (&Lane, &Vec<Slot>)| {
        let (rotation, _) = lane.clock(epoch);
        slots.len() as u64 * (rotation - lane.era_start(rotation) + 1)
    };
    let threads = all.iter().zip(&asked).map(work_of).sum::<u64>() / WORK_A_THREAD;
    let mut answers = vec![Vec::new().into_iter(); all.len()];
    let jobs = all.iter().zip(asked).zip(&mut answers).filter(|((_, slots), _)| !slots.is_empty());
    in_parallel(jobs, threads as usize, |((lane, mut slots), answers)| {
        *answers = answer(lane, &mut slots).into_iter();
    });
    for number in numbers {
        *number = answers[*number as usize].next().expect("each slot has an answer");
    }
}

/// Does all `jobs` on this thread and on others, up to `most_threads` in all.
fn in_parallel<J>(jobs: impl Iterator<Item = J> + Send, most_threads: usize, run: impl Fn(J) + Sync) {
    let jobs = Mutex::new(jobs);
    let next = || jobs.lock().expect("no job runs under the lock").next();
    let take_jobs = || std::iter::from_fn(next).for_each(&run);
    let cores = || thread::available_parallelism().map_or(1, usize::from);
    thread::scope(|scope| {
        for _ in (1..most_threads).take_while(|&nth| nth < cores()) {
            // Fewer threads are only slower.
            _ = thread::Builder::new().name("replay".into()).spawn_scoped(scope, take_jobs);
        }
        take_jobs();
    });
}
