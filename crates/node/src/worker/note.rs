//! What a worker keeps beside its samples, from which a lost job record is restored.

use std::time::Duration;

use reshuffle_store::{Disk, OpenError, Store};
use reshuffle_wire::control::{JobState, Term};
use serde::{Deserialize, Serialize};

use super::shelf::Shelf;
use crate::machine::ms;

/// Just long enough for the trainers' answers to go out first, so that the note's syncs overlap their reads.
pub const NOTE_AFTER: Duration = ms(1);
pub const NOTE_AGAIN_AFTER: Duration = ms(5000);

#[derive(Serialize, Deserialize)]
pub struct Note {
    pub term: Term,
    pub state: JobState,
}

impl Note {
    /// One that makes no sense, or is not of its store's job, counts as none.
    pub fn read(disk: &mut dyn Disk) -> Result<Option<Self>, OpenError> {
        Ok(Store::peek_note(disk)?.and_then(|(job, note)| {
            let note = postcard::from_bytes::<Self>(&note).ok()?;
            (note.state.spec.is_valid() && note.state.spec.id() == job).then_some(note)
        }))
    }

    /// Returns whether it was saved.
    pub fn save(&self, shelf: &mut Shelf) -> bool {
        shelf
            .set_note(&postcard::to_stdvec(self).expect("writing to a Vec cannot fail"))
            .inspect_err(|error| tracing::warn!(%error, "cannot save this worker's copy of the job record"))
            .is_ok()
    }
}
