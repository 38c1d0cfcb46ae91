//! The samples that a manifest lists, each verified as it is read.

use std::{
    fs,
    os::unix::fs::FileExt,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    thread::JoinHandle,
};

use reshuffle_compression::{compress, decompress};
use reshuffle_plan::SampleId;
use rustc_hash::FxHashMap;

use super::{
    Cursor, KEYS_A_PAGE, Page, Samples,
    file_order::ids_by_file,
    key_index::KeyIndex,
    key_search::KeySearch,
    unpacked::{Divide, UnpackedFiles},
    visible::Visible,
};
use crate::{
    Change, CorpusError, Location, Manifest, Patience, Synthetic,
    formats::{self, Input},
    manifest::{Entry, Files, Origin},
    progress::ProgressMeter,
    source::{self, File, Source, Stamp, Storage},
    staging::StagingFolder,
};

/// A key index is made once searches have read so many entries. A few lookups in a small manifest leave no file behind.
const ENTRIES_BEFORE_AN_INDEX: u64 = 1 << 16;

/// The `file` of a cursor that goes through the samples by file. Its `sample` counts them in that order.
const BY_FILE: u64 = 1;

pub struct Indexed {
    manifest: Manifest,
    visible: Visible,
    bytes: Bytes,
    /// The last page of keys, which are the likeliest to be asked for.
    listed: FxHashMap<Vec<u8>, SampleId>,
    /// All ids in the order of their files, once keys have been listed that way.
    by_file: Vec<SampleId>,
    index: Option<KeyIndex>,
    /// The thread that makes the index. Lookups go on searching meanwhile, and for good if it fails.
    indexing: Option<JoinHandle<()>>,
    entries_read: AtomicU64,
}

enum Bytes {
    Generated(Synthetic),
    InFiles { source: Arc<dyn Source>, files: Arc<Files>, staging: StagingFolder, unpacked: UnpackedFiles },
}

impl Indexed {
    pub fn open(location: &Location, visible: Visible, staging: &Path) -> Result<Self, CorpusError> {
        let manifest = &visible.source().clone();
        let bytes = match (source::connect(location, Patience::Reports)?, manifest.origin()) {
            (Storage::Synthetic(given), Origin::Synthetic(indexed)) if given == indexed => {
                Bytes::Generated(*indexed)
            }
            (Storage::Files(source), Origin::Files(files)) => {
                let (source, files) = (Arc::from(source), Arc::new(files.clone()));
                let unpacked = UnpackedFiles::new(as_indexed(Arc::clone(&source), files.clone()));
                Bytes::InFiles { source, files, staging: StagingFolder::new(staging), unpacked }
            }
            _ => return Err(manifest.of_another_corpus()),
        };
        Ok(Self {
            manifest: manifest.clone(),
            visible,
            bytes,
            listed: FxHashMap::default(),
            by_file: Vec::new(),
            index: KeyIndex::open(manifest),
            indexing: None,
            entries_read: 0.into(),
        })
    }

    fn find(&mut self, key: &[u8]) -> Result<Option<SampleId>, CorpusError> {
        if let Some(&sample) = self.listed.get(key) {
            return Ok(Some(sample));
        }
        match self.find_in_manifest(key)? {
            Some(sample) if !self.is_taken_down(sample) && self.visible.has(sample)? => Ok(Some(sample)),
            _ => Ok(None),
        }
    }

    fn is_taken_down(&self, sample: SampleId) -> bool {
        self.manifest.taken_down().binary_search(&sample).is_ok()
    }

    /// Makes these the last page, without those that are taken down. Those keep their positions, and so cursors their meaning.
    fn list(&mut self, mut page: Vec<(SampleId, Vec<u8>)>) -> Vec<Vec<u8>> {
        page.retain(|it| !self.is_taken_down(it.0));
        self.listed = page.iter().map(|(id, key)| (key.clone(), *id)).collect();
        page.into_iter().map(|it| it.1).collect()
    }

    /// Finds a sample also if a view hides it. So all views of a manifest share its key index.
    fn find_in_manifest(&mut self, key: &[u8]) -> Result<Option<SampleId>, CorpusError> {
        if let Some(synthetic) = self.manifest.origin().computed() {
            return Ok(number_in(synthetic, key).map(SampleId));
        }
        self.tend_index();
        if let Some(candidates) = self.index.as_ref().and_then(|index| index.candidates(key)) {
            let mut matches = candidates.iter().map(|it| self.manifest.find_among(it.0..it.0 + 1, key));
            return matches.find_map(Result::transpose).transpose();
        }
        self.index = None;
        let search = KeySearch { manifest: &self.manifest, key, entries_read: &self.entries_read };
        match self.size_of_file(key).map(|size| search.among(&(size..=size))).transpose()?.flatten() {
            Some(sample) => Ok(Some(sample)),
            None => search.among(&(0..=u64::MAX)),
        }
    }

    /// Starts to make the index once that is worth it, and opens it when it is there.
    fn tend_index(&mut self) {
        if self.index.is_some() {
            return;
        }
        match &self.indexing {
            Some(thread) if thread.is_finished() => self.index = KeyIndex::open(&self.manifest),
            None if self.entries_read.load(Relaxed) >= ENTRIES_BEFORE_AN_INDEX => {
                let manifest = self.manifest.clone();
                // In the global pool, searches would wait behind this work.
                self.indexing = Some(reshuffle_threads::spawn(move || {
                    if let Ok(pool) = rayon::ThreadPoolBuilder::new().build() {
                        _ = pool.install(|| KeyIndex::make(&manifest));
                    }
                }));
            }
            _ => {}
        }
    }

