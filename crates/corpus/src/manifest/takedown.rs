//! Samples that are taken down from a manifest, named so that they are found again after the corpus is indexed anew.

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

/// Bytes that more samples have are boilerplate, and do not show where a sample has moved.
const MOST_COPIES: usize = 8;
const MARK_BYTES: usize = 16;

/// It is stored beside the manifest, so its fields and its marks must keep their meaning.
#[derive(PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Takedown {
    /// The digest of the whole manifest that has these ids.
    manifest: [u8; 32],
    samples: SampleSet,
    /// Each sample's [`Mark`], in base 64.
    marks: String,
}

/// Hashes of a sample's key and of its bytes before compression.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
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
        let spans = whole.spans();
        let mark = |&SampleId(id): &SampleId| {
            let span = spans.iter().rfind(|it| it.first_id <= id).expect("the first span begins at 0");
            let entry = span.manifest.entry(SampleId(id - span.first_id + span.own_ids.start))?;
            let Mark { key, content } = Mark::of(span, &entry);
            Ok([key, content].map(u64::to_le_bytes))
        };
        let marks = samples.par_iter().map(mark).collect::<Result<Vec<_>, CorpusError>>()?;
        let marks = STANDARD.encode(marks.as_flattened().as_flattened());
        Ok(Self { manifest: whole.digest(), samples, marks })
    }

    pub fn is_valid(&self) -> bool {
        base64::encoded_len(self.samples.len() * MARK_BYTES, true) == Some(self.marks.len())
    }

    /// Its samples, if it was made on the manifest with this digest.
    pub fn samples_in(&self, digest: [u8; 32]) -> Option<&SampleSet> {
        (self.manifest == digest).then_some(&self.samples)
    }

    /// The samples that each takedown has in the `whole` manifest, which may have been made before or after theirs.
    ///
    /// In another manifest than its own, a takedown has the samples with its keys. Where such a key is gone or has other
    /// bytes, it also has the samples with the former bytes, so that it follows a renamed file or a row that has moved.
    pub fn find_all(takedowns: &[&Self], whole: &Manifest) -> Result<Vec<SampleSet>, CorpusError> {
        let own = |it: &Self| it.samples_in(whole.digest()).cloned();
        let marks = takedowns.iter().map(|it| if own(it).is_some() { Vec::new() } else { it.marks() });
        let marks = Vec::from_iter(marks);
        let Matches { by_key, by_content } = Matches::of(marks.iter().flatten(), whole)?;
        let samples_of = |mark: &Mark| {
            let named = by_key.get(&mark.key);
            let has_moved = named.is_none_or(|&(_, content)| content != mark.content);
            let copies = by_content.get(&mark.content).filter(|it| has_moved && it.len() <= MOST_COPIES);
            named.map(|it| it.0).into_iter().chain(copies.into_iter().flatten().copied())
        };
        let found = |(it, marks): (&&Self, &Vec<Mark>)| {
            own(it).unwrap_or_else(|| marks.iter().flat_map(samples_of).collect())
        };
        Ok(takedowns.iter().zip(&marks).map(found).collect())
    }

    /// All that decides which samples it has in another manifest.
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

/// The samples of a manifest that share a key or their bytes with some marks.
#[derive(Default)]
struct Matches {
    /// With the hash of the bytes that the key has now.
    by_key: FxHashMap<u64, (SampleId, u64)>,
    /// No list grows further once it is over [`MOST_COPIES`].
    by_content: FxHashMap<u64, Vec<SampleId>>,
}

impl Matches {
    /// Reads the whole manifest once, unless there are no marks.
    fn of<'a>(marks: impl Iterator<Item = &'a Mark>, whole: &Manifest) -> Result<Self, CorpusError> {
        let (keys, contents): (FxHashSet<_>, FxHashSet<_>) = marks.map(|it| (it.key, it.content)).unzip();
        let mut matches = Self::default();
        for span in whole.spans().iter().filter(|_| !keys.is_empty()) {
            for batch in batches_of_ids(span.own_ids.end - span.own_ids.start) {
                let ids = span.own_ids.start + batch.start..span.own_ids.start + batch.end;
                let judge = |entry| {
                    let mark = Mark::of(span, &entry);
                    (mark, keys.contains(&mark.key), contents.contains(&mark.content))
                };
                let judged = span.manifest.map_entries(ids, |_| true, judge)?;
                for (id, (mark, has_the_key, has_the_bytes)) in (span.first_id + batch.start..).zip(judged) {
                    if has_the_key {
                        matches.by_key.insert(mark.key, (SampleId(id), mark.content));
                    }
                    if has_the_bytes {
                        let copies = matches.by_content.entry(mark.content).or_default();
                        copies.extend((copies.len() <= MOST_COPIES).then_some(SampleId(id)));
                    }
                }
            }
        }
        Ok(matches)
    }
}
