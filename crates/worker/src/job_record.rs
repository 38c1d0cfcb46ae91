//! This worker as a holder of the job record, which it keeps in the store's header.

use std::{io, time::Duration};

use reshuffle_node::{Time, machine::ms};
use reshuffle_store::{Disk, Header, OpenError, Store};
use reshuffle_wire::{
    ballot::{FromHolder, ToHolder},
    control::{BallotNumber, Course, Term},
    legacy,
    patch::Patch,
    record::{JobHolder, JobRecord, unfinished_founding},
    stored,
};
use serde::{Deserialize, Serialize};

use super::{
    heritage::Heritage,
    tasks::{DiskPool, Task},
    trainers::SavedDiscards,
};

/// The number that begins every version's record. Named fields follow it, and [`stored`] says when it must rise.
const VERSION: u32 = 7;
const TRY_AGAIN_AFTER: Duration = ms(1000);
/// A save that a vote has waited for this long is reported as a problem.
const HANGS_AFTER: Duration = ms(30_000);

/// All that a worker saves beside its samples.
#[derive(Default, Serialize, Deserialize)]
pub struct WorkerRecord {
    /// The highest term in which the worker has had an order.
    pub term: Term,
    pub holder: JobHolder,
    pub course: Course,
    pub discards: SavedDiscards,
    /// Trainers have left the slices of all earlier releases. That stays true, however old this copy gets.
    pub oldest_serial: u64,
    /// Until every sample has been delivered once, if the disk was an earlier job's.
    pub heritage: Option<Heritage>,
    /// The worker has held a record with added sources that a later record lacks, so their ids may now mean other samples.
    pub has_lost_additions: bool,
}

impl WorkerRecord {
    /// Blocks, for one small read. A record that makes no sense, or is not of its store's job, counts as none.
    pub fn read(disk: &dyn Disk) -> Result<Option<Self>, OpenError> {
        let Some(header) = Header::read(disk)? else { return Ok(None) };
        let Ok((version, fields)) = postcard::take_from_bytes(&header.worker_record) else { return Ok(None) };
        let saved = match version {
            VERSION => stored::from_bytes(fields, |saved: &Self| &saved.holder),
            old if legacy::WORKER_VERSIONS.contains(&old) => legacy::worker_record(old, fields),
            found => return Err(OpenError::UnknownVersion { what: "job record", found, known: VERSION }),
        };
        let fits =
            |record: &JobRecord| record.payload.spec.is_valid() && record.payload.spec.id() == header.job;
        Ok(saved.filter(|saved| saved.holder.record().is_none_or(fits)))
    }

    pub(crate) fn encode(&self) -> Vec<u8> {
        [postcard::to_stdvec(&VERSION).expect("writing to a Vec cannot fail"), stored::to_bytes(self)]
            .concat()
    }
}

/// Takes part in ballots, and keeps the copy on disk up to date with one save at a time.
///
/// A vote waits until a save that covers it has succeeded, since the master counts it as a copy that outlasts this process.
#[derive(Default)]
pub struct RecordKeeper {
    holder: JobHolder,
    has_lost_additions: bool,
    /// Present if anything has changed since the last save began.
    due_at: Option<Time>,
    /// The number of the record in the save under way.
    saving: Option<BallotNumber>,
    /// The number of the record in the last save that has ended, well or not.
    tried: BallotNumber,
    vote: Option<(FromHolder, Awaits)>,
    /// Since when votes have waited, with no save ending.
    waiting_since: Option<Time>,
    /// Why the last save failed, if it did.
    failure: Option<String>,
}

#[derive(PartialEq)]
enum Awaits {
    NextSave,
    SaveUnderWay,
    Nothing,
}

impl RecordKeeper {
    pub fn new(holder: JobHolder, has_lost_additions: bool) -> Self {
        // What was read at the start may never have been synced.
        Self { holder, has_lost_additions, due_at: Some(Time::ZERO), ..Self::default() }
    }

    pub fn has_lost_additions(&self) -> bool {
        self.has_lost_additions
    }

    pub fn note_lost_additions(&mut self) {
        self.has_lost_additions = true;
    }

    pub fn holder(&self) -> &JobHolder {
        &self.holder
    }

