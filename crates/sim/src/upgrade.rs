//! An upgrade: every machine stops, and starts again on what 0.2.0 would have saved in its place.

use std::time::Duration;

use reshuffle_marks::mark;
use reshuffle_master::Saved;
use reshuffle_plan::Membership;
use reshuffle_store::{Header, MemoryDisk, Snapshot};
use reshuffle_wire::{
    control::{Course, Seal, Term},
    legacy,
    record::{Decisions, JobHolder, JobRecord},
};
use reshuffle_worker::WorkerRecord;
use serde::Serialize;

use crate::{
    judge::{Judge, Verdict},
    recording::compact,
    world::World,
};

/// The version of a worker's copy of the job record under 0.2.0.
const OLD_VERSION: u32 = 5;

impl World {
    /// Happens once, to a job that has had a release.
    pub fn upgrade(&mut self, lasts: Duration) -> Verdict {
        if self.injection.was_upgraded || self.launcher.borrow().releases == 0 {
            return Ok(());
        }
        mark!("a job whose history has forked is upgraded", self.judge.history.is_lost());
        self.black_out(lasts)?;
        (self.injection.was_upgraded, self.has_given_init) = (true, false);
        for store in &mut self.ledger_stores {
            store.elect(false);
            store.saved.iter_mut().chain(&mut store.backups).for_each(|saved| age_ledger(saved, &self.judge));
        }
        for copy in self.injection.old_disks.values_mut().chain(&mut self.injection.split.old_disks) {
            *copy = aged_disk(copy, &self.judge);
        }
        for folder in &self.folders {
            folder.disk.restore(&aged_disk(&folder.disk.snapshot(), &self.judge));
        }
        self.judge.convert(|record| converted(record, Term(0), &Course::default()).0.record().cloned());
        self.launcher.borrow_mut().record = Default::default();
        Ok(())
    }
}

/// What follows the version in a worker's copy.
fn old_fields(
    record: &JobRecord,
    term: Term,
    course: &Course,
    discards: &impl Serialize,
    oldest: u64,
) -> Vec<u8> {
    let (number, Decisions { spec, roster, release, is_early, .. }) = (record.number, &record.payload);
    let names = (&roster.members, roster.former(), roster.evicted(), None::<Membership>);
    let roster = (
        record.run.0 as u32,
        number.term,
        roster.version,
        names,
        roster.launch,
        // Judges know a record by its number, and a converted one has no master's id to tell two runs or sides apart.
        number.count << 10 | (record.run.0 as u64 ^ u64::from(number.master.0)) & 1023,
        number.generation,
        false,
        None::<u64>,
    );
    let is_current = course.serial == record.payload.serial();
    let course = if is_current { (course.jump.clone(), course.is_filling) } else { (None, *is_early) };
    let spec = (spec.seed, spec.scheme, spec.spare, &spec.sizes, spec.corpus, &spec.classes);
    compact(&(term, (spec, roster, release, course), discards, None::<(Term, Seal)>, oldest))
}

fn converted(record: &JobRecord, term: Term, course: &Course) -> (JobHolder, Course) {
    let fields = old_fields(record, term, course, &WorkerRecord::default().discards, 0);
    let read = legacy::worker_record::<WorkerRecord>(OLD_VERSION, &fields);
    read.map(|it| (it.holder, it.course)).expect("the record of 0.2.0 can be read")
}

fn age_ledger(saved: &mut Saved, judge: &Judge) {
    let (record, term) = (judge.last_committed(&saved.holder), saved.holder.promised().term);
    (saved.holder, saved.logbook.course) =
        record.map(|record| converted(record, term, &saved.logbook.course)).unwrap_or_default();
    (saved.logbook.has_init, saved.logbook.protocol) = (false, None);
}

fn aged_disk(contents: &Snapshot, judge: &Judge) -> Snapshot {
    let disk = MemoryDisk::new();
    disk.restore(contents);
    if let (Ok(Some(header)), Ok(Some(saved))) = (Header::read(&disk), WorkerRecord::read(&disk)) {
        let WorkerRecord { term, holder, course, discards, oldest_serial, .. } = saved;
        let fields =
            judge.last_committed(&holder).map(|it| old_fields(it, term, &course, &discards, oldest_serial));
        let worker_record = fields.map(|fields| [compact(&OLD_VERSION), fields].concat()).unwrap_or_default();
        Header { worker_record, ..header }.write(&disk).expect("the disk works");
    }
    disk.snapshot()
}
