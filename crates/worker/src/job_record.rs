//! This worker's copy of the job record, kept in the store's header. A master that has lost its own record
//! restores it from these, and a restarted worker knows from it which masters are out of date.

use std::{io, time::Duration};

use reshuffle_node::{Time, machine::ms};
use reshuffle_plan::{JobSpec, Membership, Portion};
use reshuffle_store::{Disk, Header, OpenError, Store};
use reshuffle_wire::control::{JobState, Launch, Release, Roster, RunId, Seal, Term};
use serde::{Deserialize, Serialize};

use super::{
    tasks::{DiskPool, Task},
    trainers::SavedDiscards,
};

/// Comes first in every version's record. Raise it whenever [`JobRecord`] or a type in it changes shape.
const VERSION: u32 = 5;
const TRY_AGAIN_AFTER: Duration = ms(1000);

#[derive(Serialize, Deserialize)]
pub struct JobRecord {
    pub term: Term,
    pub state: JobState,
    pub discards: SavedDiscards,
    pub seal: Option<(Term, Seal)>,
    /// Trainers have left the slices of all earlier releases. That stays true, however old this copy gets.
    pub oldest_serial: u64,
}

impl JobRecord {
    /// Blocks, for one small read. A record that makes no sense, or is not of its store's job, counts as none.
    pub fn read(disk: &dyn Disk) -> Result<Option<Self>, OpenError> {
        let Some(header) = Header::read(disk)? else { return Ok(None) };
        let Ok((version, fields)) = postcard::take_from_bytes(&header.worker_record) else { return Ok(None) };
        let record = match version {
            VERSION => postcard::from_bytes::<Self>(fields).ok(),
            3 => Self::from_version_3(fields),
            found => return Err(OpenError::UnknownVersion { what: "job record", found, known: VERSION }),
        };
        Ok(record.filter(|record| record.state.spec.is_valid() && record.state.spec.id() == header.job))
    }

    /// What 0.1.0 stored.
    fn from_version_3(fields: &[u8]) -> Option<Self> {
        type OldRoster = (RunId, Term, u64, Membership, Vec<String>, Vec<String>, Option<Membership>, Launch);
        type OldRecord = (Term, JobSpec, OldRoster, Option<Release>, Option<Portion>, bool, SavedDiscards);
        let (term, spec, roster, release, jump, is_filling, discards): OldRecord =
            postcard::from_bytes(fields).ok()?;
        let (run, changed_in, version, members, removed, evicted, first_members, launch) = roster;
        let roster = Roster {
            run,
            term: changed_in,
            version,
            removed,
            evicted,
            first_members,
            launch,
            founders: None,
            ..Roster::first(members)
        };
        Some(Self {
            term,
            oldest_serial: release.as_ref().map_or(0, |release| release.serial),
            state: JobState { spec, roster, release, jump, is_filling },
            discards,
            seal: None,
        })
    }

    fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(&(VERSION, self)).expect("writing to a Vec cannot fail")
    }
}

/// Keeps the copy on disk up to date, with one save at a time.
#[derive(Default)]
pub struct RecordSaver {
    /// Present if the record has changed since the last save began.
    due_at: Option<Time>,
    saving: Option<Contents>,
    /// Of this process's last save that succeeded. What it read as it started may never have been synced.
    saved_roster: u64,
    /// The release in the last save that has ended, well or not.
    tried: Option<Release>,
    /// Why the last save failed, if it did.
    failure: Option<String>,
}

/// What others wait to have saved.
struct Contents {
    roster_digest: u64,
    release: Option<Release>,
}

impl RecordSaver {
    pub fn note_change(&mut self) {
        self.due_at = Some(Time::ZERO);
    }

    /// Zero while another may be taking its place on the disk.
    pub fn saved_roster(&self) -> u64 {
        let digest = self.saved_roster;
        if self.saving.as_ref().is_none_or(|next| next.roster_digest == digest) { digest } else { 0 }
    }

    /// Whether trainers may have this release. If they had it before the disk does, a crash could undo it under
    /// them. But a disk that is full may get room only once they have moved on, so they wait for no second try.
    pub fn has_dealt_with(&self, release: Option<&Release>) -> bool {
        self.tried.as_ref() == release
    }

    pub fn problem(&self) -> Option<String> {
        self.failure.clone()
    }

    pub fn save_if_due(
        &mut self,
        now: Time,
        record: impl FnOnce() -> JobRecord,
        store: &Store,
        pool: &mut dyn DiskPool,
    ) {
        if self.saving.is_none() && self.due_at.take_if(|at| now >= *at).is_some() {
            let record = record();
            let header = Header { worker_record: record.encode(), ..store.header().clone() };
            let JobState { roster, release, .. } = record.state;
            self.saving = Some(Contents { roster_digest: roster.digest(), release });
            pool.submit(Task::SaveRecord(header));
        }
    }

    pub fn finish(&mut self, now: Time, outcome: io::Result<()>) {
        let Contents { roster_digest, release } = self.saving.take().expect("a save was begun");
        self.tried = release;
        match outcome {
            Ok(()) => (self.saved_roster, self.failure) = (roster_digest, None),
            Err(error) => {
                tracing::warn!(%error, "cannot save this worker's copy of the job record");
                // It may have reached the disk all the same.
                if roster_digest != self.saved_roster {
                    self.saved_roster = 0;
                }
                self.failure = Some(format!("cannot save its copy of the job record: {error}"));
                self.due_at.get_or_insert(now + TRY_AGAIN_AFTER);
            }
        }
    }
}
