//! The one test of whether two manifests have the same sample. See journal/one-test-for-the-same-sample.md.

use std::ops::Range;

use rayon::prelude::*;
use reshuffle_plan::{SampleId, grid::SampleSet};
use rustc_hash::{FxHashMap, FxHashSet};
use twox_hash::XxHash3_64;

use super::{
    format::{Entry, Files, Origin, StagedFile},
    parts::{Span, key_under},
    read::{Manifest, batches_of_ids},
};
use crate::{CorpusError, formats::Partitioning, source::File};

/// What a manifest knows a sample by.
#[derive(Clone, Copy)]
pub struct Traits<'a> {
    pub id: SampleId,
    /// A hash of its key, with its source's name.
    pub key: u64,
    /// The start of the hash of its stored bytes. Those of a compressed sample depend on its key.
    pub stored: u64,
    /// The same before compression. Manifests up to 0.3.0 have none for a compressed sample.
    pub content: Option<u64>,
    /// Before compression, and as stored.
    pub sizes: [u64; 2],
    /// Absent if it is read in place, since its bytes then depend on nothing but its file.
    pub row: Option<Row<'a>>,
}

/// Where a staged sample was cut from.
#[derive(Clone, Copy)]
pub struct Row<'a> {
    /// The source's name, if the corpus is a mixture.
    pub source: Option<&'a str>,
    pub files: &'a Files,
    pub file: &'a StagedFile,
    /// A hash of all that its bytes depend on besides the file, such as the types that other files have settled.
    reading: u64,
    /// A hash of the file's size, and of the sample's number or name there.
    pub place: u64,
}

/// Tells a file from the others of its manifest: its source and its path.
pub type FileId<'a> = (Option<&'a str>, &'a [u8]);

impl<'a> Row<'a> {
    pub fn file_id(&self) -> FileId<'a> {
        (self.source, &self.file.file.path)
    }

    pub fn is_read_unlike(&self, other: &Row) -> bool {
        self.reading != other.reading
    }

    /// Whether rows that are equal under its columns are equal under the other's too. Both are of one file, whose folders
    /// may give columns.
    pub fn has_the_columns_of(&self, other: &Row) -> bool {
        self.selects_the_columns_of(other) && self.file.file.path.ends_with(&other.file.file.path)
    }

    pub fn selects_the_columns_of(&self, other: &Row) -> bool {
        let [ours, theirs] = [self, other].map(|it| &it.files.selection.columns);
        ours.is_empty() || !theirs.is_empty() && ours.is_superset(theirs)
    }
}

/// As [`Row::place`]. `name` is what follows the file's path in the sample's key.
pub fn place_in(files: &Files, file: &StagedFile, name: &[u8]) -> u64 {
    // Another window gives a number other tokens.
    let window = files.selection.window.map_or(0, |it| u64::from(it.tokens.get()) << 40);
    XxHash3_64::oneshot_with_seed(file.file.stamp.bytes ^ window, name)
}

/// As [`Traits::stored`].
pub fn start_of(hash: &[u8; 32]) -> u64 {
    u64::from_le_bytes(hash.as_chunks().0[0])
}

#[derive(PartialEq, Eq)]
pub enum Likeness {
    Same,
    /// Nothing shows whether they are.
    Unclear,
    Other,
}

impl Traits<'_> {
    /// The best hash that it has.
    pub fn bytes(&self) -> u64 {
        self.content.unwrap_or(self.stored)
    }

    pub fn hashes(&self) -> impl Iterator<Item = u64> + use<> {
        self.content.filter(|&it| it != self.stored).into_iter().chain([self.stored])
    }

    /// For two samples that share no hash.
    pub fn likeness_by_row(&self, other: &Traits) -> Likeness {
        let Some((ours, theirs)) = self.row.zip(other.row).filter(|(a, b)| a.place == b.place) else {
            return Likeness::Other;
        };
        let [one, another] = [ours, theirs].map(|it| &it.file.file);
        if ours.is_read_unlike(&theirs) && may_be_one_path(&one.path, &another.path) {
            let is_unchanged = one.stamp == another.stamp && !one.stamp.version.is_empty();
            return if is_unchanged { Likeness::Same } else { Likeness::Unclear };
        }
        // A file that was renamed has other stored bytes.
        let lacks_a_hash = self.content.and(other.content).is_none();
        if lacks_a_hash && self.sizes == other.sizes { Likeness::Unclear } else { Likeness::Other }
    }
}

/// Whether they may lead to one file, from two folders of which one holds the other.
fn may_be_one_path(one: &[u8], other: &[u8]) -> bool {
    let parts = |path| <[u8]>::rsplit(path, |&it| it == b'/');
    parts(one).zip(parts(other)).all(|(a, b)| a == b)
}

/// The samples of a whole manifest.
pub struct Samples<'a> {
    whole: &'a Manifest,
    spans: Vec<(Span<'a>, Rows<'a>)>,
}

