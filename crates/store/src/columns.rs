//! Where each column of a tiled slice lies in the data file, so that it can be read ahead when its first caller comes.
//!
//! This is only advice, and is recorded nowhere. After a restart, or once samples have moved, they are read one by one.

use std::{mem, ops::Range};

/// A shorter run is not worth a hint. Leaving those out also bounds the memory that the lists take.
const LEAST_RUN_BYTES: u64 = 4 << 10;

#[derive(Debug, Default)]
pub(crate) struct Columns {
    /// The runs that the coming slice has opened, each with its column.
    coming: Vec<(Range<u64>, usize)>,
    /// The runs of the released slice, in ascending order.
    released: Vec<(Range<u64>, usize)>,
    /// For each column of the released slice, the runs that have yet to be read ahead, in descending order.
    unread: Vec<Vec<Range<u64>>>,
}

impl Columns {
    /// Column 0 has the samples that nobody will come for, and those that are in no tile.
    pub fn note_run(&mut self, run: Range<u64>, column: usize) {
        if column > 0 && run.end - run.start >= LEAST_RUN_BYTES {
            self.coming.push((run, column));
        }
    }

    pub fn note_release(&mut self) {
        (self.released, self.unread) = (mem::take(&mut self.coming), Vec::new());
        self.released.sort_unstable_by_key(|(run, _)| run.start);
        for (run, column) in self.released.iter().rev() {
            self.unread.resize(self.unread.len().max(column + 1), Vec::new());
            self.unread[*column].push(run.clone());
        }
    }

    /// The column of the released slice that has this byte.
    pub fn at(&self, offset: u64) -> Option<usize> {
        let before = &self.released[..self.released.partition_point(|(run, _)| run.start <= offset)];
        before.last().filter(|(run, _)| offset < run.end).map(|&(_, column)| column)
    }

    /// Takes the next `bytes` that have yet to be read ahead, as (offset, length). A column with more than
    /// `longest_bytes` is left alone, since the cache would not keep it until its callers have come.
    pub fn take_next(&mut self, column: usize, mut bytes: u64, longest_bytes: u64) -> Vec<(u64, u64)> {
        let (runs, mut taken) = (&mut self.unread[column], Vec::new());
        if runs.iter().map(|run| run.end - run.start).sum::<u64>() > longest_bytes {
            runs.clear();
        }
        while let Some(run) = runs.last_mut().filter(|_| bytes > 0) {
            let len = bytes.min(run.end - run.start);
            taken.push((run.start, len));
            (run.start, bytes) = (run.start + len, bytes - len);
            runs.pop_if(|run| run.is_empty());
        }
        taken
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_released_column_is_read_ahead_once_unless_it_is_too_long() {
        let mut columns = Columns::default();
        for (run, column) in [(50_000..60_000, 1), (0..10_000, 1), (10_000..40_000, 2), (40_000..50_000, 0)] {
            columns.note_run(run, column);
        }
        assert_eq!(columns.at(0), None);
        columns.note_release();
        assert_eq!([9999, 10_000, 40_000, 60_000].map(|it| columns.at(it)), [Some(1), Some(2), None, None]);
        assert_eq!(columns.take_next(1, 15_000, 20_000), [(0, 10_000), (50_000, 5000)]);
        assert_eq!(columns.take_next(1, 15_000, 20_000), [(55_000, 5000)]);
        assert_eq!(columns.take_next(1, 15_000, 20_000), []);
        assert_eq!(columns.take_next(2, 15_000, 20_000), []);
    }
}
