//! This worker's copy of the job record, kept in the store's header. A master that has lost its own record
//! restores it from these, and a restarted worker knows from it which masters are out of date.

use std::{io, time::Duration};

use reshuffle_store::{Disk, Header, OpenError, Store};
use reshuffle_wire::control::{JobState, Release, Term};
use serde::{Deserialize, Serialize};

use super::{
    tasks::{DiskPool, Task},
    trainers::SavedDiscards,
};
use crate::{Time, machine::ms};

/// Comes first in every version's record. Raise it whenever [`JobRecord`] or a type in it changes shape.
const VERSION: u32 = 3;
const TRY_AGAIN_AFTER: Duration = ms(1000);

#[derive(Serialize, Deserialize)]
pub struct JobRecord {
    pub term: Term,
    pub state: JobState,
    pub discards: SavedDiscards,
    /// The release that trainers have, unless that is the last. It is stored behind the rest, and may be missing.
    #[serde(skip)]
    pub held_over: Option<Release>,
}

impl JobRecord {
    /// Blocks, for one small read. A record that makes no sense, or is not of its store's job, counts as none.
    pub fn read(disk: &dyn Disk) -> Result<Option<Self>, OpenError> {
        let Some(header) = Header::read(disk)? else { return Ok(None) };
        let Ok((version, fields)) = postcard::take_from_bytes(&header.worker_record) else { return Ok(None) };
        if version != VERSION {
            return Err(OpenError::UnknownVersion { what: "job record", found: version, known: VERSION });
        }
        let record = postcard::take_from_bytes::<Self>(fields)
            .ok()
            .map(|(record, rest)| Self { held_over: postcard::from_bytes(rest).unwrap_or(None), ..record });
        Ok(record.filter(|record| record.state.spec.is_valid() && record.state.spec.id() == header.job))
    }

    fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(&(VERSION, self, &self.held_over)).expect("writing to a Vec cannot fail")
    }
}

/// Keeps the copy on disk up to date, with one save at a time.
#[derive(Default)]
pub enum RecordSaver {
    #[default]
    Saved,
    Due {
        at: Time,
    },
    Saving {
        has_changed_since: bool,
    },
}

impl RecordSaver {
    pub fn note_change(&mut self) {
        match self {
            Self::Saved => *self = Self::Due { at: Time::ZERO },
            Self::Due { .. } => {}
            Self::Saving { has_changed_since } => *has_changed_since = true,
        }
    }

    pub fn save_if_due(
        &mut self,
        now: Time,
        record: impl FnOnce() -> JobRecord,
        store: &Store,
        pool: &mut dyn DiskPool,
    ) {
        if matches!(self, Self::Due { at } if now >= *at) {
            *self = Self::Saving { has_changed_since: false };
            pool.submit(Task::SaveRecord(Header {
                worker_record: record().encode(),
                ..store.header().clone()
            }));
        }
    }

    pub fn finish(&mut self, now: Time, outcome: io::Result<()>) {
        let Self::Saving { has_changed_since } = *self else { unreachable!("no save was begun") };
        *self = match outcome {
            Ok(()) if has_changed_since => Self::Due { at: now },
            Ok(()) => Self::Saved,
            Err(error) => {
                tracing::warn!(%error, "cannot save this worker's copy of the job record");
                Self::Due { at: now + TRY_AGAIN_AFTER }
            }
        };
    }
}
