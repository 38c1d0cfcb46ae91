//! What the `Scheme` trait promises, checked for every scheme.

use std::collections::{BTreeMap, BTreeSet};

use reshuffle_plan::{
    Arrival, Epoch, Group, Holding, InterleavedSlice, JobSpec, MAX_GROUP_SAMPLES, Mask, Membership,
    ReadingOrder, RecordId, SEGMENTS, SampleId, Scheme, SchemeKind, SizeProfile, Stream, WorkerIx,
    first_restarts, scheme, slice,
};

type Disk = BTreeSet<SampleId>;

struct Job {
    spec: JobSpec,
    members: Membership,
    scheme: Box<dyn Scheme>,
}

impl Job {
    fn new(kind: SchemeKind, workers: usize, sizes: SizeProfile, spare: f64) -> Self {
        println!("{kind}: {workers} workers, {} samples, spare {spare}", sizes.samples());
        let spec = JobSpec { seed: 7, ..JobSpec::of_sizes(kind, spare, sizes) };
        let members = Membership::numbered(workers).unwrap();
        Self { scheme: scheme(&spec, &members), spec, members }
    }

    fn slice(&mut self, epoch: Epoch, worker: WorkerIx) -> Vec<SampleId> {
        slice(&mut *self.scheme, &self.spec, &self.members, epoch, worker)
    }

    fn check(&mut self, epochs: impl IntoIterator<Item = Epoch>) {
        let mut previous = None;
        for epoch in epochs {
            let disks = self.check_layout(epoch);
            if let Some((_, before)) = previous.filter(|&(last, _)| Some(last) == epoch.checked_sub(1)) {
                self.check_step(epoch, before, &disks);
            } else {
                self.check_reading_order(epoch, &disks);
            }
            previous = Some((epoch, disks));
        }
    }

    /// Slices partition the corpus evenly, and workers and senders agree on who holds what.
    fn check_layout(&mut self, epoch: Epoch) -> Vec<Disk> {
        let (samples, workers) = (self.spec.sizes.samples(), self.members.count());
        let mut disks = vec![Disk::new(); workers as usize];
        let mut owners = BTreeMap::new();
        for segment in 0..SEGMENTS {
            self.scheme.holders(epoch, segment, &mut |sample, holders| {
                assert_eq!(owners.insert(sample, holders[0]), None, "a sample comes twice");
                assert!(holders.iter().all(|&holder| disks[holder as usize].insert(sample)));
            });
        }
        assert!(owners.keys().copied().eq((0..samples).map(SampleId)));
        let all = Vec::from_iter((0..samples).map(SampleId));
        assert!(self.scheme.owners(epoch, &all).iter().eq(owners.values()), "epoch {epoch}");
        // Alone, a sample takes another path.
        for (&sample, &owner) in owners.iter().step_by(samples.div_ceil(50) as usize) {
            assert_eq!(self.scheme.owners(epoch, &[sample]), [owner], "epoch {epoch}");
        }
        let last_first = Vec::from_iter((0..workers).rev());
        let slices = self.scheme.slices(epoch, &last_first);
        assert!(slices.iter().map(|sample| owners[sample]).is_sorted_by(|a, b| a >= b), "epoch {epoch}");
        assert!(slices.len() == all.len() && Disk::from_iter(slices).len() == all.len());

        let mut sliced = 0;
        for (worker, disk) in (0..).zip(&disks) {
            let holdings = self.holdings(epoch, worker);
            assert!(holdings.iter().map(|holding| &holding.record).eq(disk), "epoch {epoch}");
            let slice = self.slice(epoch, worker);
            assert!(slice.iter().all(|sample| owners[sample] == worker));
            let due_now = holdings.iter().filter(|holding| holding.due == Some(0));
            assert!(due_now.map(|holding| holding.record).eq(Disk::from_iter(slice.iter().copied())));
            assert!(
                (samples / u64::from(workers)..=samples.div_ceil(workers.into()))
                    .contains(&(slice.len() as u64))
            );
            sliced += slice.len();
        }
        assert_eq!(sliced, samples as usize);
        disks
    }

    /// The stream in reading order lays the same layout, and brings each slice in training order.
    fn check_reading_order(&mut self, epoch: Epoch, disks: &[Disk]) {
        let order = ReadingOrder::new(&self.spec, &self.members, epoch);
        let (mut laid, mut came) = (vec![Disk::new(); disks.len()], vec![Vec::new(); disks.len()]);
        for segment in 0..SEGMENTS {
            order.holders(segment, &mut |sample, holders| {
                came[holders[0] as usize].push((sample, Some(segment)));
                assert!(holders.iter().all(|&holder| laid[holder as usize].insert(sample)));
            });
        }
        assert_eq!(laid, disks);
        for (worker, came) in (0..).zip(came) {
            let slice = self.slice(epoch, worker);
            let ours =
                InterleavedSlice { worker: worker as usize, workers: disks.len(), samples: slice.len() };
            let segments = (0..).map(|position| ours.segment(position));
            assert!(slice.iter().copied().zip(segments).eq(came), "epoch {epoch}");
        }
    }

