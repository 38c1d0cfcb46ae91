//! Reading short samples that lie close together by one call.

use std::ops::Range;

use reshuffle_plan::SHORT_SAMPLE_BYTES;

use super::ReadTask;
use crate::disk::{Disk, File};

/// To copy so much costs less than a system call, and no page lies wholly in so short a gap.
const NEAR_BYTES: u64 = 2 << 10;
/// So much stays in a core's cache until it is copied.
const MOST_BYTES: u64 = 128 << 10;

/// A copy of the stretch of the data file that was read last.
#[derive(Default)]
pub struct Neighbours {
    stretch: Range<u64>,
    bytes: Vec<u8>,
    /// Samples before this offset were part of a read that failed.
    failed_until: u64,
}

impl Neighbours {
    /// Fills `into` with the whole sample, if it is short and is worth reading together with the `later` ones, whose
    /// offsets ascend. Returns whether it has.
    pub fn read<'a>(
        &mut self,
        disk: &dyn Disk,
        sample: &ReadTask,
        later: impl Iterator<Item = &'a ReadTask>,
        into: &mut [u8],
    ) -> bool {
        let Some(own) = short_place(sample).filter(|it| it.start >= self.failed_until) else { return false };
        if own.start < self.stretch.start || own.end > self.stretch.end {
            let mut end = own.end;
            for next in later.map_while(short_place) {
                if next.start > end + NEAR_BYTES || next.end > own.start + MOST_BYTES {
                    break;
                }
                end = end.max(next.end);
            }
            if end == own.end || !self.load(disk, own.start..end) {
                return false;
            }
        }
        let at = |offset: u64| (offset - self.stretch.start) as usize;
        into.copy_from_slice(&self.bytes[at(own.start)..at(own.end)]);
        true
    }

    fn load(&mut self, disk: &dyn Disk, stretch: Range<u64>) -> bool {
        let len = (stretch.end - stretch.start) as usize;
        self.bytes.resize(self.bytes.len().max(len), 0);
        let is_read = disk.read_at(File::Data, stretch.start, &mut self.bytes[..len]).is_ok();
        (self.stretch, self.failed_until) = if is_read { (stretch, 0) } else { (0..0, stretch.end) };
        is_read
    }
}

/// Absent unless the sample is short, and lies in one piece.
fn short_place(sample: &ReadTask) -> Option<Range<u64>> {
    let &[(offset, len @ ..=SHORT_SAMPLE_BYTES)] = &sample.extents[..] else { return None };
    Some(offset..offset + len)
}
