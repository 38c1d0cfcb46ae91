//! Makes a job's manifest again from a corpus that has grown since.

use std::{path::Path, time::SystemTime};

use super::{
    files::Indexing,
    listing,
    make::{mix, open_or_make, path_of_part},
    options::IndexOptions,
    vetter::NewVetter,
};
use crate::{
    CorpusError, IndexProgress, Location, Manifest, Selection,
    hashing::{ByPath, IndexedFile},
    manifest::{Origin, beside},
    mixture::with_manifests,
    parallel::on_threads,
    progress::ProgressMeter,
    source::{self, FileTime, Patience, Source, Storage},
};

/// Indexes the oldest files that hold so many `samples`, validation included. Times may mislead, so each kind is
/// tried until the result `is_the_jobs`.
pub fn index_the_oldest(
    location: &Location,
    manifest_path: &Path,
    selection: &Selection,
    vetter: NewVetter,
    samples: u64,
    is_the_jobs: &dyn Fn(&Manifest) -> bool,
    progress: &(dyn Fn(IndexProgress) + Sync),
) -> Result<Option<Manifest>, CorpusError> {
    for &by in FileTime::all_in(location) {
        match index_by_age(
            location,
            manifest_path,
            IndexOptions::for_remaking(selection, vetter),
            samples,
            by,
            progress,
        ) {
            Ok(manifest) if is_the_jobs(&manifest) => return Ok(Some(manifest)),
            Err(error) if error.is_transient() => return Err(error),
            _ => {}
        }
    }
    Ok(None)
}

fn index_by_age(
    location: &Location,
    manifest_path: &Path,
    mut options: IndexOptions,
    samples: u64,
    by: FileTime,
    progress: &(dyn Fn(IndexProgress) + Sync),
) -> Result<Manifest, CorpusError> {
    // Machines that share a cache must not see each other's first pass at `manifest_path`.
    let whole =
        index_what_passes(location, &beside(manifest_path, ".whole"), &mut options, samples, by, progress)?;
    if whole.sizes().all_samples() <= samples {
        return Ok(whole);
    }
    let parts = match location {
        Location::Mixture(sources) => {
            with_manifests(sources, &whole)?.map(|(source, part)| (&source.location, part)).collect()
        }
        _ => vec![(location, &whole)],
    };
    let (mut files, mut in_files) = (Vec::new(), samples);
    for (number, (location, part)) in parts.iter().enumerate() {
        match (source::connect(location, Patience::Waits)?, part.origin()) {
            (Storage::Files(source), Origin::Files(indexed)) => {
                files.extend(dated(&*source, number, IndexedFile::all_in(part, indexed)?, by)?)
            }
            _ => in_files = in_files.saturating_sub(part.sizes().all_samples()),
        }
    }
    let (newer, meter) = (Vec::from_iter(all_but_the_oldest(files, in_files)), ProgressMeter::new(progress));
    let without_the_newer = |number: usize, path: &Path, options: &IndexOptions, old: &Path| {
        let Storage::Files(source) = source::connect(parts[number].0, Patience::Waits)? else {
            return Manifest::open(old);
        };
        let left_out = newer.iter().filter(|it| it.part == number).map(|it| it.path.clone()).collect();
        let options = IndexOptions { left_out, ..options.clone() };
        Indexing { source: &*source, path, options: &options, meter: &meter }.run(Manifest::open(old).ok())
    };
    let manifest_path = &beside(manifest_path, &format!("-{by:?}"));
    let _lock = meter.lock(&beside(manifest_path, ".lock")).map_err(CorpusError::writing(manifest_path))?;
    match location {
        Location::Mixture(sources) => {
            mix(sources, manifest_path, &options, |number, source, own, options| {
                without_the_newer(
                    number,
                    own,
                    options,
                    &path_of_part(whole.path(), source, &options.selection),
                )
            })
        }
        _ => without_the_newer(0, manifest_path, &options, whole.path()),
    }
}

