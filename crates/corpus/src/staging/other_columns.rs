//! Finds dropped rows in copies that hold other columns of their files, through the manifests in the user's cache.

use std::{
    ffi::OsString,
    ops::Range,
    path::{Path, PathBuf},
};

use rustc_hash::{FxHashMap, FxHashSet};

use super::{
    StagingFolder,
    erasure::{Version, version_of},
    folder::entries,
};
use crate::{
    Manifest,
    manifest::{Origin, StagedCopy, StagedFile, manifest_cache, scan},
};

#[derive(Default)]
pub struct OtherColumns {
    /// By the file's fingerprint.
    dropped: FxHashMap<u128, Dropped>,
    searched: FxHashMap<PathBuf, Version>,
}

struct Dropped {
    own_copy: StagedCopy,
    keys: FxHashSet<Vec<u8>>,
}

/// The name of a copy, and a sample's range in it.
type Place = (OsString, Range<u64>);

impl OtherColumns {
    pub fn add(&mut self, staged: &StagedFile, key: &[u8]) {
        let none_yet = Dropped { own_copy: staged.copy, keys: FxHashSet::default() };
        self.dropped.entry(staged.file.fingerprint()).or_insert(none_yet).keys.insert(key.into());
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
                places.extend(self.search(&manifest, on_progress));
            }
        }
        places
    }

    fn search(&self, manifest: &Manifest, on_progress: &dyn Fn()) -> Vec<Place> {
        let Origin::Files(files) = manifest.origin() else {
            return manifest.parts().iter().flat_map(|it| self.search(&it.manifest, on_progress)).collect();
        };
        let affected = FxHashMap::from_iter(files.staged.iter().filter_map(|StagedFile { file, copy }| {
            let dropped = self.dropped.get(&file.fingerprint()).filter(|it| it.own_copy != *copy)?;
            Some((&file.path[..], (copy, &dropped.keys)))
        }));
        if affected.is_empty() {
            return Vec::new();
        }
        let anywhere = StagingFolder::new(Path::new(""));
        // What is damaged in another job's manifest is that job's to report.
        let samples = scan(manifest).inspect(|_| on_progress()).flatten().flatten();
        let places = samples.filter_map(|(file, sample)| {
            let (copy, keys) = affected.get(&file.path[..])?;
            keys.contains(&sample.name.key(&file.path)[..])
                .then(|| (anywhere.path_of(copy).into(), sample.offset..sample.offset + sample.size))
        });
        places.collect()
    }
}
