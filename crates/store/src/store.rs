//! The samples that a worker holds.

use std::{
    collections::{BTreeMap, BTreeSet},
    io, mem,
};

use reshuffle_plan::{Cohort, JobId, Label, SampleId};

use crate::{
    Disk, Extents, File, OpenError, PutError, Recovery, SyncError, data,
    draft::Draft,
    header::Header,
    holdings::Holdings,
    index::{Index, Window},
    record::{Record, Slot, job_tag},
    runs::Runs,
    space::Space,
    writeback::Writeback,
};

/// The file grows by a half, or this much if it is less. Each step costs as much as several tiny puts, and where
/// other files grow too, it leaves a seam on the disk that cuts every later write across it in two.
const GROWTH_STEP_BYTES: u64 = 64 << 20;

/// Every sample put before a successful [`sync`](Self::sync), and not removed since, survives any crash.
/// A removed sample may come back after a crash, intact, if no sync has succeeded since its removal or
/// the next one failed.
pub struct Store {
    pub(crate) disk: Box<dyn Disk>,
    pub(crate) header: Header,
    pub(crate) recovery: Recovery,
    pub(crate) index: Index,
    /// Of the data file.
    pub(crate) space: Space,
    pub(crate) runs: Runs,
    pub(crate) writeback: Writeback,
    /// See [`Store::allow_growth_to`].
    pub(crate) growth_limit: u64,
    pub(crate) held: Holdings,
    pub(crate) drafts: BTreeMap<SampleId, Draft>,
    pub(crate) next_sequence: u64,
    /// All that were put since the last sync, some perhaps twice or removed again.
    pub(crate) unsynced: Vec<SampleId>,
    /// A failed sync that the caller has yet to hear of. The disk will not report it twice.
    pub(crate) sync_failure: Option<io::Error>,
    /// The data file was cut short, but a crash could still bring its tail back.
    pub(crate) cut_unsynced: bool,
    /// The last put wrote its bytes, but not its record.
    pub(crate) index_is_starved: bool,
    /// See [`Store::take_damaged`].
    pub(crate) damaged: BTreeSet<SampleId>,
}

/// All that a trainer needs to read and check a sample.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Location {
    pub key: Vec<u8>,
    pub hash: [u8; 32],
    pub extents: Extents,
}

impl Store {
    /// The job and the note that a disk was left with, for a worker that has not yet heard of any job.
    pub fn peek_note(disk: &mut dyn Disk) -> Result<Option<(JobId, Vec<u8>)>, OpenError> {
        Ok(Header::read(disk)?.map(|header| (header.job, header.note)))
    }

    /// Stays the same for as long as the same worker comes back to the same disk.
    pub fn identity(&self) -> u64 {
        self.header.identity
    }

    pub fn recovery(&self) -> Recovery {
        self.recovery
    }

    pub fn note(&self) -> &[u8] {
        &self.header.note
    }

    /// Replaces the worker's own small record, atomically and durably. After an error, a restart may find
    /// the old note or the new.
    pub fn set_note(&mut self, note: &[u8]) -> io::Result<()> {
        let header = Header { note: note.to_vec(), ..self.header.clone() };
        header.write(&mut *self.disk)?;
        self.header = header;
        Ok(())
    }

    /// Each held sample and its size, in ascending order. Drafts are not held.
    pub fn samples(&self) -> impl Iterator<Item = (SampleId, u64)> {
        self.held.samples()
    }

    pub fn size_of(&self, sample: SampleId) -> Option<u64> {
        self.held.size_of(sample)
    }

    /// The bytes of held samples and open drafts. The data file never grows beyond this, unless
    /// [`allow_growth_to`](Self::allow_growth_to) lets it.
    pub fn used_bytes(&self) -> u64 {
        self.space.used() - self.runs.unused_bytes()
    }

    pub fn data_file_bytes(&self) -> u64 {
        self.disk.len(File::Data).unwrap_or(self.space.end())
    }

    /// See [`Disk::free_bytes`].
    pub fn free_bytes(&self) -> Option<u64> {
        self.disk.free_bytes()
    }

    /// Lets the data file grow to this length rather than split a sample. Samples of uneven size split ever
    /// further in a file that is always full, and stay whole if `used_bytes` keeps 1 or 2% below this.
    /// A shrink lowers the limit, and a failed write withdraws it, since the disk may be full.
    pub fn allow_growth_to(&mut self, bytes: u64) {
        self.growth_limit = bytes;
    }

    /// Checks the bytes against the label, then writes them. A good copy that is already held stays where
    /// it is; a damaged copy or a draft is replaced.
    pub fn put(&mut self, label: &Label, bytes: &[u8]) -> Result<(), PutError> {
        self.put_among(Cohort::OF_ONE, label, bytes)
    }

