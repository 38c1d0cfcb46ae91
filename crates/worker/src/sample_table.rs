//! A table by sample that never changes. It is in the order of the ids, so lookups in that order miss few cache lines.

use std::ops::Range;

use reshuffle_plan::{RecordId, SampleId};
use reshuffle_store::PREFETCHED;

/// About so many rows share a bucket.
const BUCKET_ROWS: u64 = 4;
/// So many rows from the start of a bucket are compared at once. Few buckets have more.
const WINDOW: usize = 8;

/// A sample may have several values.
#[derive(Default)]
pub struct SampleTable<T> {
    /// The low half of an id, and a value. The bucket tells the rest of the id.
    rows: Vec<(u32, T)>,
    /// For each value of `sample >> shift`, where such samples start in `rows`; then where the last end.
    starts: Vec<u32>,
    shift: u32,
}

impl<T: Copy + Default> SampleTable<T> {
    /// A sample's values keep their order. Ids are spread evenly, so dealing them to their buckets nearly sorts them.
    pub fn new(all: impl Iterator<Item = (SampleId, T)> + Clone) -> Self {
        let (len, last) = all.clone().fold((0, 0), |(len, last), (sample, _)| (len + 1, sample.0.max(last)));
        let shift = (BUCKET_ROWS * last / len.max(1)).max(1).ilog2().min(u32::BITS);
        // While rows are dealt, the entry behind a bucket's own says where its next row goes.
        let mut starts = vec![0; (last >> shift) as usize + 3];
        all.clone().for_each(|(sample, _)| starts[(sample.0 >> shift) as usize + 2] += 1);
        (1..starts.len()).for_each(|bucket| starts[bucket] += starts[bucket - 1]);
        let mut rows = vec![(0, T::default()); len as usize];
        all.for_each(|(sample, value)| {
            let next = &mut starts[(sample.0 >> shift) as usize + 1];
            rows[*next as usize] = (sample.0 as u32, value);
            *next += 1;
        });
        starts.pop();
        for bounds in starts.windows(2) {
            rows[bounds[0] as usize..bounds[1] as usize].sort_by_key(|row| row.0);
        }
        Self { rows, starts, shift }
    }

    pub fn len(&self) -> usize {
        self.rows.len()
    }

    #[inline]
    pub fn get(&self, sample: SampleId) -> impl Iterator<Item = T> {
        let (bucket, low) = (self.bounds(sample.0 >> self.shift), sample.0 as u32);
        // A search would end after a varying number of steps, which the processor mispredicts.
        let before = match self.rows[bucket.start..].first_chunk::<WINDOW>() {
            Some(window) if bucket.len() <= WINDOW => {
                let is_before =
                    |(at, row): (usize, &(u32, T))| usize::from((at < bucket.len()) & (row.0 < low));
                window.iter().enumerate().map(is_before).sum()
            }
            _ => self.rows[bucket.clone()].partition_point(|row| row.0 < low),
        };
        self.rows[bucket.start + before..bucket.end]
            .iter()
            .take_while(move |row| row.0 == low)
            .map(|row| row.1)
    }

    /// Brings the rows into the processor's cache. In loops so tight, many loads are under way at once.
    pub fn prefetch(&self, samples: impl Iterator<Item = SampleId>) {
        let starts = Vec::from_iter(samples.map(|sample| self.bounds(sample.0 >> self.shift).start));
        let ends =
            starts.iter().flat_map(|&start| [start, start + WINDOW - 1]).filter_map(|at| self.rows.get(at));
        std::hint::black_box(ends.fold(0, |all, row| all ^ row.0));
    }

    /// Each value of these records, with its record's place among them.
    pub fn find_each(&self, records: &[RecordId]) -> Vec<(u32, T)> {
        let mut found = Vec::with_capacity(records.len());
        for (first, some) in (0..).step_by(PREFETCHED).zip(records.chunks(PREFETCHED)) {
            self.prefetch(some.iter().map(|record| record.greatest_sample()));
            for (nth, sample) in (first..).zip(some).filter_map(|(nth, record)| Some((nth, record.sample()?)))
            {
                self.get(sample).for_each(|value| found.push((nth, value)));
            }
        }
        found
    }

    /// In ascending order.
    pub fn iter(&self) -> impl Iterator<Item = (SampleId, T)> + Clone {
        // So many buckets in a row share the high half of their ids.
        let (together, buckets) = (1 << (u32::BITS - self.shift), self.starts.len().saturating_sub(1) as u64);
        (0..buckets.div_ceil(together)).flat_map(move |high| {
            let [start, end] =
                [high, high + 1].map(|it| self.starts[(it * together).min(buckets) as usize] as usize);
            self.rows[start..end]
                .iter()
                .map(move |&(low, value)| (SampleId(high << u32::BITS | u64::from(low)), value))
        })
    }

    #[inline]
    fn bounds(&self, bucket: u64) -> Range<usize> {
        let bounds = self.starts.get(bucket as usize..).and_then(<[u32]>::first_chunk);
        bounds.map_or(0..0, |&[start, end]| start as usize..end as usize)
    }
}

/// Where a slice has each of its samples.
pub type Positions = SampleTable<u32>;

impl Positions {
    pub fn in_slice(slice: &[SampleId]) -> Self {
        Self::new(slice.iter().copied().zip(0..))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_finds_every_position_of_a_sample_and_no_other() {
        let wide = vec![7, 3, 7, (1 << 32) + 3, 1 << 34];
        for slice in [vec![], vec![0], vec![1 << 34], wide, (5..200).map(|it| it * it % 300).collect()] {
            let mut slice = Vec::from_iter(slice.into_iter().map(SampleId));
            let table = Positions::in_slice(&slice);
            for sample in (0..300).chain([1 << 32, (1 << 32) + 3, 1 << 34, u64::MAX]).map(SampleId) {
                let mut found = Vec::from_iter(table.get(sample));
                found.sort_unstable();
                assert_eq!(
                    found,
                    Vec::from_iter((0..slice.len() as u32).filter(|&it| slice[it as usize] == sample))
                );
            }
            slice.sort_unstable();
            assert_eq!(Vec::from_iter(table.iter().map(|(sample, _)| sample)), slice);
        }
    }
}
