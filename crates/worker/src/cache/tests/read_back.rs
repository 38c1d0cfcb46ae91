//! The pass before trainers ask, on a disk that takes longer for it than a hash is trusted.

use super::*;

const SAMPLES: u64 = 80;
const TICK: Duration = ms(250);
/// The disk ends one check a second, and the slice makes ten.
const ONE_READ: Duration = ms(10_000);

/// Trainers read samples `SAMPLES..2 * SAMPLES`, and the coming slice is on the disk already.
struct Epoch {
    rig: Rig,
    hashed_at: Vec<Time>,
    checks: u32,
}

impl Epoch {
    fn begin() -> Self {
        let disk = disk_with(0..SAMPLES, MIB);
        let mut store = BlockingStore::open(Box::new(disk.clone()), JOB, "w0", 1).unwrap();
        for (label, bytes) in (SAMPLES..2 * SAMPLES).map(|id| sample(id, 1)) {
            store.put(&label, &bytes).unwrap();
        }
        let rig = Rig::new(disk, 2 * SAMPLES, MIB);
        let mut epoch = Self { rig, hashed_at: vec![Time::ZERO; SAMPLES as usize], checks: 0 };
        epoch.release();
        epoch
    }

    fn release(&mut self) {
        self.rig.demands = Demands { may_put_off_checks: true, ..Demands::default() };
        self.rig.follow(slice_of(SAMPLES), u64::MAX, &Vec::from_iter(SAMPLES..2 * SAMPLES));
    }

    fn pass(&mut self, time: Duration) {
        let Self { rig, hashed_at, checks } = self;
        for _ in 0..time.as_millis() / TICK.as_millis() {
            rig.now += TICK;
            if rig.now.subsec_millis() == 0 && !rig.tasks.is_empty() {
                let rounds =
                    |rig: &Rig| Vec::from_iter((0..SAMPLES).map(|id| rig.cache.store().verified_in(id)));
                let before = rounds(rig);
                let Done::Cache(done) = rig.tasks.remove(0).run(&rig.disk) else { panic!("not a check") };
                rig.cache.finish(rig.now, done);
                for ((at, before), after) in hashed_at.iter_mut().zip(before).zip(rounds(rig)) {
                    *at = if before == after { *at } else { rig.now };
                }
                *checks += 1;
            }
            rig.run_only(|task| !is_check(task));
        }
    }

    fn train_and_discard(&mut self) {
        for id in SAMPLES..2 * SAMPLES {
            self.pass(ms(1000));
            self.rig.cache.discard(SampleId(id), Discard::First);
        }
    }

    /// Returns how long trainers wait, and holds the worker to its promise.
    fn ask(&mut self) -> Duration {
        let asked_at = self.rig.now;
        self.rig.demands = Demands { asked_for: Some((1, None)), ..Demands::default() };
        self.rig.run_only(|task| !is_check(task));
        while !self.rig.cache.is_ready() {
            self.pass(TICK);
        }
        let (oldest, now) = (*self.hashed_at.iter().min().unwrap(), self.rig.now);
        assert!(oldest >= asked_at || now - oldest <= TRUST + ONE_READ, "a hash is {:?} old", now - oldest);
        now - asked_at
    }
}

#[test]
fn trainers_that_discard_do_not_wait_even_if_they_come_a_little_late() {
    for late_s in [0, 7, 21] {
        let mut epoch = Epoch::begin();
        epoch.train_and_discard();
        assert!(epoch.checks <= 30, "{} checks, of ten a pass", epoch.checks);
        epoch.pass(ms(1000 * late_s));
        assert_eq!(epoch.ask(), Duration::ZERO, "{late_s} s late");
    }
}

#[test]
fn the_disk_rests_if_trainers_stay_away_and_then_they_wait_for_one_read() {
    let mut epoch = Epoch::begin();
    epoch.train_and_discard();
    epoch.pass(ms(45_000));
    let checks = epoch.checks;
    epoch.pass(ms(60_000));
    assert_eq!((epoch.checks, epoch.ask()), (checks, ONE_READ));
}

#[test]
fn trainers_that_do_not_discard_wait_only_after_their_first_epoch() {
    let mut epoch = Epoch::begin();
    for wait in [ONE_READ, Duration::ZERO] {
        epoch.pass(ms(80_000));
        assert_eq!(epoch.ask(), wait);
        epoch.release();
    }
}

#[test]
fn hashes_age_while_the_disk_hangs_or_the_process_is_paused() {
    for turns in [1, 240] {
        let mut epoch = Epoch::begin();
        epoch.train_and_discard();
        while epoch.rig.tasks.is_empty() {
            epoch.pass(TICK);
        }
        for _ in 0..turns {
            epoch.rig.now += ms(60_000) / turns;
            epoch.rig.run_only(|task| !is_check(task));
        }
        assert!(epoch.ask() > Duration::ZERO);
    }
}