    /// As [`put`](Self::put), and behind the last sample of the same cohort where there is room.
    pub fn put_among(&mut self, cohort: Cohort, label: &Label, bytes: &[u8]) -> Result<(), PutError> {
        if !label.matches(bytes) {
            return Err(PutError::WrongHash);
        }
        if self
            .intact_record(label.sample)
            .is_some_and(|held| held.hash == label.hash && held.key == label.key)
        {
            return Ok(());
        }
        let extents = self.make_room(label, cohort)?;
        let outcome = self.write(&extents, 0, bytes).and_then(|()| self.commit(label, &extents, cohort));
        Ok(outcome.inspect_err(|_| self.give_back(&extents))?)
    }

    /// Reads part of a held sample, or written parts of a draft, without checking it.
    pub fn read_at(&mut self, sample: SampleId, offset: u64, into: &mut [u8]) -> io::Result<()> {
        let of_draft = || Some(self.drafts.get(&sample)?.extents.clone());
        let extents = self.held.get(sample).map(|(_, extents)| extents).or_else(of_draft);
        let not_held = || io::Error::new(io::ErrorKind::NotFound, format!("sample {sample} is not held"));
        data::read(&*self.disk, &extents.ok_or_else(not_held)?, offset, into)
    }

    /// Whether the sample is held, with its record and its bytes both intact.
    pub fn verify(&mut self, sample: SampleId) -> bool {
        self.intact_record(sample).is_some()
    }

    /// Good until the sample is removed or the store is shrunk. Fails with `InvalidData` if the sample's
    /// record has been damaged; remove it and fetch it again.
    pub fn locate(&mut self, sample: SampleId) -> io::Result<Option<Location>> {
        self.disk.publish(File::Data);
        let Some((slot, extents)) = self.held.get(sample) else { return Ok(None) };
        let damaged =
            || io::Error::new(io::ErrorKind::InvalidData, format!("sample {sample}'s record is damaged"));
        let Record { key, hash, .. } = self.record_of(sample, slot, &extents)?.ok_or_else(damaged)?;
        Ok(Some(Location { key, hash, extents }))
    }

    /// As [`locate`](Self::locate) for each, in far fewer reads. Ask that one why a location is absent.
    pub fn locate_all(&mut self, samples: &[SampleId]) -> Vec<Option<Location>> {
        self.disk.publish(File::Data);
        let place = |(position, &sample)| Some((self.held.get(sample)?, position));
        let mut places: Vec<_> = samples.iter().enumerate().filter_map(place).collect();
        places.sort_unstable_by_key(|((slot, _), _)| slot.start);
        let (mut locations, mut window) = (vec![None; samples.len()], Window::reading_ahead());
        for ((slot, extents), position) in places {
            let record = self.index.read_through(&mut window, &*self.disk, slot).ok().flatten();
            let record = record.filter(|record| record.is_of(samples[position], &extents));
            locations[position] = record.map(|Record { key, hash, .. }| Location { key, hash, extents });
        }
        locations
    }

    /// Gives up a sample or a draft, if there is one. Its space can be used at once.
    pub fn remove(&mut self, sample: SampleId) {
        self.remove_all(&[sample]);
    }

    /// Much quicker than one by one, where they lie side by side.
    pub fn remove_all(&mut self, samples: &[SampleId]) {
        let (mut slots, mut freed) = (Vec::new(), Vec::new());
        for &sample in samples {
            if let Some((slot, extents)) = self.held.remove(sample) {
                slots.push(slot);
                freed.extend(extents);
            } else if let Some(draft) = self.drafts.remove(&sample) {
                self.give_back(&draft.extents);
            }
        }
        self.index.erase_all(&slots);
        self.space.free_all(&freed);
    }

    /// Makes every held sample durable, or else removes those that may not be. Free if nothing has changed.
    /// With tiny samples each call rewrites most of a slice's pages, so few big batches are far cheaper.
    pub fn sync(&mut self) -> Result<(), SyncError> {
        let outcome = match self.sync_failure.take() {
            Some(failure) => Err(failure),
            None => self.sync_files(),
        };
        let mut unsynced = mem::take(&mut self.unsynced);
        outcome.map_err(|source| {
            unsynced.retain(|&sample| self.size_of(sample).is_some());
            // A draft's parts were hashed on their way in, so nothing else would notice their loss.
            unsynced.extend(self.drafts.keys());
            unsynced.sort_unstable();
            unsynced.dedup();
            self.remove_all(&unsynced);
            SyncError { source, lost: unsynced }
        })
    }

    pub(crate) fn sync_files(&mut self) -> io::Result<()> {
        self.writeback.synced();
        self.index.flush(&mut *self.disk)?;
        File::ALL.into_iter().try_for_each(|file| self.disk.sync(file))
    }

