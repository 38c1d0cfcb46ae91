//! The accounts of the samples that a worker holds.
//!
//! A held sample is first *placed*, then *written*, then *durable*. Copies are numbered as they are placed, so
//! two marks in that series say how far each has got.

use std::{collections::BTreeMap, io, mem, ops::Range, sync::mpsc::Receiver};

use bytes::Bytes;
use reshuffle_plan::{Cohort, RecordId, RecordLabel, SampleId};

use crate::{
    checksums::{Checksum, Checksums},
    data,
    draft::Draft,
    error::{DiskError, Rejected},
    fresh::{FreshRecords, Since},
    header::Header,
    holdings::{CopyId, Held, Holdings, Round},
    index::Index,
    key_packing::Saving,
    landing::Landing,
    original_size::OriginalSize,
    part_hash::PartHash,
    record::{IndexRecord, job_tag},
    runs::Runs,
    space::{Extents, Space},
    tasks::{
        CheckTask, Checked, Chunk, DescribeTask, Described, Finding, LabelTask, ReadTask, Source, SyncTask,
        Synced, WriteTask, Written,
    },
    verified::Verified,
    writeback::Writeback,
};

/// How many samples to [prefetch](Store::prefetch) at once. A core's cache surely holds their rows.
pub const PREFETCHED: usize = 512;

/// A durable sample survives any crash until it is removed. A removed one may come back after a crash.
#[derive(Debug)]
pub struct Store {
    pub(crate) header: Header,
    pub(crate) recovery: Recovery,
    pub(crate) is_in_memory: bool,
    pub(crate) index: Index,
    /// The space of the data file.
    pub(crate) space: Space,
    pub(crate) runs: Runs,
    pub(crate) landing: Landing,
    pub(crate) checksums: Checksums,
    /// In `space` this counts as taken.
    pub(crate) lent_bytes: u64,
    pub(crate) writeback: Writeback,
    pub(crate) held: Holdings,
    /// How many will be held, as of the last [`Self::expect`].
    pub(crate) expected_samples: usize,
    pub(crate) drafts: BTreeMap<RecordId, Draft>,
    /// What has been placed since the last write was handed out.
    pub(crate) batch: WriteTask,
    pub(crate) next_copy: CopyId,
    pub(crate) written_before: CopyId,
    pub(crate) durable_before: CopyId,
    /// A record's sequence number is this plus its copy's number.
    pub(crate) first_sequence: u64,
    /// Records hold original sizes, so those of moved samples need room for one.
    pub(crate) has_noted_sizes: bool,
    /// A write, a grow or a shrink has been handed out.
    pub(crate) is_writing: bool,
    /// A sync or a shrink has.
    pub(crate) is_syncing: bool,
}

/// What [`Store::open`] found.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Recovery {
    pub origin: Origin,
    pub kept: usize,
    /// Records that were damaged, or had been overtaken by later ones. Damaged records that lie side by side
    /// count as one.
    pub dropped: usize,
}

/// Whose disk it was. All but `Own` get a new identity.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin {
    Own,
    Empty,
    /// The folder is of the same job, so its samples and its worker's record were kept.
    OtherWorker,
    /// The header was missing or damaged. The worker's record is lost, but samples of this job were kept.
    Unknown,
}

/// What a check or a listing found of one sample.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Verdict<T = ()> {
    Intact(T),
    /// The store has dropped it.
    Damaged,
    /// The disk returned this error. The sample is still held.
    Unreadable(String),
    /// The copy was moved or removed meanwhile, so nothing is known.
    Outdated,
}

impl Store {
    pub fn header(&self) -> &Header {
        &self.header
    }

    pub fn recovery(&self) -> Recovery {
        self.recovery
    }

    /// See [`Disk::is_memory`](crate::Disk::is_memory).
    pub fn is_in_memory(&self) -> bool {
        self.is_in_memory
    }

    /// Each held sample and its size, in ascending order. Drafts are not held.
    pub fn samples(&self) -> impl Iterator<Item = (RecordId, u64)> + use<> {
        self.held.samples()
    }

    pub fn size_of(&self, sample: impl Into<RecordId>) -> Option<u64> {
        Some(self.held.peek(sample.into())?.size)
    }

