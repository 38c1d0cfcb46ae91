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
        let due = (0..SAMPLES)
            .map(|id| (id, 0))
            .chain((SAMPLES..2 * SAMPLES).chain(copies.clone()).map(|id| (id, 1)));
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
        // The checks that are under way end before the release. A real slice has too many for those to count.
        rig.demands.has_said_ready = true;
        while !rig.tasks.is_empty() {
            let Task::Check(_, check) = &rig.tasks[0] else { panic!("not a check") };
            let ends_at =
                rig.now + Duration::from_secs_f64(times.pass * check.samples().count() as f64 / all);
            while rig.now < ends_at {
                rig.now += TICK;
                rig.run_only(|task| !is_check(task));
            }
            let Done::Cache(done) = rig.tasks.remove(0).run(&rig.disk) else { panic!("not a check") };
            rig.cache.finish(rig.now, done);
        }
        Cost { passes: read as f64 / all, wait }
    }
}

/// Trainers wait in none of these epochs, and the last reads the slice back once.
fn assert_read_once(epochs: &[Times]) {
    let mut job = Job::running();
    let costs = Vec::from_iter(epochs.iter().map(|&times| job.epoch(times)));
    assert!(costs.iter().all(|it| it.wait.is_zero()), "{costs:?}");
    assert_eq!(costs.last().unwrap().passes, 1.0, "{costs:?}");
}

fn training(training: f64) -> Times {
    Times { training, ..JOB_TIMES }
}

#[test]
fn the_slice_is_read_back_once_if_trainers_ask_before_the_stream_ends() {
    for seconds in [5.0, 15.0] {
        assert_read_once(&[training(seconds); 2]);
    }
}

#[test]
fn the_slice_is_read_back_once_if_trainers_are_slower_than_the_stream() {
    assert_read_once(&[training(100.0), training(22.0), training(60.0)]);
}

#[test]
fn the_slice_is_read_back_once_on_a_disk_that_needs_most_of_the_epoch_for_it() {
    assert_read_once(&[Times { pass: 15.0, ..training(15.0) }; 2]);
}

#[test]
fn trainers_do_not_wait_for_a_disk_that_is_as_slow_again_as_it_has_been() {
    assert_read_once(&[14.0, 8.0, 8.0, 14.0].map(|pass| Times { pass, ..training(60.0) }));
}

#[test]
fn a_stream_that_stalls_costs_no_wait_and_at_most_one_more_pass() {
    let cost = Job::running().epoch(Times { stall: 60.0, ..training(15.0) });
    assert!(cost.wait.is_zero() && cost.passes <= 2.1, "{cost:?}");
}

#[test]
fn trainers_that_always_validate_are_expected_after_that() {
    let validating = Times { lag: 12.0, ..training(40.0) };
    let mut job = Job::running();
    let costs = [(); 3].map(|()| job.epoch(validating));
    assert!(costs.iter().all(|it| it.wait.is_zero()), "{costs:?}");
    assert!(costs[2].passes + 1.0 <= costs[0].passes, "{costs:?}");
}

#[test]
fn trainers_that_validate_only_now_and_then_never_wait() {
    let validating = Times { lag: 20.0, ..training(40.0) };
    assert_read_once(&[validating, training(40.0), validating, training(40.0)]);
}

#[test]
fn trainers_that_always_stop_early_wait_only_after_their_first_epoch() {
    let mut job = Job::running();
    let [first, second] = [(); 2].map(|()| job.epoch(Times { share: 0.25, ..training(200.0) }));
    assert!(!first.wait.is_zero() && second.wait.is_zero() && second.passes == 1.0, "{first:?}, {second:?}");
}

#[test]
fn a_slice_is_whole_before_it_is_read_back_and_damage_is_found_before_it_is_ready() {
    let mut job = Job::running();
    job.epoch(training(60.0));
    let rig = &mut job.rig;
    rig.demands = Demands { may_put_off_checks: true, ..Demands::default() };
    rig.follow(slice_of(SAMPLES), u64::MAX, &[]);
    rig.flip_a_byte_of(3);
    rig.wait(10);
    assert!(rig.cache.is_whole() && !rig.cache.is_ready());
    rig.demands = Demands { asked_for: Some((2, None)), ..Demands::default() };
    rig.settle();
    assert_eq!((rig.cache.is_ready(), rig.to_fetch()), (false, vec![3]));
}

#[test]
fn a_restarted_worker_does_not_call_its_slice_whole_before_it_has_hashed_it() {
    let mut rig = Job::new().rig;
    rig.demands.may_put_off_checks = true;
    rig.flip_a_byte_of(3);
    rig.follow(slice_of(SAMPLES), u64::MAX, &[]);
    rig.run_only(|task| !is_check(task));
    assert!(!rig.cache.is_whole());
    rig.settle();
    assert_eq!((rig.cache.is_whole(), rig.to_fetch()), (false, vec![3]));
}

#[test]
fn nothing_is_read_back_for_a_plan_that_is_ahead_of_the_release_before_it() {
    let mut rig = Job::running().rig;
    rig.demands = Demands { is_ahead: true, may_put_off_checks: true, ..Demands::default() };
    rig.follow(slice_of(SAMPLES), u64::MAX, &[]);
    rig.now += ms(2000);
    rig.run_only(|task| !is_check(task));
    assert!(rig.tasks.is_empty());
    rig.cache.follow_a_release(rig.now);
    rig.demands = Demands { asked_for: Some((1, None)), ..Demands::default() };
    rig.settle();
    assert!(rig.cache.is_ready());
}
