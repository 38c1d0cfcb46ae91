//! Which samples each segment of a line-up holds.
//!
//! A manifest goes by id, so it takes a scan of all of it to find out. A scan keeps the segments around the wanted one, as
//! many as fit in memory. A sender works through neighbouring segments, so one scan is usually enough.

use std::sync::Arc;

use reshuffle_marks::mark;
use reshuffle_plan::{SEGMENTS, SampleId};
use reshuffle_samples::ReadError;

use super::LineUp;

/// A sample's position in the line-up, and its id.
pub type Placed = (u64, SampleId);

pub struct SampleLists {
    pub line_up: Arc<LineUp>,
    /// By segment. Absent for those that the last scan did not keep.
    lists: Vec<Option<Vec<Placed>>>,
    most_samples: usize,
}

impl SampleLists {
    pub fn new(line_up: Arc<LineUp>, memory_bytes: u64) -> Self {
        // A list that grows may take twice its length.
        let most_samples = memory_bytes as usize / (2 * size_of::<Placed>());
        Self { line_up, lists: vec![None; SEGMENTS as usize], most_samples }
    }

    /// The segment's samples, in file order.
    pub fn of(&mut self, segment: u32) -> Result<&[Placed], ReadError> {
        if self.lists[segment as usize].is_none() {
            self.lists.fill(None);
            self.lists = self.scan_around(segment)?;
        }
        let list = self.lists[segment as usize].as_mut().expect("a scan keeps the segment that it is for");
        list.sort_unstable();
        Ok(list)
    }

    fn scan_around(&self, wanted: u32) -> Result<Vec<Option<Vec<Placed>>>, ReadError> {
        let mut nearest_first = Vec::from_iter((0..SEGMENTS).filter(|&segment| segment != wanted));
        nearest_first.sort_by_key(|segment| segment.abs_diff(wanted));
        let (mut lists, mut kept) = (vec![Some(Vec::new()); SEGMENTS as usize], 0);
        self.line_up.corpus.scan(&mut |sample, shard, offset| {
            let position = self.line_up.position(shard, offset);
            let Some(list) = &mut lists[self.line_up.segment_at(position) as usize] else { return };
            list.push((position, sample));
            kept += 1;
            while kept > self.most_samples
                && let Some(farthest) = nearest_first.pop()
            {
                mark!("a scan keeps only some segments of a line-up");
                kept -= lists[farthest as usize].take().map_or(0, |list| list.len());
            }
        })?;
        Ok(lists)
    }
}
