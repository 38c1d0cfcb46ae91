//! Tiny writes that follow each other in a file, held back so that they share a system call. Pure.

use std::{collections::BTreeMap, mem};

/// Copying more than this costs as much as the call that it saves.
const TINY_WRITE_BYTES: usize = 1 << 10;
const MOST_BYTES: usize = 64 << 10;

#[derive(Debug, Default)]
pub(super) struct Gathered {
    /// By their offsets. No two overlap.
    stretches: BTreeMap<u64, Vec<u8>>,
    bytes: usize,
}

impl Gathered {
    /// If the write is refused, those that were gathered must be made before it.
    pub fn add(&mut self, offset: u64, bytes: &[u8]) -> bool {
        if !(1..=TINY_WRITE_BYTES).contains(&bytes.len()) || self.bytes + bytes.len() > MOST_BYTES {
            return false;
        }
        match self.stretches.range_mut(..offset + bytes.len() as u64).next_back() {
            Some((start, stretch)) if start + stretch.len() as u64 > offset => return false,
            Some((start, stretch)) if start + stretch.len() as u64 == offset => stretch.extend(bytes),
            _ => _ = self.stretches.insert(offset, bytes.into()),
        }
        self.bytes += bytes.len();
        true
    }

    /// Brings bytes that were read from the file up to date.
    pub fn lay_over(&self, offset: u64, read: &mut [u8]) {
        let end = offset + read.len() as u64;
        for (&start, stretch) in self.stretches.range(..end).rev() {
            let (from, to) = (start.max(offset), end.min(start + stretch.len() as u64));
            if to <= from {
                break;
            }
            read[(from - offset) as usize..(to - offset) as usize]
                .copy_from_slice(&stretch[(from - start) as usize..(to - start) as usize]);
        }
    }

    pub fn take(&mut self) -> BTreeMap<u64, Vec<u8>> {
        mem::take(self).stretches
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn writes_that_follow_each_other_become_one() {
        let mut gathered = Gathered::default();
        assert!([0, 100, 2, 102].into_iter().all(|offset| gathered.add(offset, b"ab")));
        assert_eq!(gathered.take(), [(0, b"abab".to_vec()), (100, b"abab".to_vec())].into());
    }

    proptest! {
        #[test]
        fn reads_see_every_write(steps in prop::collection::vec((0..60usize, 0..5usize, 0..60usize), 0..60)) {
            let (mut gathered, mut file, mut expected) = (Gathered::default(), [0; 80], [0; 80]);
            for (byte, (offset, len, read_from)) in (1..).zip(steps) {
                expected[offset..][..len].fill(byte);
                if !gathered.add(offset as u64, &vec![byte; len]) {
                    for (start, stretch) in gathered.take() {
                        file[start as usize..][..stretch.len()].copy_from_slice(&stretch);
                    }
                    file[offset..][..len].fill(byte);
                }
                let mut read = file[read_from..][..20].to_vec();
                gathered.lay_over(read_from as u64, &mut read);
                prop_assert_eq!(&read, &expected[read_from..][..20]);
            }
        }
    }
}
