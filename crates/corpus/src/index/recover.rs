//! Makes a job's manifest again from a corpus that has grown since.

use std::path::Path;

use super::{IndexOptions, indexed_file::IndexedFile, open_or_make};
use crate::{
    CorpusError, IndexProgress, Location, Manifest, Selection,
    manifest::{Origin, beside},
    parallel::on_threads,
    progress::ProgressMeter,
    source::{self, Patience, Storage},
};

/// Indexes the oldest files that hold so many `samples`, validation included. Times may mislead, so the caller must
/// compare the result with its job.
pub fn index_the_oldest(
    location: &Location,
    manifest_path: &Path,
    selection: &Selection,
    samples: u64,
    progress: &(dyn Fn(IndexProgress) + Sync),
) -> Result<Manifest, CorpusError> {
    let mut options =
        IndexOptions { refresh: true, has_begun: true, selection: selection.clone(), ..Default::default() };
    // Machines that share a cache must not see each other's first pass at `manifest_path`.
    let whole = open_or_make(location, &beside(manifest_path, ".whole"), &options, progress)?;
    let (Storage::Files(source), Origin::Files(indexed)) =
        (source::connect(location, Patience::Waits)?, whole.origin())
    else {
        return Ok(whole);
    };
    if whole.sizes().all_samples() <= samples {
        return Ok(whole);
    }
    let files = IndexedFile::all_in(&whole, indexed)?.into_values().collect();
    let dated = |it: IndexedFile| Ok((source.written_at(&it.file.path)?, it.file.path, it.samples.count));
    let mut files = on_threads(source.useful_concurrency(), files, dated)?;
    files.sort_unstable();
    let mut count = 0;
    for (_, path, more) in files {
        count += more;
        if count > samples {
            options.left_out.insert(path);
        }
    }
    let meter = ProgressMeter::new(progress);
    let _lock = meter.lock(&beside(manifest_path, ".lock")).map_err(CorpusError::writing(manifest_path))?;
    super::files::index(&*source, Some(whole), manifest_path, &options, &meter)
}
