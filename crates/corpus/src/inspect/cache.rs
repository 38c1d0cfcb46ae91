//! The files that inspection keeps in the user's cache. No job reads them or takes their locks.

use std::{
    fs,
    path::{Path, PathBuf},
};

use reshuffle_folder::{create_anew, refuse_planted};

use crate::{
    CorpusError, Manifest, SharedManifest,
    cache::manifest_cache,
    manifest::beside,
    progress::ProgressMeter,
    source::{LoneObject, Patience},
};

pub fn path_of(name: &str) -> PathBuf {
    manifest_cache().with_file_name("inspected").join(name)
}

/// Where to index a corpus whose jobs keep its manifest at `of_jobs`.
pub fn private_manifest_path(of_jobs: &Path) -> PathBuf {
    path_of(&of_jobs.file_name().unwrap_or_default().to_string_lossy())
}

/// Has `write` make the file, unless the one that is there `is_usable`. Processes take turns, so only one does the work.
pub fn make(
    path: &Path,
    is_usable: impl Fn() -> bool,
    write: impl FnOnce(&fs::File) -> Result<(), CorpusError>,
) -> Result<(), CorpusError> {
    let (draft, failed) = (beside(path, ".unfinished"), CorpusError::writing(path));
    refuse_planted(path).map_err(&failed)?;
    let _lock = ProgressMeter::new(&|_| ()).lock(&beside(path, ".lock")).map_err(&failed)?;
    if is_usable() {
        return Ok(());
    }
    let file = create_anew(&draft, 0o600).map_err(&failed)?;
    let written = write(&file).and_then(|()| file.sync_all().map_err(&failed));
    written
        .and_then(|()| fs::rename(&draft, path).map_err(&failed))
        .inspect_err(|_| _ = fs::remove_file(&draft))
}

/// The manifest at a URL, downloaded once for each version of that object. Jobs have a copy of their own.
pub fn private_copy(shared: &SharedManifest) -> Result<Manifest, CorpusError> {
    let unusable =
        |problem| CorpusError::unusable(format!("manifest {}", shared.0), problem, "check the URL");
    let object = LoneObject::new(&shared.0, Patience::Reports)?;
    let found = object.find()?.ok_or_else(|| unusable("does not exist"))?;
    let jobs_copy = shared.path_of_copy();
    let url_hash = jobs_copy.file_prefix().unwrap_or_default().display();
    let path = path_of(&format!("{url_hash}-{:032x}.manifest", found.fingerprint()));
    let is_usable = || !found.stamp.version.is_empty() && Manifest::open(&path).is_ok();
    make(&path, is_usable, |file| object.copy(&found, file, &path, u64::MAX))?;
    Ok(Manifest::open(&path).map_err(|error| shared.unreadable(&error))?.fetched_from(&shared.0))
}
