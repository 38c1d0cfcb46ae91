//! A manifest joined to its storage.

mod shards;

use std::{
    borrow::Cow,
    cell::OnceCell,
    fs,
    num::NonZero,
    ops::Range,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::{Arc, Mutex, OnceLock},
    thread,
};

use reshuffle_plan::{Label, SampleId};
use reshuffle_samples::{Corpus, ReadError, Reads, RemoteCorpus, SampleReader, ShardedCorpus};
use rustc_hash::FxHashSet;

use crate::{
    Change, CorpusError, Manifest, Synthetic,
    error::shown,
    formats::Input,
    key::evenly_spaced,
    manifest::{Entry, Files, StagedFile},
    open_files::{OpenFiles, UnsharedFile, prefetch},
    progress::ProgressMeter,
    sharing::Deal,
    source::{self, File, Patience, Source, Stamp, Storage},
    staging::{
        Aside, LEAST_MIRRORED_BYTES, StagingFolder, download_mirror, is_zeros, readers::ReaderMark, restore,
    },
};

/// For a disk, or a corpus that is generated. A few threads always pay, since some wait for reads.
pub fn local_concurrency() -> usize {
    thread::available_parallelism().map_or(1, NonZero::get).clamp(4, 32)
}

/// Tells the copy of a file, or of its stripe that begins at `start`, from all others. No path has a zero in it.
pub fn copy_key(path: &[u8], start: u64) -> Cow<'_, [u8]> {
    if start == 0 { path.into() } else { [path, &[0], &start.to_le_bytes()].concat().into() }
}

pub struct FileCorpus {
    source: Box<dyn Source>,
    manifest: Manifest,
    files: Files,
    deal: Deal,
    staging: StagingFolder,
    aside: Aside,
    /// Readers that miss a staged copy take turns, so that it is made once.
    restaging: Mutex<()>,
    open_files: OpenFiles,
    /// The copies that are damaged and could not be deleted.
    bad_copies: Mutex<FxHashSet<PathBuf>>,
    /// A source that waits out a store's outages, so that a mirror goes on from where it stopped.
    patient_source: OnceLock<Option<Box<dyn Source>>>,
    _mark: Arc<ReaderMark>,
}

pub struct FileSample<'a> {
    corpus: &'a FileCorpus,
    sample: SampleId,
    file: File,
    range: Range<u64>,
    /// The bytes of the file that the copy in question has, if the file is cut. A sample may lie in several stripes.
    stripe: Option<Range<u64>>,
    original_size: u64,
    /// The version of the file as it was indexed. Any other will do, if the hash is right.
    version: Vec<u8>,
    /// If the sample is the whole file.
    own_file: OnceCell<Option<UnsharedFile>>,
}

impl FileCorpus {
    pub fn new(
        source: Box<dyn Source>,
        manifest: Manifest,
        files: Files,
        deal: Deal,
        staging: &Path,
    ) -> Self {
        let mark = ReaderMark::new(staging, &manifest);
        let (staging, open_files) = (StagingFolder::new(staging), OpenFiles::new());
        if source.remote().is_some() {
            staging.note_in_use();
            staging.free_abandoned_room();
        }
        let (aside, restaging, bad_copies, patient_source) = Default::default();
        Self {
            source,
            files,
            deal,
            staging,
            aside,
            restaging,
            bad_copies,
            open_files,
            manifest,
            patient_source,
            _mark: mark,
        }
    }

    fn patient_source(&self) -> &dyn Source {
        let connect = || match source::connect(self.source.location(), Patience::Waits) {
            Ok(Storage::Files(source)) => Some(source),
            _ => None,
        };
        self.patient_source.get_or_init(connect).as_deref().unwrap_or(&*self.source)
    }

    /// A sample's label, and where it lies. The path comes from the manifest, which has checked it.
    pub fn find(&self, sample: SampleId) -> Result<(Label, FileSample<'_>), CorpusError> {
        self.find_at(sample, 0)
    }

