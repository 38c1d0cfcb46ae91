//! Gives the samples their ids, and writes the manifest.
//!
//! Ids go by size, so that a scheme can match sizes without a table of the corpus. It is the size before
//! compression, unless that misleads so much that some epochs would move most of the stored bytes. The validation split comes last, so the training samples
//! have the ids that they would have without it.

use std::path::Path;

use rayon::prelude::*;
use reshuffle_plan::SizeProfile;

use super::indexed_file::IndexedFile;
use crate::{
    CorpusError, Location, Manifest, Rules,
    filter::Filter,
    formats::Extent,
    key,
    manifest::{Draft, Entry, Files, Origin, Place},
    source::Stamp,
};

/// A ring with the default spare moves about a quarter of the ids' weight an epoch, and is to stay under half of uncoded.
const MAX_SHARE_OF_A_QUARTER: f64 = 0.45;
/// The ids are weighed in at most so many stretches, which must be long enough for chance to even out.
const STRETCHES: usize = 256;
const LEAST_STRETCH: usize = 64;

pub fn write_manifest(
    corpus: &Location,
    indexed: &[IndexedFile],
    validation: &Filter,
    mut files: Files,
    path: &Path,
) -> Result<Manifest, CorpusError> {
    let mut ranked = rank(indexed, validation, |sample| sample.uncompressed_size);
    files.findings.by_stored_size = files.selection.rules == Rules::Current && compress_unevenly(&ranked);
    if files.findings.by_stored_size {
        drop(ranked);
        ranked = rank(indexed, validation, |sample| sample.size);
    }
    let corpus = corpus.to_string();
    let training = ranked.partition_point(|((is_validation, ..), ..)| !is_validation);
    let samples = match u32::try_from(ranked.len()) {
        Ok(_) if training == 0 => return Err(CorpusError::Empty { corpus }),
        Ok(samples) => samples,
        Err(_) => return Err(CorpusError::unusable(corpus, "has 2^32 samples or more", "split it")),
    };
    let entry = |id: u32| {
        let (_, indexed, sample) = ranked[id as usize];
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
    let widths = (0..samples).into_par_iter().map(|id| entry(id).slot_bytes()).map(|width| (width, width));
    let (widest, total) = widths.reduce(|| (0, 0), |a, b| (a.0.max(b.0), a.1 + b.1));
    let slot_bytes = widest.min(total / ranked.len() * 3 / 2);

    let [sizes, split] = [&ranked[..training], &ranked[training..]].map(|ranked| {
        SizeProfile::of(ranked.len() as u32, |id| ranked[id as usize].0.1)
            .compressed(|id| ranked[id as usize].2.size)
    });
    let sizes = sizes.with_validation(split);
    Draft { origin: Origin::Files(files), sizes, slot_bytes, entry: &entry }.write(path)
}

/// A sample behind what it is sorted by: whether it is for validation, its size, and a tie-break.
type Ranked<'a> = ((bool, u64, u64), &'a IndexedFile, &'a Extent);

fn rank<'a>(indexed: &'a [IndexedFile], validation: &Filter, size: fn(&Extent) -> u64) -> Vec<Ranked<'a>> {
    let mut ranked: Vec<_> = indexed
        .par_iter()
        .flat_map_iter(|file| {
            let is_validation = validation.matches(&file.file.path);
            file.samples.iter().map(move |sample| {
                ((is_validation, size(sample), key::tie_break(&file.key(sample))), file, sample)
            })
        })
        .collect();
    ranked.par_sort_unstable_by(|a, b| a.0.cmp(&b.0).then_with(|| a.1.key(a.2).cmp(&b.1.key(b.2))));
    ranked
}

/// Whether the current rules rank these samples otherwise than those of 0.1.0.
pub fn goes_by_stored_size(indexed: &[IndexedFile], validation: &Filter) -> bool {
    compress_unevenly(&rank(indexed, validation, |sample| sample.uncompressed_size))
}

/// Whether some quarter of the training bytes before compression holds far more than its share of the stored ones. Slices
/// depend on the answer, so it must never change.
fn compress_unevenly(ranked: &[Ranked]) -> bool {
    let ranked = &ranked[..ranked.partition_point(|((is_validation, ..), ..)| !is_validation)];
    let bytes = |ranked: &[Ranked]| {
        let sizes = ranked.iter().map(|(.., sample)| (sample.uncompressed_size, sample.size));
        let (whole, stored) = sizes.fold((0, 0), |sum, sizes| (sum.0 + sizes.0, sum.1 + sizes.1));
        (whole.max(1) as f64, stored as f64)
    };
    let mut stretches =
        Vec::from_iter(ranked.rchunks((ranked.len() / STRETCHES).max(LEAST_STRETCH)).map(bytes));
    stretches.sort_by(|a, b| (b.1 / b.0).total_cmp(&(a.1 / a.0)));
    let (all_whole, all_stored) = bytes(ranked);
    let (mut to_take, mut taken) = (all_whole / 4.0, 0.0);
    for (whole, stored) in stretches {
        taken += stored * (to_take / whole).clamp(0.0, 1.0);
        to_take -= whole;
    }
    taken > MAX_SHARE_OF_A_QUARTER * all_stored
}
