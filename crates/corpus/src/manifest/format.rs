//! The manifest's bytes.
//!
//! ```text
//! MAGIC | version | one slot a sample, in id order | entries too long for a slot | summary | its length, u64
//! ```
//!
//! Slots have one width, so a label costs one read and no table. Every part is *sealed*: a checksum, then
//! postcard. A slot's checksum is keyed by its manifest and id, so a misplaced slot fails like a damaged one.
//! If indexing has left out bad rows, a sealed list of them follows the summary, and counts towards its length.
//! Earlier versions differ only in the summary, which the module `earlier` converts.

use std::{
    collections::{BTreeMap, BTreeSet},
    num::NonZeroU32,
    ops::Range,
};

use reshuffle_plan::{Classes, Label, SampleId, SizeProfile};
use serde::{Deserialize, Serialize};

use super::tally::Tally;
use crate::{
    Selection, Synthetic,
    doubt::Doubt,
    formats::{Context, Conversions, Encoding, Exclusions, Partitioning, RowSchema, TarEnd},
    key::{self, SampleName},
    seal::{as_bytes, seal, sealed_bytes, unseal, unseal_first},
    source::{File, Stamp},
};

pub const MAGIC: &[u8; 19] = b"reshuffle manifest\n";
/// Raise it when indexing finds other samples, so that no new job begins on a cached manifest.
pub const VERSION: u8 = b'7';
/// That of 0.1.0.
pub const FIRST_VERSION: u8 = b'5';
pub const HEADER_BYTES: usize = MAGIC.len() + 1;
pub const MAX_ENTRY_BYTES: usize = 2 * Label::MAX_KEY_BYTES;
/// Room for a sealed [`Slot::Spilled`].
pub const MIN_SLOT_BYTES: usize = 32;

/// The most that `--max-bad-rows` may be. Every reader of a manifest holds their numbers in memory.
pub const MAX_BAD_ROWS: u64 = 1_000_000;

/// By a file's path, the numbers of its rows that are left out, in order.
pub type BadRows = BTreeMap<Vec<u8>, Vec<u64>>;

#[derive(Serialize, Deserialize)]
pub struct Summary {
    pub digest: [u8; 32],
    pub sizes: SizeProfile,
    pub slot_bytes: usize,
    /// Differs between manifests, and keys their slots' checksums.
    pub salt: u64,
    pub origin: Origin,
}

/// What the manifest was made from.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "a manifest has only one")]
pub enum Origin {
    Synthetic(Synthetic),
    Files(Files),
    Mixture(Mixed),
    /// Some samples of another manifest, which was made with this selection. A view has a file format of its own.
    #[serde(skip)]
    View(Selection),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Mixed {
    pub selection: Selection,
    /// Each source's name, and where its manifest lies in the file.
    pub parts: Vec<(String, Range<u64>)>,
}

/// What a manifest knows of its corpus's files, beyond what the entries say.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Files {
    pub selection: Selection,
    /// Whether files such as a README were passed over, as they are among rows and tokens.
    pub skips_metadata: bool,
    /// The wrapping sum of the other files' fingerprints, which a listing in any order can check. Its top bits say
    /// which checks indexing has made.
    pub fingerprint: u128,
    /// The files that are read in place and hold no sample, so that no entry speaks for them.
    pub without_samples: Vec<File>,
    /// Sorted by path.
    pub staged: Vec<StagedFile>,
    /// The tally of every file, so that one can be checked without the entries. Empty if files have only a few
    /// samples each.
    pub tallies: Vec<(File, Tally)>,
    /// What compressed the staged samples.
    pub compressor: String,
    /// Each schema that a file has. `None` is that of a file with no rows.
    pub schemas: Vec<Option<RowSchema>>,
    /// An addition also has an empty one for a file of each `NAME=VALUE` folder beside its own, since all of those
    /// decide that column's type.
    pub conversions: Conversions,
    pub classes: Classes,
    pub encoding: Encoding,
    pub findings: Findings,
}

