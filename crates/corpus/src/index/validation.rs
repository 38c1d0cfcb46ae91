//! Finds the files of the validation split.

use super::options::IndexOptions;
use crate::{
    CorpusError, Location,
    doubt::{Doubt, DoubtKind},
    file_kind::folder_of,
    filter::Filter,
    key::printable,
    source::{File, Source},
};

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

/// A file of the split that a link to its folder would let into training.
pub fn find_linked(source: &dyn Source, files: &[File], split: &Filter, train_on: &Filter) -> Option<Doubt> {
    files.iter().find(|file| split.matches(&file.path))?;
    files.chunk_by(|a, b| folder_of(&a.path) == folder_of(&b.path)).find_map(|files| {
        let folder = folder_of(&files[0].path);
        let real_folder = source.linked_folder(folder)?;
        files.iter().filter(|it| !split.matches(&it.path) && !train_on.matches(&it.path)).find_map(|file| {
            let real = [&real_folder, &file.path[folder.len()..]].concat();
            let problem = format!("is the held-out {}, by a link", source.name(&real));
            split.matches(&real).then(|| Doubt::new(DoubtKind::HeldOut, source.name(&file.path), problem))
        })
    })
}
