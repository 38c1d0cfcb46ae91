//! Finds the files of the validation split.

use super::options::IndexOptions;
use crate::{CorpusError, Location, filter::Filter, key::printable, source::File};

/// Refuses a glob that matches nothing, since a mistyped one would let the split into training.
pub fn filter(corpus: &Location, options: &IndexOptions, files: &[File]) -> Result<Filter, CorpusError> {
    let filter = Filter::new("--validation", &options.selection.validation)?;
    let matched = files.iter().filter(|file| filter.matches(&file.path)).count();
    let unmatched = filter.unmatched().find(|glob| !options.inherited.contains(*glob)).map(String::from);
    let (problem, remedy) = match unmatched {
        Some(glob) => (
            format!("has no file of samples that --validation '{}' matches", printable(glob.as_bytes())),
            "name a folder or a glob inside the corpus that --exclude does not leave out",
        ),
        None if matched > 0 && matched == files.len() => {
            ("has no file left to train on".into(), "give a --validation that matches only some")
        }
        None => return Ok(filter),
    };
    Err(CorpusError::unusable(corpus.to_string(), problem, remedy))
}