    /// Whether some samples can only be had by unpacking their files, since no copy is staged here.
    fn needs_unpacking(&self) -> bool {
        matches!(&self.bytes, Bytes::InFiles { files, staging, .. }
            if files.staged.iter().any(|it| it.copy.bytes > 0 && !staging.path_of(&it.copy).exists()))
    }

    /// In a corpus of plain files, the size of the file that this key names. Such files have the most different sizes.
    fn size_of_file(&self, key: &[u8]) -> Option<u64> {
        let Bytes::InFiles { source, files, .. } = &self.bytes else { return None };
        let is_plain = files.tallies.is_empty() && files.staged.is_empty() && crate::key::is_contained(key);
        Some(is_plain.then(|| source.companion(key))?.ok()??.1.stamp.bytes)
    }
}

impl Samples for Indexed {
    fn keys(&mut self, from: Cursor) -> Result<Page, CorpusError> {
        let count = self.visible.count();
        if from.sample == 0 && count > 0 && self.needs_unpacking() {
            let (id, Entry { key, .. }) = self.visible.entries(0..1)?.remove(0);
            return Ok((self.list(vec![(id, key)]), Some(Cursor { file: BY_FILE, sample: 1, ..from })));
        }
        let ids = from.sample.min(count)..from.sample.saturating_add(KEYS_A_PAGE).min(count);
        let next = (ids.end < count).then_some(Cursor { sample: ids.end, ..from });
        if let (BY_FILE, Bytes::InFiles { files, .. }) = (from.file, &self.bytes) {
            if self.by_file.is_empty() {
                self.by_file = ids_by_file(&self.visible, files)?;
            }
            let ids = &self.by_file[ids.start as usize..ids.end as usize];
            let keys = ids.iter().map(|&id| self.manifest.entry(id).map(|entry| (id, entry.key)));
            return Ok((self.list(keys.collect::<Result<_, _>>()?), next));
        }
        Ok((self.list(self.visible.keys(ids)?), next))
    }

    fn contains(&mut self, key: &[u8]) -> Result<bool, CorpusError> {
        Ok(self.find(key)?.is_some())
    }

    fn read(&mut self, key: &[u8]) -> Result<Option<Vec<u8>>, CorpusError> {
        let Some(sample) = self.find(key)? else { return Ok(None) };
        let Entry { size, uncompressed_size, hash, place, .. } = self.manifest.entry(sample)?;
        let (is_right, damaged) =
            (|stored: &[u8]| blake3::hash(stored) == hash, || self.manifest.damaged_at(sample));
        let (source, files, staging, unpacked) = match &mut self.bytes {
            Bytes::Generated(synthetic) => {
                return generate(synthetic, key).filter(|it| is_right(it)).map(Some).ok_or_else(damaged);
            }
            Bytes::InFiles { source, files, staging, unpacked } => (source, files, staging, unpacked),
        };
        let place = place.ok_or_else(damaged)?;
        let (path, mut stored) = (&key[..place.path_bytes], vec![0; size as usize]);
        let changed = || source.changed(path, Change::Modified);
        let Some(staged) = files.staged_file(path) else {
            if size > 0 {
                let file = File { path: path.into(), stamp: Stamp::of_any_version(place.stamp.bytes) };
                source.read_at(&file, place.offset, &mut stored)?;
            }
            return is_right(&stored).then_some(Some(stored)).ok_or_else(changed);
        };
        // A copy that is missing, damaged or erased is left as it is, since it may be a job's.
        let copy = fs::File::open(staging.path_of(&staged.copy));
        if copy.and_then(|it| it.read_exact_at(&mut stored, place.offset)).is_ok() && is_right(&stored) {
            return Ok(Some(decompress(key, &stored).map_err(|_| damaged())?.unwrap_or(stored)));
        }
        let file = File { path: path.into(), stamp: Stamp::of_any_version(staged.file.stamp.bytes) };
        let is_sound = |bytes: &Vec<u8>| {
            bytes.len() as u64 == uncompressed_size.unwrap_or(size)
                && is_right(compress(key, bytes).as_ref().unwrap_or(bytes))
        };
        let found = unpacked.read(&file, key)?.filter(is_sound);
        if found.is_none() {
            // The file may be put back before the next try.
            unpacked.forget(path);
        }
        found.map(Some).ok_or_else(changed)
    }
}

/// Divides files into the very samples that they were indexed with.
fn as_indexed(source: Arc<dyn Source>, files: Arc<Files>) -> Divide {
    let partitioning = files.partitioning();
    Arc::new(move |file, sink| {
        let meter = ProgressMeter::new(&|_| ());
        let input = Input::new(&*source, file, &meter).on_demand();
        formats::divide(input, files.context(&partitioning), &mut sink.for_input(input)).map(drop)
    })
}

/// The number of the generated sample that has this key.
pub fn number_in(synthetic: &Synthetic, key: &[u8]) -> Option<u64> {
    Synthetic::number(key).filter(|&number| number < synthetic.samples && Synthetic::key(number) == key)
}

pub fn generate(synthetic: &Synthetic, key: &[u8]) -> Option<Vec<u8>> {
    let number = number_in(synthetic, key)?;
    let mut bytes = vec![0; synthetic.size(SampleId(number)) as usize];
    synthetic.fill(number, 0, &mut bytes);
    Some(bytes)
}
