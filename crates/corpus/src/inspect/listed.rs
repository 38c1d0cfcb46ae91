//! The samples of a corpus that has no manifest. A key names its file, and only that file is read.

use std::{collections::BTreeMap, mem, sync::Arc};

use rustc_hash::FxHashMap;

use super::{
    Cursor, KEYS_A_PAGE, Page, Samples,
    indexed::{generate, number_in},
    unpacked::{UnpackedFiles, row_in},
};
use crate::{
    Change, CorpusError, Format, IndexOptions, Location, Patience, Synthetic,
    file_kind::FileKind,
    formats::{self, Input, Windows},
    index::Outline,
    key::SampleName,
    progress::ProgressMeter,
    source::{self, File, Source, Storage},
};

struct Listed {
    source: Arc<dyn Source>,
    outline: Arc<Outline>,
    format: Format,
    unpacked: UnpackedFiles,
    /// The layout of each token file whose header has been read.
    windows: FxHashMap<Vec<u8>, Windows>,
    /// The files that lookups have relied on since they were last confirmed, by path.
    unconfirmed: BTreeMap<Vec<u8>, File>,
}

/// `location` is one source, and no mixture.
pub(super) fn open(location: &Location, options: &IndexOptions) -> Result<Box<dyn Samples>, CorpusError> {
    options.check(location)?;
    let source: Arc<dyn Source> = match source::connect(location, Patience::Reports)? {
        Storage::Files(source) => source.into(),
        Storage::Synthetic(synthetic) => return Ok(Box::new(*synthetic)),
        Storage::Mixture(_) => unreachable!("a source has no sources of its own"),
    };
    let outline = Arc::new(Outline::of(&*source, options)?);
    let (own_source, own_outline) = (source.clone(), outline.clone());
    let unpacked = UnpackedFiles::new(Arc::new(move |file, sink| {
        let meter = ProgressMeter::new(&|_| ());
        let (input, context) =
            (Input::new(&*own_source, file, &meter).on_demand(), own_outline.context(file));
        let mut sink = sink.for_input(input).without(context.exclusions.get(&file.path));
        formats::divide(input, context, &mut sink).map(drop)
    }));
    let (windows, unconfirmed) = Default::default();
    Ok(Box::new(Listed { source, outline, format: options.selection.format, unpacked, windows, unconfirmed }))
}

impl Listed {
    fn is_one_sample(&self, file: &File) -> bool {
        FileKind::of(&file.path, self.format) == FileKind::Whole
    }

    /// The file that would hold the sample: the key itself, or what comes before a `/` or `#` in it.
    fn file_of(&self, key: &[u8]) -> Option<File> {
        let files = &self.outline.files;
        let at = |path: &[u8]| files.binary_search_by(|it| it.path[..].cmp(path)).ok().map(|it| &files[it]);
        let ends = (0..key.len()).rev().filter(|&end| matches!(key[end], b'/' | b'#'));
        let mut shards = ends.filter_map(|end| at(&key[..end])).filter(|it| !self.is_one_sample(it));
        at(key).filter(|it| self.is_one_sample(it)).or_else(|| shards.next()).cloned()
    }

    /// `None` unless it is a token file.
    fn windows_of(&mut self, file: &File) -> Result<Option<Windows>, CorpusError> {
        if FileKind::of(&file.path, self.format) == FileKind::Tokens && !self.windows.contains_key(&file.path)
        {
            let meter = ProgressMeter::new(&|_| ());
            let input = Input::new(&*self.source, file, &meter);
            let windows = formats::token_windows(input, self.outline.context(file)).map_err(since_opening)?;
            self.windows.insert(file.path.clone(), windows);
        }
        Ok(self.windows.get(&file.path).copied())
    }

    /// Fails unless the bytes are of the version that was listed, as far as the storage can tell. `bytes` is not 0.
    fn read_range(&self, file: &File, offset: u64, bytes: u64) -> Result<Vec<u8>, CorpusError> {
        let mut read = vec![0; bytes as usize];
        match self.source.read_at(file, offset, &mut read).map_err(since_opening)? {
            false if !file.stamp.version.is_empty() => Err(self.changed(file)),
            _ => Ok(read),
        }
    }

