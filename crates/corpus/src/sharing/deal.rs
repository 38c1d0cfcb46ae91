//! Which sender holds which file.

use std::{cmp::Reverse, collections::BinaryHeap};

use rustc_hash::FxHashMap;
use twox_hash::XxHash3_64;

use crate::{Format, file_kind::FileKind, manifest::Files, source::File};

/// Each shard, from the largest down, goes to the sender with the fewest bytes so far. Other files go by a hash of their
/// path. A lost sender's files are spread over the rest by rendezvous hashing, so no other file moves.
pub struct Deal {
    senders: usize,
    /// By the hash of a shard's path.
    holders: FxHashMap<u64, usize>,
}

impl Deal {
    pub fn new<'a>(files: impl Iterator<Item = &'a File>, format: Format, senders: usize) -> Self {
        // Staged files come first, since a manifest need not list the others.
        let rank = |file: &File| {
            let kind = FileKind::of(&file.path, format);
            (kind != FileKind::Whole)
                .then(|| (!kind.is_staged(), Reverse(file.stamp.bytes), XxHash3_64::oneshot(&file.path)))
        };
        let mut shards = Vec::from_iter(files.filter_map(rank));
        shards.sort_unstable();
        shards.dedup();
        let mut loads = BinaryHeap::from_iter((0..senders).map(|sender| Reverse((0u64, sender))));
        let deal = |(_, Reverse(bytes), path)| {
            let Reverse((load, sender)) = &mut *loads.peek_mut()?;
            *load = load.saturating_add(bytes);
            Some((path, *sender))
        };
        Self { senders, holders: shards.into_iter().filter_map(deal).collect() }
    }

    /// The deal under which these files were indexed.
    pub fn of_indexed(files: &Files, senders: usize) -> Self {
        let (staged, tallied) =
            (files.staged.iter().map(|it| &it.file), files.tallies.iter().map(|it| &it.0));
        Self::new(staged.chain(tallied).chain(&files.without_samples), files.selection.format, senders)
    }

    /// `None` if no sender is live.
    pub fn holder(&self, path: &[u8], is_live: impl Fn(usize) -> bool) -> Option<usize> {
        let (hash, senders) = (XxHash3_64::oneshot(path), self.senders);
        let first = self.holders.get(&hash).copied().unwrap_or_else(|| {
            // The way back and forth keeps loose files with the holders that 0.4.0 gave them.
            let turn = hash as usize % (2 * senders);
            turn.min(2 * senders - 1 - turn)
        });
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
        let (deal, mut bytes) = (Deal::new(files.iter(), Format::Auto, 8), [0; 8]);
        for file in &files {
            let first = deal.holder(&file.path, |_| true).unwrap();
            bytes[first] += file.stamp.bytes;
            let next = deal.holder(&file.path, |sender| sender != 3).unwrap();
            assert!(next != 3 && (next == first || first == 3));
        }
        assert_eq!(bytes, [bytes[0]; 8]);
        assert_eq!(deal.holder(b"0.tar", |_| false), None);
    }

    #[test]
    fn shards_of_very_unequal_sizes_give_even_shares() {
        let shard = |number: u64| File {
            path: format!("{number}.tar").into(),
            stamp: Stamp::of_any_version(1_000_000 / number),
        };
        let files = Vec::from_iter((1..=64).map(shard));
        let (deal, mut bytes) = (Deal::new(files.iter(), Format::Auto, 4), [0; 4]);
        for file in &files {
            bytes[deal.holder(&file.path, |_| true).unwrap()] += file.stamp.bytes;
        }
        assert!(bytes.iter().all(|share| share * 4 * 100 <= bytes.iter().sum::<u64>() * 102), "{bytes:?}");
    }
}
