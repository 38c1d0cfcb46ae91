//! Opening a manifest, and reading one entry at a time.

use std::{
    fmt, fs,
    io::{self, BufReader, Read, Write},
    ops::Range,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::{Arc, OnceLock},
};

use rayon::prelude::*;
use reshuffle_plan::{Classes, Label, SampleId, SizeProfile};
use rustc_hash::{FxHashMap, FxHashSet};

use super::{
    earlier,
    format::{
        Entry, FIRST_VERSION, HEADER_BYTES, MAGIC, MAX_ENTRY_BYTES, MIN_SLOT_BYTES, Origin, Slot, Summary,
        VERSION, slot_offset, slot_seed,
    },
    parts::{key_under, locate},
    view::{self, View},
};
use crate::{
    CorpusError, Selection,
    error::shown,
    key::{evenly_spaced, printable},
    mount::without_blocking,
};

/// One source of a mixture.
#[derive(Clone)]
pub struct Part {
    pub name: String,
    pub manifest: Manifest,
}

/// An open manifest. It stays the same even if the corpus is indexed again meanwhile.
#[derive(Clone)]
pub struct Manifest(pub(super) Arc<Opened>);

pub(super) struct Opened {
    path: PathBuf,
    /// Where it was fetched from.
    url: OnceLock<String>,
    file: Arc<fs::File>,
    /// Where it lies in the file. A source of a mixture, or the parent of a view, is only a part of that.
    bytes: Range<u64>,
    parts: Vec<Part>,
    pub view: Option<View>,
    version: u8,
    pub summary: Summary,
    pub allowance: OnceLock<Allowance>,
    pub taken_down: OnceLock<TakenDown>,
    /// What its keys begin with in the job that has added it.
    pub source_name: OnceLock<String>,
    /// Hashes before compression that its entries lack.
    pub contents: OnceLock<FxHashMap<SampleId, u64>>,
}

/// What a manifest lies in.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Nesting {
    Alone,
    InView,
    InMixture,
}

/// How a job's corpus may rightly differ from the manifest that it began with.
pub(super) struct Allowance {
    pub spent_files: FxHashSet<Vec<u8>>,
    /// New files may be those that were added to the job.
    pub has_grown: bool,
    pub is_all_dropped: bool,
}

/// The samples of one source that no job or view may use.
pub(super) struct TakenDown {
    /// Sorted.
    pub samples: Vec<SampleId>,
    /// The files that hold nothing else. That takes a read for each sample, so it waits until somebody asks.
    pub spent_files: OnceLock<FxHashSet<Vec<u8>>>,
}

impl Manifest {
    /// Reads only the summary, whatever the number of samples.
    pub fn open(path: &Path) -> Result<Self, CorpusError> {
        let file = reshuffle_folder::open_input(path, &without_blocking()).map_err(|cause| {
            let remedy = "run `reshuffle index` on the corpus";
            CorpusError::unusable(
                format!("manifest {}", shown(path)),
                format!("cannot be opened: {cause}"),
                remedy,
            )
        })?;
        let bytes = file.metadata().map_or(0, |metadata| metadata.len());
        Self::within(path, file.into(), 0..bytes, Nesting::Alone)
    }

    pub(super) fn within(
        path: &Path,
        file: Arc<fs::File>,
        Range { start, end }: Range<u64>,
        nesting: Nesting,
    ) -> Result<Self, CorpusError> {
        let mut header = [0; HEADER_BYTES];
        let bad = |problem: &str| CorpusError::BadManifest { path: path.into(), problem: problem.into() };
        if file.read_exact_at(&mut header, start).is_err() || !header.starts_with(MAGIC) {
            if nesting == Nesting::Alone && header.starts_with(view::MAGIC) {
                return Self::open_view(path, file, &header, end);
            }
            if start > 0 || has_lost_its_start(&file, end) {
                return Err(bad("has lost its start"));
            }
            return Err(CorpusError::unusable(
                shown(path),
                "is not a manifest",
                "move it away, or use another path",
            ));
        }
        let version = header[MAGIC.len()];
        if !(FIRST_VERSION..=VERSION).contains(&version) {
            return Err(CorpusError::OtherVersion { path: path.into(), found: version, ours: VERSION });
        }
        let summary =
            read_summary(&file, start..end, version).ok_or_else(|| bad("is damaged or cut short"))?;
        let mut parts = Vec::new();
        if let Origin::Mixture(mixed) = &summary.origin {
            for (name, range) in mixed.parts.iter().cloned() {
                let is_inside = 0 < range.start && range.start <= range.end && range.end <= end - start;
                if nesting == Nesting::InMixture || !is_inside {
                    return Err(bad("has a source out of place"));
                }
                let range = start + range.start..start + range.end;
                parts.push(Part {
                    name,
                    manifest: Self::within(path, file.clone(), range, Nesting::InMixture)?,
                });
            }
            if parts.iter().map(|it| it.manifest.sizes().all_samples()).sum::<u64>()
                != summary.sizes.all_samples()
            {
                return Err(bad("has a source out of place"));
            }
        }
        Ok(Self(Arc::new(Opened {
            path: path.into(),
            file,
            bytes: start..end,
            parts,
            view: None,
            version,
            summary,
            url: OnceLock::new(),
            allowance: OnceLock::new(),
            taken_down: OnceLock::new(),
            source_name: OnceLock::new(),
            contents: OnceLock::new(),
        })))
    }

