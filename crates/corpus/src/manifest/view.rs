//! A view: a corpus's whole manifest, and the ids of the samples that were chosen from it.
//!
//! ```text
//! MAGIC | version | the whole manifest, byte for byte | pages of ids | outline | its length, u64
//! ```
//!
//! A view numbers its samples afresh: through one source after another, and then through the validation split. Within
//! each of those, the samples keep the order that they have in the whole manifest. The pages give each sample's id
//! there. They have one width, so a lookup takes one read. The outline and each page begin with a checksum.

use std::{
    fs,
    io::{self, Write},
    ops::Range,
    os::unix::fs::FileExt,
    path::Path,
    sync::Arc,
};

use reshuffle_plan::{
    SampleId, SizeProfile,
    grid::{GridSpec, SampleSet},
};
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use super::{
    format::{HEADER_BYTES, MIN_SLOT_BYTES, Origin, Summary},
    read::{Manifest, Nesting, batches_of_ids},
};
use crate::{
    CorpusError,
    error::shown,
    seal::{seal, unseal},
};

/// A view's magic differs from a manifest's, so that no version that lacks views takes one for a damaged manifest
/// and replaces it.
pub const MAGIC: &[u8; HEADER_BYTES - 1] = b"reshuffle view\n\0\0\0\0";
const VERSION: u8 = b'1';

const DAMAGED: &str =
    "is damaged or cut short; put it back, or delete it and make it again from the same lists";

const IDS_A_PAGE: u64 = 64;
/// An id is stored little-endian. Forty bits hold the ids of any corpus that indexing accepts.
const ID_BYTES: usize = 5;
const CHECKSUM_BYTES: usize = 8;
const PAGE_BYTES: usize = CHECKSUM_BYTES + IDS_A_PAGE as usize * ID_BYTES;

/// What a view knows of itself without reading a page.
#[derive(Serialize, Deserialize)]
struct Outline {
    /// The name that the view was made under. It is only for messages.
    name: String,
    digest: [u8; 32],
    whole_bytes: u64,
    /// Each source's name and its number of training samples, sorted by name. A lone source's name may be empty.
    sources: Vec<(String, u64)>,
    sizes: SizeProfile,
}

pub(super) struct View {
    name: String,
    whole: Manifest,
    sources: Vec<(String, u64)>,
    /// Where the first page lies in the file.
    pages_at: u64,
}

impl Manifest {
    /// Opens a file whose `header` begins with [`MAGIC`].
    pub(super) fn open_view(
        path: &Path,
        file: Arc<fs::File>,
        header: &[u8; HEADER_BYTES],
        bytes: u64,
    ) -> Result<Self, CorpusError> {
        let bad = |problem| CorpusError::BadView { name: shown(path), problem };
        if header[MAGIC.len()] != VERSION {
            return Err(bad(format!(
                "has version {} of its format, and this program reads version {}; install the version of reshuffle that wrote it",
                header[MAGIC.len()].escape_ascii(),
                VERSION.escape_ascii()
            )));
        }
        let damaged = || bad(DAMAGED.into());
        let Outline { name, digest, whole_bytes, sources, sizes } =
            Outline::read(&file, bytes).ok_or_else(damaged)?;
        let pages_at = HEADER_BYTES as u64 + whole_bytes;
        let whole = Self::within(path, file.clone(), HEADER_BYTES as u64..pages_at, Nesting::InView)
            .map_err(
                |error| if matches!(error, CorpusError::BadManifest { .. }) { damaged() } else { error },
            )?;
        let origin = Origin::View(whole.selection());
        let summary = Summary { digest, sizes, slot_bytes: MIN_SLOT_BYTES, salt: salt_of(digest), origin };
        Ok(Self::of_view(path, file, summary, View { name, whole, sources, pages_at }))
    }

