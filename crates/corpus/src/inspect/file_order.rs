//! A manifest's samples in the order of their files, so that going through them unpacks each file once.

use reshuffle_plan::SampleId;

use crate::{
    CorpusError, Manifest,
    manifest::{Files, scan},
};

/// All ids. Sample 0 comes first, so that the first key needs no scan, and the rest of its file follows.
pub fn ids_by_file(manifest: &Manifest, files: &Files) -> Result<Vec<SampleId>, CorpusError> {
    let (mut places, mut first_file) = (Vec::new(), None);
    for batch in scan(manifest) {
        for (file, sample) in batch? {
            let number =
                files.staged.binary_search_by(|it| it.file.path.cmp(&file.path)).unwrap_or(usize::MAX);
            let rank = if *first_file.get_or_insert(number) == number { 0 } else { number.saturating_add(1) };
            places.push((rank, sample.offset, SampleId(places.len() as u64)));
        }
    }
    places.get_mut(1..).unwrap_or_default().sort_unstable();
    Ok(places.into_iter().map(|(.., id)| id).collect())
}