    /// Likewise, with the copy that has the byte at this offset in the sample.
    pub fn find_at(&self, sample: SampleId, offset: u64) -> Result<(Label, FileSample<'_>), CorpusError> {
        let Entry { size, hash, key, place, uncompressed_size, .. } = self.manifest.entry(sample)?;
        let place = place.ok_or_else(|| self.manifest.damaged_at(sample))?;
        let file =
            File { path: key[..place.path_bytes].into(), stamp: Stamp::of_any_version(place.stamp.bytes) };
        let range = place.offset..place.offset + size;
        let stripe =
            self.deal.stripe_at(&file.path, range.start.saturating_add(offset)).map(|it| it.1.bytes.clone());
        Ok((
            Label { sample, size, hash, key },
            FileSample {
                corpus: self,
                sample,
                file,
                range,
                stripe,
                original_size: uncompressed_size.unwrap_or(size),
                version: place.stamp.version,
                own_file: OnceCell::new(),
            },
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
        let (_turn, locked) = (self.restaging.lock(), self.staging.lock_shared(self.source.location())?);
        // Another reader may have made it meanwhile.
        let Err(cause) = read() else { return Ok(()) };
        tracing::warn!(
            "staging {} again, since {} cannot be read: {cause}",
            self.source.name(&staged.file.path),
            shown(&path)
        );
        restore(&*self.source, &self.files, vec![staged], &locked, &meter)?;
        self.aside.erase_dropped(&staged.file.path, &path)?;
        read().map_err(|cause| CorpusError::reading(&path, cause))
    }

    pub fn deal(&self) -> &Deal {
        &self.deal
    }

    pub fn bytes(&self) -> u64 {
        self.manifest.sizes().all_bytes()
    }

    pub fn is_in_a_store(&self) -> bool {
        self.source.remote().is_some()
    }

    pub fn is_worth_mirrors(&self) -> bool {
        self.is_in_a_store() && self.bytes() >= LEAST_MIRRORED_BYTES
    }

    pub fn shards_worth_mirrors(&self) -> impl Iterator<Item = &File> {
        let shards = if self.is_worth_mirrors() { &self.files.tallies[..] } else { &[] };
        let has_samples = shards.iter().filter(|(_, tally)| tally.count > 0).map(|(file, _)| file);
        has_samples.filter(|file| self.files.staged_file(&file.path).is_none())
    }

    /// `file` is as it was indexed, and `bytes` are one of its stripes.
    pub fn mirror_if_missing(
        &self,
        file: &File,
        bytes: Range<u64>,
        meter: &ProgressMeter,
    ) -> Result<(), CorpusError> {
        if self.staging.has_mirror(file, &bytes) { Ok(()) } else { self.mirror(file, bytes, meter) }
    }

    /// A mirror is made only while mirrors have room.
    fn mirror(&self, file: &File, bytes: Range<u64>, meter: &ProgressMeter) -> Result<(), CorpusError> {
        let locked = self.staging.lock_shared(self.source.location())?;
        download_mirror(Input::new(self.patient_source(), file, meter), bytes.clone(), &locked)?;
        self.take_up(&file.path, bytes.start, &self.staging.stripe_of(file, &bytes))
    }

    /// Reads the file at `path`, or its stripe at `start`, from the `copy` that has just been made.
    fn take_up(&self, path: &[u8], start: u64, copy: &Path) -> Result<(), CorpusError> {
        self.bad_copies.lock().unwrap().remove(copy);
        self.open_files.forget(&copy_key(path, start));
        self.aside.erase_dropped(path, copy)
    }

    fn open_copy(&self, path: &Path) -> Option<fs::File> {
        fs::File::open(path).ok().filter(|_| !self.bad_copies.lock().unwrap().contains(path))
    }

    fn discard(&self, copy: PathBuf) {
        if fs::remove_file(&copy).is_err() && copy.exists() {
            tracing::warn!(
                "{} is damaged and cannot be deleted, so it is not used; check that disk",
                shown(&copy)
            );
            self.bad_copies.lock().unwrap().insert(copy);
        }
    }

    /// The path of each shard of which the staging folder has a copy, with the start of each stripe that it has.
    pub fn files_with_copies(&self) -> impl Iterator<Item = (&[u8], u64)> {
        let staged = self.files.staged.iter().filter(|it| it.copy.bytes > 0 && self.staging.holds(&it.copy));
        let in_place = self.files.tallies.iter().filter(|_| self.is_worth_mirrors());
        let mirrored = in_place.flat_map(|(file, _)| {
            let stripes = self.deal.stripes_of(file).into_iter();
            stripes
                .filter(|it| self.staging.has_mirror(file, &it.bytes))
                .map(|it| (&file.path[..], it.bytes.start))
        });
        staged.map(|it| (&it.file.path[..], 0)).chain(mirrored)
    }

    /// Whether the staging folder has a copy of each file that could have one. Only some hundred mirrors are looked for.
    pub fn needs_no_other_copies(&self) -> bool {
        let has_copy = |id| {
            self.find(SampleId(id)).is_ok_and(|(_, it)| {
                it.is_staged() || self.staging.has_mirror(&it.as_indexed(), &it.copied_bytes())
            })
        };
        self.files.staged.iter().all(|staged| self.staging.holds(&staged.copy))
            && (!self.may_have_mirrors() || evenly_spaced(self.manifest.sizes().samples()).all(has_copy))
    }

    pub fn may_have_mirrors(&self) -> bool {
        self.is_worth_mirrors() && !self.is_all_staged()
    }

    pub fn is_for_validation(&self, sample: SampleId) -> bool {
        sample.0 >= self.manifest.sizes().samples()
    }

    fn is_all_staged(&self) -> bool {
        self.files.staged.iter().map(|staged| staged.copy.bytes).sum::<u64>()
            >= self.manifest.sizes().all_bytes()
    }
}

impl FileSample<'_> {
    fn as_indexed(&self) -> File {
        File {
            path: self.file.path.clone(),
            stamp: Stamp { version: self.version.clone(), ..self.file.stamp },
        }
    }

    fn mirror(&self) -> PathBuf {
        self.corpus.staging.stripe_of(&self.as_indexed(), &self.copied_bytes())
    }

    /// The mirror of the whole file, which serves for any of its stripes. It is left from another number of senders.
    fn whole_mirror(&self) -> Option<PathBuf> {
        self.stripe.as_ref().map(|_| self.corpus.staging.mirror_of(&self.as_indexed()))
    }

    /// The bytes of the file that its copy has.
    pub fn copied_bytes(&self) -> Range<u64> {
        self.stripe.clone().unwrap_or(0..self.file.stamp.bytes)
    }

    pub fn copy_key(&self) -> Cow<'_, [u8]> {
        copy_key(self.path(), self.copied_bytes().start)
    }

