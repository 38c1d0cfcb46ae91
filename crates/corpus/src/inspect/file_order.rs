//! A source's samples in the order of their files, so that going through them unpacks each file once.

use rayon::prelude::*;
use reshuffle_plan::SampleId;

use super::visible::Visible;
use crate::{
    CorpusError,
    manifest::{Entry, Files, batches_of_ids},
};

/// All visible ids. The first stays first, so that the first key needs no scan, and the rest of its file follows.
pub fn ids_by_file(visible: &Visible, files: &Files) -> Result<Vec<SampleId>, CorpusError> {
    let locate = |(id, Entry { key, place, .. })| {
        let place = place.ok_or_else(|| visible.source().damaged_at(id))?;
        let file = files.staged.binary_search_by(|it| it.file.path[..].cmp(&key[..place.path_bytes]));
        Ok((file.unwrap_or(usize::MAX), place.offset, id))
    };
    let (mut places, mut first_file) = (Vec::new(), None);
    for positions in batches_of_ids(visible.count()) {
        let located: Result<Vec<_>, CorpusError> =
            visible.entries(positions)?.into_par_iter().map(locate).collect();
        for (file, offset, id) in located? {
            let rank = if *first_file.get_or_insert(file) == file { 0 } else { file.saturating_add(1) };
            places.push((rank, offset, id));
        }
    }
    places.get_mut(1..).unwrap_or_default().sort_unstable();
    Ok(places.into_iter().map(|(.., id)| id).collect())
}
