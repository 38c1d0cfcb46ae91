//! Writing a manifest, in parallel and all or nothing.

use std::{
    fs, io,
    os::unix::fs::FileExt,
    path::Path,
    sync::atomic::{AtomicU64, Ordering},
};

use rayon::prelude::*;
use reshuffle_folder::create_anew;
use reshuffle_plan::{SampleId, SizeProfile};

use super::{
    format::{
        Entry, MAGIC, MAX_ENTRY_BYTES, MIN_SLOT_BYTES, Origin, Slot, Summary, VERSION, slot_offset, slot_seed,
    },
    paths::beside,
    read::Manifest,
};
use crate::{CorpusError, seal::seal};

/// The digest is a hash of the hashes of blocks of this many labels. Changing it changes every job's id.
const BLOCK_SAMPLES: u64 = 4096;

/// A manifest that is ready to be written.
pub struct Draft {
    pub origin: Origin,
    pub sizes: SizeProfile,
    /// Longer entries cost a second read.
    pub slot_bytes: usize,
}

impl Draft {
    /// `batches` has the samples in the order of their ids. The caller holds the manifest's lock.
    pub fn write<T: Sync>(
        self,
        path: &Path,
        batches: impl IntoIterator<Item = io::Result<Vec<T>>>,
        entry: impl Fn(&T) -> Entry + Sync,
    ) -> Result<Manifest, CorpusError> {
        let unfinished = beside(path, ".unfinished");
        // The folder is not synced: if the rename is lost, the corpus is only indexed again.
        let written = self.write_to(&unfinished, batches, entry).and_then(|()| fs::rename(&unfinished, path));
        if written.is_err() {
            let _ = fs::remove_file(&unfinished);
        }
        written.map_err(CorpusError::writing(path))?;
        Manifest::open(path)
    }

    fn write_to<T: Sync>(
        self,
        path: &Path,
        batches: impl IntoIterator<Item = io::Result<Vec<T>>>,
        entry: impl Fn(&T) -> Entry + Sync,
    ) -> io::Result<()> {
        let samples = if self.origin.computed().is_some() { 0 } else { self.sizes.all_samples() };
        let slot_bytes = self.slot_bytes.clamp(MIN_SLOT_BYTES, MAX_ENTRY_BYTES);
        let table = Table {
            file: create_anew(path, 0o664)?,
            slot_bytes,
            salt: twox_hash::XxHash3_64::oneshot(&seal(&self.origin, 0)),
            end: slot_offset(samples, slot_bytes).into(),
        };
        table.file.write_all_at(&[&MAGIC[..], &[VERSION]].concat(), 0)?;
        let (mut covered, mut written, mut pending) = (Vec::new(), 0, Vec::new());
        for batch in batches {
            pending.extend(batch?);
            let count = pending.len() as u64;
            let count = if written + count == samples { count } else { count - count % BLOCK_SAMPLES };
            let blocks = pending[..count as usize].par_chunks(BLOCK_SAMPLES as usize).enumerate();
            let hashes = blocks.map(|(index, block)| {
                table.write_block(
                    SampleId(written + index as u64 * BLOCK_SAMPLES),
                    block.par_iter().map(&entry).collect(),
                )
            });
            covered.extend(hashes.collect::<io::Result<Vec<_>>>()?.as_flattened());
            pending.drain(..count as usize);
            written += count;
        }
        assert_eq!(written, samples, "the profile is of these samples");
        covered.extend(self.origin.selection().identity());
        if let Some(synthetic) = self.origin.computed() {
            covered.extend(format!("\0{synthetic}").bytes());
        }
        // The ids may be the same either way, but the slices are not.
        if matches!(&self.origin, Origin::Files(files) if files.findings.by_stored_size) {
            covered.extend(b"\0by stored size");
        }
        // Nor may disks and checkpoints with the old labels pass for this job's.
        if matches!(&self.origin, Origin::Files(files) if files.findings.is_relabelled) {
            covered.extend(b"\0relabelled");
        }
        let digest = blake3::derive_key("reshuffle corpus digest 1", &covered);

        let summary =
            Summary { digest, sizes: self.sizes, slot_bytes, salt: table.salt, origin: self.origin };
        let sealed = summary.seal();
        table.append(&sealed)?;
        table.append(&(sealed.len() as u64).to_le_bytes())?;
        table.file.sync_all()
    }
}

struct Table {
    file: fs::File,
    slot_bytes: usize,
    salt: u64,
    end: AtomicU64,
}

impl Table {
    /// Returns the hash of the block's labels.
    fn write_block(&self, first: SampleId, entries: Vec<Entry>) -> io::Result<[u8; 32]> {
        let mut labels = Vec::new();
        let mut slots = vec![0; entries.len() * self.slot_bytes];
        for ((entry, slot), sample) in
            entries.into_iter().zip(slots.chunks_mut(self.slot_bytes)).zip((first.0..).map(SampleId))
        {
            labels.extend(entry.size.to_le_bytes());
            labels.extend(entry.hash);
            labels.extend((entry.key.len() as u32).to_le_bytes());
            labels.extend(&entry.key);

            let seed = slot_seed(self.salt, sample);
            let mut sealed = Slot::Inline(entry).seal(seed);
            if sealed.len() > slot.len() {
                sealed = Slot::Spilled { offset: self.append(&sealed)?, bytes: sealed.len() }.seal(seed);
            }
            slot[..sealed.len()].copy_from_slice(&sealed);
        }
        self.file.write_all_at(&slots, slot_offset(first.0, self.slot_bytes))?;
        Ok(blake3::hash(&labels).into())
    }

    fn append(&self, bytes: &[u8]) -> io::Result<u64> {
        let offset = self.end.fetch_add(bytes.len() as u64, Ordering::Relaxed);
        self.file.write_all_at(bytes, offset).map(|()| offset)
    }
}