    /// The bytes of the sample that its copy has.
    pub fn part_in_the_copy(&self) -> Range<u64> {
        let Some(stripe) = &self.stripe else { return 0..self.bytes() };
        let within = |at: u64| at.saturating_sub(self.range.start).min(self.bytes());
        within(stripe.start)..within(stripe.end)
    }

    fn copy_has(&self, offset: u64, bytes: usize) -> bool {
        let part = self.part_in_the_copy();
        part.start <= offset && offset.checked_add(bytes as u64).is_some_and(|end| end <= part.end)
    }

    pub fn deal(&self) -> &Deal {
        &self.corpus.deal
    }

    pub fn path(&self) -> &[u8] {
        &self.file.path
    }

    /// The name of its file, for a message.
    pub fn name(&self) -> String {
        self.corpus.source.name(&self.file.path)
    }

    pub fn is_staged(&self) -> bool {
        self.staged().is_some()
    }

    pub fn bytes(&self) -> u64 {
        self.range.end - self.range.start
    }

    pub fn is_whole_file(&self) -> bool {
        self.range == (0..self.file.stamp.bytes)
    }

    fn staged(&self) -> Option<&StagedFile> {
        self.corpus.files.staged_file(&self.file.path)
    }

    /// A sample's *copy* is the staged one, or else the mirror.
    fn copy_path(&self) -> PathBuf {
        self.staged().map_or_else(|| self.mirror(), |staged| self.corpus.staging.path_of(&staged.copy))
    }

    fn copy(&self) -> Option<Arc<fs::File>> {
        (self.is_staged() || self.corpus.is_worth_mirrors()).then(|| self.open_on_disk(true)).flatten()
    }

    pub fn has_copy(&self) -> bool {
        self.copy().is_some()
    }

    pub fn prefetch_copy(&self, bytes: Range<u64>) {
        if let Some(file) = self.copy() {
            prefetch(
                &file,
                self.range.start.saturating_add(bytes.start)..self.range.start.saturating_add(bytes.end),
            );
        }
    }

    /// Returns whether this machine has the copy, and could read these bytes of the sample there.
    pub fn read_copy(&self, offset: u64, into: &mut [u8]) -> bool {
        if into.is_empty() {
            return true;
        }
        let Some(file) = self.copy_has(offset, into.len()).then(|| self.copy()).flatten() else {
            return false;
        };
        let outcome = file.read_exact_at(into, self.range.start + offset);
        outcome.inspect_err(|_| self.corpus.open_files.forget(&self.copy_key())).is_ok()
            && self.undo_erasure(offset, into).is_ok()
    }

    pub fn is_dropped(&self) -> bool {
        self.corpus.aside.is_dropped(self.path(), &self.range)
    }