    /// Peeling the stream turns one layout into the next, and each worker foresees its part in it.
    fn check_step(&mut self, epoch: Epoch, before: Vec<Disk>, after: &[Disk]) {
        let mut heard = vec![Vec::new(); before.len()];
        for (segment, group) in self.groups(epoch) {
            assert!(group.samples.len() <= MAX_GROUP_SAMPLES);
            assert_eq!(pick(&group, Mask::MAX).len(), group.samples.len(), "a sample comes twice");
            let workers: BTreeSet<_> = group.receivers.iter().map(|receiver| receiver.worker).collect();
            assert!(!workers.is_empty() && workers.len() == group.receivers.len());
            for receiver in &group.receivers {
                assert!(receiver.wants != 0 && receiver.wants & receiver.holds == 0);
                assert!(receiver.wants & !peel(&group, receiver.holds) == 0);
                let (wants, uses) = (pick(&group, receiver.wants), pick(&group, receiver.holds));
                assert!(uses.is_subset(&before[receiver.worker as usize]), "decodes with what it lacks");
                heard[receiver.worker as usize].push((segment, wants, uses));
            }
        }
        for (worker, mut heard) in heard.into_iter().enumerate() {
            heard.sort();
            assert_eq!(heard, self.arrivals(epoch, worker as WorkerIx), "epoch {epoch}");
            let mut wanted: Vec<_> = heard.iter().flat_map(|(_, wants, ..)| wants).collect();
            wanted.sort();
            assert!(wanted.into_iter().eq(after[worker].difference(&before[worker])), "epoch {epoch}");
        }
    }

    fn holdings(&mut self, epoch: Epoch, worker: WorkerIx) -> Vec<Holding> {
        let mut holdings = self.scheme.holdings(epoch, worker);
        holdings.sort_by_key(|holding| holding.record);
        holdings
    }

    fn arrivals(&mut self, epoch: Epoch, worker: WorkerIx) -> Vec<(u32, Disk, Disk)> {
        let samples = |records: &[RecordId]| Disk::from_iter(records.iter().map(|it| it.sample().unwrap()));
        let as_sets = |Arrival { segment, wants, uses }| (segment, samples(&wants), samples(&uses));
        let mut arrivals: Vec<_> = self.scheme.arrivals(epoch, worker).into_iter().map(as_sets).collect();
        arrivals.sort();
        arrivals
    }

    fn groups(&mut self, epoch: Epoch) -> Vec<(u32, Group)> {
        let mut groups = Vec::new();
        for segment in 0..SEGMENTS {
            self.scheme.groups(epoch, segment, &mut |group| groups.push((segment, group.clone())));
        }
        groups
    }
}

fn pick(group: &Group, mask: Mask) -> Disk {
    (0..).zip(&group.samples).filter(|(bit, _)| mask >> bit & 1 == 1).map(|(_, &sample)| sample).collect()
}

fn peel(group: &Group, mut known: Mask) -> Mask {
    while let Some(packet) = group.packets.iter().find(|&packet| (packet & !known).count_ones() == 1) {
        known |= packet;
    }
    known
}

fn equal(samples: u32) -> SizeProfile {
    SizeProfile::of(samples.into(), |_| 16_000)
}

/// From empty to a few megabytes.
fn uneven(samples: u32) -> SizeProfile {
    SizeProfile::of(samples.into(), |sample| (18.0 * sample as f64 / f64::from(samples) - 3.0).exp() as u64)
}

#[test]
fn any_numbers_of_workers_and_samples() {
    for kind in SchemeKind::ALL {
        for (workers, samples) in
            [(1, 1), (1, 50), (2, 1), (2, 2), (2, 37), (3, 5), (9, 4), (7, 101), (40, 1_003)]
        {
            Job::new(kind, workers, equal(samples), 2.0).check(0..14);
        }
    }
}

#[test]
fn any_spare() {
    for kind in SchemeKind::ALL {
        for spare in [0.0, 0.2, 0.5, 1.0, 1.6, 3.0, 4.5, 11.0, 40.0, JobSpec::MAX_SPARE] {
            Job::new(kind, 13, equal(503), spare).check(0..10);
            Job::new(kind, 3, equal(11), spare).check(0..10);
        }
    }
}

#[test]
fn any_sizes() {
    for kind in SchemeKind::ALL {
        Job::new(kind, 11, uneven(3_001), 2.0).check(0..8);
        Job::new(kind, 5, uneven(23), 1.0).check(0..8);
        Job::new(kind, 5, SizeProfile::of(100, |_| 0), 2.0).check(0..8);
        Job::new(kind, 5, SizeProfile::of(100, |sample| 1 << (sample / 99 * 40)), 2.0).check(0..8);
    }
}

