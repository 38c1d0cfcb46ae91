//! Deletes the copies of files that the corpus no longer has. No job can erase a dropped sample in those, since its
//! manifest does not say where that lies in them.
//!
//! A copy that a manifest does not name may also be a later job's. Only the corpus's listing tells the two apart.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::Mutex,
    thread,
    time::Duration,
};

use rustc_hash::FxHashMap;

use super::{
    StagingFolder, contents,
    erasure::unless_gone,
    folder::{COPY_EXTENSION, as_a_stripe, entries},
    readers::is_read_under_another,
    room::{is_mirror, is_ours},
};
use crate::{
    CorpusError, Location, Manifest,
    filter::Filter,
    hashing::IndexedFile,
    manifest::Origin,
    mixture::{staging_of, with_manifests},
    source::{self, File, Patience, Storage},
};

const LIST_AGAIN_AFTER: Duration = Duration::from_secs(30);
const LOOK_FOR_READERS_EVERY: Duration = Duration::from_secs(5);

/// Copies, each with the lists of its [contents].
#[derive(Default)]
struct Copies {
    /// By the path of the whole file's mirror.
    mirrors: FxHashMap<PathBuf, Vec<PathBuf>>,
    staged: FxHashMap<PathBuf, Vec<PathBuf>>,
    /// The staged copies of each file, by [`contents::id_of`].
    staged_of: FxHashMap<u128, Vec<PathBuf>>,
}

impl Copies {
    fn under(folder: &Path) -> Self {
        let mut all = Self::default();
        for path in entries(folder) {
            let (copy, file) =
                contents::subjects(&path).map_or((path.clone(), None), |it| (it.0, Some(it.1)));
            if is_mirror(&copy) {
                all.mirrors.entry(as_a_stripe(&copy).map_or(copy, |it| it.0)).or_default().push(path);
            } else if let Some(file) = file
                && copy.extension().is_some_and(|it| it == COPY_EXTENSION)
            {
                all.staged_of.entry(file).or_default().push(copy.clone());
                all.staged.entry(copy.clone()).or_insert_with(|| vec![copy]).push(path);
            }
        }
        all
    }

    fn is_empty(&self) -> bool {
        self.mirrors.is_empty() && self.staged.is_empty()
    }

    fn spare_those_of(&mut self, file: &File, folder: &StagingFolder) {
        self.mirrors.remove(&folder.mirror_of(file));
        for copy in self.staged_of.remove(&contents::id_of(file)).unwrap_or_default() {
            self.staged.remove(&copy);
        }
    }
}

/// Deletes the copies in `folder` that are neither the manifest's, nor of a file that the corpus has now. It lists the corpus
/// only if the manifest leaves any in question, and waits for as long as that is away, or the folder is read under another
/// manifest. It takes no lock.
pub fn delete_outdated_copies(location: &Location, manifest: &Manifest, folder: &Path) {
    let manifest = manifest.whole();
    if let Location::Mixture(sources) = location {
        for (source, part) in with_manifests(sources, manifest).into_iter().flatten() {
            delete_outdated_copies(&source.location, part, &staging_of(source, &part.selection(), folder));
        }
    } else if is_ours(folder) {
        let mut has_warned = false;
        while let Err(error) = try_to_delete(location, manifest, folder) {
            if !std::mem::replace(&mut has_warned, true) {
                tracing::warn!("copies of former files may stay in {} for now: {error}", folder.display());
            }
            thread::sleep(LIST_AGAIN_AFTER);
        }
    }
}

fn try_to_delete(location: &Location, manifest: &Manifest, path: &Path) -> Result<(), CorpusError> {
    // These are older than the listing, so a file that it lacks has gone, and is not still to come.
    let (mut copies, folder) = (Copies::under(path), StagingFolder::new(path));
    let Origin::Files(files) = manifest.origin() else { return Ok(()) };
    files.staged.iter().for_each(|it| _ = copies.staged.remove(&folder.path_of(&it.copy)));
    if !copies.mirrors.is_empty() {
        IndexedFile::all_in(manifest, files)?
            .values()
            .for_each(|it| copies.spare_those_of(&it.file, &folder));
    }
    if copies.is_empty() {
        return Ok(());
    }
    // These may be the last copies of a running job's files, or a later job's that this machine may not list.
    while is_read_under_another(path, manifest) {
        thread::sleep(LOOK_FOR_READERS_EVERY);
    }
    let copies = Mutex::new(copies);
    let list = || match source::connect(location, Patience::Reports)? {
        Storage::Files(source) => source
            .list(&Filter::new("--exclude", &files.selection.exclude)?.lenient(), &|file| {
                copies.lock().unwrap().spare_those_of(&file, &folder)
            }),
        _ => Ok(()),
    };
    // A machine that may not look could never be rid of them otherwise.
    list().or_else(|error| if error.is_denied() { Ok(()) } else { Err(error) })?;
    let Copies { mirrors, staged, .. } = copies.into_inner().unwrap();
    for mut paths in mirrors.into_values().chain(staged.into_values()) {
        // A list leads to its copy, and so goes last.
        paths.sort_by_key(|it| contents::subjects(it).is_some());
        for path in paths {
            unless_gone(fs::remove_file(&path)).map_err(CorpusError::writing(&path))?;
        }
    }
    Ok(())
}
