//! Holds a corpus to a manifest that may have been made elsewhere, and is not to be replaced.

use std::path::Path;

use super::{
    checkpoint::Checkpoint,
    files::{compare_listing, passes, reuse},
    indexed_file::{ByPath, IndexedFile},
    listing::Listing,
};
use crate::{
    Change, CorpusError, IndexProgress, IndexStage, Location, Manifest,
    file_kind::{FileKind, Record},
    formats::{Context, Input, Partitioning},
    manifest::{Origin, beside},
    parallel::on_threads,
    progress::ProgressMeter,
    source::{self, File, Storage},
};

/// What to make of a file that the manifest does not name.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Strays {
    Ignore,
    Refuse,
}

/// Fails unless the manifest's files still give its samples. Reads only those whose stamps are new, and notes them
/// beside `notes_path`, if it can, so that a copy of the corpus is read once.
///
/// Unless something `has_copies` of the samples, senders will read and check them all. Then this reads only tars,
/// which can gain a sample or rename one and keep their size.
pub fn check_files(
    location: &Location,
    manifest: &Manifest,
    strays: Strays,
    has_copies: bool,
    notes_path: &Path,
    progress: &(dyn Fn(IndexProgress) + Sync),
) -> Result<(), CorpusError> {
    let (storage, meter) = (source::connect(location)?, ProgressMeter::new(progress));
    let (source, indexed) = match (&storage, manifest.origin()) {
        (Storage::Files(source), Origin::Files(indexed)) => (&**source, indexed),
        (Storage::Synthetic(ours), Origin::Synthetic(theirs)) if *ours == theirs => return Ok(()),
        _ => return Err(manifest.of_another_corpus()),
    };
    let (selection, expected) = (&indexed.selection, IndexedFile::all_in(manifest, indexed)?);
    let counts = |file: &File| strays == Strays::Refuse || expected.contains_key(&file.path);
    let is_seen = |file: &File| counts(file) || Record::of(&file.path).is_some();
    let Listing { mut files, listed, .. } = Listing::among(source, selection, &meter, is_seen)?;
    files.retain(counts);
    compare_listing(source, &files, &expected)?;

    let partitioning = Partitioning::of(files.iter().map(|file| &file.path[..]), selection);
    let context =
        |file: &File| Context { selection, partitioning: &partitioning, listed: listed.get(&file.path) };
    let unknown = |files, known| reuse(files, known, |file| context(file).hash(&file.path)).1;
    let mut files = unknown(files, expected.clone());
    files.retain(|file| has_copies || FileKind::of(&file.path, selection.format) == FileKind::Tar);
    if files.is_empty() {
        return Ok(());
    }

    let is_expected =
        |now: &IndexedFile| expected.get(&now.file.path).is_some_and(|it| it.samples == now.samples);
    let (lock, mut noted) = (meter.lock(&beside(notes_path, ".lock")).ok(), ByPath::default());
    let note = |earlier: IndexedFile| {
        if is_expected(&earlier) {
            noted.insert(earlier.file.path.clone(), earlier);
        }
    };
    let notes = lock.as_ref().and_then(|_| Checkpoint::open(notes_path, selection, note).ok());
    let files = unknown(files, noted);
    let check = |file: File| {
        let now = IndexedFile::read(Input::new(source, &file, &meter), context(&file), None)?;
        if !is_expected(&now) {
            return Err(source.changed(&file.path, Change::Modified));
        }
        if let Some(notes) = notes.as_ref().filter(|_| !now.file.stamp.version.is_empty()) {
            _ = notes.record(&now);
        }
        meter.add(1, 0);
        Ok(())
    };
    meter.begin(IndexStage::Hashing, files.len() as u64, files.iter().map(|file| file.stamp.bytes).sum());
    for (threads, files) in passes(source, files, selection) {
        on_threads(threads, files, check)?;
    }
    Ok(())
}
