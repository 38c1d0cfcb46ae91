//! The classes of a tree of files, which as in torchvision's `ImageFolder` are its top folders.
//!
//! With a validation split they are those of the training files, below any folders that all of these share: so
//! `train/cat/1.jpg` and `val/cat/2.jpg` are both of the class `cat`.

use std::{cmp::Reverse, collections::BTreeSet};

use reshuffle_plan::Classes;

use crate::{Format, file_kind::FileKind, filter::Filter, source::File};

/// The names go to every worker, and into its bookkeeping. So they may take only a little more than a fixed
/// amount, which a corpus with a folder for each sample exceeds.
const FREE_BYTES: usize = 16 << 10;
const SAMPLES_A_BYTE: usize = 16;
const MAX_BYTES: usize = 512 << 10;

/// There are none unless every file is one sample, and the names are UTF-8 and few enough.
pub fn of(files: &[File], format: Format, validation: &Filter) -> Classes {
    if files.iter().any(|file| FileKind::of(&file.path, format) != FileKind::Whole) {
        return Classes::default();
    }
    let (split, training): (Vec<_>, Vec<_>) =
        files.iter().map(|file| &file.path[..]).partition(|path| validation.matches(path));
    let names_at = |depth| BTreeSet::from_iter(training.iter().filter_map(|path| folder(path, depth)));
    let mut depth = 0;
    while !split.is_empty() && names_at(depth).len() == 1 && !names_at(depth + 1).is_empty() {
        depth += 1;
    }
    let names = names_at(depth);
    // Where most of the split's files name a class. Any that does not is refused when a trainer reads it.
    let named_at =
        |depth| split.iter().filter(|path| folder(path, depth).is_some_and(|it| names.contains(it))).count();
    let depths = (0..).take_while(|&depth| split.iter().any(|path| folder(path, depth).is_some()));
    let validation_depth = depths.max_by_key(|&depth| (named_at(depth), Reverse(depth))).unwrap_or(0);

    let joined = Vec::from_iter(names).join(&b'/');
    let most_bytes = (FREE_BYTES + training.len() / SAMPLES_A_BYTE).min(MAX_BYTES);
    let names =
        String::from_utf8(joined).ok().filter(|joined| joined.len() <= most_bytes).unwrap_or_default();
    Classes { names, depth, validation_depth }
}

/// The folder in the path that has so many before it.
fn folder(path: &[u8], depth: u32) -> Option<&[u8]> {
    let folders = &path[..path.iter().rposition(|&byte| byte == b'/')?];
    folders.split(|&byte| byte == b'/').nth(depth as usize)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::source::Stamp;

    fn with_split(globs: &[&str], paths: impl IntoIterator<Item = impl Into<Vec<u8>>>) -> Classes {
        let file = |path: Vec<u8>| File { path, stamp: Stamp::of_any_version(0) };
        let split = Filter::new("", &globs.iter().map(|&glob| glob.into()).collect()).unwrap();
        of(&Vec::from_iter(paths.into_iter().map(Into::into).map(file)), Format::Auto, &split)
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
            ("val", ["all/fit/cat/1", "all/fit/train/2", "all/val/cat/3"], 2, 2),
        ] {
            assert_eq!(
                with_split(&[glob], paths),
                Classes { names: "cat/train".into(), depth, validation_depth }
            );
        }
    }

    #[test]
    fn only_a_tree_of_plain_files_with_few_folders_has_classes() {
        assert_eq!(classes_of(["README", "a-b/1.jpg", "a/deep/2.jpg", "a/3.jpg"]), "a/a-b");
        assert_eq!(classes_of(["a/1.jpg", "b/0.tar"]), "");
        assert_eq!(classes_of((0..5000).map(|number| format!("{number}/a.jpg"))), "");
    }
}
