//! Makes the copies that a manifest lists and a staging folder lacks.

use std::{fs, path::Path};

use super::{
    folder::{LockedFolder, StagingFolder},
    writer::{FILES_AT_ONCE, stage_file},
};
use crate::{
    Change, CorpusError, IndexProgress, IndexStage, Location, Manifest, Sharing,
    formats::Input,
    manifest::{Files, Origin, StagedFile},
    parallel::on_threads,
    progress::ProgressMeter,
    sharing::Deal,
    source::{self, File, Patience, Source, Stamp, Storage},
};

/// Completes the staging folder, so that a sender can start. It reads nothing that is staged already, so an
/// interrupted run resumes. Processes that share the folder take turns.
pub fn stage(
    location: &Location,
    manifest: &Manifest,
    folder: &Path,
    patience: Patience,
    progress: &(dyn Fn(IndexProgress) + Sync),
) -> Result<(), CorpusError> {
    stage_share(None, location, manifest, folder, patience, progress)
}

/// As [`stage`], but only this sender's share, if there are others.
pub fn stage_share(
    sharing: Option<&Sharing>,
    location: &Location,
    manifest: &Manifest,
    folder: &Path,
    patience: Patience,
    progress: &(dyn Fn(IndexProgress) + Sync),
) -> Result<(), CorpusError> {
    if let Location::Mixture(sources) = location {
        return crate::mixture::stage(sharing, sources, manifest, folder, patience, progress);
    }
    let (Storage::Files(source), Origin::Files(files)) =
        (source::connect(location, patience)?, manifest.origin())
    else {
        return Ok(());
    };
    let (folder, meter) = (StagingFolder::new(folder), ProgressMeter::new(progress));
    folder.close();
    let share = sharing.map(|sharing| (sharing, Deal::of_indexed(files)));
    let is_own =
        |it: &&StagedFile| share.as_ref().is_none_or(|(sharing, deal)| sharing.is_own(deal, &it.file.path));
    let needed = || files.staged.iter().filter(is_own).filter(|staged| !manifest.is_spent(&staged.file.path));
    let missing = || needed().filter(|staged| !folder.holds(&staged.copy)).collect::<Vec<_>>();
    if missing().is_empty() {
        return Ok(());
    }
    let stage = || {
        let locked = folder.lock(location, &meter)?;
        restore(&*source, files, missing(), &locked, &meter)?;
        // Only now is this known to be the corpus as it is, and the other copies to be of an earlier state.
        locked.keep_only(&files.staged);
        Ok(())
    };
    sharing.map_or_else(stage, |sharing| sharing.while_staging(stage))
}

/// Makes the copies of the `missing` ones of `files`. It deletes others only for want of room: they may be those of a
/// later job on the same corpus.
pub fn restore(
    source: &dyn Source,
    files: &Files,
    missing: Vec<&StagedFile>,
    locked: &LockedFolder,
    meter: &ProgressMeter,
) -> Result<(), CorpusError> {
    let bytes = missing.iter().map(|staged| staged.copy.bytes).sum();
    if locked.check_room(bytes).is_err() {
        locked.keep_only(&files.staged);
        for staged in &missing {
            _ = fs::remove_file(locked.folder.path_of(&staged.copy));
        }
        locked.check_room(bytes)?;
    }
    meter.begin(
        IndexStage::Staging,
        missing.len() as u64,
        missing.iter().map(|it| it.file.stamp.bytes).sum(),
    );
    let partitioning = files.partitioning();
    let context = files.context(&partitioning);
    on_threads(FILES_AT_ONCE, missing, |StagedFile { file, copy }| {
        let file = File { path: file.path.clone(), stamp: Stamp::of_any_version(file.stamp.bytes) };
        let made = stage_file(
            Input::new(source, &file, meter),
            context,
            Some(locked),
            |made| made == copy,
            &mut |_| Ok(()),
        )?;
        meter.add(1, 0);
        if made.copy == *copy { Ok(()) } else { Err(mismatch(source, files, &file.path)) }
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