    /// Reads all of a view, and fails if any of it is damaged.
    pub fn verify_view(&self) -> Result<(), CorpusError> {
        let verify = || {
            batches_of_ids(self.sizes().all_samples())
                .try_for_each(|ids| self.ids_in_whole(ids).map(drop))?;
            self.whole().verify_entries()
        };
        verify().map_err(|error| match error {
            CorpusError::BadManifest { path, .. } => {
                CorpusError::BadView { name: shown(&path), problem: DAMAGED.into() }
            }
            error => error,
        })
    }

    /// The name that this view was made under, or `None` if it is a corpus's own manifest.
    pub fn view_name(&self) -> Option<&str> {
        self.0.view.as_ref().map(|view| &*view.name)
    }

    pub fn is_view(&self) -> bool {
        self.0.view.is_some()
    }

    /// The manifest of the whole corpus: a view's parent, or else this one. Files are checked, staged and read by that.
    pub fn whole(&self) -> &Self {
        self.0.view.as_ref().map_or(self, |view| &view.whole)
    }

    /// The name of each source that a job on this manifest has, with its number of training samples, in the order of
    /// the ids. A corpus that is one unnamed source has none.
    pub fn named_sources(&self) -> Vec<(&str, u64)> {
        match &self.0.view {
            Some(view) => view
                .sources
                .iter()
                .filter(|it| !it.0.is_empty())
                .map(|(name, count)| (&**name, *count))
                .collect(),
            None => self.parts().iter().map(|part| (&*part.name, part.manifest.sizes().samples())).collect(),
        }
    }

    /// The id that a sample has in the [`whole`](Self::whole) manifest.
    pub fn id_in_whole(&self, sample: SampleId) -> Result<SampleId, CorpusError> {
        let Some(view) = &self.0.view else { return Ok(sample) };
        let SampleId(id) = self.sizes().in_manifest(sample);
        if id >= self.sizes().all_samples() {
            return Err(CorpusError::OutOfRange { sample, part: "entry in the view".into() });
        }
        let mut page = [0; PAGE_BYTES];
        self.read_pages(view, id / IDS_A_PAGE, &mut page)?;
        Ok(id_at(&page, id))
    }

    /// As [`Self::id_in_whole`] for a range of this manifest's ids, in one read. They rise only within each source.
    pub fn ids_in_whole(&self, ids: Range<u64>) -> Result<Vec<SampleId>, CorpusError> {
        let Some(view) = self.0.view.as_ref().filter(|_| !ids.is_empty()) else {
            return Ok(ids.map(SampleId).collect());
        };
        assert!(ids.end <= self.sizes().all_samples(), "the ids are the view's");
        let first = ids.start / IDS_A_PAGE;
        let mut pages = vec![0; (ids.end.div_ceil(IDS_A_PAGE) - first) as usize * PAGE_BYTES];
        self.read_pages(view, first, &mut pages)?;
        Ok(ids.map(|id| id_at(&pages[(id / IDS_A_PAGE - first) as usize * PAGE_BYTES..], id)).collect())
    }

    /// The inverse of [`Self::id_in_whole`]. `None` if the view has not chosen that sample.
    pub fn id_if_chosen(&self, in_whole: SampleId) -> Result<Option<SampleId>, CorpusError> {
        for ids in self.ascending_ranges() {
            let first = self.first_at_or_after(ids.clone(), in_whole.0)?;
            if first < ids.end && self.id_in_whole(SampleId(first))? == in_whole {
                return Ok(Some(SampleId(first)));
            }
        }
        Ok(None)
    }

