//! The classes of a tree of files, which as in torchvision's `ImageFolder` are its top folders.

use std::collections::BTreeSet;

use crate::{Format, file_kind::FileKind, source::File};

/// The names go to every worker, and into its bookkeeping. So they may take only a little more than a fixed
/// amount, which a corpus with a folder for each sample exceeds.
const FREE_BYTES: usize = 16 << 10;
const SAMPLES_A_BYTE: usize = 16;
const MAX_BYTES: usize = 512 << 10;

/// Sorted, and joined by slashes. Empty unless every file is one sample, and the names are UTF-8 and few enough.
pub fn of(files: &[File], format: Format) -> String {
    let mut folders = BTreeSet::new();
    for File { path, .. } in files {
        if FileKind::of(path, format) != FileKind::Whole {
            return String::new();
        }
        folders.extend(path.iter().position(|&byte| byte == b'/').map(|slash| &path[..slash]));
    }
    let joined = Vec::from_iter(folders).join(&b'/');
    let most_bytes = (FREE_BYTES + files.len() / SAMPLES_A_BYTE).min(MAX_BYTES);
    String::from_utf8(joined).ok().filter(|joined| joined.len() <= most_bytes).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::source::Stamp;

    fn classes_of(paths: impl IntoIterator<Item = impl Into<Vec<u8>>>) -> String {
        let file = |path: Vec<u8>| File { path, stamp: Stamp::of_any_version(0) };
        of(&Vec::from_iter(paths.into_iter().map(Into::into).map(file)), Format::Auto)
    }

    #[test]
    fn only_a_tree_of_plain_files_with_few_folders_has_classes() {
        assert_eq!(classes_of(["README", "a-b/1.jpg", "a/deep/2.jpg", "a/3.jpg"]), "a/a-b");
        assert_eq!(classes_of(["a/1.jpg", "b/0.tar"]), "");
        assert_eq!(classes_of((0..5000).map(|number| format!("{number}/a.jpg"))), "");
    }
}
