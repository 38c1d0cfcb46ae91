//! How a mixture numbers and names the samples of its sources.
//!
//! Ids go through the training samples of one source after another, and then likewise through their validation splits.

use std::ops::Range;

use reshuffle_plan::{SampleId, SizeProfile, VALIDATION_IDS_WITH_READERS};

use super::read::Manifest;

/// The training samples of one source, or its validation split.
pub(crate) struct Span<'a> {
    /// The source's name, if the corpus is a mixture.
    pub source: Option<&'a str>,
    pub manifest: &'a Manifest,
    /// The ids in that source's manifest.
    pub own_ids: Range<u64>,
    /// The id that the first of them has in the corpus.
    pub first_id: u64,
}

impl Manifest {
    /// All samples, in the order of their ids. It is not for a view.
    pub(crate) fn spans(&self) -> Vec<Span<'_>> {
        let parts = self.parts().iter().map(|part| (Some(&*part.name), &part.manifest));
        let sources = parts.chain(self.parts().is_empty().then_some((None, self)));
        let training = sources.clone().map(|it| (it, 0..it.1.sizes().samples()));
        let mut end = 0;
        let span = |((source, manifest), own_ids): (_, Range<u64>)| {
            let first_id = end;
            end += own_ids.end - own_ids.start;
            Span { source, manifest, own_ids, first_id }
        };
        training.chain(sources.map(|it| (it, it.1.sizes().validation_ids()))).map(span).collect()
    }
}

/// Which of the sources that have these profiles has the sample, and its id there.
pub fn locate<'a>(
    profiles: impl Iterator<Item = &'a SizeProfile> + Clone,
    SampleId(mut sample): SampleId,
) -> Option<(usize, SampleId)> {
    if let Some(number) = sample.checked_sub(VALIDATION_IDS_WITH_READERS) {
        sample = profiles.clone().map(SizeProfile::samples).sum::<u64>() + number;
    }
    let training = profiles.clone().map(|sizes| 0..sizes.samples()).enumerate();
    for (source, ids) in training.chain(profiles.map(SizeProfile::validation_ids).enumerate()) {
        match sample.checked_sub(ids.end - ids.start) {
            Some(later) => sample = later,
            None => return Some((source, SampleId(ids.start + sample))),
        }
    }
    None
}

/// A sample's key in a mixture.
pub fn key_under(source: &str, key: &[u8]) -> Vec<u8> {
    [source.as_bytes(), key].join(&b'/')
}