    /// As [`Self::id_if_chosen`] for many samples. It reads no page twice, and none that is far from them all.
    pub fn ids_if_chosen(&self, in_whole: &SampleSet) -> Result<SampleSet, CorpusError> {
        const IDS_A_READ: u64 = 16 * IDS_A_PAGE;
        if !self.is_view() {
            return Ok(in_whole.clone());
        }
        let mut to_search =
            Vec::from_iter(self.ascending_ranges().into_iter().map(|ids| (ids, &in_whole[..])));
        let mut chosen = Vec::new();
        while let Some((ids, wanted)) = to_search.pop() {
            if ids.end - ids.start <= IDS_A_READ {
                let pairs = ids.clone().map(SampleId).zip(self.ids_in_whole(ids)?);
                chosen.extend(pairs.filter(|(_, it)| wanted.binary_search(it).is_ok()).map(|it| it.0));
                continue;
            }
            let middle = ids.start.midpoint(ids.end);
            let at_middle = self.id_in_whole(SampleId(middle))?;
            let (lower, upper) = wanted.split_at(wanted.partition_point(|&it| it < at_middle));
            let halves = [(ids.start..middle, lower), (middle..ids.end, upper)];
            to_search.extend(halves.into_iter().filter(|it| !it.1.is_empty()));
        }
        Ok(chosen.into_iter().collect())
    }

    /// The ids of the chosen samples among these of the whole manifest.
    pub(crate) fn chosen_among(&self, in_whole: Range<u64>) -> Result<Vec<Range<u64>>, CorpusError> {
        let among = |ids: Range<u64>| {
            Ok(self.first_at_or_after(ids.clone(), in_whole.start)?
                ..self.first_at_or_after(ids, in_whole.end)?)
        };
        self.ascending_ranges().into_iter().map(among).collect()
    }

    /// The ids of each of a view's sources.
    pub(crate) fn ids_of_sources(&self) -> Vec<Range<u64>> {
        let mut ranges = Vec::<Range<u64>>::new();
        for (_, count) in self.0.view.iter().flat_map(|view| &view.sources) {
            let start = ranges.last().map_or(0, |last| last.end);
            ranges.push(start..start + count);
        }
        ranges
    }

    /// Cuts this manifest's ids into ranges, in each of which the ids in the whole manifest rise.
    fn ascending_ranges(&self) -> Vec<Range<u64>> {
        let mut ranges = self.ids_of_sources();
        ranges.push(ranges.last().map_or(0, |last| last.end)..self.sizes().all_samples());
        ranges
    }

    /// The first of one ascending range whose id in the whole manifest is at least `wanted`, or else the range's end.
    fn first_at_or_after(&self, mut ids: Range<u64>, wanted: u64) -> Result<u64, CorpusError> {
        while !ids.is_empty() {
            let middle = ids.start.midpoint(ids.end);
            match self.id_in_whole(SampleId(middle))?.0 < wanted {
                true => ids.start = middle + 1,
                false => ids.end = middle,
            }
        }
        Ok(ids.start)
    }

    fn read_pages(&self, view: &View, first: u64, into: &mut [u8]) -> Result<(), CorpusError> {
        self.read_into(SampleId(first * IDS_A_PAGE), view.pages_at + first * PAGE_BYTES as u64, into)?;
        for (page, number) in into.chunks(PAGE_BYTES).zip(first..) {
            let (checksum, ids) = page.split_at(CHECKSUM_BYTES);
            if checksum != checksum_of(ids, self.0.summary.salt, number) {
                return Err(self.damaged_at(SampleId(number * IDS_A_PAGE)));
            }
        }
        Ok(())
    }
}

impl Outline {
    fn read(file: &fs::File, bytes: u64) -> Option<Self> {
        let (mut length, end) = ([0; 8], bytes.checked_sub(8)?);
        file.read_exact_at(&mut length, end).ok()?;
        // A profile's runs and the sources' names take far less.
        let length = Some(u64::from_le_bytes(length)).filter(|&it| it <= 16 << 20)?;
        let (start, mut sealed) = (end.checked_sub(length)?, vec![0; length as usize]);
        file.read_exact_at(&mut sealed, start).ok()?;
        let outline: Self = unseal(&sealed, 0)?;
        let samples = outline.sources.iter().try_fold(0u64, |sum, (_, count)| sum.checked_add(*count))?;
        let pages = outline.sizes.all_samples().div_ceil(IDS_A_PAGE).checked_mul(PAGE_BYTES as u64)?;
        let is_sound = outline.sizes.is_valid()
            && outline.sources.len() <= GridSpec::MAX_SOURCES
            && samples == outline.sizes.samples()
            && start.checked_sub(pages)?.checked_sub(outline.whole_bytes) == Some(HEADER_BYTES as u64);
        is_sound.then_some(outline)
    }
}