    pub(super) fn of_view(path: &Path, file: Arc<fs::File>, summary: Summary, view: View) -> Self {
        let (path, allowance, taken_down) = (path.into(), OnceLock::new(), OnceLock::new());
        let (bytes, parts, view) = (0..u64::MAX, Vec::new(), Some(view));
        Self(Arc::new(Opened {
            path,
            file,
            bytes,
            parts,
            view,
            version: VERSION,
            summary,
            url: OnceLock::new(),
            allowance,
            taken_down,
            source_name: OnceLock::new(),
            contents: OnceLock::new(),
        }))
    }

    /// Writes this very manifest, whatever lies at its path by now. Returns its length.
    pub(super) fn copy_to(&self, out: &mut fs::File) -> io::Result<u64> {
        const PIECE_BYTES: u64 = 1 << 20;
        let (Range { start, end }, mut buffer) = (self.0.bytes.clone(), vec![0; PIECE_BYTES as usize]);
        for offset in (start..end).step_by(PIECE_BYTES as usize) {
            let piece = &mut buffer[..PIECE_BYTES.min(end - offset) as usize];
            self.0.file.read_exact_at(piece, offset)?;
            out.write_all(piece)?;
        }
        Ok(end - start)
    }

    /// The open file and its length, unless this manifest is only a part of it.
    pub(crate) fn own_file(&self) -> Option<(Arc<fs::File>, u64)> {
        let bytes = self.0.file.metadata().ok().filter(|_| self.0.bytes.start == 0)?.len();
        Some((self.0.file.clone(), bytes))
    }

    /// The sources, if it is of a mixture. A view has none, but its [`whole`](Self::whole) manifest may.
    pub fn parts(&self) -> &[Part] {
        &self.0.parts
    }

    /// Completes "made with ...": the flags, and the names of any sources. It does not note their places.
    pub fn made_with(&self) -> String {
        if let Some(name) = self.view_name() {
            return format!("{} and `--manifest ... --view {name}`", self.whole().made_with());
        }
        let whole = self.selection();
        let formats = self.parts().iter().map(|part| (&part.name, part.manifest.selection().format));
        let formats = formats.filter(|(_, format)| *format != whole.format);
        let formats = String::from_iter(formats.map(|(name, format)| format!("--format {name}={format} ")));
        match Vec::from_iter(self.parts().iter().map(|part| &*part.name)).join(", ") {
            names if names.is_empty() => format!("`{whole}`"),
            names => format!("`{formats}{whole}` and a --source for each of {names}"),
        }
    }

    /// What the user knows it as: its path, or the URL of which it is a copy.
    pub fn name(&self) -> PathBuf {
        self.0.url.get().map_or_else(|| self.0.path.clone(), PathBuf::from)
    }

    pub(crate) fn fetched_from(self, url: &crate::ObjectUrl) -> Self {
        let parts = self.whole().parts().iter().map(|part| &part.manifest);
        parts.chain([&self, self.whole()]).for_each(|it| _ = it.0.url.set(url.to_string()));
        self
    }

    pub fn path(&self) -> &Path {
        &self.0.path
    }

    /// Covers the selection and every key, size and hash, but no file's place or time. So a copy of the
    /// corpus makes the same job, and other settings make another.
    pub fn digest(&self) -> [u8; 32] {
        self.0.summary.digest
    }

