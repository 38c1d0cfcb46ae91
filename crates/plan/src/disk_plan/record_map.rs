//! A map whose samples are nearly all known when it is made. A worker may track millions, and
//! in order they take half the memory of a hash table, and most passes over them miss no cache.

use std::{
    collections::BTreeMap,
    ops::{Index, IndexMut, Range},
};

use crate::RecordId;

/// Finds a value with no search, for as long as its map lives.
#[derive(Clone, Copy)]
pub struct Row(u32);

/// So many rows from the start of a bucket are compared at once. Few buckets have more.
const WINDOW: usize = 4;

pub struct RecordMap<T> {
    /// The rows that it was made with in ascending order, and then the latecomers.
    rows: Vec<(RecordId, T)>,
    /// For each value of `sample >> shift`, where such samples start in `rows`; then where the last end.
    starts: Vec<u32>,
    shift: u32,
    latecomers: BTreeMap<RecordId, Row>,
}

impl<T> RecordMap<T> {
    /// The records must ascend.
    pub fn new(mut rows: Vec<(RecordId, T)>) -> Self {
        rows.shrink_to_fit();
        let last = rows.last().map_or(0, |(last, _)| last.greatest_sample().0);
        let shift = (2 * last as usize / rows.len().max(1)).max(1).ilog2();
        let mut starts = vec![0; (last >> shift) as usize + 2];
        rows.iter().for_each(|(record, _)| starts[(record.greatest_sample().0 >> shift) as usize + 1] += 1);
        (1..starts.len()).for_each(|bucket| starts[bucket] += starts[bucket - 1]);
        Self { rows, starts, shift, latecomers: BTreeMap::new() }
    }

    pub fn len(&self) -> usize {
        self.rows.len()
    }

    #[inline]
    pub fn get(&self, record: RecordId) -> Option<&T> {
        Some(&self[self.row_of(record)?])
    }

    pub fn get_mut(&mut self, record: RecordId) -> Option<&mut T> {
        self.row_of(record).map(|row| &mut self[row])
    }

    pub fn row_or_insert(&mut self, record: RecordId, value: impl FnOnce() -> T) -> Row {
        self.row_of(record).unwrap_or_else(|| {
            self.rows.push((record, value()));
            *self.latecomers.entry(record).or_insert(Row(self.rows.len() as u32 - 1))
        })
    }

    pub fn record_in(&self, row: Row) -> RecordId {
        self.rows[row.0 as usize].0
    }

    pub fn rows(&self) -> impl Iterator<Item = Row> + use<T> {
        (0..self.rows.len() as u32).map(Row)
    }

    /// The rows that it was made with in ascending order, and then the others.
    pub fn iter(&self) -> impl Iterator<Item = (RecordId, &T)> {
        self.rows.iter().map(|(record, value)| (*record, value))
    }

    /// Brings the values into the processor's cache. In so tight a loop, many loads are under way at once.
    pub fn prefetch(&self, records: &[RecordId]) {
        let ends = records.iter().filter_map(|&record| self.bucket(record)).flat_map(|it| [it.start, it.end]);
        std::hint::black_box(ends.filter_map(|at| Some(self.rows.get(at)?.0)).max());
    }

    pub fn into_rows(self) -> Vec<(RecordId, T)> {
        self.rows
    }

    pub fn values(&self) -> impl Iterator<Item = &T> {
        self.iter().map(|(_, value)| value)
    }

    /// Of those that it was made with, all that have the same greatest sample as this one.
    pub fn kin_of(&self, record: RecordId) -> impl Iterator<Item = (RecordId, &T)> {
        let bucket = self.rows[self.bucket(record).unwrap_or(0..0)].iter().map(|(id, value)| (*id, value));
        bucket.filter(move |(id, _)| id.greatest_sample() == record.greatest_sample())
    }

    #[inline]
    pub fn row_of(&self, record: RecordId) -> Option<Row> {
        // A search would end after a varying number of steps, which the processor mispredicts.
        let start = self.bucket(record).map_or(0, |it| it.start);
        let sorted = &self.rows[start..self.rows.len() - self.latecomers.len()];
        if let Some(window) = sorted.first_chunk::<WINDOW>() {
            let at = window[..WINDOW - 1].iter().filter(|row| row.0 < record).count();
            if window[at].0 == record {
                return Some(Row((start + at) as u32));
            }
        }
        self.search(record)
    }

    fn search(&self, record: RecordId) -> Option<Row> {
        let bucket = self.bucket(record).unwrap_or(0..0);
        match self.rows[bucket.clone()].binary_search_by_key(&record, |&(record, _)| record) {
            Ok(at) => Some(Row((bucket.start + at) as u32)),
            Err(_) => self.latecomers.get(&record).copied(),
        }
    }

    #[inline]
    fn bucket(&self, record: RecordId) -> Option<Range<usize>> {
        let &[start, end] =
            self.starts.get((record.greatest_sample().0 >> self.shift) as usize..)?.first_chunk()?;
        Some(start as usize..end as usize)
    }
}

impl<T> Index<Row> for RecordMap<T> {
    type Output = T;

    fn index(&self, row: Row) -> &T {
        &self.rows[row.0 as usize].1
    }
}

impl<T> IndexMut<Row> for RecordMap<T> {
    fn index_mut(&mut self, row: Row) -> &mut T {
        &mut self.rows[row.0 as usize].1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_agrees_with_a_tree() {
        let probes = || {
            (0..300)
                .chain([1 << 31, (1 << 34) - 1, 1 << 34])
                .map(RecordId::from)
                .chain(RecordId::of([3, 7].map(crate::SampleId)))
        };
        let squares = (0..16).map(|root| root * root).collect();
        for first in [vec![], vec![0], vec![1 << 34], vec![7, 3, 7, 1 << 31], (5..200).collect(), squares] {
            let first = Vec::from_iter(first.into_iter().map(RecordId::from));
            let mut tree: BTreeMap<_, _> =
                first.iter().map(|&sample| (sample, !sample.greatest_sample().0)).collect();
            let mut map = RecordMap::new(Vec::from_iter(tree.clone()));
            for sample in probes().step_by(7) {
                let row = map.row_or_insert(sample, || 1);
                assert_eq!(&map[row], tree.entry(sample).or_insert(1));
            }
            for sample in probes() {
                assert_eq!(map.get(sample), tree.get(&sample));
                assert_eq!(map.get_mut(sample), tree.get_mut(&sample));
            }
            assert_eq!(map.len(), tree.len());
            assert_eq!(BTreeMap::from_iter(map.iter().map(|(sample, &value)| (sample, value))), tree);
        }
    }
}
