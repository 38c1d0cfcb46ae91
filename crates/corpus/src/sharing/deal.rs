//! Which sender holds which file.

use std::{cmp::Reverse, collections::BinaryHeap, ops::Range};

use rustc_hash::FxHashMap;
use twox_hash::XxHash3_64;

use crate::{Format, file_kind::FileKind, formats::REQUEST_BYTES, manifest::Files, source::File};

/// A sender's files are cut once it has over one byte in so many more than the mean.
const BYTES_AN_EXCESS_BYTE: u64 = 8;
/// A smaller stripe is not worth a request.
const LEAST_STRIPE_BYTES: u64 = 4 << 20;
/// A sender has several, so that the others can divide them if it is lost.
const MOST_STRIPES_A_SENDER: u64 = 16;

/// Each shard, from the largest down, goes to the sender with the fewest bytes so far. Other files go by a hash of their
/// path. A lost sender's files are spread over the rest by rendezvous hashing, so no other file moves.
///
/// If that leaves a sender far over the mean, the ends of its shards that are read in place go to those under it, as
/// *stripes*. It still indexes those shards, but mirrors only their first stripes.
pub struct Deal {
    /// Each sender's bytes, with those of the sources that were dealt before.
    loads: Vec<u64>,
    /// By the hash of a shard's path.
    holders: FxHashMap<u64, usize>,
    /// Likewise, for those that are cut. They are in order, and cover the file.
    stripes: FxHashMap<u64, Vec<Stripe>>,
}

#[derive(Clone)]
pub struct Stripe {
    pub bytes: Range<u64>,
    /// While it is live.
    pub holder: usize,
}

impl Stripe {
    fn divided(&self, least_bytes: u64) -> impl Iterator<Item = Self> {
        let (&Self { bytes: Range { start, end }, holder }, length) =
            (self, self.bytes.end - self.bytes.start);
        let count = (length / least_bytes).max(1);
        let edge = move |number| if number == count { end } else { start + number * (length / count) };
        (0..count).map(move |number| Self { bytes: edge(number)..edge(number + 1), holder })
    }
}

