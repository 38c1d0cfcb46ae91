//! Warns of files that become training samples, though they are hardly meant to.
//!
//! They are not left out, since which samples a corpus holds must never rest on a guess.

use crate::{
    filter::Filter,
    source::{File, Source},
};

const HELD_OUT: [&str; 6] = ["dev", "eval", "test", "val", "valid", "validation"];

pub fn warn(source: &dyn Source, files: &[File], validation: &Filter) {
    let is_hidden = |file: &&File| parts(&file.path).any(|part| part.starts_with(b"."));
    if let Some(names) = names(source, files.iter().filter(is_hidden)) {
        tracing::warn!("{names} is hidden, and is a sample too; --exclude '.*' leaves it out");
    }
    // Without a `train` beside it, `test` may as well be the name of a class.
    if files.iter().any(|file| split_of(&file.path) == Some("train")) {
        let is_trained_on = |file: &&File| {
            split_of(&file.path).is_some_and(|split| split != "train") && !validation.matches(&file.path)
        };
        if let Some(names) = names(source, files.iter().filter(is_trained_on)) {
            tracing::warn!(
                "{names} is named like held-out data, but will be trained on; give --validation GLOB or --exclude GLOB"
            );
        }
    }
}

/// The first split that a path names, as in `val/cat/1.jpg`, `data/test-00000.parquet` or `train.bin`.
fn split_of(path: &[u8]) -> Option<&'static str> {
    parts(path).find_map(|part| {
        let word = part.split(|byte| !byte.is_ascii_alphabetic()).next()?;
        HELD_OUT.into_iter().chain(["train"]).find(|split| split.as_bytes() == word)
    })
}

fn parts(path: &[u8]) -> impl Iterator<Item = &[u8]> {
    path.split(|&byte| byte == b'/')
}

/// Names the first file and counts the others. None if there is no file.
pub fn names<'a>(source: &dyn Source, mut files: impl Iterator<Item = &'a File>) -> Option<String> {
    let first = source.name(&files.next()?.path);
    Some(match files.count() {
        0 => first,
        more => format!("{first} (and {more} more)"),
    })
}
