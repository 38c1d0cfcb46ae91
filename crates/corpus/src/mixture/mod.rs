//! Several sources as one corpus. Each is indexed, checked, staged and read as a corpus of its own.

mod joined;

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use reshuffle_samples::Corpus;

pub use self::joined::{Joined, Member};
use crate::{
    CorpusError, IndexOptions, IndexProgress, Manifest, NamedSource, Patience, Selection, Sharing, Sources,
    Strays, default_manifest_path,
    manifest::{Part, beside, write_mixture},
    staging_path,
};

type OnProgress<'a> = &'a (dyn Fn(IndexProgress) + Sync);

/// Makes the manifest of the sources as they are now. Theirs stay beside it, so that only changes are read next time.
pub fn index(
    sources: &Sources,
    path: &Path,
    options: &IndexOptions,
    progress: OnProgress,
) -> Result<Manifest, CorpusError> {
    let part = |source: &NamedSource| {
        let selection = sources.selection_for(source, &options.selection);
        let cached = default_manifest_path(&source.location, &selection);
        let own = beside(path, &format!(".{:.16}", cached.file_name().unwrap_or_default().to_string_lossy()));
        if !own.exists() && Manifest::open(&cached).is_ok() {
            // This only spares the source a second reading.
            _ = reshuffle_folder::copy(&cached, &own);
        }
        let staging = options.staging.as_deref().map(|folder| staging_of(source, &selection, folder));
        let options = IndexOptions { refresh: true, selection, staging, ..options.clone() };
        Ok(Part {
            name: source.name().into(),
            manifest: crate::index(&source.location, &own, &options, progress)?,
        })
    };
    write_mixture(
        &sources.iter().map(part).collect::<Result<Vec<_>, CorpusError>>()?,
        &options.selection,
        path,
    )
}

pub fn check_files(
    sources: &Sources,
    selection: &Selection,
    manifest: &Manifest,
    strays: Strays,
    has_copies: bool,
    progress: OnProgress,
) -> Result<Vec<String>, CorpusError> {
    let mut new = Vec::new();
    for (source, part) in with_manifests(sources, manifest)? {
        let selection = sources.selection_for(source, selection);
        new.extend(crate::check_files(&source.location, &selection, part, strays, has_copies, progress)?);
    }
    Ok(new)
}

pub fn stage(
    sharing: Option<&Sharing>,
    sources: &Sources,
    manifest: &Manifest,
    folder: &Path,
    patience: Patience,
    progress: OnProgress,
) -> Result<(), CorpusError> {
    with_manifests(sources, manifest)?.try_for_each(|(source, part)| {
        crate::stage_share(
            sharing,
            &source.location,
            part,
            &staging_of(source, &part.selection(), folder),
            patience,
            progress,
        )
    })
}

pub fn open(
    sharing: Option<&Sharing>,
    sources: &Sources,
    manifest: &Manifest,
    staging: &Path,
) -> Result<Arc<dyn Corpus>, CorpusError> {
    let member = |(source, part): (&NamedSource, &Manifest)| {
        let corpus = crate::open_among(
            sharing,
            &source.location,
            part.clone(),
            &staging_of(source, &part.selection(), staging),
        )?;
        Ok(Member { name: Some(source.name().into()), sizes: part.sizes().clone(), corpus })
    };
    let members = with_manifests(sources, manifest)?.map(member).collect::<Result<_, CorpusError>>()?;
    Ok(Arc::new(Joined::new(manifest.digest(), members)))
}

fn with_manifests<'a>(
    sources: &'a Sources,
    manifest: &'a Manifest,
) -> Result<impl Iterator<Item = (&'a NamedSource, &'a Manifest)>, CorpusError> {
    let parts = manifest.parts().iter();
    match parts.clone().map(|part| &part.name).eq(sources.iter().map(NamedSource::name)) {
        true => Ok(sources.iter().zip(parts.map(|part| &part.manifest))),
        false => Err(manifest.of_another_corpus()),
    }
}

/// Beside the mixture's `folder`, where the source would be staged if it were a corpus.
fn staging_of(source: &NamedSource, selection: &Selection, folder: &Path) -> PathBuf {
    staging_path(folder.parent().unwrap_or(folder), &source.location, selection)
}
