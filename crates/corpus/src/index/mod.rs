//! Makes a manifest, or checks that the one already there still describes the corpus.

mod checkpoint;
mod files;
mod progress;

use std::{fs, path::Path};

pub(crate) use files::Extent;
use progress::Meter;
pub use progress::{IndexProgress, IndexStage};
use rayon::prelude::*;
use reshuffle_plan::SizeProfile;

use crate::{
    CorpusError, Location, Manifest, Selection, Synthetic,
    error::shown,
    key,
    manifest::{Draft, Entry, Origin, beside},
    source::{self, Storage},
};

#[derive(Clone, Debug, Default)]
pub struct IndexOptions {
    /// Accept changes to the corpus or the selection, hashing only the files concerned.
    pub refresh: bool,
    pub selection: Selection,
}

/// Returns the manifest of `location`, making it at `manifest_path` if there is none.
///
/// If there is one and the corpus or the selection does not match it, that is an error unless `options.refresh`.
/// An interrupted run resumes.
/// Processes that share the path take turns, and the later ones find the work done.
/// `progress` is called about ten times a second, and at the start and end of each stage.
pub fn index(
    location: &Location,
    manifest_path: &Path,
    options: &IndexOptions,
    progress: &(dyn Fn(IndexProgress) + Sync),
) -> Result<Manifest, CorpusError> {
    let storage = source::connect(location)?;
    if matches!(storage, Storage::Synthetic(_)) && options.selection != Selection::default() {
        let problem = "is generated, and has no files to select from";
        return Err(CorpusError::unusable(location.to_string(), problem, "drop --format and --exclude"));
    }
    let meter = Meter::new(progress);
    let is_current = |manifest: &Manifest| is_current(&storage, manifest, &options.selection, &meter);
    // The usual case takes no lock, so that nodes start side by side and a manifest may be read-only.
    if !options.refresh
        && let Some(manifest) = existing(manifest_path)?
        && is_current(&manifest)?
    {
        return Ok(manifest);
    }

    refuse_path_inside(location, manifest_path)?;
    let _lock = lock(manifest_path, &meter).map_err(CorpusError::writing(manifest_path))?;
    match (&storage, existing(manifest_path)?) {
        (_, Some(manifest)) if !options.refresh && is_current(&manifest)? => Ok(manifest),
        (Storage::Synthetic(synthetic), _) => generate(synthetic, manifest_path, &meter),
        (Storage::Files(source), old) => files::index(&**source, old, manifest_path, options, &meter),
    }
}

/// A damaged manifest counts as none, since all of it can be made again. Someone else's file does not,
/// nor does one of another version.
fn existing(path: &Path) -> Result<Option<Manifest>, CorpusError> {
    match path.exists().then(|| Manifest::open(path)).transpose() {
        Err(CorpusError::BadManifest { problem, .. }) => {
            tracing::warn!("manifest {} {problem}; indexing again", shown(path));
            Ok(None)
        }
        other => other,
    }
}

fn is_current(
    storage: &Storage,
    manifest: &Manifest,
    selection: &Selection,
    meter: &Meter,
) -> Result<bool, CorpusError> {
    manifest.check_selection(selection)?;
    match (storage, manifest.origin()) {
        (Storage::Synthetic(synthetic), Origin::Synthetic(indexed)) if *synthetic == indexed => Ok(true),
        (Storage::Files(source), Origin::Files { fingerprint, .. }) => {
            Ok(files::fingerprint(&**source, selection, meter)? == *fingerprint)
        }
        _ => Err(manifest.of_another_corpus()),
    }
}

fn refuse_path_inside(location: &Location, manifest_path: &Path) -> Result<(), CorpusError> {
    let Location::Folder(corpus) = location.absolute() else { return Ok(()) };
    let path = std::path::absolute(manifest_path).map_err(CorpusError::writing(manifest_path))?;
    match path.ancestors().find_map(|ancestor| ancestor.canonicalize().ok()) {
        Some(nearest) if nearest.starts_with(corpus) => Err(CorpusError::unusable(
            format!("manifest {}", shown(manifest_path)),
            "would lie inside the corpus",
            "keep the run's folder and $XDG_CACHE_HOME outside it",
        )),
        _ => Ok(()),
    }
}

/// Held until the file is dropped or the process dies.
fn lock(manifest_path: &Path, meter: &Meter) -> std::io::Result<fs::File> {
    fs::create_dir_all(manifest_path.parent().unwrap_or(manifest_path))?;
    let file = fs::File::create(beside(manifest_path, ".lock"))?;
    if file.try_lock().is_err() {
        meter.begin(IndexStage::Waiting, 0, 0);
        file.lock()?;
    }
    Ok(file)
}

fn generate(synthetic: &Synthetic, path: &Path, meter: &Meter) -> Result<Manifest, CorpusError> {
    synthetic.check().map_err(|problem| {
        CorpusError::unusable(
            format!("synthetic:{synthetic}"),
            format!("is refused: {problem}"),
            "change that",
        )
    })?;
    let rank = |number| (synthetic.size(number), key::tie_break(&Synthetic::key(number)), number);
    let mut ranked: Vec<_> = (0..synthetic.samples).into_par_iter().map(rank).collect();
    ranked.par_sort_unstable();
    let sizes = SizeProfile::of(synthetic.samples, |sample| ranked[sample as usize].0);

    meter.begin(IndexStage::Hashing, synthetic.samples.into(), sizes.bytes());
    let entry = |sample| {
        let (size, _, number) = ranked[sample as usize];
        let hash = synthetic.hash(number);
        meter.add(1, size);
        Entry { size, hash, key: Synthetic::key(number), place: None }
    };
    let widest =
        Entry { size: sizes.largest(), hash: [0; 32], key: Synthetic::key(synthetic.samples), place: None };
    let origin = Origin::Synthetic(*synthetic);
    let manifest = Draft { origin, sizes, slot_bytes: widest.slot_bytes(), entry: &entry }.write(path)?;
    meter.report();
    Ok(manifest)
}