    /// Where it lies in the data file. Good until it is removed or the store is shrunk.
    pub fn extents_of(&self, sample: impl Into<RecordId>) -> Option<Extents> {
        Some(self.held.get(sample.into())?.extents)
    }

    /// Makes the next questions about these samples quick.
    pub fn prefetch(&self, samples: &[RecordId]) {
        self.held.prefetch(samples);
    }

    /// The given items, whose samples are prefetched a few hundred at a time.
    pub fn prefetching<T>(
        &self,
        items: impl IntoIterator<Item = T>,
        sample_of: impl Fn(&T) -> RecordId,
    ) -> impl Iterator<Item = T> {
        let mut items = items.into_iter();
        let next_chunk = move || {
            let chunk = Vec::from_iter(items.by_ref().take(PREFETCHED));
            self.prefetch(&Vec::from_iter(chunk.iter().map(&sample_of)));
            (!chunk.is_empty()).then_some(chunk)
        };
        std::iter::from_fn(next_chunk).flatten()
    }

    /// Held samples have rows from 0 on, mostly in the order of their records. A removal moves the last into the gap.
    pub fn sample_in_row(&self, row: usize) -> Option<RecordId> {
        self.held.sample_in_row(row)
    }

    /// Good until the next removal.
    pub fn row_of(&self, sample: impl Into<RecordId>) -> Option<usize> {
        self.held.row_number(sample.into())
    }

    /// As [`Self::row_of`] each. Samples that were placed one after another need only one lookup together.
    pub fn rows_of(&self, samples: &[RecordId]) -> Vec<Option<usize>> {
        let rows = samples.first().and_then(|&it| self.row_of(it)).map_or(0..0, |it| it..it + samples.len());
        if rows.clone().map_while(|row| self.sample_in_row(row)).eq(samples.iter().copied()) {
            return rows.map(Some).collect();
        }
        self.prefetch(samples);
        samples.iter().map(|&sample| self.row_of(sample)).collect()
    }

    pub fn is_row_durable(&self, row: usize) -> bool {
        self.is_all_durable() || self.held.unpack(row).copy < self.durable_before
    }

    /// Where it begins in the data file.
    pub fn offset_of(&self, sample: RecordId) -> Option<u64> {
        Some(self.held.peek(sample)?.offset)
    }

    /// Whether any held sample has never been hashed by this process.
    pub fn has_unverified(&self) -> bool {
        self.held.has_unverified()
    }

    pub fn is_written(&self, sample: impl Into<RecordId>) -> bool {
        self.held.peek(sample.into()).is_some_and(|held| held.copy < self.written_before)
    }

    pub fn is_durable(&self, sample: impl Into<RecordId>) -> bool {
        self.held.peek(sample.into()).is_some_and(|held| held.copy < self.durable_before)
    }

    /// When the held copy was last hashed. Absent for one that this process has never hashed.
    pub fn verified_in(&self, sample: impl Into<RecordId>) -> Option<Round> {
        self.held.peek(sample.into())?.verified_in
    }

    /// Whether a sync would make any sample durable.
    pub fn has_unsynced(&self) -> bool {
        self.durable_before < self.written_before
    }

    pub fn is_all_durable(&self) -> bool {
        self.durable_before == self.next_copy
    }

    /// The length of the data file.
    pub fn capacity_bytes(&self) -> u64 {
        self.space.end()
    }

    /// The bytes of held samples and drafts.
    pub fn used_bytes(&self) -> u64 {
        self.space.used() - self.runs.unused_bytes() - self.lent_bytes
    }

    /// Whether so many bytes can be put with no lent room taken back.
    pub fn has_room(&self, bytes: u64) -> bool {
        // That needs no sum over the runs.
        bytes <= self.space.end() - self.space.used() || bytes <= self.free_bytes()
    }

    /// The length of the index, once all that is placed has been written.
    pub fn index_bytes(&self) -> u64 {
        self.index.space.end()
    }

    /// The mean key length of the held samples.
    pub fn mean_key_bytes(&self) -> f64 {
        self.held.mean_key_bytes()
    }

    pub fn held_samples(&self) -> u64 {
        self.held.len() as u64
    }