    pub fn selection(&self) -> Selection {
        self.origin().selection()
    }

    pub fn warn_of_what_it_leaves_out(&self) {
        let whole = self.whole();
        for source in whole.parts().iter().map(|part| &part.manifest).chain([whole]) {
            if let Origin::Files(files) = source.origin() {
                for notice in &files.findings.notices {
                    tracing::warn!("{}", printable(notice.as_bytes()));
                }
            }
        }
        whole.warn_of_bad_rows(None);
    }

    /// Refuses a manifest that was made under other settings, since it would list other samples.
    pub fn check_selection(&self, wanted: &Selection) -> Result<(), CorpusError> {
        let made_with = self.origin().selection();
        if made_with == *wanted {
            return Ok(());
        }
        let (made_with, wanted) = (made_with.to_string(), wanted.to_string());
        Err(CorpusError::OtherSelection { path: self.name(), made_with, wanted })
    }

    /// Such a manifest serves its job, but indexing may now refuse its corpus or find other samples there.
    pub fn is_of_an_earlier_version(&self) -> bool {
        self.whole().0.version < VERSION
    }

    /// For the job's spec. Only a tree of plain files has any.
    pub fn classes(&self) -> Classes {
        match self.origin() {
            Origin::Files(files) => files.classes.clone(),
            Origin::Synthetic(_) => Classes::default(),
            Origin::Mixture(_) => shared_classes(self.parts()),
            Origin::View(_) => self.whole().classes(),
        }
    }

    pub fn sizes(&self) -> &SizeProfile {
        &self.0.summary.sizes
    }

    /// For forecasts: where [`label`](Self::label) would fail, this gives the profile's estimate.
    pub fn size(&self, sample: SampleId) -> u64 {
        match self.origin() {
            Origin::Synthetic(synthetic) if sample.0 < synthetic.samples => synthetic.size(sample),
            _ => self.label(sample).map_or_else(|_| self.sizes().estimate(sample), |label| label.size),
        }
    }

    /// For forecasts: a few keys, spread over the corpus.
    pub fn some_keys(&self) -> Result<Vec<Vec<u8>>, CorpusError> {
        evenly_spaced(self.sizes().samples()).map(|sample| Ok(self.label(SampleId(sample))?.key)).collect()
    }

    /// Whether any key lies in a top folder with this name.
    pub fn has_keys_under(&self, name: &str) -> Result<bool, CorpusError> {
        let start = [name.as_bytes(), b"/"].concat();
        match self.origin() {
            Origin::Synthetic(_) => Ok(false),
            Origin::Files(files) if !files.tallies.is_empty() => {
                Ok(files.tallies.iter().any(|(file, tally)| tally.count > 0 && file.path.starts_with(&start)))
            }
            _ => (0..self.sizes().all_samples())
                .map(|sample| Ok(self.label(SampleId(sample))?.key.starts_with(&start)))
                .find(|found| !matches!(found, Ok(false)))
                .unwrap_or(Ok(false)),
        }
    }

    pub fn label(&self, sample: SampleId) -> Result<Label, CorpusError> {
        if self.is_view() {
            return Ok(Label { sample, ..self.whole().label(self.id_in_whole(sample)?)? });
        }
        if let Some((source, own_id)) = locate(self.parts().iter().map(|it| it.manifest.sizes()), sample) {
            let Part { name, manifest } = &self.parts()[source];
            return manifest.label(own_id).map(|own| Label { sample, key: key_under(name, &own.key), ..own });
        }
        self.entry(sample).map(|Entry { size, hash, key, .. }| Label { sample, size, hash, key })
    }

    /// The training sample that has each key, if any. Ids go by size, so this reads on until it has found them all.
    /// It is not for a mixture or a view, but for the manifest of each source.
    pub fn find_keys(&self, keys: &[&[u8]]) -> Result<Vec<Option<SampleId>>, CorpusError> {
        let mut found = FxHashMap::from_iter(keys.iter().map(|&key| (key, None)));
        let (mut left, mut batches) = (found.len(), batches_of_ids(self.sizes().samples()));
        while left > 0
            && let Some(ids) = batches.next()
        {
            let wanted = self.entries(ids.clone())?.into_par_iter().enumerate().filter_map(|(at, entry)| {
                Some((*found.get_key_value(&entry.key[..])?.0, Some(ids.start + at as u64)))
            });
            let wanted: Vec<_> = wanted.collect();
            left = left.saturating_sub(wanted.len());
            found.extend(wanted);
        }
        Ok(keys.par_iter().map(|key| found[key].map(SampleId)).collect())
    }

