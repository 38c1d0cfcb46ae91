//! What a launch of a thousand machines costs its head, with as many drops as a job may have.

use std::{sync::Arc, time::Duration};

use reshuffle_plan::{
    JobSpec, Membership, SampleId, SchemeKind, SizeProfile,
    grid::{Removal, SampleSet},
};
use reshuffle_wire::{
    control::RunId,
    frame::Incarnation,
    record::{Decisions, JobRecord, seat_of},
};

use super::{World, host::Command};
use crate::rendezvous::protocol::FromHead;

pub const MACHINES: usize = 1000;
/// What a machine's link may carry for a greeting and a start, or for a greeting after a pause.
const BYTES_A_MACHINE: u64 = 4000;

/// A record of all machines, whose drop list nearly has the most bytes that one may.
pub fn record_at_the_cap() -> JobRecord {
    let mut spec = JobSpec::of_sizes(SchemeKind::Ring, 2.0, SizeProfile::of(4, |_| 10)).with_readers(4);
    let samples = SampleSet::from_iter((0..1_090_000).map(|it| SampleId(it << 20)));
    assert!(samples.code_bytes() > SampleSet::MAX_CODE_BYTES * 95 / 100);
    spec.grid.as_mut().unwrap().removals.push(Removal { after_serial: 0, from_epoch: 0, samples });
    let members = Membership::numbered(MACHINES).unwrap();
    let voters = members.names().iter().cloned().zip((0_u32..).map(|it| seat_of(it.into(), Incarnation(it))));
    JobRecord {
        voters: Arc::new(voters.collect()),
        ..JobRecord::origin(RunId(1), Decisions::first(None, spec, members))
    }
}

impl World {
    fn of_a_thousand() -> Self {
        let mut world = Self::new(0, MACHINES..MACHINES + 1);
        world.hosts.truncate(MACHINES);
        (world.least, world.masters, world.record) = (MACHINES / 2, 3, record_at_the_cap());
        world.pass(Duration::from_secs(30)).unwrap();
        world.judge_places().unwrap();
        world
    }

    /// The bytes on all links in that time, heartbeats aside.
    fn bytes_in(&mut self, seconds: u64) -> u64 {
        let before = self.network.long_bytes;
        self.pass(Duration::from_secs(seconds)).unwrap();
        self.network.long_bytes - before
    }
}

#[test]
fn a_relaunch_gathers_in_ten_seconds_and_the_drops_cross_once_for_each_reader_that_lacks_them() {
    let mut world = World::of_a_thousand();
    let record_bytes = SampleSet::MAX_CODE_BYTES as u64;
    for (is_head_new, most_records) in [(false, 0), (true, 2)] {
        (0..MACHINES).for_each(|at| world.end_run(at, true, 4));
        if is_head_new {
            world.hosts[0].last = None;
        }
        let bytes = world.bytes_in(10);
        println!("{bytes} bytes");
        assert!(world.hosts.iter().all(|it| it.run.as_ref().is_some_and(|run| run.start.is_some())));
        assert!(bytes < MACHINES as u64 * BYTES_A_MACHINE + most_records * record_bytes, "{bytes}");
    }
}

#[test]
fn a_pause_of_the_head_costs_each_machine_a_short_greeting() {
    let mut world = World::of_a_thousand();
    (0..MACHINES).for_each(|at| world.end_run(at, true, 4));
    world.pass(Duration::from_secs(30)).unwrap();
    world.hosts[0].healed_at = world.now + Duration::from_secs(7);
    let bytes = world.bytes_in(20);
    println!("{bytes} bytes");
    assert!(bytes < MACHINES as u64 * BYTES_A_MACHINE, "{bytes}");
    world.judge_places().unwrap();
}

#[test]
fn each_machine_hears_once_of_each_that_is_lost() {
    let (mut world, lost) = (World::of_a_thousand(), MACHINES / 4);
    (world.masters, world.has_scheduler) = (1, false);
    let mut bytes = 0;
    for at in MACHINES - lost..MACHINES {
        world.hosts[at].healed_at = world.now + Duration::from_secs(3600);
        bytes += if at % 10 == 0 { world.bytes_in(1) } else { 0 };
    }
    bytes += world.bytes_in(44);
    println!("{bytes} bytes");
    let run =
        world.hosts[1..].iter().flat_map(|it| &it.run).find(|it| it.start.as_ref().unwrap().roles.is_empty());
    let Some(FromHead::Roll(roll)) = &run.filter(|it| it.command == Command::Running).unwrap().last_roll
    else {
        panic!("it has had no roll")
    };
    assert!(roll.losses.silent.len() > lost * 9 / 10 && roll.losses.silent.values().max() >= Some(&66));
    // Whole lists would take over twice as much.
    assert!(bytes < 12_000_000, "{bytes}");
}