    /// The mean length of the held samples' records, if each had this id and this one extent, after so many copies.
    pub fn mean_record_bytes_with(&self, sample: RecordId, extent: (u64, u64), copies: u64) -> f64 {
        let keyless = self.record_like(sample, 0, [extent].into(), copies);
        self.held.mean_slot_bytes(keyless.unpadded_bytes())
    }

    /// How many pieces a held sample lies in.
    pub fn mean_extents(&self) -> u64 {
        self.held.mean_extents()
    }

    /// Whether there is more than one cut for so many held samples.
    pub fn has_a_cut_in(&self, samples: u64) -> bool {
        self.held.cuts() > self.held.len() as u64 / samples
    }

    pub fn is_writing(&self) -> bool {
        self.is_writing
    }

    pub fn is_syncing(&self) -> bool {
        self.is_syncing
    }

    /// So many more samples will come. Memory is made ready for them, and the index keeps the holes that they will fill.
    pub fn expect(&mut self, more_samples: usize) {
        self.held.expect(more_samples);
        self.expected_samples = self.held.len() + more_samples;
    }

    /// Says whether the file will have so much room to spare that each tile may have whole pages.
    pub fn set_roomy(&mut self, is_roomy: bool) {
        self.runs.aligns_tiles = is_roomy && !self.is_in_memory;
    }

    /// Places a sample, behind the last of its cohort where there is room, and adds it to the next write.
    /// Any earlier copy or draft of it is removed.
    pub fn put(&mut self, sample: Verified, cohort: Cohort, round: Round) -> Result<(), Rejected> {
        self.keep_checksum(sample.label().record, sample.checksum());
        let (original_size, (label, bytes)) = (sample.original_size, sample.into_parts());
        let extents = self.allocate(&label, cohort)?;
        self.hold(label, extents.clone(), original_size, cohort, Some(round))?;
        self.add_chunk(extents, 0, bytes);
        Ok(())
    }

    /// Sets aside room for a sample that will come in parts. Any earlier copy or draft of it is removed.
    pub fn begin_draft(&mut self, label: &RecordLabel) -> Result<(), Rejected> {
        let extents = self.allocate(label, Cohort::OF_ONE)?;
        self.drafts.insert(label.record, Draft::new(label.clone(), extents));
        Ok(())
    }

    /// For the draft of an XOR, before each [`Self::put_part`]. It is held under the hash that these add up to.
    pub fn add_part_hash(&mut self, record: RecordId, hash: PartHash, round: Round) {
        if let Some(draft) = self.drafts.get_mut(&record) {
            draft.add_hash(hash, round);
        }
    }

    /// Adds part of a draft to the next write. Parts may come in any order and more than once. With the last
    /// the sample is held. Unless their hashes add up to its own, it is unverified until it has been checked.
    pub fn put_part(&mut self, label: &RecordLabel, offset: u64, bytes: Bytes) -> Result<(), Rejected> {
        assert!(!self.is_writing, "samples are placed only between writes");
        let end = offset.saturating_add(bytes.len() as u64);
        let draft = self.drafts.get_mut(&label.record).filter(|it| it.label == *label && end <= label.size);
        let draft = draft.ok_or(Rejected::ForeignPart)?;
        draft.fill(offset..end);
        if offset == 0 {
            draft.original_size = OriginalSize::of(label, &bytes, false);
        }
        let original_size = draft.original_size;
        let (extents, is_whole) = (draft.extents.clone(), draft.gaps.is_empty());
        self.add_chunk(extents.clone(), offset, bytes);
        if is_whole {
            let (label, verified_in) =
                self.drafts.remove(&label.record).expect("it was just filled").finish();
            self.hold(label, extents, original_size, Cohort::OF_ONE, verified_in)?;
        }
        Ok(())
    }

    /// The samples that have come in part, in ascending order.
    pub fn drafts(&self) -> impl Iterator<Item = RecordId> {
        self.drafts.keys().copied()
    }

    /// The first bytes that a draft lacks. Absent if the sample is no draft.
    pub fn first_gap(&self, sample: impl Into<RecordId>) -> Option<Range<u64>> {
        self.drafts.get(&sample.into())?.gaps.first().cloned()
    }

