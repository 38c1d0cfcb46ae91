//! A takedown binds bytes: in any manifest it has the samples with the bytes that were taken down.

use std::ops::Range;

use base64::{Engine, engine::general_purpose::STANDARD};
use rayon::prelude::*;
use reshuffle_plan::{SampleId, grid::SampleSet};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use super::{
    format::Entry,
    parts::{Span, key_under},
    read::{Manifest, batches_of_ids},
};
use crate::CorpusError;

const MARK_BYTES: usize = 16;

/// A takedown is stored beside the manifest, so its fields and its marks must keep their meaning.
#[derive(PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Takedown {
    /// The digest of the whole manifest that has these ids.
    manifest: [u8; 32],
    samples: SampleSet,
    /// Each sample's [`Mark`], in base 64.
    marks: String,
    /// The contents that the validation split has too. It keeps them.
    held_out: Vec<u64>,
}

/// What a manifest has of a takedown.
#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TakenSamples {
    pub samples: SampleSet,
    /// These samples have the key of a sample that was taken down, and bytes that the takedown's own manifest is
    /// not known to have. So each may be that sample in another encoding, or a new one.
    pub rewritten: SampleSet,
}

/// Hashes of a sample's key and of its bytes before compression.
#[derive(Clone, Copy)]
struct Mark {
    key: u64,
    content: u64,
}

impl Mark {
    fn of(span: &Span, entry: &Entry) -> Self {
        let key = match span.source {
            Some(name) => XxHash3_64::oneshot(&key_under(name, &entry.key)),
            None => XxHash3_64::oneshot(&entry.key),
        };
        let content = entry.uncompressed_hash.unwrap_or(entry.hash.as_chunks().0[0]);
        Self { key, content: u64::from_le_bytes(content) }
    }
}

impl Takedown {
    /// `samples` are training samples of the `whole` manifest.
    pub fn of(whole: &Manifest, samples: SampleSet) -> Result<Self, CorpusError> {
        let marks = marks_of(whole, &samples)?;
        let held_out = with_contents(whole, whole.sizes().validation_ids(), &contents_of(&marks))?;
        let mut held_out = Vec::from_iter(held_out.iter().map(|it| it.1.content));
        held_out.sort_unstable();
        held_out.dedup();
        let marks = Vec::from_iter(marks.iter().map(|it| [it.key, it.content].map(u64::to_le_bytes)));
        let marks = STANDARD.encode(marks.as_flattened().as_flattened());
        Ok(Self { manifest: whole.digest(), samples, marks, held_out })
    }

    /// The other samples of the `whole` manifest that have the bytes of one of these.
    pub fn copies_of(whole: &Manifest, samples: &SampleSet) -> Result<SampleSet, CorpusError> {
        let all = with_contents(whole, all_ids(whole), &contents_of(&marks_of(whole, samples)?))?;
        Ok(all.into_iter().map(|it| it.0).filter(|&id| !samples.has(id)).collect())
    }

    pub fn is_valid(&self) -> bool {
        base64::encoded_len(self.samples.len() * MARK_BYTES, true) == Some(self.marks.len())
    }

    /// The takedown's samples, if it was made on the manifest with this digest.
    pub fn samples_in(&self, digest: [u8; 32]) -> Option<&SampleSet> {
        (self.manifest == digest).then_some(&self.samples)
    }

    /// The digest of the manifest that it was made on.
    pub fn made_on(&self) -> [u8; 32] {
        self.manifest
    }