/// Indexes all files or, if that is refused, enough of the oldest to hold so many `samples`. A newer file may still be
/// being written, or be of another kind. The rest stay in `options.unlisted`.
fn index_what_passes(
    location: &Location,
    path: &Path,
    options: &mut IndexOptions,
    samples: u64,
    by: FileTime,
    progress: &(dyn Fn(IndexProgress) + Sync),
) -> Result<Manifest, CorpusError> {
    let is_refusal =
        |it: &CorpusError| matches!(it, CorpusError::Unusable { .. } | CorpusError::Changed { .. });
    let refusal = match open_or_make(location, path, options, progress) {
        Err(error) if is_refusal(&error) => error,
        outcome => return outcome,
    };
    let names = names_by_age(location, &options.selection, by, &ProgressMeter::new(progress))?;
    // A search from the newest end, in steps that double and then halve. No file that passes is hashed twice.
    let (mut too_few, mut too_many, mut step) = (0, names.len(), 1);
    while too_few + 1 < too_many {
        let count = too_many - step.min((too_many - too_few) / 2);
        options.unlisted = names[count..].iter().map(|(_, name)| name.clone()).collect();
        match open_or_make(location, path, options, progress) {
            Ok(manifest) if manifest.sizes().all_samples() >= samples => return Ok(manifest),
            Ok(_) | Err(CorpusError::Empty { .. }) => too_few = count,
            Err(error) if is_refusal(&error) => (too_many, step) = (count, step * 2),
            Err(error) => return Err(error),
        }
    }
    Err(refusal)
}

/// The full names of a corpus's files, the oldest first.
fn names_by_age(
    location: &Location,
    selection: &Selection,
    by: FileTime,
    meter: &ProgressMeter,
) -> Result<Vec<(SystemTime, String)>, CorpusError> {
    let mut names = Vec::new();
    match source::connect(location, Patience::Waits)? {
        Storage::Files(source) => {
            let dated = |file: source::File| {
                Ok::<_, CorpusError>((source.written_at(&file.path, by)?, source.name(&file.path)))
            };
            names = on_threads(
                source.useful_concurrency(),
                listing::all_files(&*source, selection, meter)?,
                dated,
            )?;
        }
        Storage::Mixture(sources) => {
            for source in sources.iter() {
                names.extend(names_by_age(
                    &source.location,
                    &sources.selection_for(source, selection),
                    by,
                    meter,
                )?);
            }
        }
        Storage::Synthetic(_) => {}
    }
    names.sort_unstable();
    Ok(names)
}

/// The paths of the files that are newer than those which hold so many samples.
pub(super) fn newer_files(
    source: &dyn Source,
    files: ByPath,
    samples: u64,
    by: FileTime,
) -> Result<impl Iterator<Item = Vec<u8>>, CorpusError> {
    Ok(all_but_the_oldest(dated(source, 0, files, by)?, samples).map(|it| it.path))
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct DatedFile {
    written_at: SystemTime,
    /// The number of its source in a mixture.
    part: usize,
    path: Vec<u8>,
    samples: u64,
}

fn dated(
    source: &dyn Source,
    part: usize,
    files: ByPath,
    by: FileTime,
) -> Result<Vec<DatedFile>, CorpusError> {
    on_threads(source.useful_concurrency(), files.into_values().collect(), |it: IndexedFile| {
        let written_at = source.written_at(&it.file.path, by)?;
        Ok(DatedFile { written_at, part, path: it.file.path, samples: it.samples.count })
    })
}

/// The files that are newer than those which hold so many samples.
fn all_but_the_oldest(mut files: Vec<DatedFile>, samples: u64) -> impl Iterator<Item = DatedFile> {
    files.sort_unstable();
    let mut count = 0;
    files.into_iter().filter(move |file| {
        count += file.samples;
        count > samples
    })
}