    /// Gives up those of the samples that are held or are drafts. The next write may use their room.
    pub fn remove_all(&mut self, samples: &[RecordId]) {
        let (mut slots, mut freed) = (Vec::new(), Vec::new());
        let mut free = |held: Held| {
            slots.push(held.slot);
            freed.extend_from_slice(&held.extents);
        };
        if samples.len() > PREFETCHED.max(self.held.len() / 4) {
            self.held.remove_many(samples, free);
        } else {
            for (number, &sample) in samples.iter().enumerate() {
                self.prefetch_from(number, samples);
                self.held.remove(sample).into_iter().for_each(&mut free);
            }
        }
        freed.extend(samples.iter().filter_map(|it| self.drafts.remove(it)).flat_map(|draft| draft.extents));
        self.space.free_each(freed);
        self.index.free_all(slots);
    }

    /// The samples that the next write completes, and where each begins in the data file. Some may have gone since.
    pub fn placed(&self) -> impl ExactSizeIterator<Item = (RecordId, u64)> {
        self.placed_from(0)
    }

    /// The placed samples, without the first so many.
    pub fn placed_from(&self, first: usize) -> impl ExactSizeIterator<Item = (RecordId, u64)> {
        let records = self.batch.records[first..].iter();
        records.map(|(_, it)| (it.sample, it.extents.first().map_or(0, |&(offset, _)| offset)))
    }

    /// About so many more samples will be placed in the next write.
    pub fn expect_in_write(&mut self, samples: usize) {
        self.batch.chunks.reserve(samples);
        self.batch.records.reserve(samples);
    }

    /// Absent if nothing has been placed since the last write.
    pub fn begin_write(&mut self) -> Option<WriteTask> {
        (!self.batch.chunks.is_empty() || !self.batch.records.is_empty())
            .then(|| self.begin_write_or_erasure())
    }

    /// A write that overwrites all free room with zeros, so that nothing is left of what has been removed.
    pub fn begin_scrub(&mut self) -> WriteTask {
        assert_eq!(self.lent_bytes, 0, "lent room would not be overwritten");
        self.runs.close(&mut self.space);
        WriteTask { to_zero: self.space.holes().collect(), ..self.begin_write_or_erasure() }
    }

    /// After a failure, all that the write carried is dropped, and so are all drafts.
    pub fn finish_write(&mut self, written: Written) -> Result<FreshRecords, DiskError> {
        assert!(mem::take(&mut self.is_writing), "no write was begun");
        let first = mem::replace(&mut self.written_before, self.next_copy);
        let fresh = FreshRecords { records: written.records, since: Since(first) };
        written.outcome.map(|()| fresh).map_err(|source| {
            let error = self.drop_copies_from(first, source);
            self.index.to_erase.extend(written.to_erase);
            self.index.trim(written.index_bytes);
            error
        })
    }

    /// Covers what has been written so far. With tiny samples each sync rewrites most of a slice's pages, so few big batches are far cheaper.
    pub fn begin_sync(&mut self) -> SyncTask {
        assert!(!mem::replace(&mut self.is_syncing, true), "two syncs at once");
        self.writeback.synced();
        SyncTask { covers_before: self.written_before }
    }

    /// After a failure, all that is not yet durable is dropped, even if it was written after the sync began:
    /// the failure may be that write's, and the disk will not report it again.
    pub fn finish_sync(&mut self, synced: Synced) -> Result<(), DiskError> {
        assert!(mem::take(&mut self.is_syncing), "no sync was begun");
        let first = mem::replace(&mut self.durable_before, synced.covers_before);
        synced.outcome.map_err(|source| self.drop_copies_from(first, source))
    }

    /// Absent unless the record is written, and has this size.
    pub fn begin_read(&self, record: RecordId, size: u64) -> Option<ReadTask> {
        let held = self.written(record).filter(|_| self.size_of(record) == Some(size))?;
        Some(ReadTask { extents: held.extents })
    }

    /// Leaves out the samples that are not written.
    pub fn begin_check(&self, samples: &[RecordId], source: Source, round: Round) -> CheckTask {
        let mut task = CheckTask {
            copies: Vec::with_capacity(samples.len()),
            checksums: Default::default(),
            source,
            round,
        };
        samples.iter().for_each(|&sample| _ = self.check_in(&mut task, sample));
        task
    }

