//! Makes a job's manifest again from a corpus that has grown since.

use std::{
    fs,
    path::{Path, PathBuf},
    time::SystemTime,
};

use super::{
    files::Indexing,
    make::{mix, open_or_make, path_of_part},
    options::IndexOptions,
};
use crate::{
    CorpusError, IndexProgress, Location, Manifest, Selection,
    filter::Filter,
    hashing::{ByPath, IndexedFile},
    manifest::{Origin, beside},
    mixture::with_manifests,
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
    let options =
        IndexOptions { refresh: true, has_begun: true, selection: selection.clone(), ..Default::default() };
    // Machines that share a cache must not see each other's first pass at `manifest_path`.
    let whole = open_or_make(location, &beside(manifest_path, ".whole"), &options, progress)?;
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
                files.extend(dated(&*source, number, IndexedFile::all_in(part, indexed)?)?)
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
                options
                    .left_out
                    .extend(all_but_the_oldest(dated(&*source, 0, new)?, samples).map(|it| it.path));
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

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct DatedFile {
    written_at: SystemTime,
    /// The number of its source in a mixture.
    part: usize,
    path: Vec<u8>,
    samples: u64,
}

fn dated(source: &dyn Source, part: usize, files: ByPath) -> Result<Vec<DatedFile>, CorpusError> {
    on_threads(source.useful_concurrency(), files.into_values().collect(), |it: IndexedFile| {
        let written_at = source.written_at(&it.file.path)?;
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