    /// Puts right what was `read` from a copy, if the sample is erased there and this job has not dropped it.
    fn undo_erasure(&self, offset: u64, read: &mut [u8]) -> Result<(), CorpusError> {
        if read.is_empty() || !is_zeros(read) || self.is_dropped() || !self.is_kept_erased() {
            return Ok(());
        }
        let FileCorpus { source, files, staging, aside, .. } = self.corpus;
        let Some(staged) = self.staged() else {
            return source.read_at(&self.file, self.range.start + offset, read).map(drop);
        };
        let mut read_aside = || aside.read(self.path(), &self.range, offset, read);
        if !read_aside() {
            aside.unpack(&**source, files, staged, staging, &mut read_aside)?;
            // If the copy has been made anew meanwhile, the zeros stay, and fail their hash.
            read_aside();
        }
        Ok(())
    }

    /// Whether its copy has nothing but zeros in place of other bytes, in a folder that a job keeps erased.
    fn is_kept_erased(&self) -> bool {
        let may_have_a_copy = self.is_staged() || self.corpus.is_in_a_store();
        let Some(copy) = may_have_a_copy.then(|| self.open_on_disk(true)).flatten() else { return false };
        let zeros = |offset, into: &mut [u8]| {
            // What lies beyond a stripe's end is another copy's.
            let length = self.part_in_the_copy().end.saturating_sub(offset).min(into.len() as u64) as usize;
            copy.read_exact_at(&mut into[..length], self.range.start + offset).is_ok() && is_zeros(into)
        };
        let is_wrong = |hash| self.corpus.manifest.label(self.sample).is_ok_and(|label| label.hash != hash);
        self.corpus.staging.is_kept_erased() && self.hash_by(zeros).is_some_and(is_wrong)
    }

    pub fn make_copy(&self, meter: &ProgressMeter) -> Result<(), CorpusError> {
        let FileCorpus { source, files, staging, .. } = self.corpus;
        let Some(staged) = self.staged() else {
            return self.corpus.mirror(&self.as_indexed(), self.copied_bytes(), meter);
        };
        let locked = staging.lock_shared(source.location())?;
        restore(&**source, files, vec![staged], &locked, meter)?;
        self.corpus.take_up(self.path(), 0, &self.copy_path())
    }

    pub fn delete_copy(&self) {
        [self.copy_path()].into_iter().chain(self.whole_mirror()).for_each(|it| self.corpus.discard(it));
        self.corpus.aside.forget(self.path());
        self.corpus.open_files.forget(&self.copy_key());
    }

    /// The hash of the whole sample as `read` gives it, unless that fails.
    pub fn hash_by(&self, read: impl Fn(u64, &mut [u8]) -> bool) -> Option<[u8; 32]> {
        const PIECE_BYTES: usize = 4 << 20;
        let (size, mut hasher) = (self.range.end - self.range.start, blake3::Hasher::new());
        for offset in (0..size).step_by(PIECE_BYTES) {
            let mut piece = vec![0; PIECE_BYTES.min((size - offset) as usize)];
            read(offset, &mut piece).then(|| hasher.update(&piece))?;
        }
        Some(hasher.finalize().into())
    }

    pub fn check_range(&self, offset: u64, bytes: usize) -> Result<(), CorpusError> {
        check_range(self.sample, self.range.end - self.range.start, offset, bytes)
    }

    /// The file, or its staged copy, if that is on a disk and nothing is wrong with it.
    fn on_disk(&self) -> Option<Arc<fs::File>> {
        self.open_on_disk(false)
    }

    fn open_on_disk(&self, may_be_mirrored: bool) -> Option<Arc<fs::File>> {
        let FileCorpus { source, files, staging, open_files, .. } = self.corpus;
        let open = || match files.staged_file(&self.file.path) {
            Some(staged) => self.corpus.open_copy(&staging.path_of(&staged.copy)),
            None if may_be_mirrored => {
                self.corpus.open_copy(&self.mirror()).or_else(|| self.corpus.open_copy(&self.whole_mirror()?))
            }
            None => source.open(&self.file),
        };
        // A copy that is missing now may be there at the next read.
        if self.is_whole_file() && !(may_be_mirrored && self.is_staged()) {
            return Some(self.own_file.get_or_init(|| open_files.open_unshared(open)).as_ref()?.file.clone());
        }
        open_files.get_or_open(
            &copy_key(self.path(), if may_be_mirrored { self.copied_bytes().start } else { 0 }),
            open,
        )
    }

    /// This read mends a staged copy, and says what is wrong with any other file.
    pub fn read_by_name(&self, offset: u64, into: &mut [u8]) -> Result<(), CorpusError> {
        let Self { corpus, file, range, .. } = self;
        self.check_range(offset, into.len())?;
        match corpus.files.staged_file(&file.path) {
            Some(staged) => corpus
                .read_staged(staged, range.start + offset, into)
                .and_then(|()| self.undo_erasure(offset, into)),
            None => corpus.source.read_at(file, range.start + offset, into).map(drop),
        }
    }
}

