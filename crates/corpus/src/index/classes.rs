//! The classes of a tree of files, which as in torchvision's `ImageFolder` are its top folders.
//!
//! With a validation split they are those of the training files, below any folders that all of these share: so
//! `train/cat/1.jpg` and `val/cat/2.jpg` are both of the class `cat`. So it is if `val` is excluded, or trained on.

use std::{cmp::Reverse, collections::BTreeSet};

use reshuffle_plan::Classes;

use super::split_names;
use crate::{Selection, file_kind::FileKind, filter::Filter, source::File};

/// The names go to every worker, and into its bookkeeping. So they may take only a little more than a fixed
/// amount, which a corpus with a folder for each sample exceeds.
const FREE_BYTES: usize = 16 << 10;
const SAMPLES_A_BYTE: usize = 16;
const MAX_BYTES: usize = 512 << 10;

/// There are none unless every file is one sample, and the names are UTF-8 and few enough.
pub fn of(files: &[File], selection: &Selection, validation: &Filter) -> Classes {
    if !are_whole(files, selection) {
        return Classes::default();
    }
    let (split, training): (Vec<_>, Vec<_>) =
        files.iter().map(|file| &file.path[..]).partition(|path| validation.matches(path));
    let names_at = |depth| BTreeSet::from_iter(training.iter().filter_map(|path| folder(path, depth)));
    // Whether the folders at a depth only say which split a file is of, or hold all the corpus.
    let is_above_classes = |depth| {
        let names = names_at(depth);
        let deeper = training.iter().filter(|path| folder(path, depth + 1).is_some()).count();
        let has_training = names.iter().any(|name| split_names::is_training(name));
        match names.len() {
            1 if !split.is_empty() => deeper > 0,
            _ if 2 * deeper <= training.len() => false,
            1 => has_training || !selection.exclude.is_empty() || !selection.train_on.is_empty(),
            _ if selection.train_on.is_empty() => names.iter().all(|name| split_names::is_training(name)),
            _ => names.iter().all(|name| split_names::names_a_split(name)),
        }
    };
    let depth = (0..).find(|&depth| !is_above_classes(depth)).expect("paths end");
    let names = names_at(depth);

    // Where the split's files best name the classes. Any that names none is refused when a trainer reads it.
    let fit = |at: u32| {
        let found = || split.iter().filter_map(|path| folder(path, at));
        let classes = || found().filter(|it| names.contains(it));
        // The split's own folder is no class, even if a class has its name.
        let is_own = at < depth
            && BTreeSet::from_iter(found()).len() == 1
            && split.iter().all(|path| validation.matches(&first_folders(path, at + 1)));
        if is_own {
            (0, 0, false)
        } else {
            (BTreeSet::from_iter(classes()).len(), classes().count(), at == depth)
        }
    };
    let depths = (0..).take_while(|&at| split.iter().any(|path| folder(path, at).is_some()));
    // If none does, the training files' depth keeps the split's own folder from passing for a class.
    let fallback = (!split.is_empty()).then_some(depth);
    let validation_depth = depths.chain(fallback).max_by_key(|&at| (fit(at), Reverse(at))).unwrap_or(0);

    let joined = Vec::from_iter(names).join(&b'/');
    let most_bytes = (FREE_BYTES + training.len() / SAMPLES_A_BYTE).min(MAX_BYTES);
    let names =
        String::from_utf8(joined).ok().filter(|joined| joined.len() <= most_bytes).unwrap_or_default();
    Classes { names, depth, validation_depth }
}

/// Whether the classes lie at other depths than the plainest reading gives: the top folders, or with a split, the first
/// at which the training files part. A manifest's digest covers the answer, so this must never change.
pub fn is_relabelled(classes: &Classes, files: &[File], selection: &Selection, validation: &Filter) -> bool {
    if !are_whole(files, selection) {
        return false;
    }
    let (split, training): (Vec<_>, Vec<_>) =
        files.iter().map(|file| &file.path[..]).partition(|path| validation.matches(path));
    let names_at = |depth| BTreeSet::from_iter(training.iter().filter_map(|path| folder(path, depth)));
    let is_shared = |at: u32| !split.is_empty() && names_at(at).len() == 1 && !names_at(at + 1).is_empty();
    let depth = (0..).find(|&at| !is_shared(at)).expect("paths end");
    let names = names_at(depth);
    let found_at = |at: u32| split.iter().filter_map(move |path| folder(path, at));
    let depths = (0..).take_while(|&at| found_at(at).next().is_some());
    let fit = |&at: &u32| (found_at(at).filter(|it| names.contains(it)).count(), Reverse(at));
    (classes.depth, classes.validation_depth) != (depth, depths.max_by_key(fit).unwrap_or(0))
}

fn are_whole(files: &[File], selection: &Selection) -> bool {
    files.iter().all(|file| FileKind::of(&file.path, selection.format) == FileKind::Whole)
}

/// The folder in the path that has so many before it.
fn folder(path: &[u8], depth: u32) -> Option<&[u8]> {
    let folders = &path[..path.iter().rposition(|&byte| byte == b'/')?];
    folders.split(|&byte| byte == b'/').nth(depth as usize)
}

fn first_folders(path: &[u8], count: u32) -> Vec<u8> {
    Vec::from_iter(path.split(|&byte| byte == b'/').take(count as usize)).join(&b'/')
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::source::Stamp;

    fn with_split(globs: &[&str], paths: impl IntoIterator<Item = impl Into<Vec<u8>>>) -> Classes {
        let file = |path: Vec<u8>| File { path, stamp: Stamp::of_any_version(0) };
        let split = Filter::new("", &globs.iter().map(|&glob| glob.into()).collect()).unwrap();
        of(&Vec::from_iter(paths.into_iter().map(Into::into).map(file)), &Selection::default(), &split)
    }

    fn classes_of(paths: impl IntoIterator<Item = impl Into<Vec<u8>>>) -> String {
        with_split(&[], paths).names
    }

    #[test]
    fn a_split_shares_the_classes_wherever_it_lies() {
        for (glob, paths, depth, validation_depth) in [
            ("val", ["train/cat/1", "train/train/2", "val/train/3"], 1, 1),
            ("val", ["cat/1", "train/deep/2", "val/cat/3"], 0, 1),
            ("*.val", ["cat/1", "train/2", "cat/train/3.val"], 0, 0),
            ("val.X", ["train.X1/cat/1", "train.X2/train/2", "val.X/cat/3"], 1, 1),
            ("val", ["all/fit/cat/1", "all/fit/train/2", "all/val/cat/3"], 2, 2),
        ] {
            assert_eq!(
                with_split(&[glob], paths),
                Classes { names: "cat/train".into(), depth, validation_depth }
            );
        }
    }

    #[test]
    fn the_splits_folder_is_no_class_though_one_has_its_name() {
        for split in
            ["valid/valid/3 valid/invalid/4", "valid/valid/3 valid/unknown/4", "valid/invalid/3", "valid/3"]
        {
            let paths = ["train/valid/1", "train/invalid/2"].into_iter().chain(split.split(' '));
            assert_eq!(with_split(&["/valid"], paths).validation_depth, 1, "{split}");
        }
    }

    #[test]
    fn only_a_tree_of_plain_files_with_few_folders_has_classes() {
        assert_eq!(classes_of(["README", "a-b/1.jpg", "a/deep/2.jpg", "a/3.jpg"]), "a/a-b");
        assert_eq!(classes_of(["a/1.jpg", "b/0.tar"]), "");
        assert_eq!(classes_of((0..5000).map(|number| format!("{number}/a.jpg"))), "");
    }
}