    fn confirm_file(&self, file: &File) -> Result<(), CorpusError> {
        match self.source.companion(&file.path)? {
            Some((_, now)) if file.stamp.admits(&now.stamp) => Ok(()),
            Some((_, now)) if file.stamp.bytes == 0 && now.stamp.bytes == 0 => Ok(()),
            _ if file.stamp.bytes == 0 => Err(self.changed(file)),
            // A read knows how each store spells versions, and tells a denial from an absence.
            _ => self.read_range(file, 0, 1).map(drop),
        }
    }

    fn rely_on(&mut self, file: &File) {
        if !self.unconfirmed.contains_key(&file.path) {
            self.unconfirmed.insert(file.path.clone(), file.clone());
        }
    }

    fn changed(&self, file: &File) -> CorpusError {
        since_opening(self.source.changed(&file.path, Change::Modified))
    }
}

/// The usual error for a changed file speaks of a manifest and a job, and there are none here.
fn since_opening(error: CorpusError) -> CorpusError {
    match error {
        CorpusError::Changed { name, change, .. } => {
            CorpusError::unusable(name, format!("{change} after the corpus was opened"), "open it again")
        }
        error => error,
    }
}

impl Samples for Listed {
    fn versions(&self) -> Vec<u64> {
        self.outline.files.iter().map(|file| file.fingerprint() as u64).collect()
    }

    fn keys(&mut self, from: Cursor) -> Result<Page, CorpusError> {
        let files = self.outline.files.get(from.file as usize..).unwrap_or_default();
        let Some(file) = files.first() else { return Ok((Vec::new(), None)) };
        let after = |files: usize| Cursor { file: from.file + files as u64, sample: 0, ..from };
        if self.is_one_sample(file) {
            let plain = files.iter().take(KEYS_A_PAGE as usize).take_while(|it| self.is_one_sample(it));
            let keys = Vec::from_iter(plain.map(|it| it.path.clone()));
            let next = after(keys.len());
            return Ok((keys, Some(next)));
        }
        let file = &file.clone();
        let keys = match self.windows_of(file)? {
            Some(windows) => {
                let numbers = (from.sample..windows.count).take(KEYS_A_PAGE as usize);
                numbers.map(|number| SampleName::Row(number).key(&file.path)).collect()
            }
            None => {
                self.unpacked.keys(file, from.sample as usize, KEYS_A_PAGE as usize).map_err(since_opening)?
            }
        };
        let further = Cursor { sample: from.sample + keys.len() as u64, ..from };
        let next = if keys.is_empty() { after(1) } else { further };
        Ok((keys, Some(next)))
    }

    fn contains(&mut self, key: &[u8]) -> Result<bool, CorpusError> {
        let Some(file) = self.file_of(key) else { return Ok(false) };
        if self.is_one_sample(&file) {
            return Ok(true);
        }
        self.rely_on(&file);
        match self.windows_of(&file)? {
            Some(windows) => Ok(row_in(&file, key).is_some_and(|number| number < windows.count)),
            None => self.unpacked.contains(&file, key).map_err(since_opening),
        }
    }

    fn read(&mut self, key: &[u8]) -> Result<Option<Vec<u8>>, CorpusError> {
        let Some(file) = self.file_of(key) else { return Ok(None) };
        if self.is_one_sample(&file) {
            return match file.stamp.bytes {
                0 => self.confirm_file(&file).map(|()| Some(Vec::new())),
                bytes => self.read_range(&file, 0, bytes).map(Some),
            };
        }
        let Some(windows) = self.windows_of(&file)? else {
            self.rely_on(&file);
            return self.unpacked.read(&file, key).map_err(since_opening);
        };
        match row_in(&file, key).filter(|&number| number < windows.count) {
            Some(number) => self.read_range(&file, windows.offset_of(number), windows.bytes).map(Some),
            None => self.confirm_file(&file).map(|()| None),
        }
    }

    fn confirm(&mut self) -> Result<(), CorpusError> {
        mem::take(&mut self.unconfirmed).values().try_for_each(|file| self.confirm_file(file))
    }
}

impl Samples for Synthetic {
    fn keys(&mut self, from: Cursor) -> Result<Page, CorpusError> {
        let end = from.sample.saturating_add(KEYS_A_PAGE).min(self.samples);
        let next = (end < self.samples).then_some(Cursor { sample: end, ..from });
        Ok(((from.sample..end).map(Self::key).collect(), next))
    }

    fn contains(&mut self, key: &[u8]) -> Result<bool, CorpusError> {
        Ok(number_in(self, key).is_some())
    }

    fn read(&mut self, key: &[u8]) -> Result<Option<Vec<u8>>, CorpusError> {
        Ok(generate(self, key))
    }
}
