//! Which bytes of a file are free. Pure: it never touches the file.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use smallvec::SmallVec;

/// (offset, length) pairs in a file, none of them empty. A sample is their concatenation.
pub type Extents = SmallVec<[(u64, u64); 1]>;

pub(crate) fn total_len(extents: &[(u64, u64)]) -> u64 {
    extents.iter().map(|&(_, len)| len).sum()
}

/// Where the last of the extents ends.
pub(crate) fn end_of(extents: &[(u64, u64)]) -> u64 {
    extents.iter().map(|&(offset, len)| offset + len).max().unwrap_or(0)
}

/// Joins those of the sorted extents that lie end to end, and leaves out empty ones.
fn join_touching(extents: &mut Vec<(u64, u64)>) {
    extents.retain(|&(_, len)| len > 0);
    extents.dedup_by(|&mut (next, next_len), (offset, len)| {
        assert!(*offset + *len <= next, "freed bytes that were already free");
        let touches = *offset + *len == next;
        *len += if touches { next_len } else { 0 };
        touches
    });
}

/// To free this many extents, and this part of the number of holes, takes longer one by one than to list all holes anew.
const LEAST_TO_REBUILD: usize = 16;
const REBUILD_DIVISOR: usize = 4;

/// The holes in the first `end` bytes of a file. No two of them touch.
#[derive(Debug, Default)]
pub(crate) struct Space {
    len_by_offset: BTreeMap<u64, u64>,
    /// (length, offset). Among equal holes the lowest goes first, which keeps a batch on few pages.
    by_len: BTreeSet<(u64, u64)>,
    free: u64,
    end: u64,
}

impl Space {
    /// A file of this length, all of it free.
    pub fn new(end: u64) -> Self {
        let mut space = Self::default();
        space.grow(end);
        space
    }

    pub fn end(&self) -> u64 {
        self.end
    }

    pub fn used(&self) -> u64 {
        self.end - self.free
    }

    /// Where the last byte in use ends.
    pub fn used_end(&self) -> u64 {
        match self.len_by_offset.last_key_value() {
            Some((&offset, &len)) if offset + len == self.end => offset,
            _ => self.end,
        }
    }

    pub fn holes(&self) -> impl DoubleEndedIterator<Item = (u64, u64)> {
        self.len_by_offset.iter().map(|(&offset, &len)| (offset, len))
    }

    /// Where the smallest hole with so many bytes begins.
    pub fn smallest_hole_with(&self, len: u64) -> Option<u64> {
        self.by_len.range((len, 0)..).next().map(|&(_, offset)| offset)
    }

    pub fn largest_hole(&self) -> u64 {
        self.by_len.last().map_or(0, |&(len, _)| len)
    }

    /// Where the first hole from `offset` on begins.
    pub fn next_hole(&self, offset: u64) -> Option<u64> {
        self.len_by_offset.range(offset..).next().map(|(&offset, _)| offset)
    }

    pub fn grow(&mut self, len: u64) {
        self.end += len;
        self.free(self.end - len, len);
    }

    /// Forgets the free tail beyond `end`.
    pub fn trim(&mut self, end: u64) {
        let end = end.max(self.used_end());
        if end < self.end {
            self.claim(end, self.end - end);
            self.end = end;
        }
    }

    /// Takes `len` bytes from the smallest hole that has them all, and returns their offset.
    pub fn take_whole(&mut self, len: u64) -> Option<u64> {
        let &(hole_len, offset) = self.by_len.range((len, 0)..).next()?;
        self.remove_hole(offset, hole_len);
        self.add_hole(offset + len, hole_len - len);
        Some(offset)
    }

    /// Takes `len` bytes in one piece, or else all of the largest hole.
    pub fn take_most(&mut self, len: u64) -> Option<Range<u64>> {
        let len = len.min(self.largest_hole());
        self.take_whole(len).map(|offset| offset..offset + len)
    }

    /// Takes up to `len` bytes of the hole that starts at `offset`, if one does.
    pub fn take_from(&mut self, offset: u64, len: u64) -> Option<Range<u64>> {
        let len = len.min(*self.len_by_offset.get(&offset)?);
        self.claim(offset, len).then_some(offset..offset + len)
    }

    /// Takes `len` bytes in as few extents as the holes allow. They must add up to that much.
    pub fn take(&mut self, mut len: u64) -> Extents {
        let mut extents = Extents::new();
        while len > 0 {
            let &(largest, _) = self.by_len.last().expect("the holes add up to at least `len`");
            let piece = len.min(largest);
            extents.push((self.take_whole(piece).expect("the largest hole fits"), piece));
            len -= piece;
        }
        extents.sort_unstable();
        extents
    }