    /// Removes any earlier copy of the sample and finds space for a new one.
    pub(crate) fn make_room(&mut self, label: &Label, cohort: Cohort) -> io::Result<Extents> {
        if label.key.len() > Label::MAX_KEY_BYTES {
            return Err(io::Error::new(io::ErrorKind::InvalidInput, "the sample's key is over 4,096 bytes"));
        }
        if label.size.saturating_add(self.space.used()) > i64::MAX as u64 {
            return Err(io::ErrorKind::FileTooLarge.into());
        }
        self.remove(label.sample);
        self.index_is_starved = false;
        let new_run_len = self.runs.wanted_len(label.size, cohort, self.growth_limit);
        if let Some(len) = new_run_len {
            self.grow_to_fit(len, label.size);
        }
        Ok(self.runs.take(&mut self.space, label.size, cohort, new_run_len.unwrap_or(0)))
    }

    /// Grows towards a hole of `len` bytes, by as many `unit`s as the limit allows. The file system must
    /// give the room now, lest an unwritten stretch pass for a hole when it is full.
    fn grow_to_fit(&mut self, len: u64, unit: u64) {
        let Some(wanted_end) = self.space.end_to_fit(len) else { return };
        let start = self.space.used_end();
        let step = (self.space.end() / 2).min(GROWTH_STEP_BYTES) / unit * unit;
        let end =
            wanted_end.max(start + step).min(start + self.growth_limit.saturating_sub(start) / unit * unit);
        if end > self.space.end() {
            match self.disk.set_len(File::Data, end) {
                Ok(()) => self.space.grow(end - self.space.end()),
                Err(_) => self.growth_limit = 0,
            }
        }
    }

    pub(crate) fn write(&mut self, extents: &[(u64, u64)], offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.leave_no_gap_before(extents)
            .and_then(|()| data::write(&mut *self.disk, extents, offset, bytes))
            .inspect_err(|_| self.growth_limit = 0)?;
        for (start, piece) in data::pieces(extents, offset, bytes.len()) {
            let end = start + piece.len() as u64;
            if let Some(due) = self.writeback.wrote(start..end, self.runs.goes_on_at(end)) {
                self.disk.start_writeback(File::Data, due);
            }
        }
        Ok(())
    }

    /// A write may land behind a part of a draft that has yet to come. On a full disk the gap would later
    /// pass for a hole, and each sample that is offered it would fail, for ever.
    fn leave_no_gap_before(&mut self, extents: &[(u64, u64)]) -> io::Result<()> {
        let end = extents.iter().map(|(offset, len)| offset + len).max().unwrap_or(0);
        if !self.drafts.is_empty() && self.disk.len(File::Data)? < end {
            self.disk.set_len(File::Data, end)?;
        }
        Ok(())
    }

    /// Frees extents that may never have been written. What lies beyond the file's real end is forgotten,
    /// lest it pass for a hole while the disk is full.
    pub(crate) fn give_back(&mut self, extents: &[(u64, u64)]) {
        self.space.free_all(extents);
        self.runs.close(&mut self.space);
        if let Ok(len) = self.disk.len(File::Data) {
            self.space.trim(len);
        }
    }

    /// Makes checked and written bytes a held sample.
    pub(crate) fn commit(&mut self, label: &Label, extents: &[(u64, u64)], cohort: Cohort) -> io::Result<()> {
        let slot = self.write_record(label.sample, label.hash, label.key.clone(), extents, cohort);
        self.index.keep_room_for_moves();
        self.index_is_starved = slot.is_err();
        let slot = slot.inspect_err(|_| self.cut_unused_tail())?;
        self.held.insert(label.sample, slot, extents);
        self.unsynced.push(label.sample);
        Ok(())
    }

    /// The data file grows ahead of its samples, and may have taken the last room that the index could have.
    pub(crate) fn cut_unused_tail(&mut self) {
        self.growth_limit = 0;
        self.runs.close(&mut self.space);
        let end = self.space.used_end();
        if self.disk.len(File::Data).is_ok_and(|len| len > end) {
            self.cut_unsynced |= self.disk.set_len(File::Data, end).is_ok();
            self.space.trim(end);
        }
    }

    pub(crate) fn write_record(
        &mut self,
        sample: SampleId,
        hash: [u8; 32],
        key: Vec<u8>,
        extents: &[(u64, u64)],
        cohort: Cohort,
    ) -> io::Result<Slot> {
        let (job, sequence) = (job_tag(self.header.job), self.next_sequence);
        self.next_sequence += 1;
        let record = Record { job, sequence, sample, hash, key, extents: extents.into() };
        self.index.insert(&mut *self.disk, &record, cohort.departure)
    }

    /// Absent if the slot no longer holds this sample's record.
    pub(crate) fn record_of(
        &self,
        sample: SampleId,
        slot: Slot,
        extents: &Extents,
    ) -> io::Result<Option<Record>> {
        Ok(self.index.read(&*self.disk, slot)?.filter(|record| record.is_of(sample, extents)))
    }

    fn intact_record(&self, sample: SampleId) -> Option<Record> {
        let (slot, extents) = self.held.get(sample)?;
        let record = self.record_of(sample, slot, &extents).ok()??;
        data::has_hash(&*self.disk, &extents, &record.hash).then_some(record)
    }
}