/// The samples of a view that is yet to be written.
pub(crate) struct Chosen<'a, F> {
    pub whole: &'a Manifest,
    /// As in [`Outline`].
    pub sources: Vec<(String, u64)>,
    pub sizes: SizeProfile,
    /// Gives every sample's id in the whole manifest, in the view's order.
    pub ids: F,
}

impl<F: Fn() -> I, I: Iterator<Item = u64>> Chosen<'_, F> {
    /// Covers the whole manifest's digest, the sources' names and the ids. Jobs' ids depend on it, so it must never change.
    pub fn digest(&self) -> [u8; 32] {
        let mut hasher = blake3::Hasher::new_derive_key("reshuffle view digest 1");
        hasher.update(&self.whole.digest()).update(&(self.sources.len() as u64).to_le_bytes());
        for (name, count) in &self.sources {
            hasher.update(&(name.len() as u64).to_le_bytes()).update(name.as_bytes());
            hasher.update(&count.to_le_bytes());
        }
        let mut buffered = io::BufWriter::with_capacity(64 << 10, &mut hasher);
        (self.ids)()
            .try_for_each(|id| buffered.write_all(&id.to_le_bytes()))
            .and_then(|()| buffered.flush())
            .expect("a hasher takes any bytes");
        drop(buffered);
        hasher.finalize().into()
    }

    /// `digest` is what [`Self::digest`] gave.
    pub fn write(&self, name: &str, digest: [u8; 32], file: &mut fs::File) -> io::Result<()> {
        file.write_all(&[&MAGIC[..], &[VERSION]].concat())?;
        let whole_bytes = self.whole.copy_to(file)?;
        let (mut out, mut ids) = (io::BufWriter::with_capacity(1 << 20, file), (self.ids)());
        for number in 0..self.sizes.all_samples().div_ceil(IDS_A_PAGE) {
            let mut page = [0; PAGE_BYTES - CHECKSUM_BYTES];
            for (place, id) in page.chunks_mut(ID_BYTES).zip(&mut ids) {
                place.copy_from_slice(&id.to_le_bytes()[..ID_BYTES]);
            }
            out.write_all(&checksum_of(&page, salt_of(digest), number))?;
            out.write_all(&page)?;
        }
        let (sources, sizes) = (self.sources.clone(), self.sizes.clone());
        let sealed = seal(&Outline { name: name.into(), digest, whole_bytes, sources, sizes }, 0);
        out.write_all(&sealed)?;
        out.write_all(&(sealed.len() as u64).to_le_bytes())?;
        out.flush()
    }
}

/// `page` begins with the page that has this id of the view.
fn id_at(page: &[u8], id: u64) -> SampleId {
    let mut bytes = [0; 8];
    bytes[..ID_BYTES]
        .copy_from_slice(&page[CHECKSUM_BYTES + (id % IDS_A_PAGE) as usize * ID_BYTES..][..ID_BYTES]);
    SampleId(u64::from_le_bytes(bytes))
}

/// A page's checksum is keyed by its view and its number, so a misplaced page fails like a damaged one.
fn checksum_of(ids: &[u8], salt: u64, number: u64) -> [u8; CHECKSUM_BYTES] {
    XxHash3_64::oneshot_with_seed(salt.wrapping_add(number), ids).to_le_bytes()
}

fn salt_of(digest: [u8; 32]) -> u64 {
    u64::from_le_bytes(digest.as_chunks().0[0])
}