    pub fn origin(&self) -> &Origin {
        &self.0.summary.origin
    }

    pub(crate) fn entry(&self, sample: SampleId) -> Result<Entry, CorpusError> {
        if sample.0 >= self.sizes().all_samples() {
            return Err(CorpusError::OutOfRange { sample, part: "entry in the manifest".into() });
        }
        match self.origin().computed() {
            Some(synthetic) => Ok(Entry::generated(synthetic, sample.0)),
            None => self.entry_in(&self.slots(sample.0..sample.0 + 1)?, sample),
        }
    }

    /// Takes one read for all of them. It is not for a mixture or a view, but for the manifest of each source.
    pub(crate) fn entries(&self, ids: Range<u64>) -> Result<Vec<Entry>, CorpusError> {
        self.map_entries(ids, |_| true, |entry| entry)
    }

    /// As [`Self::entries`], but decodes only those that are wanted, by their places in the range, and converts each.
    pub(crate) fn map_entries<T: Send>(
        &self,
        ids: Range<u64>,
        is_wanted: impl Fn(usize) -> bool + Sync,
        convert: impl Fn(Entry) -> T + Sync,
    ) -> Result<Vec<T>, CorpusError> {
        let (width, computed) = (self.0.summary.slot_bytes, self.origin().computed());
        let slots = if computed.is_some() { Vec::new() } else { self.slots(ids.clone())? };
        let entry = |at: usize| match computed {
            Some(synthetic) => Ok(Entry::generated(synthetic, ids.start + at as u64)),
            None => self.entry_in(&slots[at * width..][..width], SampleId(ids.start + at as u64)),
        };
        let wanted = (0..(ids.end - ids.start) as usize).into_par_iter().filter(|&at| is_wanted(at));
        wanted.map(|at| entry(at).map(&convert)).collect()
    }

    /// Reads every entry, and fails if any is damaged. It is not for a view.
    pub(crate) fn verify_entries(&self) -> Result<(), CorpusError> {
        match self.origin() {
            Origin::Mixture(_) => self.parts().iter().try_for_each(|part| part.manifest.verify_entries()),
            origin if origin.computed().is_some() => Ok(()),
            _ => batches_of_ids(self.sizes().all_samples())
                .try_for_each(|ids| self.map_entries(ids, |_| true, drop).map(drop)),
        }
    }

    /// The size by which indexing has put this entry in its place.
    pub(crate) fn ranked_size(&self, entry: &Entry) -> u64 {
        let by_stored_size = matches!(self.origin(), Origin::Files(it) if it.findings.by_stored_size);
        entry.uncompressed_size.filter(|_| !by_stored_size).unwrap_or(entry.size)
    }

    /// The sample among these few that has the key. It takes one read, and no other thread.
    pub(crate) fn find_among(&self, ids: Range<u64>, key: &[u8]) -> Result<Option<SampleId>, CorpusError> {
        for (slot, id) in self.slots(ids.clone())?.chunks(self.0.summary.slot_bytes).zip(ids) {
            if self.entry_in(slot, SampleId(id))?.key == key {
                return Ok(Some(SampleId(id)));
            }
        }
        Ok(None)
    }

    fn slots(&self, Range { start, end }: Range<u64>) -> Result<Vec<u8>, CorpusError> {
        assert!(!self.is_view(), "a view's entries are those of its whole manifest");
        let slot_bytes = self.0.summary.slot_bytes;
        self.read(SampleId(start), slot_offset(start, slot_bytes), (end - start) as usize * slot_bytes)
    }

    fn entry_in(&self, slot: &[u8], sample: SampleId) -> Result<Entry, CorpusError> {
        let Summary { sizes, salt, .. } = &self.0.summary;
        let seed = slot_seed(*salt, sample);
        let slot = match Slot::unseal(slot, seed) {
            Some(Slot::Spilled { offset, bytes }) if bytes <= MAX_ENTRY_BYTES => {
                Slot::unseal(&self.read(sample, offset, bytes)?, seed)
            }
            slot => slot,
        };
        match slot {
            Some(Slot::Inline(entry)) if entry.is_valid() && entry.size <= sizes.bounds(sample).1 => {
                Ok(entry)
            }
            _ => Err(self.damaged_at(sample)),
        }
    }

