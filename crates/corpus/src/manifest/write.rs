//! Writing a manifest, in parallel and all or nothing.

use std::{
    fs, io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::atomic::{AtomicU64, Ordering},
};

use rayon::prelude::*;
use reshuffle_folder::create_anew;
use reshuffle_plan::{SampleId, SizeProfile};

use super::{
    format::{
        Entry, MAGIC, MAX_ENTRY_BYTES, MIN_SLOT_BYTES, Origin, Slot, Summary, VERSION, slot_offset, slot_seed,
    },
    read::Manifest,
};
use crate::{CorpusError, seal::seal};

/// The digest is a hash of the hashes of blocks of this many labels. Changing it changes every job's id.
const BLOCK_SAMPLES: u64 = 4096;

/// A manifest that is ready to be written.
pub struct Draft<'a> {
    pub origin: Origin,
    pub sizes: SizeProfile,
    /// Longer entries cost a second read.
    pub slot_bytes: usize,
    /// Called once for each sample, from many threads.
    pub entry: &'a (dyn Fn(SampleId) -> Entry + Sync),
}

/// The path of one of the manifest's companion files.
pub fn beside(manifest: &Path, suffix: &str) -> PathBuf {
    let mut name = manifest.as_os_str().to_owned();
    name.push(suffix);
    name.into()
}

impl Draft<'_> {
    /// The caller holds the manifest's lock.
    pub fn write(self, path: &Path) -> Result<Manifest, CorpusError> {
        let unfinished = beside(path, ".unfinished");
        // The folder is not synced: if the rename is lost, the corpus is only indexed again.
        let written = self.write_to(&unfinished).and_then(|()| fs::rename(&unfinished, path));
        if written.is_err() {
            let _ = fs::remove_file(&unfinished);
        }
        written.map_err(CorpusError::writing(path))?;
        Manifest::open(path)
    }

    fn write_to(self, path: &Path) -> io::Result<()> {
        let samples = self.sizes.all_samples();
        let slot_bytes = self.slot_bytes.clamp(MIN_SLOT_BYTES, MAX_ENTRY_BYTES);
        let table = Table {
            file: create_anew(path, 0o664)?,
            slot_bytes,
            salt: twox_hash::XxHash3_64::oneshot(&seal(&self.origin, 0)),
            end: slot_offset(samples, slot_bytes).into(),
        };
        table.file.write_all_at(&[&MAGIC[..], &[VERSION]].concat(), 0)?;
        let blocks = (0..samples.div_ceil(BLOCK_SAMPLES)).into_par_iter().map(|block| {
            let first = block * BLOCK_SAMPLES;
            let ids = first..first.saturating_add(BLOCK_SAMPLES).min(samples);
            table.write_block(first, ids.into_par_iter().map(self.entry).collect())
        });
        let blocks: Vec<[u8; 32]> = blocks.collect::<io::Result<_>>()?;
        let mut covered = [blocks.as_flattened(), &self.origin.selection().identity()].concat();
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
        for ((entry, slot), sample) in entries.into_iter().zip(slots.chunks_mut(self.slot_bytes)).zip(first..)
        {
            labels.extend(entry.size.to_le_bytes());
            labels.extend(entry.hash);
            labels.extend((entry.key.len() as u32).to_le_bytes());
            labels.extend(&entry.key);

            let seed = slot_seed(self.salt, sample);
            let mut sealed = seal(&Slot::Inline(entry), seed);
            if sealed.len() > slot.len() {
                sealed = seal(&Slot::Spilled { offset: self.append(&sealed)?, bytes: sealed.len() }, seed);
            }
            slot[..sealed.len()].copy_from_slice(&sealed);
        }
        self.file.write_all_at(&slots, slot_offset(first, self.slot_bytes))?;
        Ok(blake3::hash(&labels).into())
    }

    fn append(&self, bytes: &[u8]) -> io::Result<u64> {
        let offset = self.end.fetch_add(bytes.len() as u64, Ordering::Relaxed);
        self.file.write_all_at(bytes, offset).map(|()| offset)
    }
}
