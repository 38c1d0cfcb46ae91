//! Finds dropped samples in copies that the job's manifests do not name, through the lists of their [contents].
//! The copies of 0.3.0 and before have none, so the manifests in the user's cache are searched too. A copy that
//! none of those has may hold anything.

use std::{
    ffi::OsString,
    fs,
    io::{self, Read, Seek},
    ops::Range,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use rustc_hash::{FxHashMap, FxHashSet};

use super::{
    StagingFolder,
    contents::{self, Mark, Reading, mark_of},
    folder::{COPY_EXTENSION, MIRROR_EXTENSION, all_entries, as_a_stripe, entries},
};
use crate::{
    Manifest,
    cache::manifest_cache,
    manifest::{Origin, StagedCopy, StagedFile, scan},
    source::File,
};

#[derive(Default)]
pub struct OtherCopies {
    /// By [`contents::id_of`] the file.
    dropped: FxHashMap<u128, Dropped>,
    searched: FxHashMap<PathBuf, Version>,
    /// The names of the copies that some manifest has.
    described: FxHashSet<OsString>,
}

struct Dropped {
    path: Vec<u8>,
    /// Absent if the file is read in place.
    own_copy: Option<StagedCopy>,
    /// Several sources may have a file of one path and size.
    keys: FxHashMap<Vec<u8>, Vec<(Reading, Mark)>>,
    /// In the file itself, each with its sample's hash. A file that is staged has one with none, for all of it.
    ranges: Vec<(Range<u64>, Option<[u8; 32]>)>,
}

impl Dropped {
    /// Other corpora may well have shards of the same names and sizes. But under another reading the key must do, and
    /// a mistake costs only time.
    fn has(&self, key: &[u8], reading: Reading, mark: Mark) -> bool {
        self.keys.get(key).is_some_and(|own| own.iter().any(|own| own.0 != reading || own.1 == mark))
    }
}

/// The name of a copy, and a sample's range in it.
type Place = (OsString, Range<u64>);

impl OtherCopies {
    /// The sample has this `range` of the job's own copy, if the file is staged, and else of the file.
    pub fn add(
        &mut self,
        file: &File,
        staged: Option<(StagedCopy, Reading)>,
        key: &[u8],
        hash: [u8; 32],
        range: Range<u64>,
    ) {
        let dropped = self.dropped.entry(contents::id_of(file)).or_insert_with(|| Dropped {
            path: file.path.clone(),
            own_copy: staged.map(|it| it.0),
            keys: FxHashMap::default(),
            ranges: Vec::from_iter(staged.map(|_| (0..file.stamp.bytes, None))),
        });
        if let Some((_, reading)) = staged {
            dropped.keys.entry(key.into()).or_default().push((reading, mark_of(&hash)))
        } else {
            dropped.ranges.push((range, Some(hash)))
        }
    }

    /// Searches each list once. Any other path gives nothing.
    pub fn find_listed(&mut self, list: &Path, on_progress: &dyn Fn()) -> io::Result<Vec<Place>> {
        let Some((copy, dropped)) =
            contents::subjects(list).and_then(|(copy, file)| Some((copy, self.dropped.get(&file)?)))
        else {
            return Ok(Vec::new());
        };
        let (name, version) = (copy.file_name().unwrap_or_default(), version_of(list)?);
        let is_own =
            dropped.own_copy.is_some_and(|it| StagingFolder::new(Path::new("")).path_of(&it) == name);
        let ranges = if is_own || self.searched.get(list) == Some(&version) {
            Vec::new()
        } else if copy.extension().is_some_and(|it| it == MIRROR_EXTENSION) {
            let bytes = as_a_stripe(&copy).map_or(0..u64::MAX, |it| it.1);
            let within = dropped.ranges.iter().filter(|(it, _)| it.start < bytes.end && bytes.start < it.end);
            let held = within.inspect(|_| on_progress()).filter(|(range, hash)| {
                // No hash shows whose a part of a sample is.
                let hash = hash.filter(|_| bytes.start <= range.start && range.end <= bytes.end);
                hash.is_none_or(|hash| hash_at(&copy, range).map_or(true, |found| found == hash))
            });
            held.map(|(range, _)| range.clone()).collect()
        } else {
            contents::find(list, |name, reading, mark| dropped.has(&name.key(&dropped.path), reading, mark))?
        };
        self.searched.insert(list.into(), version);
        Ok(ranges.into_iter().map(|range| (name.into(), range)).collect())
    }

    pub fn note_the_copies_of(&mut self, manifest: &Manifest) {
        manifest.parts().iter().for_each(|it| self.note_the_copies_of(&it.manifest));
        if let Origin::Files(files) = manifest.origin() {
            let anywhere = StagingFolder::new(Path::new(""));
            self.described.extend(files.staged.iter().map(|it| anywhere.path_of(&it.copy).into()));
        }
    }

    /// The staged copies in this folder whose samples neither a list nor a manifest tells.
    pub fn unknown_in(&self, folder: &Path) -> io::Result<Vec<PathBuf>> {
        // A list is there before its copy, so it is looked for afterwards.
        let is_a_copy = |path: &PathBuf| {
            let stem = path.file_stem().unwrap_or_default().as_encoded_bytes();
            path.extension().is_some_and(|it| it == COPY_EXTENSION)
                && stem.len() == 32
                && stem.iter().all(u8::is_ascii_hexdigit)
        };
        let mut copies = Vec::from_iter(all_entries(folder)?.into_iter().filter(is_a_copy));
        let listed = FxHashSet::from_iter(
            all_entries(folder)?.iter().filter_map(|it| Some(contents::subjects(it)?.0)),
        );
        copies.retain(|it| {
            !listed.contains(it) && !self.described.contains(it.file_name().unwrap_or_default())
        });
        Ok(copies)
    }

    /// Searches each manifest once.
    pub fn find_new(&mut self, on_progress: &dyn Fn()) -> Vec<Place> {
        let mut places = Vec::new();
        for path in entries(&manifest_cache()).filter(|it| it.extension().is_some_and(|it| it == "manifest"))
        {
            on_progress();
            if let Ok(version) = version_of(&path)
                && self.searched.insert(path.clone(), version) != Some(version)
                && let Ok(manifest) = Manifest::open(&path)
            {
                self.note_the_copies_of(&manifest);
                places.extend(self.search(&manifest, on_progress));
            }
        }
        places
    }

    fn search(&self, manifest: &Manifest, on_progress: &dyn Fn()) -> Vec<Place> {
        let Origin::Files(files) = manifest.origin() else {
            return manifest.parts().iter().flat_map(|it| self.search(&it.manifest, on_progress)).collect();
        };
        let partitioning = files.partitioning();
        let affected = FxHashMap::from_iter(files.staged.iter().filter_map(|StagedFile { file, copy }| {
            let dropped = self.dropped.get(&contents::id_of(file)).filter(|it| it.own_copy != Some(*copy))?;
            Some((
                &file.path[..],
                (copy, dropped, Reading::of(file, files.context(&partitioning), &files.compressor)),
            ))
        }));
        if affected.is_empty() {
            return Vec::new();
        }
        let anywhere = StagingFolder::new(Path::new(""));
        // What is damaged in another job's manifest is that job's to report.
        let samples = scan(manifest).inspect(|_| on_progress()).flatten().flatten();
        let places = samples.filter_map(|(file, sample)| {
            let &(copy, dropped, reading) = affected.get(&file.path[..])?;
            dropped
                .has(&sample.name.key(&file.path), reading, mark_of(&sample.hash))
                .then(|| (anywhere.path_of(copy).into(), sample.offset..sample.offset + sample.size))
        });
        places.collect()
    }
}

fn hash_at(path: &Path, range: &Range<u64>) -> io::Result<blake3::Hash> {
    let mut file = fs::File::open(path)?;
    file.seek(io::SeekFrom::Start(range.start))?;
    Ok(blake3::Hasher::new().update_reader(file.take(range.end - range.start))?.finalize())
}

/// A file's inode, and the time of its last change.
pub(super) type Version = (u64, i64, i64);

pub(super) fn version_of(path: &Path) -> io::Result<Version> {
    fs::metadata(path).map(|it| (it.ino(), it.ctime(), it.ctime_nsec()))
}