/// By path, each staged file with its reading.
type Rows<'a> = FxHashMap<&'a [u8], (&'a StagedFile, u64)>;

impl<'a> Samples<'a> {
    pub fn of(whole: &'a Manifest) -> Self {
        let rows = |files: &'a Files, partitioning: Partitioning| {
            let context = files.context(&partitioning);
            files.staged.iter().map(|it| (&it.file.path[..], (it, context.reading(&it.file.path)))).collect()
        };
        let with_rows = |span: Span<'a>| match span.manifest.origin() {
            Origin::Files(files) if !span.own_ids.is_empty() => (span, rows(files, files.partitioning())),
            _ => (span, Rows::default()),
        };
        Self { whole, spans: whole.spans().into_iter().map(with_rows).collect() }
    }

    pub fn has_rows(&self) -> bool {
        self.spans.iter().any(|it| !it.1.is_empty())
    }

    /// Whether it has the row's file, unchanged and in the same source. The row may be of another manifest.
    pub fn has_the_file_of(&self, row: &Row) -> bool {
        self.has(row.source, &row.file.file)
    }

    fn has(&self, source: Option<&str>, File { path, stamp, .. }: &File) -> bool {
        let mut sources = self.spans.iter().filter(|it| it.0.source == source);
        sources.any(|it| it.1.get(&path[..]).is_some_and(|it| it.0.file.stamp == *stamp))
    }

    /// Whether it has a file that the `other` lacks, and reads one of the size of one of these `rows`' in another way. If not,
    /// reading can tie none of its samples to them.
    pub fn may_need_reading(&self, other: &Samples, rows: &[Traits]) -> bool {
        let mut readings = FxHashMap::<_, FxHashSet<_>>::default();
        for row in rows.iter().filter_map(|it| it.row) {
            readings.entry(row.file.file.stamp.bytes).or_default().insert(row.reading);
        }
        let files = || self.spans.iter().flat_map(|(span, rows)| rows.values().map(|it| (span.source, it)));
        let is_read_unlike = |(file, reading): &(&StagedFile, u64)| {
            readings.get(&file.file.stamp.bytes).is_some_and(|it| it.iter().any(|it| it != reading))
        };
        files().any(|it| is_read_unlike(it.1)) && files().any(|(source, it)| !other.has(source, &it.0.file))
    }

    pub fn training_ids(&self) -> Range<u64> {
        0..self.whole.sizes().samples()
    }

    pub fn all_ids(&self) -> Range<u64> {
        0..self.whole.sizes().all_samples()
    }

    pub fn with_ids(&self, ids: &SampleSet) -> Result<Vec<Traits<'a>>, CorpusError> {
        ids.par_iter().map(|&id| self.entry(id).map(|(span, entry)| self.traits(id, span, &entry))).collect()
    }

    /// A sample's entry, in the manifest of its source.
    pub fn entry(&self, SampleId(id): SampleId) -> Result<(usize, Entry), CorpusError> {
        let number =
            self.spans.iter().rposition(|it| it.0.first_id <= id).expect("the first span begins at 0");
        let span = &self.spans[number].0;
        Ok((number, span.manifest.entry(SampleId(id - span.first_id + span.own_ids.start))?))
    }

    /// One pass over the spans that begin among these ids.
    pub fn matching(
        &self,
        ids: Range<u64>,
        is_wanted: impl Fn(&Traits, &Entry) -> bool + Sync,
    ) -> Result<Vec<Traits<'a>>, CorpusError> {
        let mut found = Vec::new();
        for (number, (span, _)) in self.spans.iter().enumerate().filter(|it| ids.contains(&it.1.0.first_id)) {
            for batch in batches_of_ids(span.own_ids.end - span.own_ids.start) {
                let entries = span
                    .manifest
                    .entries(span.own_ids.start + batch.start..span.own_ids.start + batch.end)?;
                found.par_extend(entries.into_par_iter().enumerate().filter_map(|(at, entry)| {
                    let traits =
                        self.traits(SampleId(span.first_id + batch.start + at as u64), number, &entry);
                    is_wanted(&traits, &entry).then_some(traits)
                }));
            }
        }
        Ok(found)
    }

    fn traits(&self, id: SampleId, span: usize, entry: &Entry) -> Traits<'a> {
        let (span, rows) = &self.spans[span];
        let key = match span.source.or(self.whole.0.source_name.get().map(String::as_str)) {
            Some(name) => XxHash3_64::oneshot(&key_under(name, &entry.key)),
            None => XxHash3_64::oneshot(&entry.key),
        };
        let stored = start_of(&entry.hash);
        let content = match (entry.uncompressed_size, entry.uncompressed_hash) {
            (None, _) => Some(stored),
            (_, Some(hash)) => Some(u64::from_le_bytes(hash)),
            (_, None) => self.whole.0.contents.get().and_then(|it| it.get(&id).copied()),
        };
        let row = entry.place.as_ref().and_then(|place| {
            let (path, name) = entry.key.split_at(place.path_bytes);
            let &(file, reading) = rows.get(path)?;
            let Origin::Files(files) = span.manifest.origin() else { return None };
            Some(Row { source: span.source, files, file, reading, place: place_in(files, file, name) })
        });
        Traits {
            id,
            key,
            stored,
            content,
            sizes: [entry.uncompressed_size.unwrap_or(entry.size), entry.size],
            row,
        }
    }
}

impl Manifest {
    /// Whether the bytes of some samples depend on how their files are read.
    pub fn has_rows(&self) -> bool {
        Samples::of(self).has_rows()
    }

    /// From now on, takedowns see the keys of this added source as its job does.
    #[must_use]
    pub fn added_as(self, name: &str) -> Self {
        _ = self.0.source_name.set(name.into());
        self
    }
}
