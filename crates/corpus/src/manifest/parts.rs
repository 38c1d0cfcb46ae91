//! How a mixture numbers and names the samples of its sources.
//!
//! Ids go through the training samples of one source after another, and then likewise through their validation splits.

use reshuffle_plan::{SampleId, SizeProfile, VALIDATION_IDS_WITH_READERS};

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
