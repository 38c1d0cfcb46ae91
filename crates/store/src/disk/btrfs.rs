//! What it takes on btrfs for reserved room to be usable and counted, and for a cut to give room back.

use std::{
    fs::{self, File},
    iter,
    ops::Range,
};

use super::hints;

const LEAST_EXTENT_BYTES: u64 = 64 << 10;
/// Keeps the calls for a terabyte to about 15,000.
const EXTENTS_A_DOUBLING: u64 = 1024;
/// With less than this free, some worker may be giving room back or waiting for it.
const NEARLY_FULL_BYTES: u64 = 2 << 20;
const MOST_LOOKS: usize = 4;

/// The pieces in which to reserve a stretch of a file. btrfs frees an extent only once no part of it is in use, so a
/// cut keeps the rest of one piece: under 64 KiB, or a thousandth of the file.
pub fn extents(bytes: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    let from = move |start: u64| {
        let len = 1 << (start / EXTENTS_A_DOUBLING).max(LEAST_EXTENT_BYTES).ilog2();
        (start < bytes.end).then(|| start..(start + 1).next_multiple_of(len).min(bytes.end))
    };
    iter::successors(from(bytes.start), move |last| from(last.end))
}

/// What was cut off a file counts as free only after a commit, which btrfs by itself makes every 30 s.
pub fn commit_if_nearly_full(file: &File) {
    if hints::free_bytes(file).is_some_and(|free| free < NEARLY_FULL_BYTES) {
        hints::sync_file_system(file);
    }
}

/// Takes from the free room what has been allocated, but counts as used only once btrfs has caught up on its extents.
pub fn less_uncounted(id: [u8; 16], free_bytes: impl Fn() -> Option<u64>) -> Option<u64> {
    let hex = format!("{:032x}", u128::from_be_bytes(id));
    let uuid = [&hex[..8], &hex[8..12], &hex[12..16], &hex[16..20], &hex[20..]].join("-");
    let reserved_in = |kind| {
        let text = fs::read_to_string(format!("/sys/fs/btrfs/{uuid}/allocation/{kind}/bytes_reserved"));
        text.ok()?.trim().parse::<u64>().ok()
    };
    let uncounted = || reserved_in("data").or_else(|| reserved_in("mixed")).unwrap_or(0);
    let mut rest = 0;
    // What btrfs catches up on between two readings would count twice, or not at all.
    for _ in 0..MOST_LOOKS {
        let (before, free, after) = (uncounted(), free_bytes()?, uncounted());
        rest = free.saturating_sub(before.max(after));
        if before == after {
            break;
        }
    }
    Some(rest)
}
