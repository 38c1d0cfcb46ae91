//! Refuses held-out data that lies beside training data, until the user says what to do with it.
//!
//! Nothing is left out on a guess. The guess only decides whether to ask, so it may err, but seldom should:
//! `test_tube` and `bullet_train` are classes, and `crash-test.jpg` is an image.

use std::{borrow::Cow, collections::BTreeSet};

use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};

use super::listing::names;
use crate::{
    CorpusError, Format, Location,
    doubt::{Doubt, DoubtKind},
    file_kind::{FileKind, folder_of, split_compression},
    source::File,
};

const TRAINING: [&str; 3] = ["train", "training", "trainval"];
/// These can hardly mean anything else.
const HELD_OUT: [&str; 9] =
    ["devtest", "eval", "evaluation", "heldout", "holdout", "minival", "val", "validate", "validation"];
/// These name classes too.
const TESTS: [&str; 2] = ["test", "testing"];
/// Among plain files, these need a training split beside them.
const WEAK: [&str; 2] = ["dev", "valid"];
/// Words that say nothing of what a split holds.
const FILLERS: [&str; 26] = [
    "all", "batch", "chunk", "clean", "data", "dataset", "extra", "files", "full", "image", "images", "img",
    "imgs", "large", "of", "other", "part", "private", "public", "seen", "set", "shard", "shards", "small",
    "split", "unseen",
];

/// A name that holds the word for a split.
struct SplitName {
    word: &'static str,
    /// Its other words, such as `fineweb` or `tube`.
    others: Vec<Vec<u8>>,
    /// Where it ends in the path.
    end: usize,
}

impl SplitName {
    fn is_training(&self) -> bool {
        TRAINING.contains(&self.word)
    }
}

/// `is_decided` says whether the user has named a file in `--validation` or `--train-on`.
pub fn refuse(
    corpus: &Location,
    files: &[File],
    format: Format,
    is_decided: impl Fn(&[u8]) -> bool + Sync,
) -> Result<(), CorpusError> {
    let Some(names) = names(find(files, format, is_decided).into_iter()) else { return Ok(()) };
    let problem = format!("has {names}, which is named like held-out data, beside other data");
    Err(Doubt::new(DoubtKind::HeldOut, corpus.to_string(), problem).to_error())
}

fn find(files: &[File], format: Format, is_decided: impl Fn(&[u8]) -> bool + Sync) -> Vec<&File> {
    let has_many = |file: &File| FileKind::of(&file.path, format) != FileKind::Whole;
    let split = |file: &File| split_of(&file.path, has_many(file));
    let undecided: Vec<_> = files
        .par_iter()
        .filter_map(|file| {
            Some((file, split(file).filter(|it| !it.is_training() && !is_decided(&file.path))?))
        })
        .collect();
    if undecided.is_empty() {
        return Vec::new();
    }
    let training: FxHashSet<_> =
        files.par_iter().filter_map(split).filter(SplitName::is_training).map(|it| it.others).collect();
    // A corpus that is all of one split was chosen to be.
    let has_other_data = files.par_iter().any(|file| split(file).is_none_or(|it| it.is_training()));
    let mirrors = mirrors(files, &undecided);

    let is_held_out = |(file, SplitName { word, others, end }): &(&File, SplitName)| {
        let (is_folder, is_plain) = (*end < file.path.len(), others.is_empty());
        let is_beside_training = !training.is_empty();
        if training.contains(others) {
            true
        } else if has_many(file) {
            is_beside_training || HELD_OUT.contains(word) || is_plain
        } else if is_folder && is_beside_training {
            is_plain || HELD_OUT.contains(word) || mirrors.contains(&file.path[..*end])
        } else {
            let is_test = TESTS.contains(word) && mirrors.contains(&file.path[..*end]);
            is_folder && is_plain && (HELD_OUT.contains(word) || is_test)
        }
    };
    undecided.iter().filter(|it| has_other_data && is_held_out(it)).map(|&(file, _)| file).collect()
}

