//! The samples that this job still reads, but that another keeps erased in the copies which they share.
//!
//! To stage their files again would put them back. So they go into a file with no name, which ends with this process.

use std::{
    fs,
    ops::Range,
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::Path,
    sync::{Arc, Mutex, MutexGuard},
};

use reshuffle_folder::no_follow;
use rustc_hash::{FxHashMap, FxHashSet};

use super::{
    StagingFolder,
    erasure::{erase, is_zeros, make_erasable},
    restore::mismatch,
    writer::write_copy,
};
use crate::{
    CorpusError,
    formats::Input,
    manifest::{Files, StagedFile},
    progress::ProgressMeter,
    source::{File, Source, Stamp},
};

#[derive(Default)]
pub struct Aside {
    held: Mutex<Held>,
    unpacking: Mutex<()>,
}

#[derive(Default)]
struct Held {
    file: Option<Arc<fs::File>>,
    bytes: u64,
    by_path: FxHashMap<Vec<u8>, OfAFile>,
}

/// Samples go by their ranges in the copy.
#[derive(Default)]
struct OfAFile {
    /// The samples that this job has dropped itself.
    dropped: FxHashSet<Range<u64>>,
    /// In the file with no name.
    offsets: FxHashMap<Range<u64>, u64>,
}

impl Aside {
    fn held(&self) -> MutexGuard<'_, Held> {
        self.held.lock().expect("no holder panics")
    }

    pub fn note_dropped(&self, path: &[u8], range: Range<u64>) {
        let Held { file, by_path, .. } = &mut *self.held();
        let own = by_path.entry(path.into()).or_default();
        if let Some((file, offset)) = file.as_ref().zip(own.offsets.remove(&range)) {
            // Should this fail, no path leads to the bytes.
            _ = file.write_all_at(&vec![0; (range.end - range.start) as usize], offset);
        }
        own.dropped.insert(range);
    }

    pub fn is_dropped(&self, path: &[u8], range: &Range<u64>) -> bool {
        self.held().by_path.get(path).is_some_and(|it| it.dropped.contains(range))
    }

    /// For a copy that this job has just made.
    pub fn erase_dropped(&self, path: &[u8], copy: &Path) -> Result<(), CorpusError> {
        let dropped = self.held().by_path.get(path).map(|it| it.dropped.clone()).unwrap_or_default();
        if dropped.is_empty() {
            return Ok(());
        }
        erase(copy, dropped.into_iter(), &|| ()).map_err(CorpusError::writing(copy))
    }

    /// After damage.
    pub fn forget(&self, path: &[u8]) {
        self.held().by_path.get_mut(path).into_iter().for_each(|it| it.offsets.clear());
    }

    /// Returns whether it has the sample, and could read these bytes of it.
    pub fn read(&self, path: &[u8], range: &Range<u64>, offset: u64, into: &mut [u8]) -> bool {
        let held = self.held();
        let found =
            held.file.clone().zip(held.by_path.get(path).and_then(|it| it.offsets.get(range).copied()));
        drop(held);
        found.is_some_and(|(file, start)| file.read_exact_at(into, start + offset).is_ok())
    }

    /// Takes from the file all that is erased in its copy, unless it `is_done` by the time that its turn comes.
    pub fn unpack(
        &self,
        source: &dyn Source,
        files: &Files,
        StagedFile { file, copy }: &StagedFile,
        folder: &StagingFolder,
        is_done: impl FnOnce() -> bool,
    ) -> Result<(), CorpusError> {
        let _turn = self.unpacking.lock();
        if is_done() {
            return Ok(());
        }
        let (aside, copy_path) = (self.file(source, folder)?, folder.path_of(copy));
        let shared = fs::File::open(&copy_path).map_err(|cause| CorpusError::reading(&copy_path, cause))?;
        let (mut end, mut found) = (0, Vec::new());
        let mut take = |sample: &[u8]| {
            let range = end..end + sample.len() as u64;
            end = range.end;
            found.resize(sample.len(), 0);
            if shared.read_exact_at(&mut found, range.start).is_ok() && !is_zeros(&found) {
                return Ok(());
            }
            let Held { bytes, by_path, .. } = &mut *self.held();
            let own = by_path.entry(file.path.clone()).or_default();
            if !own.dropped.contains(&range) && !own.offsets.contains_key(&range) {
                aside.write_all_at(sample, *bytes).map_err(CorpusError::writing(&copy_path))?;
                own.offsets.insert(range, *bytes);
                *bytes += sample.len() as u64;
            }
            Ok(())
        };
        let any_version = File { path: file.path.clone(), stamp: Stamp::of_any_version(file.stamp.bytes) };
        let (meter, partitioning) = (ProgressMeter::new(&|_| ()), files.partitioning());
        let input = Input::new(source, &any_version, &meter);
        let made = write_copy(input, files.context(&partitioning), &mut take, &mut |_| Ok(()));
        made.and_then(
            |made| if made.copy == *copy { Ok(()) } else { Err(mismatch(source, files, &file.path)) },
        )
        .inspect_err(|_| self.forget(&file.path))
    }

    fn file(&self, source: &dyn Source, folder: &StagingFolder) -> Result<Arc<fs::File>, CorpusError> {
        if let Some(file) = self.held().file.clone() {
            return Ok(file);
        }
        let locked = folder.lock_shared(source.location())?;
        let path = locked.unfinished_path();
        let file = no_follow().read(true).write(true).create_new(true).mode(0o600).open(&path);
        let file = file.inspect(make_erasable).and_then(|file| fs::remove_file(&path).map(|()| file));
        Ok(self.held().file.insert(file.map_err(CorpusError::writing(&path))?.into()).clone())
    }
}