impl Deal {
    /// `loads` has one entry for each sender.
    pub fn new<'a>(files: impl Iterator<Item = &'a File>, format: Format, loads: &[u64]) -> Self {
        // Staged files come first, since a manifest need not list the others.
        let rank = |file: &File| {
            let kind = FileKind::of(&file.path, format);
            (kind != FileKind::Whole)
                .then(|| (!kind.is_staged(), Reverse(file.stamp.bytes), XxHash3_64::oneshot(&file.path)))
        };
        let mut shards = Vec::from_iter(files.filter_map(rank));
        shards.sort_unstable();
        shards.dedup();
        let mut lightest = BinaryHeap::from_iter(loads.iter().copied().zip(0..).map(Reverse));
        let give = |&(_, Reverse(bytes), path): &(_, Reverse<u64>, _)| {
            let Reverse((load, sender)) = &mut *lightest.peek_mut()?;
            *load = load.saturating_add(bytes);
            Some((path, *sender))
        };
        let holders = shards.iter().filter_map(give).collect();
        let mut deal = Self { loads: loads.into(), holders, stripes: FxHashMap::default() };
        lightest.into_iter().for_each(|Reverse((load, sender))| deal.loads[sender] = load);
        deal.level(shards.iter().filter(|it| it.0).map(|&(_, Reverse(bytes), path)| (path, bytes)));
        deal
    }

    /// Cuts these shards, which come from the largest down.
    fn level(&mut self, shards: impl Iterator<Item = (u64, u64)>) {
        let Self { loads, holders, stripes } = self;
        let mean = loads.iter().fold(0, |sum: u64, &it| sum.saturating_add(it)) / loads.len() as u64;
        let is_over =
            Vec::from_iter(loads.iter().map(|it| it.saturating_sub(mean) > mean / BYTES_AN_EXCESS_BYTE));
        for (path, mut end) in shards.filter(|(path, _)| is_over[holders[path]]) {
            let (reader, mut cut) = (holders[&path], Vec::new());
            while let Some(holder) = (0..loads.len()).min_by_key(|&it| loads[it]) {
                let (excess, room) = (loads[reader].saturating_sub(mean), mean.saturating_sub(loads[holder]));
                let bytes = excess.min(room).min(end.saturating_sub(LEAST_STRIPE_BYTES));
                if bytes < LEAST_STRIPE_BYTES {
                    break;
                }
                cut.push(Stripe { bytes: end - bytes..end, holder });
                (end, loads[reader], loads[holder]) =
                    (end - bytes, loads[reader] - bytes, loads[holder] + bytes);
            }
            if !cut.is_empty() {
                cut.push(Stripe { bytes: 0..end, holder: reader });
                let least_bytes = (mean / MOST_STRIPES_A_SENDER).max(REQUEST_BYTES);
                stripes.insert(path, cut.iter().rev().flat_map(|it| it.divided(least_bytes)).collect());
            }
        }
    }

    /// The deal under which these files were indexed.
    pub fn of_indexed(files: &Files, loads: &[u64]) -> Self {
        let (staged, tallied) =
            (files.staged.iter().map(|it| &it.file), files.tallies.iter().map(|it| &it.0));
        Self::new(staged.chain(tallied).chain(&files.without_samples), files.selection.format, loads)
    }

    /// What the deal of the next source begins with.
    pub fn loads(&self) -> &[u64] {
        &self.loads
    }

    /// A file that is not cut has one.
    pub fn stripes_of(&self, file: &File) -> Vec<Stripe> {
        let whole = || {
            let holder = self.holder(&file.path, |_| true).expect("every sender is live");
            vec![Stripe { bytes: 0..file.stamp.bytes, holder }]
        };
        self.cut(&file.path).map_or_else(whole, Vec::from)
    }

    /// The stripes of a file that is cut.
    pub fn cut(&self, path: &[u8]) -> Option<&[Stripe]> {
        (!self.stripes.is_empty()).then(|| self.stripes.get(&XxHash3_64::oneshot(path)))?.map(Vec::as_slice)
    }

    /// The stripe that has this offset, and its place among its file's. `None` if the file is not cut.
    pub fn stripe_at(&self, path: &[u8], offset: u64) -> Option<(usize, &Stripe)> {
        let stripes = self.cut(path)?;
        let place = stripes.partition_point(|it| it.bytes.start <= offset) - 1;
        Some((place, &stripes[place]))
    }

    /// The sender that indexes the file, and holds its start. `None` if no sender is live.
    pub fn holder(&self, path: &[u8], is_live: impl Fn(usize) -> bool) -> Option<usize> {
        self.holder_at(path, 0, is_live)
    }

    pub fn holder_at(&self, path: &[u8], offset: u64, is_live: impl Fn(usize) -> bool) -> Option<usize> {
        let (hash, senders) = (XxHash3_64::oneshot(path), self.loads.len());
        let stripe = self.stripe_at(path, offset).map(|it| it.1);
        let first =
            stripe.map(|it| it.holder).or_else(|| self.holders.get(&hash).copied()).unwrap_or_else(|| {
                // The way back and forth keeps loose files with the holders that 0.4.0 gave them.
                let turn = hash as usize % (2 * senders);
                turn.min(2 * senders - 1 - turn)
            });
        let start = stripe.map_or(0, |it| it.bytes.start);
        let weight = |sender: &usize| XxHash3_64::oneshot_with_seed(start ^ *sender as u64, path);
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
        let (deal, mut bytes) = (Deal::new(files.iter(), Format::Auto, &[0; 8]), [0; 8]);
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
        let (deal, mut bytes) = (Deal::new(files.iter(), Format::Auto, &[0; 4]), [0; 4]);
        for file in &files {
            bytes[deal.holder(&file.path, |_| true).unwrap()] += file.stamp.bytes;
        }
        assert!(bytes.iter().all(|share| share * 4 * 100 <= bytes.iter().sum::<u64>() * 102), "{bytes:?}");
    }

    fn file(name: &str, bytes: u64) -> File {
        File { path: name.into(), stamp: Stamp::of_any_version(bytes) }
    }

    #[test]
    fn stripes_cover_their_files_and_leave_no_sender_far_over_the_mean() {
        for (senders, shards, power) in
            [(4, 1, 0), (9, 10, 0), (9, 64, 1), (9, 64, 2), (64, 32, 0), (64, 1000, 3)]
        {
            let files = Vec::from_iter(
                (1..=shards).map(|it: u64| file(&format!("{it}.tar"), (1 << 36) / it.pow(power))),
            );
            let (deal, mut bytes) =
                (Deal::new(files.iter(), Format::Auto, &vec![0; senders]), vec![0; senders]);
            for file in &files {
                let mut end = 0;
                for Stripe { bytes: range, holder } in deal.stripes_of(file) {
                    assert_eq!(std::mem::replace(&mut end, range.end), range.start);
                    assert_eq!(deal.holder_at(&file.path, range.end - 1, |_| true), Some(holder));
                    bytes[holder] += range.end - range.start;
                }
                assert_eq!(end, file.stamp.bytes);
            }
            let mean = bytes.iter().sum::<u64>() / senders as u64;
            assert!(bytes == deal.loads() && bytes.iter().all(|&it| it <= mean + mean / 8), "{bytes:?}");
        }
    }

    #[test]
    fn a_lost_senders_stripes_are_spread_over_the_others() {
        let only = file("all.tar", 1 << 36);
        let (deal, mut bytes) = (Deal::new([&only].into_iter(), Format::Auto, &[0; 9]), [0; 9]);
        for Stripe { bytes: range, .. } in deal.stripes_of(&only) {
            bytes[deal.holder_at(&only.path, range.start, |it| it != 3).unwrap()] += range.end - range.start;
        }
        assert!(bytes[3] == 0 && bytes.iter().all(|&it| it <= only.stamp.bytes / 9 * 7 / 5), "{bytes:?}");
    }

    #[test]
    fn sources_of_one_staged_file_go_to_all_senders() {
        let only = [file("a.jsonl", 1 << 30)];
        let loads = (0..8).fold(vec![0; 4], |loads, _| Deal::new(only.iter(), Format::Auto, &loads).loads);
        assert_eq!(loads, [2 << 30; 4]);
    }
}
