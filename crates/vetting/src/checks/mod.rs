//! Holds a corpus to what it says of itself.
//!
//! Each check passes, or returns a doubt that a flag can settle. Only what a list excludes by name is left out unasked.

mod checksum_list;
mod checksums;
mod copies;
mod counts;
mod dataset_card;
mod file_list;
mod held_out;
mod listed_files;
mod mds_indexes;
mod numbering;
mod other_configs;
mod outer_lists;
mod saved_states;
mod strays;
mod token_indexes;
mod unlisted_indexes;
mod vetter;
mod yaml;

use std::ops::Deref;

use reshuffle_corpus::{
    CorpusError,
    vet::{Companion, Doubt, File, FileKind, Filter, FormatError, Input, ListedCorpus, Source},
};

use self::outer_lists::OuterLists;

pub use self::vetter::vetter;

/// A listed corpus, with the lists that lie outside it.
#[derive(Clone, Copy)]
struct Vetting<'a> {
    corpus: ListedCorpus<'a>,
    outer_lists: &'a OuterLists,
}

impl<'a> Deref for Vetting<'a> {
    type Target = ListedCorpus<'a>;

    fn deref(&self) -> &Self::Target {
        &self.corpus
    }
}

impl Vetting<'_> {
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

/// `None` for a file that is damaged, and so says nothing. An outage is an error, and a denial becomes a doubt about the
/// `corpus`.
fn if_readable<T>(corpus: &dyn Source, read: Result<T, FormatError>) -> Result<Option<T>, CorpusError> {
    match read {
        Err(FormatError::Other(error)) if error.is_transient() => Err(error),
        Err(FormatError::Other(error)) => {
            Doubt::of_a_denial(&error).into_iter().for_each(|it| corpus.note_a_denial(it));
            Ok(None)
        }
        read => Ok(read.ok()),
    }
}

/// A file that no listing shows, unless `--exclude` names it.
fn heeded(source: &dyn Source, path: &[u8], exclude: &Filter) -> Result<Option<Companion>, CorpusError> {
    Ok(source.companion(path)?.filter(|_| !exclude.hides(path)))
}
