//! Which sender holds which file.

use std::cmp::Reverse;

use rustc_hash::FxHashMap;
use twox_hash::XxHash3_64;

use crate::{Format, file_kind::FileKind, manifest::Files, source::File};

/// Shards are dealt round by size, back and forth, which gives even shares of few. Other files go by a hash of their
/// path. A lost sender's files are spread over the rest by rendezvous hashing, so no other file moves.
pub struct Deal {
    /// By the hash of a shard's path.
    turns: FxHashMap<u64, usize>,
}

impl Deal {
    pub fn new<'a>(files: impl Iterator<Item = &'a File>, format: Format) -> Self {
        // Staged files come first, since a manifest need not list the others.
        let rank = |file: &File| {
            let kind = FileKind::of(&file.path, format);
            (kind != FileKind::Whole)
                .then(|| (!kind.is_staged(), Reverse(file.stamp.bytes), XxHash3_64::oneshot(&file.path)))
        };
        let mut shards = Vec::from_iter(files.filter_map(rank));
        shards.sort_unstable();
        shards.dedup();
        Self { turns: shards.into_iter().enumerate().map(|(turn, (_, _, path))| (path, turn)).collect() }
    }

    /// The same as when they were indexed.
    pub fn of_indexed(files: &Files) -> Self {
        let (staged, tallied) =
            (files.staged.iter().map(|it| &it.file), files.tallies.iter().map(|it| &it.0));
        Self::new(staged.chain(tallied).chain(&files.without_samples), files.selection.format)
    }

    /// `None` if no sender is live.
    pub fn holder(&self, path: &[u8], senders: usize, is_live: impl Fn(usize) -> bool) -> Option<usize> {
        let hash = XxHash3_64::oneshot(path);
        let turn = self.turns.get(&hash).copied().unwrap_or(hash as usize) % (2 * senders);
        let first = turn.min(2 * senders - 1 - turn);
        let weight = |sender: &usize| XxHash3_64::oneshot_with_seed(*sender as u64, path);
        if is_live(first) { Some(first) } else { (0..senders).filter(|&it| is_live(it)).max_by_key(weight) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::source::Stamp;

    #[test]
    fn shares_are_even_and_only_a_lost_senders_files_move() {
        let shard = |number: u64| File {
            path: format!("{number}.tar").into(),
            stamp: Stamp::of_any_version(1000 + 10 * number),
        };
        let files = Vec::from_iter((0..64).map(shard));
        let (deal, mut bytes) = (Deal::new(files.iter(), Format::Auto), [0; 8]);
        for file in &files {
            let first = deal.holder(&file.path, 8, |_| true).unwrap();
            bytes[first] += file.stamp.bytes;
            let next = deal.holder(&file.path, 8, |sender| sender != 3).unwrap();
            assert!(next != 3 && (next == first || first == 3));
        }
        assert_eq!(bytes, [bytes[0]; 8]);
        assert_eq!(deal.holder(b"0.tar", 8, |_| false), None);
    }
}
