//! Hashing samples as the device has them. The page cache is neither asked nor disturbed: it would vouch for
//! bytes that the device has lost, and trainers and decoding need what it holds. See `journal/reading-back.md`.

use std::{io, ops::Range};

use reshuffle_marks::mark;
use reshuffle_plan::hash::hash_each;
use twox_hash::XxHash3_128;

use crate::{
    checksums::Checksum,
    disk::{DEVICE_BLOCK_BYTES, Disk},
};

/// The longest read.
const READ_BYTES: u64 = 1 << 20;
/// Samples that lie closer than this are read together with what is between them.
const NEAR_BYTES: u64 = 32 << 10;

/// A sample's extents, the hash that it should have, and the checksum that it had with that hash.
pub(crate) type Expected<'a> = (&'a [(u64, u64)], &'a [u8; 32], Option<&'a Checksum>);

/// Nothing reads ahead beneath the cache, so this does. It is quickest for samples in the order of their offsets.
pub(crate) struct DeviceReader<'a> {
    disk: &'a dyn Disk,
    /// The stretches of the data file in which the expected samples lie, in order.
    stretches: Vec<Range<u64>>,
    /// Moves along those stretches.
    ahead: Window,
    /// For pieces that lie out of that order, so that they do not cost what has been read ahead.
    aside: Window,
}

impl<'a> DeviceReader<'a> {
    /// `extents` are those of all the samples that will be hashed.
    pub fn expecting(disk: &'a dyn Disk, extents: impl IntoIterator<Item = (u64, u64)>) -> Self {
        let mut extents = Vec::from_iter(extents);
        extents.sort_unstable();
        let mut stretches = Vec::<Range<u64>>::new();
        for (offset, len) in extents {
            match stretches.last_mut() {
                Some(last) if offset <= last.end + NEAR_BYTES => last.end = offset + len,
                _ => stretches.push(offset..offset + len),
            }
        }
        Self { disk, stretches, ahead: Window::default(), aside: Window::default() }
    }

    /// As [`Self::has_hash`] for each. Samples that one read has brought are hashed side by side.
    pub fn have_hashes(&mut self, mut samples: &[Expected]) -> Vec<io::Result<bool>> {
        let mut outcomes = Vec::with_capacity(samples.len());
        while let Some((&(extents, hash, checksum), rest)) = samples.split_first() {
            outcomes.push(match checksum.map(|it| self.has_checksum(extents, hash, it)) {
                None | Some(Ok(false)) => self.has_hash(extents, hash),
                Some(outcome) => outcome,
            });
            let unsummed = rest.iter().take_while(|(.., checksum)| checksum.is_none());
            let bytes = Vec::from_iter(unsummed.map_while(|(extents, ..)| self.ahead.whole(extents)));
            outcomes.extend(hash_each(&bytes).into_iter().zip(rest).map(|(found, it)| Ok(found == *it.1)));
            samples = &rest[bytes.len()..];
        }
        outcomes
    }

    /// Bytes beyond the file's end do not have the hash.
    pub fn has_hash(&mut self, extents: &[(u64, u64)], hash: &[u8; 32]) -> io::Result<bool> {
        let mut hasher = blake3::Hasher::new();
        Ok(self.read(extents, |bytes| _ = hasher.update(bytes))? && hasher.finalize() == *hash)
    }

    fn has_checksum(
        &mut self,
        extents: &[(u64, u64)],
        hash: &[u8; 32],
        checksum: &Checksum,
    ) -> io::Result<bool> {
        let mut hasher = XxHash3_128::new();
        let has_it = self.read(extents, |bytes| hasher.write(bytes))?
            && Checksum::binding(hasher.finish_128(), hash) == *checksum;
        mark!("a sample is read back by its checksum", has_it);
        Ok(has_it)
    }

    /// Shows `take` the sample's bytes in order. Returns whether the file has them all.
    fn read(&mut self, extents: &[(u64, u64)], mut take: impl FnMut(&[u8])) -> io::Result<bool> {
        for (nth, &(offset, len)) in extents.iter().enumerate() {
            let mut rest = offset..offset + len;
            while !rest.is_empty() {
                let bytes = self.start_of(rest.clone(), nth == 0)?;
                if bytes.is_empty() {
                    return Ok(false);
                }
                take(bytes);
                rest.start += bytes.len() as u64;
            }
        }
        Ok(true)
    }

    /// At least the first byte of the range, unless the file ends before it.
    fn start_of(&mut self, range: Range<u64>, is_in_order: bool) -> io::Result<&[u8]> {
        if is_in_order && !self.ahead.holds(range.start) {
            let stretch = self.stretches.get(self.stretches.partition_point(|it| it.end <= range.start));
            // The bad sector may be a neighbour's, so a failure counts only if it recurs below.
            _ = self.ahead.load(self.disk, range.start..stretch.map_or(range.end, |it| it.end));
        }
        if self.ahead.holds(range.start) {
            return Ok(self.ahead.part(range));
        }
        self.aside.load(self.disk, range.clone())?;
        Ok(if self.aside.holds(range.start) { self.aside.part(range) } else { &[] })
    }
}

/// A copy of one range of the data file.
#[derive(Default)]
struct Window {
    range: Range<u64>,
    /// The copy begins at the first address in here that is a multiple of the device's block.
    memory: Vec<u8>,
}

impl Window {
    /// Reads the blocks that the range touches, as far as one read goes.
    fn load(&mut self, disk: &dyn Disk, range: Range<u64>) -> io::Result<()> {
        let start = range.start / DEVICE_BLOCK_BYTES * DEVICE_BLOCK_BYTES;
        let len = (range.end - start).next_multiple_of(DEVICE_BLOCK_BYTES).min(READ_BYTES) as usize;
        self.range = start..start;
        self.memory.resize(self.memory.len().max(len + DEVICE_BLOCK_BYTES as usize), 0);
        let padding = self.padding();
        self.range.end += disk.read_from_device(start, &mut self.memory[padding..][..len])? as u64;
        Ok(())
    }

    fn holds(&self, offset: u64) -> bool {
        self.range.contains(&offset)
    }

    /// Absent unless the sample lies in one piece, and all of it is here.
    fn whole(&self, extents: &[(u64, u64)]) -> Option<&[u8]> {
        let &[(offset, len)] = extents else { return None };
        (self.holds(offset) && offset + len <= self.range.end).then(|| self.part(offset..offset + len))
    }

    /// As much of the range as is here, which its start must be.
    fn part(&self, range: Range<u64>) -> &[u8] {
        let at = |offset: u64| self.padding() + (offset - self.range.start) as usize;
        &self.memory[at(range.start)..at(range.end.min(self.range.end))]
    }

    fn padding(&self) -> usize {
        self.memory.as_ptr().align_offset(DEVICE_BLOCK_BYTES as usize)
    }
}