    fn read(&self, sample: SampleId, offset: u64, bytes: usize) -> Result<Vec<u8>, CorpusError> {
        let mut read = vec![0; bytes];
        self.read_into(sample, offset, &mut read).map(|()| read)
    }

    /// `sample` is only for the error.
    pub(super) fn read_into(
        &self,
        sample: SampleId,
        offset: u64,
        into: &mut [u8],
    ) -> Result<(), CorpusError> {
        match self.0.file.read_exact_at(into, self.0.bytes.start.saturating_add(offset)) {
            Ok(()) => Ok(()),
            Err(cause) if cause.kind() == io::ErrorKind::UnexpectedEof => Err(self.damaged_at(sample)),
            Err(cause) => Err(CorpusError::reading(self.path(), cause)),
        }
    }

    pub(crate) fn damaged_at(&self, sample: SampleId) -> CorpusError {
        CorpusError::BadManifest {
            path: self.path().into(),
            problem: format!("is damaged at sample {sample}"),
        }
    }

    pub(crate) fn of_another_corpus(&self) -> CorpusError {
        CorpusError::OtherCorpus { path: self.name(), made_with: self.made_with() }
    }
}

/// Whether a file with no header may be replaced: it has only zeros, or zeros and then the end of a manifest.
fn has_lost_its_start(file: &fs::File, bytes: u64) -> bool {
    if !file.metadata().is_ok_and(|it| it.is_file()) {
        return false;
    }
    match BufReader::new(file).bytes().enumerate().find(|(_, byte)| !matches!(byte, Ok(0))) {
        Some((zeros, byte)) => {
            (zeros >= HEADER_BYTES || byte.is_err_and(|it| reshuffle_folder::is_bad_sector(&it)))
                && (FIRST_VERSION..=VERSION).any(|version| read_summary(file, 0..bytes, version).is_some())
        }
        None => true,
    }
}

fn read_summary(file: &fs::File, within: Range<u64>, version: u8) -> Option<Summary> {
    let mut length = [0; 8];
    let end = within.end.checked_sub(8)?;
    file.read_exact_at(&mut length, end).ok()?;
    let length = u64::from_le_bytes(length);
    let start = end.checked_sub(length)?;
    // The summary grows with the files, so only the manifest's size bounds it.
    let mut sealed = vec![0; length as usize];
    file.read_exact_at(&mut sealed, start).ok()?;
    let summary =
        if version == VERSION { Summary::unseal(&sealed) } else { earlier::summary(&sealed, version) };
    summary.filter(|summary| {
        let has_no_slots =
            summary.origin.computed().is_some() || matches!(summary.origin, Origin::Mixture(_));
        let slots = if has_no_slots { 0 } else { summary.sizes.all_samples() };
        summary.sizes.is_valid()
            && summary.origin.is_valid()
            && (MIN_SLOT_BYTES..=MAX_ENTRY_BYTES).contains(&summary.slot_bytes)
            && slot_offset(slots, summary.slot_bytes) <= start.saturating_sub(within.start)
    })
}

impl fmt::Debug for Manifest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Manifest({}, {} samples)", shown(self.path()), self.sizes().samples())
    }
}

/// Cuts the ids into ranges whose entries take little memory.
pub fn batches_of_ids(samples: u64) -> impl Iterator<Item = Range<u64>> {
    const BATCH: u64 = 1 << 16;
    (0..samples).step_by(BATCH as usize).map(move |first| first..samples.min(first + BATCH))
}

/// The classes of the sources, if all have the same.
fn shared_classes(parts: &[Part]) -> Classes {
    let of = |part: &Part| part.manifest.classes();
    let holds_out = |part: &&Part| !part.manifest.sizes().validation_ids().is_empty();
    let Classes { names, depth, validation_depth } =
        parts.iter().find(holds_out).or(parts.first()).map(of).unwrap_or_default();
    let agree = parts.iter().map(of).all(|it| (&it.names, it.depth) == (&names, depth))
        && parts.iter().filter(holds_out).all(|it| of(it).validation_depth == validation_depth);
    match agree && !names.is_empty() {
        true => Classes { names, depth: depth + 1, validation_depth: validation_depth + 1 },
        false => Classes::default(),
    }
}
