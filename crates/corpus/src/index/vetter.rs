//! What indexing asks of whoever vets a corpus. The crate `reshuffle-vetting` has the answers.
//!
//! A vetter raises doubts, and reads from a corpus's lists what they exclude. Indexing decides which doubts are waived.

use std::{
    collections::{BTreeMap, BTreeSet},
    num::NonZeroU32,
    path::PathBuf,
};

use crate::{
    CorpusError, Selection,
    doubt::Doubt,
    filter::Filter,
    formats::Exclusions,
    hashing::IndexedFile,
    progress::ProgressMeter,
    source::{File, Source},
};

pub type Verdict = Result<Option<Doubt>, CorpusError>;

/// Makes a vetter for one listing. It has no default, so nothing is indexed unvetted.
pub type NewVetter = fn(&Selection) -> Box<dyn Vetter>;

/// The checks of one listing. Indexing calls its methods in this order.
pub trait Vetter: Sync {
    /// Takes note of one listed file. Files come in any order, and from several threads.
    fn note(&self, path: &[u8]);

    /// Looks for the lists that speak of the noted files, and that a listing does not show.
    fn look_outside(
        &mut self,
        source: &dyn Source,
        typed_paths: &[PathBuf],
        exclude: &Filter,
    ) -> Result<Outside, CorpusError>;

    /// The part of [`Self::check_listing`] that decides the samples, without the checks.
    fn exclusions_and_token_bytes(
        &self,
        corpus: ListedCorpus,
    ) -> Result<(Exclusions, Option<NonZeroU32>), CorpusError>;

    fn check_listing<'a>(&'a self, corpus: ListedCorpus<'a>) -> Result<Vetted<'a>, CorpusError>;
}

/// The checks that follow that of the listing, before any sample is read.
pub trait LaterChecks {
    /// Refuses files that are named like held-out data, whatever is waived.
    fn refuse_held_out(&self) -> Result<(), CorpusError>;

    /// Reads the checksum lists, and adds `notices` of those that are not used. It then holds the shards to them, if
    /// `is_wanted` says so. It reads only the shards whose checksums it does not get `by_holders`.
    fn check_checksums(
        &self,
        notices: &mut Vec<String>,
        is_wanted: &dyn Fn() -> Result<bool, CorpusError>,
        by_holders: ByHolders,
    ) -> Verdict;
}

/// By a shard's path, the names of some hashes, or its checksums under those.
pub type Checksums = BTreeMap<Vec<u8>, Vec<String>>;

/// Takes the names, and gives the checksums of those shards that other machines have read.
pub type ByHolders<'a> = &'a dyn Fn(&Checksums) -> Result<Checksums, CorpusError>;

/// What was found outside a listing.
pub struct Outside {
    /// A part of the corpus's fingerprint, so that a cached manifest does not vouch for a list that came later.
    pub fingerprint: u128,
    /// Each `--exclude` that names such a list.
    pub excluded: Vec<&'static str>,
}

/// A corpus as it was listed.
#[derive(Clone, Copy)]
pub struct ListedCorpus<'a> {
    pub source: &'a dyn Source,
    pub selection: &'a Selection,
    /// The files of samples, sorted by path.
    pub files: &'a [File],
    /// The files that may describe them, by their names. Some may be excluded.
    pub records: &'a [File],
    /// Whether the listing has already held MDS shards to an `index.json` among the records.
    pub has_mds_index: bool,
    pub exclude: &'a Filter,
    /// The files of the validation split. They are checked like the others, except that they may be held out.
    pub validation: &'a Filter,
    pub train_on: &'a Filter,
    /// See [`crate::IndexOptions::accepted`].
    pub accepted: &'a BTreeSet<Vec<u8>>,
    pub meter: &'a ProgressMeter<'a>,
}

pub struct Vetted<'a> {
    /// The first doubt that was found.
    pub doubt: Option<Doubt>,
    pub notices: Vec<String>,
    pub exclusions: Exclusions,
    /// What the token files say of their width, if `--token-bytes` is not given.
    pub token_bytes: Option<NonZeroU32>,
    pub later: Box<dyn LaterChecks + 'a>,
    /// The last check. It does not borrow the listing, which may be large.
    pub check_samples: Box<dyn FnOnce(ReadCorpus) -> Verdict>,
}

/// Gives a hash of each of a file's samples.
pub type HashesOf<'a> = &'a (dyn Fn(&IndexedFile) -> Result<Vec<u64>, CorpusError> + Sync);

/// A corpus whose samples have been read.
pub struct ReadCorpus<'a> {
    pub source: &'a dyn Source,
    /// Sorted by path.
    pub files: &'a [IndexedFile],
    pub exclusions: &'a Exclusions,
    /// See [`crate::IndexOptions::spent`].
    pub spent: &'a BTreeSet<Vec<u8>>,
    /// The doubt, if any, of an earlier manifest of the very same listing. Absent if there is no such manifest.
    pub earlier_doubt: Option<Option<&'a Doubt>>,
    /// Whether the user or the job has accepted this file as it is.
    pub is_waived: &'a dyn Fn(&[u8]) -> bool,
    pub hashes_of: HashesOf<'a>,
    pub meter: &'a ProgressMeter<'a>,
}
