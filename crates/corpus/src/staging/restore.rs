//! Makes the copies that a manifest lists and a staging folder lacks.

use std::{fs, path::Path};

use super::{
    folder::StagingFolder,
    writer::{FILES_AT_ONCE, stage_file},
};
use crate::{
    Change, CorpusError, IndexProgress, IndexStage, Location, Manifest,
    formats::{Context, Input},
    manifest::{Files, Origin, StagedFile},
    parallel::on_threads,
    progress::ProgressMeter,
    source::{self, File, Source, Stamp, Storage},
};

/// Completes the staging folder, so that a sender can start. It reads nothing that is staged already, so an
/// interrupted run resumes. Processes that share the folder take turns.
pub fn stage(
    location: &Location,
    manifest: &Manifest,
    folder: &Path,
    progress: &(dyn Fn(IndexProgress) + Sync),
) -> Result<(), CorpusError> {
    match (source::connect(location)?, manifest.origin()) {
        (Storage::Files(source), Origin::Files(files)) => restore(
            &*source,
            files,
            &files.staged,
            &StagingFolder::new(folder),
            &ProgressMeter::new(progress),
        ),
        _ => Ok(()),
    }
}

/// Like [`stage`], for just the `wanted` ones of `files`.
pub fn restore(
    source: &dyn Source,
    files: &Files,
    wanted: &[StagedFile],
    folder: &StagingFolder,
    meter: &ProgressMeter,
) -> Result<(), CorpusError> {
    folder.close();
    let missing = || wanted.iter().filter(|staged| !folder.holds(&staged.copy)).collect::<Vec<_>>();
    if missing().is_empty() {
        return Ok(());
    }
    let locked = folder.lock(source.location(), meter)?;
    locked.keep_only(&files.staged);
    let missing = missing();
    locked.check_room(missing.iter().map(|staged| staged.copy.bytes).sum())?;
    meter.begin(
        IndexStage::Staging,
        missing.len() as u64,
        missing.iter().map(|it| it.file.stamp.bytes).sum(),
    );
    on_threads(FILES_AT_ONCE, missing, |StagedFile { file, copy }| {
        let file = File { path: file.path.clone(), stamp: Stamp::of_any_version(file.stamp.bytes) };
        let context = Context { selection: &files.selection, listed: None };
        let made = stage_file(Input { source, file: &file, meter }, context, Some(&locked))?.copy;
        meter.add(1, 0);
        if made == *copy {
            return Ok(());
        }
        if files.staged.iter().all(|other| other.copy != made) {
            _ = fs::remove_file(folder.path_of(&made));
        }
        Err(mismatch(source, files, &file.path))
    })?;
    meter.report();
    Ok(())
}

fn mismatch(source: &dyn Source, files: &Files, path: &[u8]) -> CorpusError {
    let ours = reshuffle_compression::compressor();
    if files.compressor == ours {
        return source.changed(path, Change::Modified);
    }
    CorpusError::unusable(
        source.name(path),
        format!(
            "has changed, or compresses differently: it was indexed with {}, and this is {ours}",
            files.compressor
        ),
        "run the version of reshuffle that indexed it, or index again and start a new job, whose slices are the same",
    )
}
