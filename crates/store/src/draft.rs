//! Samples too big for memory, written in parts. A draft has space but no record, so a crash forgets it.

use std::io;

use reshuffle_plan::{Cohort, Label, SampleId};

use crate::{Extents, PutError, Store, data};

pub(crate) struct Draft {
    label: Label,
    pub extents: Extents,
    /// Has been fed the start of the sample, for as far as parts came in order.
    hasher: Box<blake3::Hasher>,
}

impl Store {
    /// Sets aside the whole sample's space. Any earlier copy or draft of it is removed.
    pub fn begin(&mut self, label: &Label) -> io::Result<()> {
        let extents = self.make_room(label, Cohort::OF_ONE)?;
        self.drafts.insert(label.sample, Draft { label: label.clone(), extents, hasher: Box::default() });
        Ok(())
    }

    /// Parts may come in any order and more than once. If the disk fails, the draft is removed.
    pub fn write_part(&mut self, sample: SampleId, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let draft = self.drafts.get_mut(&sample).ok_or_else(|| no_draft(sample))?;
        data::check_range(&draft.extents, offset, bytes.len())?;
        if offset < draft.hasher.count() {
            // The hash must be of what is on disk, not of what this part overwrites.
            draft.hasher.reset();
        }
        if offset == draft.hasher.count() {
            draft.hasher.update(bytes);
        }
        let extents = draft.extents.clone();
        self.write(&extents, offset, bytes).inspect_err(|_| self.remove(sample))
    }

    /// Checks the draft against its label and holds it. Either way it is a draft no more.
    pub fn finish(&mut self, sample: SampleId) -> Result<(), PutError> {
        let Draft { label, extents, mut hasher } =
            self.drafts.remove(&sample).ok_or_else(|| no_draft(sample))?;
        let outcome = match data::finish_hash(&*self.disk, &extents, &mut hasher) {
            Ok(hash) if hash == label.hash => {
                self.commit(&label, &extents, Cohort::OF_ONE).map_err(PutError::Io)
            }
            // The file ends early if the last part never came, which is no fault of the disk.
            Err(error) if error.kind() != io::ErrorKind::UnexpectedEof => Err(PutError::Io(error)),
            _ => Err(PutError::WrongHash),
        };
        outcome.inspect_err(|_| self.give_back(&extents))
    }
}

fn no_draft(sample: SampleId) -> io::Error {
    io::Error::new(io::ErrorKind::NotFound, format!("sample {sample} has no open draft"))
}
