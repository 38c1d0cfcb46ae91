//! Refuses held-out data that lies beside training data, until the user says what to do with it.
//!
//! Nothing is left out on a guess. The guess only decides whether to ask, so it may err, but seldom should:
//! `test_tube` and `bullet_train` are classes, and `crash-test.jpg` is an image.

use std::collections::BTreeSet;

use rayon::prelude::*;
use reshuffle_corpus::{
    CorpusError, Format, Location,
    vet::{
        Doubt, DoubtKind, File, FileKind, Filter, HELD_OUT, Source, SplitName, TESTS, folder_of, names,
        split_of,
    },
};
use rustc_hash::{FxHashMap, FxHashSet};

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

#[cfg(test)]
mod tests {
    use super::*;
    use reshuffle_corpus::vet::Stamp;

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
