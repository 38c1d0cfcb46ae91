//! Overwrites a job's dropped samples in every copy on this machine, whoever has made it.

use std::{
    ffi::OsString,
    fs,
    io::{self, ErrorKind},
    ops::Range,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

use reshuffle_folder::{belongs_to_another_user, no_follow, refuse_planted};
use reshuffle_plan::SampleId;
use rustc_hash::FxHashMap;
use rustix::fs::{Advice, fadvise};

use super::{
    StagingFolder,
    contents::Reading,
    folder::{all_entries, as_a_stripe, is_unfinished, open_erasure_lock},
    other_copies::{OtherCopies, Version, version_of},
    users,
};
use crate::{CorpusError, Manifest, formats::Partitioning, locate, manifest::Origin, source::File};

const PIECE_BYTES: u64 = 1 << 20;
/// File systems round times, so a folder may change again for so long and show the same one.
const TIMES_SETTLE_IN: Duration = Duration::from_secs(2);

/// Where some samples lie in their copies, and which copies are known to be rid of them.
#[derive(Default)]
pub struct Erasure {
    /// By the name of the copy, which is the same in every folder.
    ranges: FxHashMap<OsString, Vec<Range<u64>>>,
    other_copies: OtherCopies,
    /// Each takes a pass over its manifest's paths.
    partitionings: FxHashMap<[u8; 32], Partitioning>,
    /// Whether any of the samples is staged, and not read in place.
    has_rows: bool,
    clean_folders: FxHashMap<PathBuf, SystemTime>,
    clean_copies: FxHashMap<PathBuf, Version>,
    locks: FxHashMap<PathBuf, fs::File>,
}

impl Erasure {
    /// Forgets its samples, and keeps its locks.
    pub fn clear(&mut self) {
        (self.ranges, self.other_copies, self.clean_folders, self.clean_copies) = Default::default();
        (self.partitionings, self.has_rows) = Default::default();
    }

    /// For one that is new, or has just been cleared.
    pub fn add(&mut self, manifest: &Manifest, sample: SampleId) -> Result<(), CorpusError> {
        let (manifest, sample) = (manifest.whole(), manifest.id_in_whole(sample)?);
        if let Some((part, own_id)) = locate(manifest.parts().iter().map(|it| it.manifest.sizes()), sample) {
            return self.add(&manifest.parts()[part].manifest, own_id);
        }
        let Origin::Files(files) = manifest.origin() else { return Ok(()) };
        let (entry, anywhere) = (manifest.entry(sample)?, StagingFolder::new(Path::new("")));
        let place = entry.place.ok_or_else(|| manifest.damaged_at(sample))?;
        let file = File { path: entry.key[..place.path_bytes].into(), stamp: place.stamp };
        let end = place.offset + entry.size;
        let name = match files.staged_file(&file.path) {
            Some(staged) => {
                self.has_rows = true;
                let partitioning = self.partitionings.entry(manifest.digest()).or_insert_with(|| {
                    self.other_copies.note_the_copies_of(manifest);
                    files.partitioning()
                });
                let reading = Reading::of(&file, files.context(partitioning), &files.compressor);
                self.other_copies.add(
                    &staged.file,
                    Some((staged.copy, reading)),
                    &entry.key,
                    entry.hash,
                    place.offset..end,
                );
                anywhere.path_of(&staged.copy)
            }
            None => {
                self.other_copies.add(&file, None, &entry.key, entry.hash, place.offset..end);
                anywhere.mirror_of(&file)
            }
        };
        let ranges = self.ranges.entry(name.into()).or_default();
        match ranges.last_mut() {
            Some(last) if last.end == place.offset => last.end = end,
            _ => ranges.push(place.offset..end),
        }
        Ok(())
    }

    /// Goes through all staging folders under these roots, and returns what has failed. It costs next to nothing where
    /// nothing has changed since the last time.
    pub fn sweep(&mut self, roots: &[PathBuf], on_progress: &dyn Fn()) -> Vec<CorpusError> {
        let mut errors = Vec::new();
        if self.ranges.is_empty() {
            return errors;
        }
        let places = self.other_copies.find_new(on_progress);
        self.add_places(places);
        let mut folders = Vec::new();
        for root in roots {
            match all_entries(root) {
                Ok(found) => folders.extend(found),
                Err(cause) => errors.push(CorpusError::reading(root, cause)),
            }
        }
        for folder in folders {
            if folder.is_dir()
                && refuse_planted(&folder).is_ok()
                && !belongs_to_another_user(&folder)
                && let Err(cause) = unless_gone(self.sweep_folder(&folder, on_progress, &mut errors))
            {
                errors.push(CorpusError::reading(&folder, cause));
            }
        }
        errors
    }

    fn add_places(&mut self, places: Vec<(OsString, Range<u64>)>) {
        for (name, range) in places {
            self.ranges.entry(name).or_default().push(range);
            (self.clean_folders, self.clean_copies) = Default::default();
        }
    }

    fn sweep_folder(
        &mut self,
        folder: &Path,
        on_progress: &dyn Fn(),
        errors: &mut Vec<CorpusError>,
    ) -> io::Result<()> {
        // A copy gets its name only when it is whole, and that changes the folder's time.
        let (changed_at, errors_before) = (fs::metadata(folder)?.modified()?, errors.len());
        if self.clean_folders.get(folder) == Some(&changed_at) {
            return Ok(());
        }
        let is_settled = changed_at.elapsed().is_ok_and(|it| it >= TIMES_SETTLE_IN);
        let (mut is_locked, mut has_unfinished) = (false, false);
        for path in all_entries(folder)? {
            on_progress();
            let found =
                self.other_copies.find_listed(&path, on_progress).map(|places| self.add_places(places));
            errors.extend(unless_gone(found).err().map(|cause| CorpusError::reading(&path, cause)));
        }
        for entry in fs::read_dir(folder)? {
            on_progress();
            let name = entry?.file_name();
            has_unfinished |= is_unfinished(Path::new(&name));
            let stripe = as_a_stripe(Path::new(&name));
            let of_the_file = stripe.as_ref().and_then(|(whole, _)| self.ranges.get(whole.as_os_str()));
            let (listed, bytes) = (self.ranges.get(&name), stripe.map_or(0..u64::MAX, |it| it.1));
            if listed.or(of_the_file).is_none() {
                continue;
            }
            let ranges = listed.into_iter().chain(of_the_file).flatten();
            let ranges = ranges.map(|it| it.start.max(bytes.start)..it.end.min(bytes.end));
            // Anew, since the folder may be a new one. Without the lock, other jobs only stage more often.
            if !std::mem::replace(&mut is_locked, true)
                && let Ok(lock) = open_erasure_lock(folder, true)
                && lock.lock_shared().is_ok()
            {
                self.locks.insert(folder.into(), lock);
            }
            let path = folder.join(name);
            let outcome = version_of(&path).and_then(|version| {
                if self.clean_copies.get(&path) != Some(&version) {
                    erase(&path, ranges, on_progress)?;
                    self.clean_copies.insert(path.clone(), version);
                }
                Ok(())
            });
            errors.extend(unless_gone(outcome).err().map(CorpusError::writing(&path)));
        }
        // Nothing shows where the samples lie in these, and they can be staged again.
        let unknown = if self.has_rows { self.other_copies.unknown_in(folder)? } else { Vec::new() };
        let are_kept = !unknown.is_empty() && users::may_be_in_use(folder);
        for path in unknown.iter().filter(|_| !are_kept) {
            errors.extend(unless_gone(fs::remove_file(path)).err().map(CorpusError::writing(path)));
        }
        // Whoever stages makes the lock first.
        if has_unfinished && folder.join("lock").exists() {
            StagingFolder::new(folder).remove_abandoned()?;
        } else if is_settled && !are_kept && errors.len() == errors_before {
            self.clean_folders.insert(folder.into(), changed_at);
        }
        Ok(())
    }
}

/// Has btrfs write over the blocks of a file that is still empty, where it would put zeros in new ones.
pub(super) fn make_erasable(file: &fs::File) {
    #[cfg(target_os = "linux")]
    {
        use rustix::fs::{IFlags, ioctl_getflags, ioctl_setflags};
        // Neither `FS_COMPR_FL` nor `FS_NOCOMP_FL` may be set beside it.
        let compression = IFlags::from_bits_retain(0x4 | 0x400);
        _ = ioctl_getflags(file)
            .and_then(|flags| ioctl_setflags(file, (flags - compression) | IFlags::NOCOW));
    }
    #[cfg(not(target_os = "linux"))]
    let _ = file;
}

/// Durably overwrites these parts of a copy with zeros.
pub fn erase(
    path: &Path,
    ranges: impl Iterator<Item = Range<u64>>,
    on_progress: &dyn Fn(),
) -> io::Result<()> {
    let (file, mut piece) = (no_follow().read(true).write(true).open(path)?, Vec::new());
    let file_bytes = file.metadata()?.len();
    for range in ranges {
        let end = range.end.min(file_bytes);
        for offset in (range.start..end).step_by(PIECE_BYTES as usize) {
            piece.resize(PIECE_BYTES.min(end - offset) as usize, 0);
            if file.read_exact_at(&mut piece, offset).is_err() || !is_zeros(&piece) {
                piece.fill(0);
                file.write_all_at(&piece, offset)?;
            }
            on_progress();
        }
    }
    // Linux takes the pages that it has failed to write for clean, and the next try would find zeros in them.
    file.sync_data().inspect_err(|_| _ = fadvise(&file, 0, None, Advice::DontNeed))
}

pub fn is_zeros(bytes: &[u8]) -> bool {
    bytes.iter().all(|&byte| byte == 0)
}

pub(super) fn unless_gone(outcome: io::Result<()>) -> io::Result<()> {
    outcome.or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
}
