//! The samples of a corpus that has no manifest. A key names its file, and only that file is read.

use std::sync::Arc;

use super::{
    Cursor, KEYS_A_PAGE, Page, Samples,
    indexed::{generate, number_in},
    unpacked::UnpackedFiles,
};
use crate::{
    CorpusError, Format, IndexOptions, Location, Patience, Synthetic,
    file_kind::FileKind,
    formats::{self, Input},
    index::Outline,
    progress::ProgressMeter,
    source::{self, File, Source, Storage},
};

struct Listed {
    source: Arc<dyn Source>,
    outline: Arc<Outline>,
    format: Format,
    unpacked: UnpackedFiles,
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
        let (input, context) = (Input::new(&*own_source, file, &meter), own_outline.context(file));
        let mut sink = sink.for_input(input).without(context.exclusions.get(&file.path));
        formats::divide(input, context, &mut sink).map(drop)
    }));
    Ok(Box::new(Listed { source, outline, format: options.selection.format, unpacked }))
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
}

impl Samples for Listed {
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
        let keys = self.unpacked.keys(file, from.sample as usize, KEYS_A_PAGE as usize)?;
        let further = Cursor { sample: from.sample + keys.len() as u64, ..from };
        let next = if keys.is_empty() { after(1) } else { further };
        Ok((keys, Some(next)))
    }

    fn contains(&mut self, key: &[u8]) -> Result<bool, CorpusError> {
        match self.file_of(key) {
            Some(file) if !self.is_one_sample(&file) => self.unpacked.contains(&file, key),
            file => Ok(file.is_some()),
        }
    }

    fn read(&mut self, key: &[u8]) -> Result<Option<Vec<u8>>, CorpusError> {
        let Some(file) = self.file_of(key) else { return Ok(None) };
        if !self.is_one_sample(&file) {
            return self.unpacked.read(&file, key);
        }
        let mut bytes = vec![0; file.stamp.bytes as usize];
        if !bytes.is_empty() {
            self.source.read_at(&file, 0, &mut bytes)?;
        }
        Ok(Some(bytes))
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