    /// Takes the last `len` free bytes. There must be so many.
    pub fn take_last(&mut self, mut len: u64) -> Extents {
        let mut extents = Extents::new();
        while len > 0 {
            let (offset, hole_len) = self.holes().next_back().expect("the holes add up to at least `len`");
            let piece = len.min(hole_len);
            self.claim(offset + hole_len - piece, piece);
            extents.insert(0, (offset + hole_len - piece, piece));
            len -= piece;
        }
        extents
    }

    /// Takes the holes that begin in this range.
    pub fn take_holes_in(&mut self, range: Range<u64>) -> Extents {
        let holes = Extents::from_iter(self.len_by_offset.range(range).map(|(&offset, &len)| (offset, len)));
        self.claim_all(&holes);
        holes
    }

    /// Takes exactly these bytes, if all of them are free.
    pub fn claim(&mut self, offset: u64, len: u64) -> bool {
        let Some((&start, &hole_len)) = self.len_by_offset.range(..=offset).next_back() else { return false };
        let Some(after) = (start + hole_len).checked_sub(offset.saturating_add(len)) else { return false };
        self.remove_hole(start, hole_len);
        self.add_hole(start, offset - start);
        self.add_hole(offset + len, after);
        true
    }

    /// Takes all of the extents or none.
    pub fn claim_all(&mut self, extents: &[(u64, u64)]) -> bool {
        let claimed = extents.iter().take_while(|&&(offset, len)| self.claim(offset, len)).count();
        if claimed < extents.len() {
            self.free_all(&extents[..claimed]);
        }
        claimed == extents.len()
    }

    /// Takes extents that are all free. It is quickest if they are in order.
    pub fn claim_each(&mut self, extents: impl IntoIterator<Item = (u64, u64)>) {
        let mut extents = extents.into_iter().peekable();
        while let Some((offset, mut len)) = extents.next() {
            while let Some((_, more)) = extents.next_if(|&(next, _)| next == offset + len) {
                len += more;
            }
            assert!(self.claim(offset, len), "bytes were claimed twice");
        }
    }

    /// Takes every free byte from `start` on, so that nothing is placed there until they are freed.
    pub fn claim_from(&mut self, start: u64) -> Extents {
        let beyond = self.holes().filter(|&(offset, len)| offset + len > start);
        let extents: Extents =
            beyond.map(|(offset, len)| (offset.max(start), offset + len - offset.max(start))).collect();
        self.claim_all(&extents);
        extents
    }

    pub fn free(&mut self, mut offset: u64, mut len: u64) {
        if len == 0 {
            return;
        }
        if let Some((&before, &before_len)) = self.len_by_offset.range(..offset + len).next_back() {
            assert!(before + before_len <= offset, "freed bytes that were already free");
            if before + before_len == offset {
                self.remove_hole(before, before_len);
                (offset, len) = (before, before_len + len);
            }
        }
        if let Some(&after_len) = self.len_by_offset.get(&(offset + len)) {
            self.remove_hole(offset + len, after_len);
            len += after_len;
        }
        self.add_hole(offset, len);
    }

    pub fn free_all(&mut self, extents: &[(u64, u64)]) {
        self.free_each(extents.to_vec());
    }

    pub fn free_each(&mut self, mut extents: Vec<(u64, u64)>) {
        extents.sort_unstable_by_key(|&(offset, _)| offset);
        join_touching(&mut extents);
        if extents.len() < self.len_by_offset.len() / REBUILD_DIVISOR + LEAST_TO_REBUILD {
            return extents.into_iter().for_each(|(offset, len)| self.free(offset, len));
        }
        self.free += total_len(&extents);
        self.by_len.clear();
        extents.extend(std::mem::take(&mut self.len_by_offset));
        extents.sort();
        join_touching(&mut extents);
        self.by_len = extents.iter().map(|&(offset, len)| (len, offset)).collect();
        self.len_by_offset = extents.into_iter().collect();
    }

    fn add_hole(&mut self, offset: u64, len: u64) {
        if len > 0 {
            self.len_by_offset.insert(offset, len);
            self.by_len.insert((len, offset));
            self.free += len;
        }
    }

    fn remove_hole(&mut self, offset: u64, len: u64) {
        self.len_by_offset.remove(&offset);
        self.by_len.remove(&(len, offset));
        self.free -= len;
    }
}
