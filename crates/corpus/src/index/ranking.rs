//! Gives the samples their ids, and writes the manifest.
//!
//! Ids go by size, so that a scheme can match sizes without a table of the corpus. It is the size before
//! compression, unless that misleads so much that some epochs would move most of the stored bytes. The validation split comes last, so the training samples
//! have the ids that they would have without it.

use std::path::Path;

use rayon::prelude::*;
use reshuffle_plan::{SizeProfile, is_unbalanced_by_compression};

use super::indexed_file::IndexedFile;
use crate::{
    CorpusError, Location, Manifest,
    filter::Filter,
    formats::Extent,
    key,
    manifest::{Draft, Entry, Files, Origin, Place},
    source::Stamp,
};

pub fn write_manifest(
    corpus: &Location,
    indexed: &[IndexedFile],
    validation: &Filter,
    mut files: Files,
    path: &Path,
) -> Result<Manifest, CorpusError> {
    let mut ranked = rank(indexed, validation, |sample| sample.uncompressed_size);
    files.findings.by_stored_size = compress_unevenly(&ranked);
    if files.findings.by_stored_size {
        drop(ranked);
        ranked = rank(indexed, validation, |sample| sample.size);
    }
    let corpus = corpus.to_string();
    let training = ranked.partition_point(|it| !it.order.is_validation);
    let samples = match u32::try_from(ranked.len()) {
        Ok(_) if training == 0 => return Err(CorpusError::Empty { corpus }),
        Ok(samples) => samples,
        Err(_) => return Err(CorpusError::unusable(corpus, "has 2^32 samples or more", "split it")),
    };
    let entry = |id: u64| {
        let Ranked { file: indexed, sample, .. } = ranked[id as usize];
        let stamp =
            indexed.copy.map_or_else(|| indexed.file.stamp.clone(), |copy| Stamp::of_any_version(copy.bytes));
        Entry {
            size: sample.size,
            uncompressed_size: Some(sample.uncompressed_size).filter(|&size| size != sample.size),
            hash: sample.hash,
            key: indexed.key(sample),
            place: Some(Place { path_bytes: indexed.file.path.len(), offset: sample.offset, stamp }),
        }
    };
    // A few very long keys spill instead of widening every slot.
    let widths =
        (0..samples).into_par_iter().map(|id| entry(id.into()).slot_bytes()).map(|width| (width, width));
    let (widest, total) = widths.reduce(|| (0, 0), |a, b| (a.0.max(b.0), a.1 + b.1));
    let slot_bytes = widest.min(total / ranked.len() * 3 / 2);

    let [sizes, split] = [&ranked[..training], &ranked[training..]].map(|ranked| {
        SizeProfile::of(ranked.len() as u64, |id| ranked[id as usize].order.size)
            .compressed(|id| ranked[id as usize].sample.size)
    });
    let sizes = sizes.with_validation(split);
    Draft { origin: Origin::Files(files), sizes, slot_bytes, entry: &entry }.write(path)
}

/// What samples are sorted by. Fields are compared in this order.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct SortKey {
    is_validation: bool,
    size: u64,
    tie_break: u64,
}

struct Ranked<'a> {
    order: SortKey,
    file: &'a IndexedFile,
    sample: &'a Extent,
}

fn rank<'a>(indexed: &'a [IndexedFile], validation: &Filter, size: fn(&Extent) -> u64) -> Vec<Ranked<'a>> {
    let mut ranked: Vec<_> = indexed
        .par_iter()
        .flat_map_iter(|file| {
            let is_validation = validation.matches(&file.file.path);
            file.samples.iter().map(move |sample| {
                let tie_break = key::tie_break(&file.key(sample));
                Ranked { order: SortKey { is_validation, size: size(sample), tie_break }, file, sample }
            })
        })
        .collect();
    ranked.par_sort_unstable_by(|a, b| {
        a.order.cmp(&b.order).then_with(|| a.file.key(a.sample).cmp(&b.file.key(b.sample)))
    });
    ranked
}

fn compress_unevenly(ranked: &[Ranked]) -> bool {
    let training = &ranked[..ranked.partition_point(|it| !it.order.is_validation)];
    let is_compressed = training.iter().any(|Ranked { sample, .. }| sample.size != sample.uncompressed_size);
    let uncompressed =
        || SizeProfile::of(training.len() as u64, |id| training[id as usize].sample.uncompressed_size);
    is_compressed && is_unbalanced_by_compression(&uncompressed(), |id| training[id as usize].sample.size)
}