    pub(crate) fn keep_checksum(&mut self, record: RecordId, checksum: Option<Checksum>) {
        if let Some(checksum) = checksum {
            self.checksums.add(record, checksum, |record| self.held.peek(record).is_some());
        }
    }

    /// Adds the sample to the task, if it is written. Returns its size.
    pub fn check_in(&self, task: &mut CheckTask, sample: RecordId) -> u64 {
        task.copies.extend(self.written(sample));
        task.checksums.extend(self.checksums.get(sample).map(|it| (sample, it)));
        self.size_of(sample).unwrap_or(0)
    }

    /// The page cache can show that a sample is damaged, but only the device can verify it. The exception is a
    /// draft that was just completed: its first check is the one that whole samples get as they arrive.
    pub fn finish_check(&mut self, checked: Checked) -> Vec<(RecordId, Verdict)> {
        let Checked { copies, source, round } = checked;
        self.judge(copies, |holdings, held| {
            let has_just_arrived = held.verified_in.is_none() && !held.is_recovered;
            if source == Source::Device || has_just_arrived {
                holdings.mark_verified(held, round);
            }
        })
    }

    /// Adds the sample in this row to the task, if it is written. Returns whether it is.
    pub fn describe_in(&self, task: &mut DescribeTask, row: usize) -> bool {
        let held = Some(self.held.unpack(row)).filter(|held| held.copy < self.written_before);
        held.map(|held| task.copies.push(held)).is_some()
    }

    /// From now on, names each held sample that is removed or moved. The receiver must be drained, or dropped.
    pub fn watch_departures(&mut self) -> Receiver<RecordId> {
        self.held.watch_removals()
    }

    /// Leaves out the samples that are not written.
    pub fn begin_labelling(&self, samples: &[SampleId]) -> LabelTask {
        self.prefetch(&Vec::from_iter(samples.iter().map(|&sample| sample.into())));
        let mut copies = Vec::with_capacity(samples.len());
        copies.extend(samples.iter().filter_map(|&sample| self.written(sample.into())));
        LabelTask { copies }
    }

    /// In the order in which the samples were added.
    pub fn finish_describing(&mut self, described: Described) -> Vec<(RecordId, Verdict)> {
        self.judge(described.copies, |_, _| {})
    }

    pub(crate) fn begin_write_or_erasure(&mut self) -> WriteTask {
        assert!(!mem::replace(&mut self.is_writing, true), "two writes at once");
        let mut task = mem::take(&mut self.batch);
        // A sample may have made way for a later one of the same batch, and its slot too.
        if self.held.has_removed_any_from(self.written_before) {
            let sequence_of = |sample| Some(self.sequence_of(self.held.peek(sample)?.copy));
            task.records.retain(|(_, record)| sequence_of(record.sample) == Some(record.sequence));
        }
        task.padding = self.runs.page_ends();
        task.to_erase = mem::take(&mut self.index.to_erase);
        task.extend_index_to = self.index.extend_to.take();
        task
    }

    /// A record that is at least as long as the real one.
    pub(crate) fn record_like(
        &self,
        sample: RecordId,
        key_bytes: u16,
        extents: Extents,
        sequence: u64,
    ) -> IndexRecord {
        let (job, hash, key) = (job_tag(self.header.job), [0; 32], smallvec::smallvec![0; key_bytes.into()]);
        let original_size = if self.has_noted_sizes { OriginalSize::LONGEST } else { OriginalSize::UNKNOWN };
        IndexRecord { job, sequence, sample, hash, key, saving: Saving::NONE, extents, original_size }
    }

    pub(crate) fn new_copy(&mut self) -> CopyId {
        self.next_copy += 1;
        self.next_copy - 1
    }

    /// Only a forged record counts high enough to make this wrap, and that costs at most some samples.
    pub(crate) fn sequence_of(&self, copy: CopyId) -> u64 {
        self.first_sequence.wrapping_add(copy)
    }

