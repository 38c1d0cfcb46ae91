//! Several sources as one corpus. Each is indexed, checked, staged and read as a corpus of its own.

mod joined;
mod joined_shards;

use std::path::{Path, PathBuf};

pub use self::joined::{Joined, Member};
use crate::{CorpusError, Manifest, NamedSource, Selection, Sources, staging_path};

/// Each source, with its part of the mixture's manifest.
pub fn with_manifests<'a>(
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
pub fn staging_of(source: &NamedSource, selection: &Selection, folder: &Path) -> PathBuf {
    staging_path(folder.parent().unwrap_or(folder), &source.location, selection)
}
