//! Makes the copies that a manifest lists and a staging folder lacks.

use std::fs;

use super::{
    folder::LockedFolder,
    writer::{FILES_AT_ONCE, stage_file},
};
use crate::{
    Change, CorpusError, IndexStage,
    formats::Input,
    manifest::{Files, StagedFile},
    parallel::on_threads,
    progress::ProgressMeter,
    source::{File, Source, Stamp},
};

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
        locked.make_way(bytes);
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
        // One that cannot be read would otherwise stay.
        if locked.folder.is_kept_erased() {
            _ = fs::remove_file(locked.folder.path_of(copy));
        }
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

pub(super) fn mismatch(source: &dyn Source, files: &Files, path: &[u8]) -> CorpusError {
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
