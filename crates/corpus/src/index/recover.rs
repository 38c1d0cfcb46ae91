//! Makes a job's manifest again from a corpus that has grown since.

use std::{
    collections::BTreeSet,
    fs,
    path::{Path, PathBuf},
};

use super::{files::Indexing, make::open_or_make, options::IndexOptions};
use crate::{
    CorpusError, IndexProgress, Location, Manifest, Selection,
    filter::Filter,
    hashing::{ByPath, IndexedFile},
    manifest::{Origin, beside},
    parallel::on_threads,
    progress::ProgressMeter,
    source::{self, Patience, Source, Storage},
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
    options.left_out = all_but_the_oldest(&*source, IndexedFile::all_in(&whole, indexed)?, samples)?;
    let meter = ProgressMeter::new(progress);
    let _lock = meter.lock(&beside(manifest_path, ".lock")).map_err(CorpusError::writing(manifest_path))?;
    Indexing { source: &*source, path: manifest_path, options: &options, meter: &meter }.run(Some(whole))
}

/// Indexes the files that none of the `earlier` manifests has, but for those of a validation split: all, or the
/// oldest that hold so many `samples`. The manifest of all files stays at `whole_path`, and this one goes to the `place`
/// for its digest.
pub fn index_new_files(
    location: &Location,
    whole_path: &Path,
    mut options: IndexOptions,
    earlier: &[&Manifest],
    samples: Option<u64>,
    place: impl Fn([u8; 32]) -> PathBuf,
    progress: &(dyn Fn(IndexProgress) + Sync),
) -> Result<Manifest, CorpusError> {
    let (meter, draft_path) = (ProgressMeter::new(progress), beside(whole_path, ".part"));
    let failed = CorpusError::writing(&draft_path);
    let _lock = meter.lock(&beside(&draft_path, ".lock")).map_err(&failed)?;
    let whole = open_or_make(location, whole_path, &options, progress)?;
    match (source::connect(location, Patience::Waits)?, whole.origin()) {
        (Storage::Files(source), Origin::Files(indexed)) => {
            let mut new = IndexedFile::all_in(&whole, indexed)?;
            for manifest in earlier {
                if let Origin::Files(files) = manifest.origin() {
                    options.left_out.extend(IndexedFile::all_in(manifest, files)?.into_keys());
                }
            }
            new.retain(|path, _| !options.left_out.contains(path));
            let validation = Filter::new("--validation", &options.selection.validation)?;
            let held_out = Vec::from_iter(new.extract_if(|path, _| validation.matches(path)).map(|it| it.0));
            if let Some(first) = held_out.iter().min().filter(|_| samples.is_none()) {
                tracing::warn!(
                    "a job's validation split cannot grow, so files such as {} are left out",
                    source.name(first)
                );
            }
            options.left_out.extend(held_out);
            if let Some(samples) = samples {
                options.left_out.extend(all_but_the_oldest(&*source, new, samples)?);
            }
            Indexing { source: &*source, path: &draft_path, options: &options, meter: &meter }
                .run(Some(whole))?;
        }
        _ if earlier.is_empty() => _ = reshuffle_folder::copy(whole_path, &draft_path).map_err(&failed)?,
        _ => return Err(CorpusError::Empty { corpus: location.to_string() }),
    }
    let path = place(Manifest::open(&draft_path)?.digest());
    fs::rename(&draft_path, &path).map_err(&failed)?;
    Manifest::open(&path)
}

/// The paths of the files that are newer than those which hold so many samples.
fn all_but_the_oldest(
    source: &dyn Source,
    files: ByPath,
    samples: u64,
) -> Result<BTreeSet<Vec<u8>>, CorpusError> {
    let dated = |it: IndexedFile| Ok((source.written_at(&it.file.path)?, it.file.path, it.samples.count));
    let mut files = on_threads(source.useful_concurrency(), files.into_values().collect(), dated)?;
    files.sort_unstable();
    let mut count = 0;
    let newer = files.into_iter().filter(|&(_, _, more)| {
        count += more;
        count > samples
    });
    Ok(newer.map(|(_, path, _)| path).collect())
}