/// The folders that hold several folders with names from the rest of the corpus, as a split holds its classes.
fn mirrors<'a>(files: &[File], suspects: &[(&'a File, SplitName)]) -> FxHashSet<&'a [u8]> {
    let folders = |path| folder_of(path).split(|&byte| byte == b'/').filter(|name| !name.is_empty());
    let paths: FxHashSet<_> = suspects.iter().map(|(file, _)| &file.path).collect();
    let rest = files.iter().filter(|file| !paths.contains(&file.path));
    let elsewhere: FxHashSet<_> = rest.flat_map(|file| folders(&file.path)).collect();
    let mut shared = FxHashMap::<_, BTreeSet<_>>::default();
    for (file, split) in suspects {
        let inner = folders(&file.path[split.end..]).next().filter(|name| elsewhere.contains(name));
        shared.entry(&file.path[..split.end]).or_default().extend(inner);
    }
    shared.into_iter().filter(|(_, names)| names.len() > 1).map(|(folder, _)| folder).collect()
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
fn split_of(path: &[u8], has_many: bool) -> Option<SplitName> {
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::source::Stamp;

    /// Paths that must be found end in `!`.
    fn assert_finds(layouts: &[&str]) {
        for layout in layouts {
            let file = |path: &str| File {
                path: path.trim_end_matches('!').into(),
                stamp: Stamp::of_any_version(1),
            };
            let files = Vec::from_iter(layout.split(' ').map(file));
            let expected = Vec::from_iter(layout.split(' ').filter(|path| path.ends_with('!')).map(file));
            assert_eq!(find(&files, Format::Auto, |_| false), Vec::from_iter(&expected), "{layout}");
        }
    }

    #[test]
    fn the_splits_of_real_datasets_are_found() {
        assert_finds(&[
            "train/cat/1.jpg train/test/2.jpg val/train/3.jpg! test/4.jpg!",
            "Training/a/1.jpg Testing/a/2.jpg!",
            "train2017/1.jpg val2017/2.jpg!",
            "seg_train/a/1.jpg seg_test/a/2.jpg!",
            "trainA/1.jpg testA/2.jpg! TestSet/3.jpg! devset/4.jpg!",
            "train-clean-100/1/1.flac dev-clean/2/2.flac! test-other/3/3.flac!",
            "cat/train_1.png cat/test_1.png!",
            "cat/train/1.png cat/valid/1.png!",
            "train/a/1.jpg train/b/1.jpg test_hard/a/1.jpg! test_hard/b/1.jpg!",
            "a/1.jpg b/1.jpg test/a/1.jpg! test/b/1.jpg!",
            "fit/a/1.jpg holdout/a/1.jpg!",
            "train_test_split/train/1.jpg train_test_split/test/1.jpg!",
            "en/c4-train.00000-of-01024.json.gz en/c4-validation.00000-of-00008.json.gz!",
            "imagenet1k-train-0000.tar imagenet1k-validation-00.tar!",
            "train/00.jsonl.zst val.jsonl.zst! test.jsonl.zst!",
            "mnli/train-0.parquet mnli/validation_matched-0.parquet! mnli/test_matched-0.parquet!",
            "split=train/0.parquet split=test/0.parquet!",
            "training_data/train.jsonl training_data/val.jsonl! training_data/test.jsonl!",
            "train/c4-train.0.json.gz train/c4-validation.0.json.gz! val/train-0.json.gz!",
            "corpus.jsonl valid.jsonl! dev.jsonl!",
            "train/a/1.jpg held_out/a/1.jpg! Hold-Out/a/1.jpg! validate/a/1.jpg! minival2014/1.jpg!",
            "shard-0.tar val-0.tar! test-0.tar!",
        ]);
    }

    #[test]
    fn classes_and_titles_are_no_splits() {
        assert_finds(&[
            "train/1.jpg test_tube/2.jpg",
            "bullet_train/1.jpg test_tube/2.jpg cat/3.jpg",
            "train/images/1.jpg test_tube/images/2.jpg",
            "train/test/1.jpg train/val/2.jpg train/a/test_3.jpg",
            "valid/2020/1.jpg valid/2021/1.jpg invalid/2020/2.jpg invalid/2021/2.jpg",
            "test/1.jpg trainer/2.jpg contest/3.jpg val_kilmer/4.jpg",
            "dog/how-to-train-a-dog.jpg car/crash-test.jpg car/test.jpg",
            "val/cat/1.jpg val/dog/2.jpg",
            "test-0.parquet test-1.parquet",
            "human_eval/train-0.parquet dev-tools/train-0.parquet",
            "lang=en/0.parquet lang=val/0.parquet",
            "train/news.jsonl train/unit_test.jsonl train/dev_Latn/0.jsonl",
            "train/1.jpg household_outlet/2.jpg",
            "dev.to.jsonl news.jsonl unit_test.jsonl",
        ]);
    }
}
