//! Recognises the words by which files and folders are named as a split, such as `train` and `val`.

use std::borrow::Cow;

use crate::file_kind::{folder_of, split_compression};

const TRAINING: [&str; 3] = ["train", "training", "trainval"];
/// Words for held-out data that can hardly mean anything else.
pub const HELD_OUT: [&str; 9] =
    ["devtest", "eval", "evaluation", "heldout", "holdout", "minival", "val", "validate", "validation"];
/// Words for held-out data that name classes too.
pub const TESTS: [&str; 2] = ["test", "testing"];
/// Words that, among plain files, need a training split beside them.
const WEAK: [&str; 2] = ["dev", "valid"];
/// Words that say nothing of what a split holds.
const FILLERS: [&str; 26] = [
    "all", "batch", "chunk", "clean", "data", "dataset", "extra", "files", "full", "image", "images", "img",
    "imgs", "large", "of", "other", "part", "private", "public", "seen", "set", "shard", "shards", "small",
    "split", "unseen",
];

/// A name that holds the word for a split.
pub struct SplitName {
    pub word: &'static str,
    /// The name's other words, such as `fineweb` or `tube`.
    pub others: Vec<Vec<u8>>,
    /// Where the name ends in the path.
    pub end: usize,
}

impl SplitName {
    pub fn is_training(&self) -> bool {
        TRAINING.contains(&self.word)
    }
}

/// Whether a folder is plainly named like the training split, as `train` and `train2017` are.
pub fn is_training(folder: &[u8]) -> bool {
    split_name(folder, 0).is_some_and(|name| name.is_training() && name.others.is_empty())
}

/// Whether the name that a dataset gives one of its splits means training data, as `train_sft` does.
pub fn names_training(split: &[u8]) -> bool {
    split_name(split, 0).is_some_and(|name| name.is_training())
}

/// Whether the name that a dataset gives one of its splits means held-out data. `en` and `dev_Latn` do not.
pub fn is_held_out(split: &[u8]) -> bool {
    split_name(split, 0)
        .is_some_and(|it| !it.is_training() && (it.others.is_empty() || !WEAK.contains(&it.word)))
}

pub fn names_a_split(folder: &[u8]) -> bool {
    split_name(folder, 0).is_some()
}

/// The name in a path that says which split the file is of. In a tree of plain files that is the first, since
/// classes come below it. Files of many samples have no classes, but may lie in a folder such as `human_eval`
/// or `training_data`.
pub fn split_of(path: &[u8], has_many: bool) -> Option<SplitName> {
    let (folder, mut start) = (folder_of(path), 0);
    let name = &split_compression(path).0[folder.len()..];
    let stem = name.iter().rposition(|&byte| byte == b'.').map_or(name, |dot| &name[..dot]);
    // Hive's `lang=val` says nothing of splits.
    let is_value = |name: &[u8]| {
        name.contains(&b'=') && !words(name).any(|word| is_among(word, &["set", "split", "subset"]).is_some())
    };
    let folders = folder.split_inclusive(|&byte| byte == b'/').filter_map(|name| {
        start += name.len();
        split_name(name, start - 1).filter(|_| !is_value(name))
    });
    let mut found = None::<SplitName>;
    for name in folders.chain(std::iter::once_with(|| split_name(stem, path.len())).flatten()) {
        // `train_test_split` holds both.
        let is_both = name.others.iter().any(|word| split_word(word).is_some());
        let is_plain = name.others.is_empty();
        let is_last_word = if has_many { is_plain && !name.is_training() } else { is_plain || !is_both };
        if is_last_word {
            return Some(name);
        }
        // Under `train`, such as `unit_test.jsonl` is no split.
        let is_under_training = found.as_ref().is_some_and(|it| it.is_training() && it.others.is_empty());
        if !is_under_training || HELD_OUT.contains(&name.word) {
            found = Some(name);
        }
    }
    found
}

fn split_name(name: &[u8], end: usize) -> Option<SplitName> {
    let name = &*joined(name);
    let all = || words(name).filter_map(split_word);
    let word = all().find(|word| TRAINING.contains(word)).or_else(|| all().next())?;
    let says_more =
        |it: &&[u8]| it.len() > 1 && split_word(it) != Some(word) && is_among(it, &FILLERS).is_none();
    Some(SplitName {
        word,
        others: words(name).filter(says_more).map(<[u8]>::to_ascii_lowercase).collect(),
        end,
    })
}

/// Makes one word of `held_out` and `hold-out`.
fn joined(name: &[u8]) -> Cow<'_, [u8]> {
    let is_parted = |part: &[u8]| {
        is_among(&part[..4], &["held", "hold"]).is_some() && part[5..].eq_ignore_ascii_case(b"out")
    };
    match name.windows(8).position(is_parted) {
        Some(at) => [&name[..at + 4], b"out", &name[at + 8..]].concat().into(),
        None => name.into(),
    }
}

fn split_word(word: &[u8]) -> Option<&'static str> {
    let word = [&b"set"[..], b"data"].into_iter().find_map(|tail| word.strip_suffix(tail)).unwrap_or(word);
    [&TRAINING[..], &HELD_OUT, &TESTS, &WEAK].into_iter().find_map(|known| is_among(word, known))
}

fn is_among(word: &[u8], known: &[&'static str]) -> Option<&'static str> {
    known.iter().copied().find(|known| known.as_bytes().eq_ignore_ascii_case(word))
}

/// Runs of letters. A capital after a small letter starts another.
fn words(name: &[u8]) -> impl Iterator<Item = &[u8]> {
    let is_letter = |byte: &u8| byte.is_ascii_alphabetic() || !byte.is_ascii();
    let runs = name.split(move |byte| !is_letter(byte));
    runs.flat_map(|run| run.chunk_by(|a, b| !(a.is_ascii_lowercase() && b.is_ascii_uppercase())))
}
