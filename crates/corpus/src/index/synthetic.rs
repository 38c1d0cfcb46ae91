//! Indexes a generated corpus.

use std::{io, path::Path};

use rayon::prelude::*;
use reshuffle_plan::{SampleId, SizeProfile, SizeProfileBuilder};

use super::sorter::{Rank, Sorted, Sorter};
use crate::{
    CorpusError, IndexStage, Manifest, Synthetic, key,
    manifest::{Draft, Entry, Origin, batches_of_ids},
    progress::ProgressMeter,
};

pub fn index(synthetic: &Synthetic, path: &Path, meter: &ProgressMeter) -> Result<Manifest, CorpusError> {
    synthetic.check().map_err(|problem| {
        CorpusError::unusable(
            format!("synthetic:{synthetic}"),
            format!("is refused: {problem}"),
            "change that",
        )
    })?;
    let origin = Origin::Synthetic(*synthetic);
    let entry = |&(rank, number): &(Rank, u64)| {
        meter.add(1, rank.size);
        Entry::generated(synthetic, number)
    };
    if synthetic.is_computed {
        return Draft { origin, sizes: synthetic.sizes(), slot_bytes: 0 }.write(path, [], entry);
    }
    let (sorted, sizes) = sort(synthetic, path).map_err(CorpusError::writing(path))?;
    meter.begin(IndexStage::Hashing, synthetic.samples, sizes.bytes());
    let widest = Entry {
        uncompressed_hash: None,
        size: sizes.largest(),
        uncompressed_size: None,
        hash: [0; 32],
        key: Synthetic::key(synthetic.samples),
        place: None,
    };
    let draft = Draft { origin, sizes, slot_bytes: widest.slot_bytes() };
    let manifest = draft.write(path, sorted.batches(u64::cmp), entry)?;
    meter.report();
    Ok(manifest)
}

/// Ranks the files' numbers as a folder of those files would be ranked.
fn sort(synthetic: &Synthetic, path: &Path) -> io::Result<(Sorted<u64>, SizeProfile)> {
    let ranked = |number| {
        let tie_break = key::tie_break(&Synthetic::key(number));
        (Rank { is_validation: false, size: synthetic.size(SampleId(number)), tie_break }, number)
    };
    let (mut sorter, mut sizes) = (Sorter::beside(path)?, SizeProfileBuilder::default());
    batches_of_ids(synthetic.samples)
        .try_for_each(|numbers| sorter.extend(numbers.into_par_iter().map(ranked)))?;
    let sorted = sorter.finish()?;
    for batch in sorted.batches(u64::cmp) {
        batch?.iter().for_each(|(rank, _)| sizes.push(rank.size, rank.size));
    }
    Ok((sorted, sizes.finish()))
}
