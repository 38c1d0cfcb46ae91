//! Jobs with readers, on disks that hold only ids: workers plan from what they have, and take the senders' blocks.

use std::collections::{BTreeMap, BTreeSet};

use reshuffle_plan::{
    Broadcast, Cast, DiskLimit, DiskPlan, Epoch, Itinerary, JobSpec, Layout, Leg, Mask, Membership, RecordId,
    Route, SEGMENTS, SchemeKind, SendingOrder, SizeProfile, StorageMap, Stream, grid::Source, layout, solve,
};

const SIZE: u64 = 1000;

struct Job {
    spec: JobSpec,
    layout: Box<dyn Layout>,
    disks: Vec<Vec<RecordId>>,
    /// The packets that all workers together have been sent.
    heard: usize,
    order: SendingOrder,
}

/// In samples.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct Cost {
    sent: usize,
    fetched: usize,
}

fn spec(samples: u64, readers: u32, spare: f64) -> JobSpec {
    JobSpec::of_sizes(SchemeKind::Grid, spare, SizeProfile::of(samples, |_| SIZE)).with_readers(readers)
}

impl Job {
    fn new(spec: JobSpec, workers: usize) -> Self {
        let layout = layout(&spec, &Membership::numbered(workers).unwrap());
        Self { spec, layout, disks: vec![Vec::new(); workers], heard: 0, order: SendingOrder::Any }
    }

    /// Checks that each sample of each slice is on its disk at the end of some leg.
    fn epoch(&mut self, mut stream: Stream, epoch: Epoch) -> Cost {
        let itinerary = Itinerary::new(&self.spec, epoch);
        let (mut cost, mut given) = (Cost::default(), vec![BTreeSet::new(); self.disks.len()]);
        let first = if stream == Stream::Step { Leg::default() } else { itinerary.end_of(0) };
        for leg in std::iter::successors(Some(first), |&leg| itinerary.after(leg)) {
            for (plan, given) in self.leg(Route { stream, epoch, leg }, &mut cost).iter().zip(&mut given) {
                given.extend(plan.slice());
            }
            stream = Stream::Step;
        }
        for (worker, given) in (0..).zip(given) {
            assert_eq!(given, self.layout.slice(epoch, worker).into_iter().map(RecordId::from).collect());
        }
        cost
    }

    fn leg(&mut self, route: Route, cost: &mut Cost) -> Vec<DiskPlan> {
        let (mut map, mut plans) =
            (StorageMap::new(self.disks.len() as u32, self.spec.sizes.clone()), vec![]);
        for (worker, held) in (0..).zip(&self.disks) {
            let (share, budget) =
                (self.layout.share(route, worker, held), self.layout.budget(DiskLimit::JobSpare, worker));
            let mut plan =
                DiskPlan::new(share, &self.spec.sizes, budget, held.iter().map(|&it| (it, SIZE)), [], 0);
            plan.take_spent();
            map.set(worker, plan.needs());
            plans.push(plan);
        }
        for segment in 0..SEGMENTS {
            self.layout.broadcasts(&map, route, self.order, segment, &mut |block| {
                cost.sent += block.packets.len();
                for (place, &worker) in block.receivers.iter().enumerate() {
                    let half = block.takers_of_half.iter().position(|takers| takers >> place & 1 == 1);
                    let packets = half.map_or(&block.packets[..], |half| &block.packets[half..=half]);
                    self.heard += packets.len();
                    receive(&mut plans[worker as usize], &block, packets);
                }
            });
        }
        for (plan, disk) in plans.iter_mut().zip(&mut self.disks) {
            plan.end_stream();
            for sample in plan.to_fetch() {
                cost.fetched += 1;
                store(plan, sample.into());
            }
            assert!(plan.is_complete());
            plan.take_spent();
            *disk = plan.held();
        }
        plans
    }
}

fn receive(plan: &mut DiskPlan, block: &Broadcast, packets: &[Mask]) {
    let cast = Cast(std::array::from_fn(|at| block.samples.get(at).copied()));
    let awaited = || {
        block
            .samples
            .iter()
            .flat_map(|&sample| plan.awaited_with(sample))
            .map(|(want, uses)| (want, Vec::from_iter(uses)))
    };
    let can_make = |&(want, ref uses): &(RecordId, Vec<RecordId>)| {
        let held = uses.iter().filter(|&&it| plan.holds(it)).filter_map(|&it| cast.mask_of(it));
        let terms = Vec::from_iter(packets.iter().copied().chain(held));
        cast.mask_of(want).and_then(|mask| solve(&terms, mask)).is_some()
    };
    let made = match block.samples[..] {
        [sample] if plan.wants(sample) => vec![sample.into()],
        _ => awaited().filter(can_make).map(|(want, _)| want).collect(),
    };
    made.iter().for_each(|&record| plan.stop_awaiting(record));
    made.into_iter().for_each(|record| store(plan, record));
}

fn store(plan: &mut DiskPlan, record: RecordId) {
    plan.take_spent();
    if plan.make_room(record, SIZE).is_some() {
        plan.stored(record, SIZE);
        assert!(plan.used_bytes() <= plan.budget_bytes());
    }
}

