//! How often the slice is read back, and how long trainers wait for that, over several epochs of a modelled job.

use super::*;

/// The coming slice is always `0..SAMPLES`, trainers read as many short samples, and the stream brings as many copies.
const SAMPLES: u64 = 64;
const TICK: Duration = ms(50);

/// One epoch, in seconds.
#[derive(Clone, Copy)]
struct Times {
    /// One read of the slice.
    pass: f64,
    stream: f64,
    /// The stream stands still for so long before its last sixteenth.
    stall: f64,
    training: f64,
    /// From the last discard to the request.
    lag: f64,
    /// Trainers ask after this share of their slice.
    share: f64,
}

const JOB_TIMES: Times = Times { pass: 5.0, stream: 19.0, stall: 0.0, training: 5.0, lag: 0.0, share: 1.0 };

struct Job {
    rig: Rig,
    epoch: u64,
}

#[derive(Debug)]
struct Cost {
    passes: f64,
    /// From the later of the request and the stream's end.
    wait: Duration,
}

impl Job {
    fn new() -> Self {
        let disk = disk_with(0..SAMPLES, MIB);
        let mut store = BlockingStore::open(Box::new(disk.clone()), JOB, "w0", 1).unwrap();
        for (label, bytes) in (SAMPLES..2 * SAMPLES).map(|id| sample(id, 1)) {
            store.put(&label, &bytes).unwrap();
        }
        Self { rig: Rig::new(disk, 20 * SAMPLES, MIB), epoch: 0 }
    }

    /// As a worker that has received its first slice, and so has no unverified sample.
    fn running() -> Self {
        let mut job = Self::new();
        job.rig.follow(Share::keeping(job.rig.cache.plan().held()), u64::MAX, &[]);
        job.rig.settle();
        job
    }

    fn epoch(&mut self, times: Times) -> Cost {
        self.epoch += 1;
        let (rig, epoch) = (&mut self.rig, self.epoch);
        let copies = (epoch + 1) * SAMPLES..(epoch + 2) * SAMPLES;
        let due = (0..SAMPLES).map(|id| (id, 0)).chain((SAMPLES..2 * SAMPLES).chain(copies.clone()).map(|id| (id, 1)));
        let arrivals = copies.clone().map(|id| Arrival::plain(0, SampleId(id))).collect();
        rig.demands = Demands { may_put_off_checks: true, ..Demands::default() };
        rig.follow(Share { arrivals, ..layout(due) }, u64::MAX, &Vec::from_iter(SAMPLES..2 * SAMPLES));

        let (began_at, all) = (rig.now, SAMPLES as f64);
        let (mut come, mut discarded, mut read, mut disk_s, mut needed_at) = (0, 0, 0, 0.0, None);
        let mut hashed_at = vec![Time::ZERO; SAMPLES as usize];
        let asks_after = times.training * times.share + times.lag;
        while needed_at.is_none() || !rig.cache.is_ready() {
            rig.now += TICK;
            let at = (rig.now - began_at).as_secs_f64();
            // The disk takes its checks in turn, and saves no time up.
            disk_s = if rig.tasks.is_empty() { 0.0 } else { disk_s + TICK.as_secs_f64() };
            while let Some(Task::Check(_, check)) = rig.tasks.first()
                && let samples = Vec::from_iter(check.samples().filter_map(|it| it.sample()))
                && let takes_s = times.pass * samples.len() as f64 / all
                && takes_s <= disk_s
            {
                let Done::Cache(done) = rig.tasks.remove(0).run(&rig.disk) else { panic!("not a check") };
                rig.cache.finish(rig.now, done);
                (disk_s, read) = (disk_s - takes_s, read + samples.len());
                for sample in samples.into_iter().filter(|it| it.0 < SAMPLES) {
                    hashed_at[sample.0 as usize] = rig.now;
                }
                rig.run_only(|task| !is_check(task));
            }
            let stall = |come| if come < SAMPLES * 15 / 16 { 0.0 } else { times.stall };
            while come < SAMPLES && at >= times.stream * (come + 1) as f64 / all + stall(come) {
                rig.accept(&[copies.start + come], 0);
                come += 1;
            }
            while (discarded + 1) as f64 <= all * times.share.min(at / times.training) {
                rig.cache.discard(SampleId(SAMPLES + discarded), Discard::First);
                discarded += 1;
            }
            if at >= asks_after {
                rig.demands = Demands { asked_for: Some((epoch as _, None)), ..Demands::default() };
            }
            if come == SAMPLES {
                rig.cache.pipeline.sync_soon();
            }
            rig.run_only(|task| !is_check(task));
            needed_at = needed_at.or((at >= asks_after && come == SAMPLES).then_some(rig.now));
        }
        let oldest = *hashed_at.iter().min().unwrap();
        let is_young = (rig.now - oldest).as_secs_f64() <= TRUST.as_secs_f64() + times.pass;
        assert!(is_young || (oldest - began_at).as_secs_f64() >= asks_after, "a hash is too old");
        let wait = rig.now - needed_at.unwrap();
        Cost { passes: read as f64 / all, wait }
    }
}

/// Trainers never wait, and after three epochs the slice is read back at most so many times.
fn assert_costs(times: Times, first_passes: f64, passes: f64) {
    let mut job = Job::running();
    let costs = [(); 4].map(|()| job.epoch(times));
    assert!(costs.iter().all(|it| it.wait.is_zero() && it.passes <= first_passes), "{costs:?}");
    assert!(costs[3].passes <= passes, "{costs:?}");
}

#[test]
fn table() {
    let j = JOB_TIMES;
    let t = |training| Times { training, ..j };
    let rows = [
        ("ask at once", vec![t(0.1)]),
        ("5", vec![j]),
        ("10", vec![t(10.0)]),
        ("15", vec![t(15.0)]),
        ("19", vec![t(19.0)]),
        ("25", vec![t(25.0)]),
        ("100", vec![t(100.0)]),
        ("5, stall 4", vec![Times { stall: 4.0, ..j }]),
        ("15, stall 4", vec![Times { stall: 4.0, ..t(15.0) }]),
        ("5, pass 10", vec![Times { pass: 10.0, ..j }]),
        ("15, pass 10", vec![Times { pass: 10.0, ..t(15.0) }]),
        ("15, pass 25", vec![Times { pass: 25.0, ..t(15.0) }]),
        ("reference", vec![Times { pass: 38.0, stream: 230.0, ..t(600.0) }]),
        ("reference, early", vec![Times { pass: 38.0, stream: 230.0, ..t(100.0) }]),
        ("validate 40", vec![Times { lag: 40.0, ..t(200.0) }]),
        ("validate 20 or 0", vec![Times { lag: 20.0, ..t(100.0) }, t(100.0)]),
        ("quarter", vec![Times { share: 0.25, ..t(400.0) }]),
        ("uneven", vec![t(100.0), t(5.0), t(40.0), t(15.0), t(100.0), t(22.0)]),
        ("uneven disk", [10.0, 14.0, 8.0, 12.0, 15.0, 9.0].map(|pass| Times { pass, ..t(100.0) }).into()),
        ("short", vec![Times { pass: 0.5, stream: 1.0, ..t(2.0) }]),
    ];
    for (name, times) in rows {
        let mut job = Job::running();
        let costs = times.iter().cycle().take(6).map(|&it| job.epoch(it));
        let cells = Vec::from_iter(costs.map(|it| format!("{:.2}/{:.1}", it.passes, it.wait.as_secs_f64())));
        println!("{name:18} {}", cells.join("  "));
    }
}