/// What indexing found out on the way.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Findings {
    /// The ending of a file of rows or tokens.
    pub ending: Vec<u8>,
    /// Whether ids go by the samples' stored sizes, and not by those before compression.
    pub by_stored_size: bool,
    /// Whether the classes are others than the plainest reading of the paths gives.
    pub is_relabelled: bool,
    /// What was left out, in lines for the user.
    pub notices: Vec<String>,
    /// By path, for the files of which there is anything to note.
    pub notes: Vec<(Vec<u8>, FileNote)>,
    /// One that was waived.
    pub doubt: Option<Doubt>,
    pub exclusions: Exclusions,
    /// As in [`Context`].
    pub token_bytes: Option<NonZeroU32>,
    /// These are sealed by themselves after the summary, so that a manifest with none is as 0.4.0 wrote it.
    #[serde(skip)]
    pub bad_rows: BadRows,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FileNote {
    /// How many of a shard's entries are no data.
    pub left_out: u64,
    /// A hash of what other files said of this one. If that changes, it must be read again.
    pub context: u64,
    /// Likewise, of the conversion that its rows were given.
    pub conversion: u64,
    /// The schema's place in [`Files::schemas`].
    pub schema: usize,
    pub end: TarEnd,
    /// How many of its samples the corpus's own list excludes.
    pub excluded: u64,
}

impl Summary {
    pub fn seal(&self) -> Vec<u8> {
        let mut sealed = seal(self, 0);
        if let Origin::Files(files) = &self.origin
            && !files.findings.bad_rows.is_empty()
        {
            sealed.extend(seal(&files.findings.bad_rows, self.salt));
        }
        sealed
    }

    pub fn unseal(sealed: &[u8]) -> Option<Self> {
        let (mut summary, rest): (Self, _) = unseal_first(sealed, 0)?;
        if let (Origin::Files(files), [_, ..]) = (&mut summary.origin, rest) {
            files.findings.bad_rows = unseal(rest, summary.salt)?;
        }
        Some(summary)
    }
}

/// A file whose samples are read from its staged copy.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StagedFile {
    pub file: File,
    pub copy: StagedCopy,
}

/// The stored samples of one file, one after another.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct StagedCopy {
    pub bytes: u64,
    /// The hash of its samples' hashes. It names the copy in the staging folder.
    pub hash: [u8; 16],
}

impl Files {
    pub fn partitioning(&self) -> Partitioning {
        let paths =
            BTreeSet::from_iter(self.staged.iter().map(|it| &it.file.path).chain(self.conversions.keys()));
        Partitioning::of(paths.into_iter().map(Vec::as_slice), &self.selection, self.encoding)
    }

    /// For dividing one of these files into the very samples that it was indexed with.
    pub fn context<'a>(&'a self, partitioning: &'a Partitioning) -> Context<'a> {
        Context {
            selection: &self.selection,
            partitioning,
            listed: None,
            encoding: self.encoding,
            conversions: &self.conversions,
            exclusions: &self.findings.exclusions,
            token_bytes: self.findings.token_bytes.or(self.selection.window.and_then(|it| it.token_bytes)),
            is_indexed: true,
            max_bad_rows: MAX_BAD_ROWS,
        }
    }

    /// Whether the two are known to have the same samples, and the same was found of them.
    pub fn differs_only_in_stamps(&self, other: &Self) -> bool {
        let unstamped = |files: &Self| {
            let mut files = Self { fingerprint: 0, ..files.clone() };
            // This follows from the samples.
            files.findings.by_stored_size = false;
            let (staged, tallied) = (files.staged.iter_mut(), files.tallies.iter_mut());
            let all = staged.map(|it| &mut it.file).chain(tallied.map(|it| &mut it.0));
            all.chain(&mut files.without_samples).for_each(|file| file.stamp.version.clear());
            files
        };
        !self.tallies.is_empty() && unstamped(self) == unstamped(other)
    }

    pub fn staged_file(&self, path: &[u8]) -> Option<&StagedFile> {
        let found = self.staged.binary_search_by(|staged| staged.file.path[..].cmp(path));
        found.ok().map(|index| &self.staged[index])
    }
}