/// At a spare of 2, whole blocks would be about 1.4 slices.
#[test]
fn a_worker_hears_little_more_than_a_packet_for_each_sample_of_its_slice() {
    for (spare, most) in [(1.0, 1.11), (1.8, 1.05), (2.0, 1.07), (2.4, 1.11)] {
        let (samples, mut job) = (100 * 150, Job::new(spec(100 * 150, 100, spare), 100));
        job.epoch(Stream::Fill, 0);
        for epoch in 1..6 {
            job.heard = 0;
            assert_eq!(job.epoch(Stream::Step, epoch).fetched, 0);
        }
        let slices = job.heard as f64 / samples as f64;
        assert!(slices < most, "{slices} slices at a spare of {spare}");
    }
}

#[test]
fn after_a_fill_every_step_has_its_gain_within_the_budget() {
    for (spare, gain) in [(0.0, 1.0), (0.25, 2.4), (1.0, 4.1), (2.0, 6.6), (3.0, 8.8), (5.0, 12.0)] {
        for first in [0, 1_000_000_000_000] {
            let (samples, mut job) = (40 * 240, Job::new(spec(40 * 240, 40, spare), 40));
            assert_eq!(job.epoch(Stream::Fill, first), Cost { sent: samples, fetched: 0 });
            for epoch in first + 1..first + 10 {
                let cost = job.epoch(Stream::Step, epoch);
                assert!(
                    cost.fetched == 0 && cost.sent as f64 * gain <= samples as f64,
                    "{spare} {epoch} {cost:?}"
                );
            }
        }
    }
}

#[test]
fn a_step_that_has_been_made_is_not_sent_again() {
    let mut job = Job::new(spec(40 * 240, 40, 2.0), 20);
    job.epoch(Stream::Fill, 0);
    for epoch in 1..8 {
        assert_eq!(job.epoch(Stream::Step, epoch).fetched, 0);
        let again = job.epoch(Stream::Step, epoch);
        assert!(again.fetched == 0 && again.sent < 100, "{again:?}");
    }
}

#[test]
fn a_wiped_worker_fetches_a_slice_at_most_and_heals() {
    let mut job = Job::new(spec(60 * 240, 60, 2.0), 60);
    job.epoch(Stream::Fill, 0);
    (1..8).for_each(|epoch| _ = job.epoch(Stream::Step, epoch));
    job.disks[0].clear();
    let fetched = Vec::from_iter((8..18).map(|epoch| job.epoch(Stream::Step, epoch).fetched));
    assert!(fetched.iter().sum::<usize>() < 3 * 240 && fetched[9] == 0, "{fetched:?}");
}

#[test]
fn holes_and_few_workers_cost_next_to_no_fetches() {
    for (samples, readers, workers) in [(1, 4, 2), (7, 3, 3), (100, 64, 5), (1999, 24, 4), (5000, 7, 7)] {
        let mut job =
            Job { order: SendingOrder::Reading(0), ..Job::new(spec(samples, readers, 2.0), workers) };
        assert_eq!(job.epoch(Stream::Fill, 5), Cost { sent: samples as usize, fetched: 0 });
        let fetched: usize = (6..16).map(|epoch| job.epoch(Stream::Step, epoch).fetched).sum();
        assert!(fetched as u64 <= 10 + samples / 20, "{fetched} of {samples}");
    }
}

#[test]
fn rounds_and_weights_take_several_legs_and_no_fetches() {
    let mut passes = BTreeMap::new();
    for (weights, rounds, spare) in [
        (&["1"][..], 8, 0.25),
        (&["1"], 8, 2.0),
        (&["2.5"], 1, 2.0),
        (&["0.3", "1", "2.5"], 1, 2.0),
        (&["0.3", "2.5"], 2, 1.0),
    ] {
        for (scheme, first) in [(SchemeKind::Grid, 0), (SchemeKind::Grid, 77), (SchemeKind::Uncoded, 0)] {
            let mut spec = JobSpec { scheme, ..spec(12 * 600, 12, spare) };
            let samples = spec.sizes.samples() / weights.len() as u64;
            let source = |&weight: &&str| Source {
                name: weight.into(),
                samples,
                weight: weight.parse().unwrap(),
                added_at: None,
            };
            let grid = spec.grid.as_mut().unwrap();
            (grid.sources, grid.rounds) = (weights.iter().map(source).collect(), rounds);
            let mut job = Job { order: SendingOrder::Reading(0), ..Job::new(spec, 12) };
            assert_eq!(job.epoch(Stream::Fill, first).fetched, 0);
            for epoch in first + 1..first + 6 {
                let cost = job.epoch(Stream::Step, epoch);
                assert!(cost.fetched * 20 <= cost.sent, "{weights:?} {rounds} {epoch} {cost:?}");
                if epoch == 82 {
                    passes.insert(
                        passes.len(),
                        (cost.sent as u64 * SIZE) as f64 / job.spec.epoch_bytes() as f64,
                    );
                }
            }
        }
    }
    assert!(passes.values().zip([0.8, 0.2, 0.09, 0.13, 0.2]).all(|(&it, most)| it < most), "{passes:?}");
}