#[test]
fn any_epoch() {
    for kind in SchemeKind::ALL {
        let mut job = Job::new(kind, 5, equal(83), 2.0);
        job.check((1 << 32) - 3..(1 << 32) + 3);
        job.check(Epoch::MAX - 8..=Epoch::MAX);
        assert!(job.groups(0).is_empty() && job.arrivals(0, 0).is_empty());
    }
}

#[test]
fn a_worker_can_look_ahead_from_the_last_epoch() {
    for kind in SchemeKind::ALL {
        for spare in [0.0, 0.5, 2.0] {
            for stream in [Stream::Fill, Stream::Step] {
                Job::new(kind, 5, equal(83), spare).scheme.last_uses(stream, Epoch::MAX, 0);
            }
        }
    }
}

#[test]
fn ring_lanes_restart_without_a_gap() {
    for (workers, samples, spare) in [(5, 50, 2.0), (3, 9, 0.0)] {
        let mut job = Job::new(SchemeKind::Ring, workers, equal(samples), spare);
        let restarts = first_restarts(&job.spec);
        job.check(restarts.iter().min().unwrap() - 20..restarts.iter().max().unwrap() + 20);
        // An era of so small a job has 4,096 rotations, of four epochs or of one.
        let era_epochs = if spare == 0.0 { 4_096 } else { 4 * 4_096 };
        for restart in restarts.iter().flat_map(|first| [*first, first + era_epochs]) {
            job.check(restart - 14..restart + 14);
            let groups = job.groups(restart);
            assert!(!groups.is_empty() && groups.iter().all(|(_, group)| group.samples.len() == 1));
        }
    }
}

#[test]
fn ring_lanes_of_the_greatest_length() {
    Job::new(SchemeKind::Ring, 3, equal(1 << 16), 0.0).check(0..2);
    Job::new(SchemeKind::Ring, 3, equal((1 << 16) + 1), 0.0).check(0..2);
}

#[test]
fn answers_do_not_depend_on_earlier_calls() {
    for kind in SchemeKind::ALL {
        let new_job = || Job::new(kind, 6, uneven(200), 2.0);
        let mut used = new_job();
        for (epoch, worker) in [(9, 0), (10, 0), (9, 0), (8, 1), (300, 1), (2, 1), (1, 5), (40, 0), (41, 0)] {
            assert_eq!(used.arrivals(epoch, worker), new_job().arrivals(epoch, worker));
            assert_eq!(used.groups(epoch), new_job().groups(epoch));
            assert_eq!(used.holdings(epoch, worker), new_job().holdings(epoch, worker));
        }
    }
}

/// With few workers each lists whole lanes as it replays them, and with many each looks up its own seats.
#[test]
fn workers_and_senders_replay_alike() {
    for workers in [3, 100] {
        let mut job = Job::new(SchemeKind::Ring, workers, uneven(2_000), 2.0);
        job.check([200, 201, 190, 191]);
    }
}

#[test]
fn schemes_of_the_independent_shuffle_deliver_the_same_slices() {
    let mut uncoded = Job::new(SchemeKind::Uncoded, 7, uneven(300), 0.0);
    for kind in [SchemeKind::Structured, SchemeKind::Lookahead] {
        let mut job = Job::new(kind, 7, uneven(300), 2.0);
        for (epoch, worker) in (0..6).flat_map(|epoch| (0..7).map(move |worker| (epoch, worker))) {
            assert_eq!(job.slice(epoch, worker), uncoded.slice(epoch, worker));
        }
    }
}

#[test]
fn slices_do_not_depend_on_how_well_samples_compress() {
    let size = |sample: u64| 500 + sample.pow(2) / 300;
    let uncompressed = SizeProfile::of(3000, size);
    let stored_size = |sample| size(sample) / (1 + sample * 7919 % 5);
    let compressed = uncompressed.clone().compressed(stored_size);
    assert!(compressed.is_valid());
    assert_eq!(compressed.bytes(), (0..3000).map(stored_size).sum::<u64>());
    for (sample, (least, most)) in (0..3000).map(|sample| (sample, compressed.bounds(sample))) {
        assert!((least..=most).contains(&stored_size(sample)) && most <= compressed.largest());
    }
    for kind in SchemeKind::ALL {
        let mut jobs = [&uncompressed, &compressed].map(|sizes| Job::new(kind, 6, sizes.clone(), 2.0));
        jobs[1].check(0..6);
        for (epoch, worker) in (0..6).flat_map(|epoch| (0..6).map(move |worker| (epoch, worker))) {
            assert_eq!(jobs[0].slice(epoch, worker), jobs[1].slice(epoch, worker));
        }
    }
}