    pub(crate) fn drop_copies_from(&mut self, first: CopyId, source: io::Error) -> DiskError {
        // The failure may be that of bytes which have landed.
        self.landing.void();
        let copies = self.held.select(|held| held.copy >= first);
        let mut lost: Vec<_> = copies.iter().map(|held| held.sample).chain(self.drafts()).collect();
        lost.sort_unstable();
        self.remove_all(&lost);
        DiskError { source, lost }
    }

    fn written(&self, sample: RecordId) -> Option<Held> {
        self.held.get(sample).filter(|held| held.copy < self.written_before)
    }

    fn judge(
        &mut self,
        found: Vec<(Held, Finding<()>)>,
        mut when_intact: impl FnMut(&mut Holdings, &Held),
    ) -> Vec<(RecordId, Verdict)> {
        let mut verdicts = Vec::with_capacity(found.len());
        for some in found.chunks(PREFETCHED) {
            self.held.prefetch_copies(some.iter().map(|(held, _)| held));
            for (held, finding) in some {
                let verdict = match finding {
                    _ if !self.held.has(held) => Verdict::Outdated,
                    Ok(Some(())) => {
                        when_intact(&mut self.held, held);
                        Verdict::Intact(())
                    }
                    Err(error) => Verdict::Unreadable(error.to_string()),
                    Ok(None) => {
                        self.remove_all(&[held.sample]);
                        Verdict::Damaged
                    }
                };
                verdicts.push((held.sample, verdict));
            }
        }
        verdicts
    }

    /// For a loop over `samples` that has come to this one.
    fn prefetch_from(&self, number: usize, samples: &[RecordId]) {
        if number % PREFETCHED == 1 {
            let next = &samples[number..samples.len().min(number + PREFETCHED)];
            self.prefetch(next);
            self.held.prefetch_last(next.len());
        }
    }

    fn allocate(&mut self, label: &RecordLabel, cohort: Cohort) -> Result<Extents, Rejected> {
        assert!(!self.is_writing, "samples are placed only between writes");
        self.remove_any_copy_of(label.record);
        if self.lent_bytes > 0 && !self.has_room(label.size) {
            self.recall_unused_room();
            if !self.has_room(label.size) {
                self.recall_all_room();
            }
        }
        if !self.has_room(label.size) {
            return Err(Rejected::NoRoom);
        }
        Ok(self.runs.take(&mut self.space, label.size, cohort))
    }

    pub(crate) fn remove_any_copy_of(&mut self, record: RecordId) {
        if self.held.peek(record).is_some() || self.drafts.contains_key(&record) {
            self.remove_all(&[record]);
        }
    }

    /// Gives the sample a record, or else frees its extents.
    pub(crate) fn hold(
        &mut self,
        label: RecordLabel,
        extents: Extents,
        original_size: OriginalSize,
        cohort: Cohort,
        round: Option<Round>,
    ) -> Result<(), Rejected> {
        let RecordLabel { record: sample, hash, key, .. } = label;
        let (job, sequence) = (job_tag(self.header.job), self.sequence_of(self.next_copy));
        let saving = Saving::of(&key);
        let record = IndexRecord { job, sequence, sample, hash, key, saving, extents, original_size };
        self.has_noted_sizes |= !original_size.is_unknown();
        let Some(slot) = record.slot_bytes().and_then(|len| self.index.take(len, cohort)) else {
            self.space.free_all(&record.extents);
            return Err(Rejected::RecordTooLong);
        };
        let (copy, extents, key_bytes) = (self.new_copy(), record.extents.clone(), record.key.len() as u16);
        self.held.insert(Held {
            sample,
            copy,
            slot,
            extents,
            key_bytes,
            saving,
            is_recovered: false,
            verified_in: round,
            row_hint: 0,
        });
        self.batch.records.push((slot, record));
        Ok(())
    }

    fn add_chunk(&mut self, extents: Extents, offset: u64, bytes: Bytes) {
        let due = |(start, piece): (u64, Range<usize>)| {
            let end = start + piece.len() as u64;
            self.writeback.wrote(start..end, self.runs.goes_on_at(end))
        };
        self.batch.writeback.extend(data::pieces(&extents, offset, bytes.len()).filter_map(due));
        self.batch.chunks.push(Chunk { extents, offset, bytes });
    }
}
