//! Holds a corpus to what it says of itself.
//!
//! Each check passes, or returns a [`Doubt`] that a flag can settle. Only what a list excludes by name is left out unasked.

mod checksum_list;
mod checksums;
mod copies;
mod counts;
mod dataset_card;
mod file_list;
mod listed_files;
mod mds_indexes;
mod numbering;
mod other_configs;
mod outer_lists;
mod saved_states;
mod strays;
mod token_indexes;
mod unlisted_indexes;
mod yaml;

use std::{collections::BTreeSet, num::NonZeroU32};

pub use checksums::unlisted_checksums;
use counts::Counts;
pub use counts::find_cut;
pub use mds_indexes::MdsIndexes;
use other_configs::Configs;
pub use outer_lists::OuterLists;
pub use unlisted_indexes::{Clue, unlisted_indexes};

use crate::{
    CorpusError, Selection,
    doubt::Doubt,
    file_kind::FileKind,
    filter::Filter,
    formats::{Exclusions, FormatError, Input},
    progress::ProgressMeter,
    source::{Companion, File, Source},
};

type Verdict = Result<Option<Doubt>, CorpusError>;

/// A corpus as it was listed.
pub struct Vetting<'a> {
    pub source: &'a dyn Source,
    pub selection: &'a Selection,
    /// The files of samples, sorted by path.
    pub files: &'a [File],
    /// The files that may describe them, by their names. Some may be excluded.
    pub records: &'a [File],
    pub outer_lists: &'a OuterLists,
    pub exclude: &'a Filter,
    /// These files are checked like the others, except that they may be held out.
    pub validation: &'a Filter,
    pub train_on: &'a Filter,
    /// As in [`crate::IndexOptions`].
    pub accepted: &'a BTreeSet<Vec<u8>>,
    pub meter: &'a ProgressMeter<'a>,
}

pub struct Vetted {
    /// The first that was found.
    pub doubt: Option<Doubt>,
    pub notices: Vec<String>,
    pub exclusions: Exclusions,
    /// What the token files say of their width, if `--token-bytes` is not given.
    pub token_bytes: Option<NonZeroU32>,
    /// These two are checked once the samples have been read.
    pub counts: Counts,
    pub configs: Configs,
}

impl Vetting<'_> {
    /// Missing shards come last, since the flag that allows them must hide no other doubt.
    pub fn run(&self) -> Result<Vetted, CorpusError> {
        let (mut lists, indexes) = (listed_files::read(self)?, token_indexes::read(self)?);
        let (numbered, configs) = (numbering::read(self), listed_files::configs(&mut lists));
        let token_type = token_indexes::stated_type(self, &indexes)?;
        let token_bytes = token_type.and_then(|it| it.width());
        let checks: [&dyn Fn() -> Verdict; 11] = [
            &|| Ok(super::validation::find_linked(self.source, self.files, self.validation, self.train_on)),
            &|| Ok(listed_files::find_unwanted(self, &lists)),
            &|| Ok(token_indexes::find_contradicted(self, &indexes, token_bytes)),
            &|| strays::find(self, listed_files::card_names_tables(&lists)),
            &|| Ok(strays::find_checksums(self)),
            &|| Ok(numbering::find_doubled(self, &numbered)),
            &|| copies::find(self),
            &|| saved_states::find_stale(self),
            &|| Ok(listed_files::find_missing(self, &lists)),
            &|| Ok(token_indexes::find_missing(self, &indexes)),
            &|| numbering::find_gap(self, &numbered),
        ];
        let doubt = checks.iter().find_map(|check| check().transpose()).transpose()?;
        let of_tokens = token_type.map(|it| format!("the tokens are {it}, as their files say"));
        Ok(Vetted {
            doubt,
            notices: configs.notice().into_iter().chain(of_tokens).collect(),
            exclusions: listed_files::exclusions(self, &lists),
            token_bytes,
            counts: listed_files::counts(self, &lists).with_stats(self)?,
            configs,
        })
    }

    /// The part of [`Self::run`] that decides the samples, without the checks.
    pub fn exclusions_and_token_bytes(&self) -> Result<(Exclusions, Option<NonZeroU32>), CorpusError> {
        let token_type = token_indexes::stated_type(self, &token_indexes::read(self)?)?;
        Ok((listed_files::exclusions(self, &listed_files::read(self)?), token_type.and_then(|it| it.width())))
    }

    /// Whether the user has said that the file counts as it is, whatever speaks against it.
    fn is_waived(&self, path: &[u8]) -> bool {
        self.train_on.matches(path)
    }

    fn kind(&self, path: &[u8]) -> FileKind {
        FileKind::of(path, self.selection.format)
    }

    /// The files that hold many samples each.
    fn shards(&self) -> impl Iterator<Item = &File> {
        self.files.iter().filter(|file| self.kind(&file.path) != FileKind::Whole)
    }

    fn file(&self, path: &[u8]) -> Option<&File> {
        self.files.binary_search_by(|file| file.path[..].cmp(path)).ok().map(|index| &self.files[index])
    }

    fn input<'f>(&'f self, file: &'f File) -> Input<'f> {
        Input::new(self.source, file, self.meter)
    }
}

/// `None` for a file that is damaged or that this user may not read: it says nothing. An outage is still an error.
fn if_readable<T>(read: Result<T, FormatError>) -> Result<Option<T>, CorpusError> {
    match read {
        Err(FormatError::Other(error)) if error.is_transient() => Err(error),
        read => Ok(read.ok()),
    }
}

/// A file that no listing shows, unless `--exclude` names it.
fn heeded(source: &dyn Source, path: &[u8], exclude: &Filter) -> Result<Option<Companion>, CorpusError> {
    Ok(source.companion(path)?.filter(|_| !exclude.hides(path)))
}
