//! Reading all of a manifest's samples, with their files.

use rayon::prelude::*;
use reshuffle_plan::SampleId;

use super::{
    format::{Entry, Place},
    read::{Manifest, batches_of_ids},
};
use crate::{CorpusError, formats::Extent, key::SampleName, source::File};

/// All the samples of a manifest, in batches. Each comes with its file, which has its staged copy's stamp if it has one.
pub fn scan(manifest: &Manifest) -> impl Iterator<Item = Result<Vec<(File, Extent)>, CorpusError>> {
    let split = |sample, Entry { size, uncompressed_size, hash, key: mut path, place, uncompressed_hash }| {
        let Place { path_bytes, offset, stamp } = place.ok_or_else(|| manifest.damaged_at(sample))?;
        let name =
            SampleName::from_key_suffix(&path[path_bytes..]).ok_or_else(|| manifest.damaged_at(sample))?;
        path.truncate(path_bytes);
        let uncompressed_size = uncompressed_size.unwrap_or(size);
        Ok((File { path, stamp }, Extent { name, offset, size, uncompressed_size, hash, uncompressed_hash }))
    };
    batches_of_ids(manifest.sizes().all_samples()).map(move |ids| {
        let entries = manifest.entries(ids.clone())?.into_par_iter().enumerate();
        entries.map(|(index, entry)| split(SampleId(ids.start + index as u64), entry)).collect()
    })
}
