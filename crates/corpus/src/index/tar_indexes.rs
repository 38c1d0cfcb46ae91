//! Knows the files that only describe the tar shards beside them.

use rustc_hash::FxHashSet;

use crate::{
    file_kind::{FileKind, STATS_ENDING, Sidecar, file_name, folder_of, split_compression},
    filter::Filter,
    source::File,
};

/// What Energon, DALI, img2dataset and checksum tools add to a tar shard's name or stem.
const ENDINGS: [&str; 5] = [".idx", ".index", STATS_ENDING, ".md5", ".sha256"];
/// What open_clip and Spark leave in a folder of shards.
const FOLDER_NOTES: [&str; 2] = ["__len__", "_SUCCESS"];

/// Takes them out of `files`, but for those that `train_on` names. The `spent` files may have been deleted.
pub fn extract(files: &mut Vec<File>, train_on: &Filter, spent: &[&[u8]]) -> Vec<File> {
    let shards = || {
        files
            .iter()
            .map(|file| &file.path[..])
            .chain(spent.iter().copied())
            .filter(|path| FileKind::by_name(path).is_shard())
    };
    let stems: FxHashSet<_> = shards().map(|path| stem(path).to_vec()).collect();
    if stems.is_empty() {
        return Vec::new();
    }
    let folders: FxHashSet<_> = shards().map(|path| folder_of(path).to_vec()).collect();
    let describes_shards = |path: &[u8]| {
        let mut owners = ENDINGS.iter().filter_map(|ending| path.strip_suffix(ending.as_bytes()));
        let is_note = matches!(Sidecar::of(path), Some((Sidecar::Index | Sidecar::ShardIndex, _)))
            || FOLDER_NOTES.iter().any(|it| it.as_bytes() == file_name(path));
        owners.any(|owner| stems.contains(stem(owner))) || (is_note && folders.contains(folder_of(path)))
    };
    files
        .extract_if(.., |file| describes_shards(&file.path) && !train_on.matches_itself(&file.path))
        .collect()
}

/// The plain shard whose samples this file may count.
pub fn counted_by(path: &[u8]) -> Option<Vec<u8>> {
    Some([path.strip_suffix(STATS_ENDING.as_bytes())?, b".tar"].concat())
}

/// Among the files that [`extract`] has left, one that describes a shard which is numbered like the others, and absent.
pub fn find_orphan(files: &[File], is_waived: impl Fn(&[u8]) -> bool) -> Option<&File> {
    let without_digits = |stem: &[u8]| Vec::from_iter(stem.iter().copied().filter(|it| !it.is_ascii_digit()));
    let shards = files.iter().filter(|file| FileKind::by_name(&file.path).is_shard());
    let patterns: FxHashSet<_> = shards.map(|shard| without_digits(stem(&shard.path))).collect();
    files.iter().find(|file| {
        let mut owners = ENDINGS.iter().filter_map(|ending| file.path.strip_suffix(ending.as_bytes()));
        owners.any(|owner| patterns.contains(&without_digits(stem(owner)))) && !is_waived(&file.path)
    })
}

fn stem(path: &[u8]) -> &[u8] {
    let unpacked = split_compression(path).0;
    unpacked.strip_suffix(b".tar").unwrap_or(unpacked)
}