    /// Takes a step of a master's ballot. Absent if the worker refuses it.
    pub fn take_request(&mut self, now: Time, request: ToHolder) -> Option<()> {
        let vote = match request {
            ToHolder::Fetch => {
                self.vote = Some((FromHolder::whole(self.holder.record()?), Awaits::Nothing));
                return Some(());
            }
            ToHolder::Ask(run, ballot) => {
                let abandoned = unfinished_founding(&self.holder).map(|it| it.run);
                FromHolder::Promised {
                    ballot,
                    record: self.holder.promise_over(abandoned, run, ballot).ok()?,
                }
            }
            ToHolder::Propose(patch) => {
                let proposal = self.apply(&patch)?;
                self.holder.accept(proposal).ok()?;
                FromHolder::Saved(patch.number())
            }
            ToHolder::Commit(patch) => return self.learn(&patch).map(drop),
            ToHolder::RollCall => unreachable!("it needs no record, and is answered at once"),
        };
        self.vote = Some((vote, Awaits::NextSave));
        self.waiting_since.get_or_insert(now);
        self.note_change();
        Some(())
    }

    /// Takes the committed record that a directive brings, and returns it. The worker may hold a later proposal.
    pub fn learn(&mut self, patch: &Patch) -> Option<JobRecord> {
        let record = self.apply(patch).filter(|record| record.is_committed)?;
        if self.holder.learn(record.clone()) {
            self.note_change();
        }
        Some(record)
    }

    /// A store holds one job's samples, so no record of another is taken.
    fn apply(&mut self, patch: &Patch) -> Option<JobRecord> {
        let new = patch.apply(self.holder.record())?;
        let Some(held) = self.holder.record().map(|held| &held.payload.spec) else { return Some(new) };
        let new = Some(new).filter(|new| held.is_same_job(&new.payload.spec))?;
        self.has_lost_additions |= new.payload.spec.additions_shared_with(held) < held.additions().len();
        Some(new)
    }

    /// The vote that may be sent, if there is one. A worker that knows of no job has no store to save its promise in.
    /// It need not, since after a restart it would count as a new folder.
    pub fn take_vote(&mut self, knows_the_job: bool) -> Option<FromHolder> {
        self.waiting_since.take_if(|_| !knows_the_job);
        self.vote.take_if(|(_, awaits)| !knows_the_job || *awaits == Awaits::Nothing).map(|(vote, _)| vote)
    }

    fn hangs(&self, now: Time) -> bool {
        self.waiting_since.is_some_and(|since| now >= since + HANGS_AFTER)
    }

    pub fn note_change(&mut self) {
        self.due_at = Some(Time::ZERO);
    }

    /// Whether trainers may work by this committed record. They wait for one try to save it, so that a restart finds
    /// the disk as they left it. They need wait for no second, since a quorum has the record.
    pub fn has_dealt_with(&self, record: BallotNumber) -> bool {
        self.tried >= record
    }

    pub fn problem(&self, now: Time) -> Option<String> {
        let hang = || self.hangs(now).then(|| "its disk does not answer".to_owned());
        self.failure
            .clone()
            .or_else(hang)
            .map(|cause| format!("cannot save its copy of the job record: {cause}"))
    }

    pub fn save_if_due(
        &mut self,
        now: Time,
        record: impl FnOnce(JobHolder) -> WorkerRecord,
        store: &Store,
        pool: &mut dyn DiskPool,
    ) {
        if self.saving.is_none() && self.due_at.take_if(|at| now >= *at).is_some() {
            let worker_record = record(self.holder.clone()).encode();
            self.saving = Some(self.holder.record().map(|record| record.number).unwrap_or_default());
            if let Some((_, awaits @ Awaits::NextSave)) = &mut self.vote {
                *awaits = Awaits::SaveUnderWay;
            }
            pool.submit(Task::SaveRecord(Header { worker_record, ..store.header().clone() }));
        }
    }

    pub fn finish(&mut self, now: Time, outcome: io::Result<()>) {
        self.tried = self.saving.take().expect("a save was begun");
        if let Some((_, awaits @ Awaits::SaveUnderWay)) = &mut self.vote {
            *awaits = if outcome.is_ok() { Awaits::Nothing } else { Awaits::NextSave };
        }
        self.waiting_since = matches!(self.vote, Some((_, Awaits::NextSave))).then_some(now);
        self.failure = outcome.err().map(|error| error.to_string());
        if let Some(error) = &self.failure {
            tracing::warn!(%error, "cannot save this worker's copy of the job record");
            self.due_at.get_or_insert(now + TRY_AGAIN_AFTER);
        }
    }
}
