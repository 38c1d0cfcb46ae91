//! A manifest joined to its storage.

use std::{fs, os::unix::fs::FileExt, path::Path, sync::Arc};

use reshuffle_plan::{Label, SampleId};
use reshuffle_samples::{Corpus, ReadError, Reads, RemoteCorpus};

use crate::{
    Change, CorpusError, Location, Manifest, Synthetic,
    error::shown,
    manifest::{Entry, Files, Origin, StagedFile},
    progress::ProgressMeter,
    source::{self, File, Part, Patience, Source, Stamp, Storage},
    staging::{StagingFolder, restore},
};

/// For a disk of this machine.
const LOCAL_CONCURRENCY: usize = 4;

/// Does not list the corpus: a file that has changed, or a folder that is away, is found out when it is read.
/// A copy that `staging` lacks is made when it is first read, which holds up that read; [`stage`](crate::stage) makes
/// them all beforehand.
pub fn open(location: &Location, manifest: Manifest, staging: &Path) -> Result<Arc<dyn Corpus>, CorpusError> {
    let storage = match (source::connect(location, Patience::Reports), location) {
        (Err(CorpusError::NoCorpus { .. }), Location::Folder(path)) => {
            let Entry { key, place, .. } = manifest.entry(0)?;
            source::missing_folder(path, &key[..place.map_or(0, |place| place.path_bytes)])
        }
        (outcome, _) => outcome?,
    };
    match (storage, manifest.origin()) {
        (Storage::Files(source), Origin::Files(files)) => Ok(Arc::new(FileCorpus {
            source,
            files: files.clone(),
            staging: StagingFolder::new(staging),
            manifest,
        })),
        (Storage::Synthetic(&synthetic), Origin::Synthetic(indexed)) if synthetic == *indexed => {
            Ok(Arc::new(SyntheticCorpus { synthetic, manifest }))
        }
        (Storage::Mixture(sources), _) => crate::mixture::open(sources, &manifest, staging),
        _ => Err(manifest.of_another_corpus()),
    }
}

struct FileCorpus {
    source: Box<dyn Source>,
    manifest: Manifest,
    files: Files,
    staging: StagingFolder,
}

impl FileCorpus {
    /// Where a sample lies. The path comes from the manifest, which has checked it.
    fn find(&self, sample: SampleId) -> Result<Part, CorpusError> {
        let Entry { size, key: mut path, place, .. } = self.manifest.entry(sample)?;
        let place = place.ok_or_else(|| self.manifest.damaged_at(sample))?;
        path.truncate(place.path_bytes);
        Ok((
            File { path, stamp: Stamp::of_any_version(place.stamp.bytes) },
            place.offset..place.offset + size,
        ))
    }

    /// Makes the copy again if it is gone, cut short or unreadable.
    fn read_staged(&self, staged: &StagedFile, offset: u64, into: &mut [u8]) -> Result<(), CorpusError> {
        let path = self.staging.path_of(&staged.copy);
        let mut read = || fs::File::open(&path)?.read_exact_at(into, offset);
        if read().is_ok() {
            return Ok(());
        }
        let meter = ProgressMeter::new(&|_| ());
        let locked = self.staging.lock(self.source.location(), &meter)?;
        // Another reader may have made it meanwhile.
        let Err(cause) = read() else { return Ok(()) };
        tracing::warn!(
            "staging {} again, since {} cannot be read: {cause}",
            self.source.name(&staged.file.path),
            shown(&path)
        );
        restore(&*self.source, &self.files, vec![staged], &locked, &meter)?;
        read().map_err(|cause| CorpusError::reading(&path, cause))
    }

    fn is_all_staged(&self) -> bool {
        self.files.staged.iter().map(|staged| staged.copy.bytes).sum::<u64>()
            >= self.manifest.sizes().all_bytes()
    }
}

