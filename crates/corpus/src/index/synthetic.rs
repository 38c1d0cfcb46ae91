//! Indexes a generated corpus.

use std::path::Path;

use rayon::prelude::*;
use reshuffle_plan::SizeProfile;

use crate::{
    CorpusError, IndexStage, Manifest, Synthetic, key,
    manifest::{Draft, Entry, Origin},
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
    let rank = |number| (synthetic.size(number), key::tie_break(&Synthetic::key(number)), number);
    let mut ranked: Vec<_> = (0..synthetic.samples).into_par_iter().map(rank).collect();
    ranked.par_sort_unstable();
    let sizes = SizeProfile::of(synthetic.samples, |sample| ranked[sample as usize].0);

    meter.begin(IndexStage::Hashing, synthetic.samples, sizes.bytes());
    let entry = |sample| {
        let (size, _, number) = ranked[sample as usize];
        let hash = synthetic.hash(number);
        meter.add(1, size);
        Entry { size, uncompressed_size: None, hash, key: Synthetic::key(number), place: None }
    };
    let widest = Entry {
        size: sizes.largest(),
        uncompressed_size: None,
        hash: [0; 32],
        key: Synthetic::key(synthetic.samples),
        place: None,
    };
    let origin = Origin::Synthetic(*synthetic);
    let manifest = Draft { origin, sizes, slot_bytes: widest.slot_bytes(), entry: &entry }.write(path)?;
    meter.report();
    Ok(manifest)
}