impl SampleReader for FileSample<'_> {
    fn read_at(&self, offset: u64, into: &mut [u8]) -> Result<(), ReadError> {
        self.check_range(offset, into.len())?;
        // The open file may be a stripe's mirror.
        let is_on_disk = self.stripe.is_none() || !self.corpus.is_in_a_store();
        if is_on_disk
            && self.on_disk().is_some_and(|file| file.read_exact_at(into, self.range.start + offset).is_ok())
        {
            return Ok(self.undo_erasure(offset, into)?);
        }
        self.corpus.open_files.forget(&self.file.path);
        Ok(self.read_by_name(offset, into)?)
    }

    fn original_size(&self) -> Option<u64> {
        Some(self.original_size)
    }

    fn prefetch(&self, bytes: Range<u64>) {
        if let Some(file) = self.on_disk() {
            prefetch(&file, self.range.start + bytes.start..self.range.start + bytes.end);
        }
    }
}

impl RemoteCorpus for FileCorpus {
    fn read_ahead(&self, samples: &[SampleId], done: Box<dyn FnOnce(Reads) + Send>) {
        let source =
            self.source.remote().expect("only a corpus with a remote source is handed out as remote");
        source.read_ahead(
            samples.iter().map(|&sample| self.find(sample).map(|(_, it)| (it.file, it.range))).collect(),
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

    fn original_size(&self, sample: SampleId) -> Result<u64, ReadError> {
        let entry = self.manifest.entry(sample)?;
        Ok(entry.uncompressed_size.unwrap_or(entry.size))
    }

    /// Only the label's id is trusted.
    fn read_at(&self, label: &Label, offset: u64, into: &mut [u8]) -> Result<(), ReadError> {
        Ok(self.find(label.sample)?.1.read_by_name(offset, into)?)
    }

    fn open(&self, sample: SampleId) -> Result<(Label, Box<dyn SampleReader + '_>), ReadError> {
        let (label, reader) = self.find(sample)?;
        Ok((label, Box::new(reader)))
    }

    /// Names the file, since that is what has to be put back, and not the sample inside a shard. A damaged
    /// staged copy is deleted, so that the next read makes it again.
    fn changed(&self, label: &Label) -> ReadError {
        let place = self.manifest.entry(label.sample).ok().and_then(|entry| entry.place);
        let path = place.and_then(|place| label.key.get(..place.path_bytes)).unwrap_or(&label.key);
        self.open_files.forget(path);
        let Some(staged) = self.files.staged_file(path) else {
            return self.source.changed(path, Change::Modified).into();
        };
        let copy = self.staging.path_of(&staged.copy);
        self.discard(copy.clone());
        self.aside.forget(path);
        let problem = format!("is damaged, and is being staged again from {}", self.source.name(path));
        CorpusError::unusable(shown(&copy), problem, "check that disk if this happens often").into()
    }

    fn note_dropped(&self, sample: SampleId) {
        if let Ok((_, found)) = self.find(sample)
            && (found.is_staged() || self.is_in_a_store())
        {
            self.aside.note_dropped(&found.file.path, found.range);
        }
    }

    fn in_shards(self: Arc<Self>) -> Option<Arc<dyn ShardedCorpus>> {
        self.shards(None)
    }

    fn useful_concurrency(&self) -> usize {
        if self.is_on_disk() { local_concurrency() } else { self.source.useful_concurrency() }
    }

    fn is_on_disk(&self) -> bool {
        self.source.remote().is_none() || self.is_all_staged()
    }

    fn remote(&self) -> Option<&dyn RemoteCorpus> {
        (self.source.remote().is_some() && self.files.staged.is_empty()).then_some(self)
    }
}

pub struct SyntheticCorpus {
    pub synthetic: Synthetic,
    pub manifest: Manifest,
}

impl Corpus for SyntheticCorpus {
    fn digest(&self) -> [u8; 32] {
        self.manifest.digest()
    }

    fn label(&self, sample: SampleId) -> Result<Label, ReadError> {
        Ok(self.manifest.label(sample)?)
    }

    fn original_size(&self, sample: SampleId) -> Result<u64, ReadError> {
        Ok(self.label(sample)?.size)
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
        local_concurrency()
    }
}

fn check_range(sample: SampleId, size: u64, offset: u64, bytes: usize) -> Result<(), CorpusError> {
    match offset.checked_add(bytes as u64) {
        Some(end) if end <= size => Ok(()),
        _ => Err(CorpusError::OutOfRange { sample, part: format!("{bytes} bytes at offset {offset}") }),
    }
}
