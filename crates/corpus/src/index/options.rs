//! What the caller asks of indexing.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::PathBuf,
};

use super::vetter::NewVetter;
use crate::{
    CorpusError, Format, Location, Selection, Sharing,
    doubt::{Doubt, Waiver},
    manifest::BadRows,
};

#[derive(Clone, Debug)]
pub struct IndexOptions {
    pub vetter: NewVetter,
    /// Accept changes to the corpus or the selection, hashing only the files concerned.
    pub refresh: bool,
    /// Keep the manifest that is replaced beside the new one, for any job that still runs on it.
    pub sets_aside: bool,
    /// A job has begun with this selection, so a glob that matches nothing now is no typo, and a manifest of an
    /// earlier version stands.
    pub has_begun: bool,
    pub waiver: Waiver,
    /// How many malformed JSONL lines may be left out in all. With `None`, only those that the earlier manifest has left
    /// out. It does not bind a job that has begun, whose digest judges the result.
    pub max_bad_rows: Option<u64>,
    /// For an addition, the bad rows that were allowed before. They replace the earlier manifest's, and are not counted.
    pub excused_rows: Option<BadRows>,
    pub selection: Selection,
    /// The subset of its globs that were not typed for this corpus, and so need match nothing.
    pub inherited: BTreeSet<String>,
    /// The names under which the user gave the corpus's folders. A list of splits may lie above a link in one.
    pub typed_paths: Vec<PathBuf>,
    /// Files that came after the job began, by their paths.
    pub left_out: BTreeSet<Vec<u8>>,
    /// Files of which the job has dropped all samples. They count as there, though they may have been deleted.
    pub spent: BTreeSet<Vec<u8>>,
    /// Files that the job has taken in, and that its own manifest judges. Neither what other files say of them,
    /// nor copies among them, nor a gap before one of them, stops an addition.
    pub accepted: BTreeSet<Vec<u8>>,
    /// For each column of numbers in the rows that the job has from this place, whether they are integers.
    pub are_integers: BTreeMap<String, bool>,
    /// Files to take for absent, by their full names. Unlike those that are left out, they get nothing refused.
    pub unlisted: BTreeSet<String>,
    /// Where to stage the files that are read anyway, so that a sender on this machine need not read them again.
    pub staging: Option<PathBuf>,
    /// The senders that read the files in this process's place. Each stages its share, and nothing else is staged.
    pub sharing: Option<Sharing>,
}

impl IndexOptions {
    pub fn vetted_by(vetter: NewVetter) -> Self {
        Self {
            vetter,
            refresh: false,
            sets_aside: false,
            has_begun: false,
            waiver: Waiver::default(),
            max_bad_rows: None,
            excused_rows: None,
            selection: Selection::default(),
            inherited: BTreeSet::new(),
            typed_paths: Vec::new(),
            left_out: BTreeSet::new(),
            spent: BTreeSet::new(),
            accepted: BTreeSet::new(),
            are_integers: BTreeMap::new(),
            unlisted: BTreeSet::new(),
            staging: None,
            sharing: None,
        }
    }

    /// For making the manifest of a job that has begun once more. The job's digest judges the result.
    pub(super) fn for_remaking(selection: &Selection, vetter: NewVetter) -> Self {
        Self { refresh: true, has_begun: true, selection: selection.clone(), ..Self::vetted_by(vetter) }
    }

    /// Fails unless these options waive the doubt.
    pub(super) fn raise(&self, doubt: Option<&Doubt>) -> Result<(), CorpusError> {
        doubt
            .filter(|doubt| !self.has_begun && !self.waiver.covers(doubt))
            .map_or(Ok(()), |doubt| Err(doubt.to_error()))
    }

    /// Refuses settings that contradict each other or the location.
    pub(crate) fn check(&self, location: &Location) -> Result<(), CorpusError> {
        let Selection { format, window, .. } = self.selection;
        let (problem, remedy) = match (location, format, window) {
            // Each source checks only its own staging folder, and only against itself.
            (Location::Mixture(_), ..) => {
                return self
                    .staging
                    .iter()
                    .try_for_each(|it| location.refuse_path_inside("the staging folder", it));
            }
            (Location::Synthetic(_), ..) if !self.selection.identity().is_empty() => (
                "is generated, and has no files to select from",
                "drop --format, --exclude and --columns, and any --validation",
            ),
            (_, Format::Tokens, None) => ("is to be cut into windows of tokens", "give --window"),
            (_, _, Some(_)) if format != Format::Tokens => {
                ("has a --window only if it holds tokens", "give --format tokens")
            }
            _ => return Ok(()),
        };
        Err(CorpusError::unusable(location.to_string(), problem, remedy))
    }
}