    /// What the `whole` manifest has of each takedown. It may have been made before or after theirs, which `open` finds
    /// by their digests.
    pub fn find_all(
        takedowns: &[&Self],
        whole: &Manifest,
        open: &dyn Fn([u8; 32]) -> Option<Manifest>,
    ) -> Result<Vec<TakenSamples>, CorpusError> {
        let marks = Vec::from_iter(takedowns.iter().map(|it| it.marks()));
        let (keys, contents): (FxHashSet<_>, FxHashSet<_>) =
            marks.iter().flatten().map(|it| (it.key, it.content)).unzip();
        let (mut by_key, mut by_content) = (FxHashMap::default(), FxHashMap::<_, Vec<_>>::default());
        let ids = if keys.is_empty() { 0..0 } else { all_ids(whole) };
        for (id, mark) in matching(whole, ids, |it| keys.contains(&it.key) || contents.contains(&it.content))?
        {
            by_key.insert(mark.key, (id, mark.content));
            by_content.entry(mark.content).or_default().push(id);
        }
        let (training, mut found) = (whole.sizes().samples(), Vec::new());
        let mut changed = FxHashMap::<_, Vec<_>>::default();
        for (number, (takedown, marks)) in takedowns.iter().zip(&marks).enumerate() {
            let mut samples = Vec::new();
            for content in contents_of(marks) {
                let is_held_out = takedown.held_out.binary_search(&content).is_ok();
                let all = by_content.get(&content).into_iter().flatten().copied();
                samples.extend(all.filter(|id| id.0 < training || !is_held_out));
            }
            let successors =
                marks.iter().filter_map(|it| by_key.get(&it.key).filter(|now| now.1 != it.content));
            successors.for_each(|&now| changed.entry(takedown.manifest).or_default().push((number, now)));
            found.push((samples, Vec::new()));
        }
        for (digest, successors) in changed {
            let contents = successors.iter().map(|(_, now)| now.1).collect();
            let former = open(digest).map(|it| with_contents(&it, all_ids(&it), &contents)).transpose()?;
            let former = FxHashSet::from_iter(former.iter().flatten().map(|it| it.1.content));
            for (number, (id, _)) in successors.into_iter().filter(|(_, now)| !former.contains(&now.1)) {
                found[number].1.push(id);
            }
        }
        let sets = |(samples, rewritten): (Vec<_>, Vec<_>)| TakenSamples {
            samples: samples.into_iter().collect(),
            rewritten: rewritten.into_iter().collect(),
        };
        Ok(found.into_iter().map(sets).collect())
    }

    /// The subset of these samples of the `whole` manifest whose keys it does not have.
    pub fn unnamed_among(&self, whole: &Manifest, samples: &SampleSet) -> Result<SampleSet, CorpusError> {
        if samples.is_empty() {
            return Ok(SampleSet::default());
        }
        let keys = FxHashSet::from_iter(self.marks().iter().map(|it| it.key));
        let marked = samples.iter().zip(marks_of(whole, samples)?);
        Ok(marked.filter(|it| !keys.contains(&it.1.key)).map(|it| *it.0).collect())
    }

    /// With [`Self::made_on`], it decides which samples it has in another manifest.
    pub fn marks_as_text(&self) -> &str {
        &self.marks
    }

    fn marks(&self) -> Vec<Mark> {
        let bytes = STANDARD.decode(&self.marks).unwrap_or_default();
        let mark = |pair: &[[u8; 8]; 2]| {
            let [key, content] = pair.map(u64::from_le_bytes);
            Mark { key, content }
        };
        bytes.as_chunks().0.as_chunks().0.iter().map(mark).collect()
    }
}

fn marks_of(whole: &Manifest, samples: &SampleSet) -> Result<Vec<Mark>, CorpusError> {
    let spans = whole.spans();
    let mark = |&SampleId(id): &SampleId| {
        let span = spans.iter().rfind(|it| it.first_id <= id).expect("the first span begins at 0");
        Ok(Mark::of(span, &span.manifest.entry(SampleId(id - span.first_id + span.own_ids.start))?))
    };
    samples.par_iter().map(mark).collect()
}

fn contents_of(marks: &[Mark]) -> FxHashSet<u64> {
    marks.iter().map(|it| it.content).collect()
}

fn all_ids(whole: &Manifest) -> Range<u64> {
    0..whole.sizes().all_samples()
}

fn with_contents(
    whole: &Manifest,
    ids: Range<u64>,
    contents: &FxHashSet<u64>,
) -> Result<Vec<(SampleId, Mark)>, CorpusError> {
    matching(whole, ids, |it| contents.contains(&it.content))
}

/// One pass over the spans that begin among these ids.
fn matching(
    whole: &Manifest,
    ids: Range<u64>,
    is_wanted: impl Fn(&Mark) -> bool + Sync,
) -> Result<Vec<(SampleId, Mark)>, CorpusError> {
    let mut found = Vec::new();
    for span in whole.spans().iter().filter(|it| ids.contains(&it.first_id)) {
        for batch in batches_of_ids(span.own_ids.end - span.own_ids.start) {
            let own_ids = span.own_ids.start + batch.start..span.own_ids.start + batch.end;
            let judge = |entry| Some(Mark::of(span, &entry)).filter(&is_wanted);
            let judged =
                (span.first_id + batch.start..).zip(span.manifest.map_entries(own_ids, |_| true, judge)?);
            found.extend(judged.filter_map(|(id, mark)| Some((SampleId(id), mark?))));
        }
    }
    Ok(found)
}
