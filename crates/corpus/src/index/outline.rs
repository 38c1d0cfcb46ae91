//! What indexing knows of a corpus before it reads any sample: the files, and what other files say of them.

use std::num::NonZeroU32;

use super::{
    files::refuse_unmatched, listing::Listing, options::IndexOptions, records::Listed, validation,
    vetter::ListedCorpus,
};
use crate::{
    CorpusError, Selection,
    filter::Filter,
    formats::{Context, Conversions, Encoding, Excluded, Exclusions, Partitioning},
    progress::ProgressMeter,
    source::{File, Source},
};

/// Enough to divide any one file as indexing would, except that its columns are not converted to the others' types.
pub struct Outline {
    /// The files that hold samples, sorted by path.
    pub files: Vec<File>,
    selection: Selection,
    partitioning: Partitioning,
    listed: Listed,
    exclusions: Exclusions,
    token_bytes: Option<NonZeroU32>,
    no_conversions: Conversions,
    max_bad_rows: u64,
}

impl Outline {
    /// Raises no doubts, since a corpus that indexing would refuse is one that users need to look into.
    pub fn of(source: &dyn Source, options: &IndexOptions) -> Result<Self, CorpusError> {
        let (selection, meter) = (&options.selection, &ProgressMeter::new(&|_| ()));
        let Listing { mut files, records, vetter, listed, mut unmatched, .. } =
            Listing::of(source, options, meter)?;
        let exclude = &Filter::new("--exclude", &selection.exclude)?;
        let corpus = ListedCorpus {
            source,
            selection,
            files: &files,
            records: &records,
            has_mds_index: !listed.is_empty(),
            exclude,
            validation: &validation::filter(source.location(), options, &files)?,
            train_on: &Filter::new("--train-on", &selection.train_on)?,
            accepted: &options.accepted,
            meter,
        };
        let (exclusions, token_bytes) = vetter.exclusions_and_token_bytes(corpus)?;
        unmatched.retain(|glob| exclude.unmatched().any(|it| it == glob));
        refuse_unmatched(source, &unmatched, selection.exclude.len() > unmatched.len())?;
        if files.is_empty() {
            return Err(CorpusError::Empty { corpus: source.location().to_string() });
        }
        let partitioning =
            Partitioning::of(files.iter().map(|it| &it.path[..]), selection, Encoding::default());
        files.retain(|file| exclusions.get(&file.path) != Some(&Excluded::All));
        Ok(Self {
            files,
            selection: selection.clone(),
            partitioning,
            listed,
            exclusions,
            token_bytes,
            no_conversions: Conversions::new(),
            max_bad_rows: options.max_bad_rows.unwrap_or(0),
        })
    }

    pub fn context(&self, file: &File) -> Context<'_> {
        Context {
            selection: &self.selection,
            partitioning: &self.partitioning,
            listed: self.listed.get(&file.path),
            conversions: &self.no_conversions,
            exclusions: &self.exclusions,
            token_bytes: self.token_bytes,
            encoding: Encoding::default(),
            is_indexed: false,
            max_bad_rows: self.max_bad_rows,
        }
    }
}