impl Origin {
    /// Whether all its files lie inside the corpus, as [`Entry::is_valid`] asks of a sample.
    pub fn is_valid(&self) -> bool {
        let Self::Files(files) = self else { return true };
        let staged = files.staged.iter().map(|staged| &staged.file);
        staged.chain(&files.without_samples).all(|file| key::is_contained(&file.path))
    }

    /// The corpus, if its entries are computed and so have no slots.
    pub fn computed(&self) -> Option<&Synthetic> {
        match self {
            Self::Synthetic(synthetic) if synthetic.is_computed => Some(synthetic),
            _ => None,
        }
    }

    pub fn selection(&self) -> Selection {
        match self {
            Self::Synthetic(_) => Selection::default(),
            Self::Files(files) => files.selection.clone(),
            Self::Mixture(mixed) => mixed.selection.clone(),
            Self::View(selection) => selection.clone(),
        }
    }
}

#[derive(Serialize, Deserialize)]
pub enum Slot {
    Inline(Entry),
    Spilled { offset: u64, bytes: usize },
}

#[derive(Serialize, Deserialize)]
pub struct Entry {
    pub size: u64,
    /// Absent if it is the same.
    pub uncompressed_size: Option<u64>,
    pub hash: [u8; 32],
    #[serde(serialize_with = "as_bytes")]
    pub key: Vec<u8>,
    /// A synthetic sample has none.
    pub place: Option<Place>,
    /// The start of a compressed sample's hash before compression. It is sealed by itself after the slot, where 0.3.0
    /// has padding.
    #[serde(skip)]
    pub uncompressed_hash: Option<[u8; 8]>,
}

/// Where a sample lies. Its file's path is the start of its key. The offset and the stamp are those of the
/// staged copy, if the file has one.
#[derive(Serialize, Deserialize)]
pub struct Place {
    pub path_bytes: usize,
    pub offset: u64,
    pub stamp: Stamp,
}

impl Entry {
    /// The entry of the file with this number.
    pub fn generated(synthetic: &Synthetic, number: u64) -> Self {
        let (size, hash, key) =
            (synthetic.size(SampleId(number)), synthetic.hash(number), Synthetic::key(number));
        Self { size, uncompressed_size: None, hash, key, place: None, uncompressed_hash: None }
    }

    /// Whether it stays inside the corpus and its file. The checksum does not show that, since anyone can forge one.
    pub fn is_valid(&self) -> bool {
        let inside_its_file = |place: &Place| {
            self.key.split_at_checked(place.path_bytes).is_some_and(|(path, suffix)| {
                key::is_contained(path) && SampleName::from_key_suffix(suffix).is_some()
            }) && place.offset.checked_add(self.size).is_some_and(|end| end <= place.stamp.bytes)
        };
        key::is_contained(&self.key) && self.place.as_ref().is_none_or(inside_its_file)
    }

    /// The width of a slot that would hold it.
    pub fn slot_bytes(self) -> usize {
        self.uncompressed_hash.as_ref().map_or(0, sealed_bytes) + sealed_bytes(&Slot::Inline(self))
    }
}

impl Slot {
    pub fn seal(&self, seed: u64) -> Vec<u8> {
        let mut sealed = seal(self, seed);
        if let Self::Inline(Entry { uncompressed_hash: Some(hash), .. }) = self {
            sealed.extend(seal(hash, seed));
        }
        sealed
    }

    pub fn unseal(sealed: &[u8], seed: u64) -> Option<Self> {
        let (mut slot, rest) = unseal_first(sealed, seed)?;
        if let Self::Inline(entry @ Entry { uncompressed_size: Some(_), .. }) = &mut slot {
            entry.uncompressed_hash = unseal(rest, seed);
        }
        Some(slot)
    }
}

pub fn slot_offset(slots_before: u64, slot_bytes: usize) -> u64 {
    HEADER_BYTES as u64 + slots_before * slot_bytes as u64
}

pub fn slot_seed(salt: u64, sample: SampleId) -> u64 {
    salt.wrapping_add(sample.0)
}