impl RemoteCorpus for FileCorpus {
    fn read_ahead(&self, samples: &[SampleId], done: Box<dyn FnOnce(Reads) + Send>) {
        let source =
            self.source.remote().expect("only a corpus with a remote source is handed out as remote");
        source.read_ahead(
            samples.iter().map(|&sample| self.find(sample)).collect(),
            Box::new(|reads| done(reads.into_iter().map(|read| Ok(read?)).collect())),
        );
    }
}

impl Corpus for FileCorpus {
    fn digest(&self) -> [u8; 32] {
        self.manifest.digest()
    }

    fn label(&self, sample: SampleId) -> Result<Label, ReadError> {
        Ok(self.manifest.label(sample)?)
    }

    /// Only the label's id is trusted.
    fn read_at(&self, label: &Label, offset: u64, into: &mut [u8]) -> Result<(), ReadError> {
        let (file, range) = self.find(label.sample)?;
        check_range(label.sample, range.end - range.start, offset, into.len())?;
        match self.files.staged_file(&file.path) {
            Some(staged) => self.read_staged(staged, range.start + offset, into)?,
            None => _ = self.source.read_at(&file, range.start + offset, into)?,
        }
        Ok(())
    }

    /// Names the file, since that is what has to be put back, and not the sample inside a shard. A damaged
    /// staged copy is deleted, so that the next read makes it again.
    fn changed(&self, label: &Label) -> ReadError {
        let place = self.manifest.entry(label.sample).ok().and_then(|entry| entry.place);
        let path = place.and_then(|place| label.key.get(..place.path_bytes)).unwrap_or(&label.key);
        let Some(staged) = self.files.staged_file(path) else {
            return self.source.changed(path, Change::Modified).into();
        };
        let copy = self.staging.path_of(&staged.copy);
        _ = fs::remove_file(&copy);
        let problem = format!("is damaged, and is being staged again from {}", self.source.name(path));
        CorpusError::unusable(shown(&copy), problem, "check that disk if this happens often").into()
    }

    fn erase_copy(&self, sample: SampleId) -> Result<(), ReadError> {
        let (file, range) = self.find(sample)?;
        Ok(self
            .files
            .staged_file(&file.path)
            .map_or(Ok(()), |staged| self.staging.erase(&staged.copy, range))?)
    }

    fn useful_concurrency(&self) -> usize {
        if self.is_all_staged() { LOCAL_CONCURRENCY } else { self.source.useful_concurrency() }
    }

    fn remote(&self) -> Option<&dyn RemoteCorpus> {
        (self.source.remote().is_some() && self.files.staged.is_empty()).then_some(self)
    }
}

struct SyntheticCorpus {
    synthetic: Synthetic,
    manifest: Manifest,
}

impl Corpus for SyntheticCorpus {
    fn digest(&self) -> [u8; 32] {
        self.manifest.digest()
    }

    fn label(&self, sample: SampleId) -> Result<Label, ReadError> {
        Ok(self.manifest.label(sample)?)
    }

    fn read_at(&self, label: &Label, offset: u64, into: &mut [u8]) -> Result<(), ReadError> {
        let number = Synthetic::number(&label.key).ok_or_else(|| self.changed(label))?;
        check_range(label.sample, label.size, offset, into.len())?;
        self.synthetic.fill(number, offset, into);
        Ok(())
    }

    /// Generated bytes cannot change, so the manifest is at fault.
    fn changed(&self, label: &Label) -> ReadError {
        self.manifest.damaged_at(label.sample).into()
    }

    fn useful_concurrency(&self) -> usize {
        LOCAL_CONCURRENCY
    }
}

fn check_range(sample: SampleId, size: u64, offset: u64, bytes: usize) -> Result<(), CorpusError> {
    match offset.checked_add(bytes as u64) {
        Some(end) if end <= size => Ok(()),
        _ => Err(CorpusError::OutOfRange { sample, part: format!("{bytes} bytes at offset {offset}") }),
    }
}
