//! A table by sample that never changes. It is in the order of the ids, so lookups in that order miss few cache lines.

use reshuffle_plan::{SampleId, sort_long_by_key};

/// About so many rows share a bucket.
const BUCKET_ROWS: u64 = 4;

/// A sample may have several values.
#[derive(Default)]
pub struct SampleTable<T> {
    /// The low half of an id, and a value. The bucket tells the rest of the id.
    rows: Vec<(u32, T)>,
    /// For each value of `sample >> shift`, where such samples start in `rows`; then where the last end.
    starts: Vec<u32>,
    shift: u32,
}

impl<T: Copy> SampleTable<T> {
    /// The samples must not descend.
    pub fn new(sorted: &[(SampleId, T)]) -> Self {
        let last = sorted.last().map_or(0, |(last, _)| last.0);
        let shift = (BUCKET_ROWS * last / sorted.len().max(1) as u64).max(1).ilog2().min(u32::BITS);
        let mut starts = vec![0; (last >> shift) as usize + 2];
        sorted.iter().for_each(|(sample, _)| starts[(sample.0 >> shift) as usize + 1] += 1);
        (1..starts.len()).for_each(|bucket| starts[bucket] += starts[bucket - 1]);
        Self { rows: sorted.iter().map(|&(sample, value)| (sample.0 as u32, value)).collect(), starts, shift }
    }

    pub fn len(&self) -> usize {
        self.rows.len()
    }

    pub fn get(&self, sample: SampleId) -> impl Iterator<Item = T> {
        let (bucket, low) = (self.bucket(sample.0 >> self.shift), sample.0 as u32);
        let from = &bucket[bucket.partition_point(|row| row.0 < low)..];
        from.iter().take_while(move |row| row.0 == low).map(|row| row.1)
    }

    /// Brings the rows into the processor's cache. In loops so tight, many loads are under way at once.
    pub fn prefetch(&self, samples: impl Iterator<Item = SampleId>) {
        let buckets = Vec::from_iter(samples.map(|sample| self.bucket(sample.0 >> self.shift)));
        std::hint::black_box(buckets.iter().filter_map(|it| it.first()).fold(0, |all, row| all ^ row.0));
    }

    /// In ascending order.
    pub fn iter(&self) -> impl Iterator<Item = (SampleId, T)> {
        (0..self.starts.len() as u64).flat_map(move |number| {
            let whole =
                move |&(low, value): &(u32, T)| (SampleId(number << self.shift | u64::from(low)), value);
            self.bucket(number).iter().map(whole)
        })
    }

    fn bucket(&self, number: u64) -> &[(u32, T)] {
        let bounds = self.starts.get(number as usize..).and_then(<[u32]>::first_chunk);
        bounds.map_or(&[], |&[start, end]| &self.rows[start as usize..end as usize])
    }
}

/// Where a slice has each of its samples.
pub type Positions = SampleTable<u32>;

impl Positions {
    pub fn in_slice(slice: &[SampleId]) -> Self {
        let mut all = Vec::from_iter(slice.iter().copied().zip(0..));
        sort_long_by_key(&mut all, |&(sample, _)| sample);
        Self::new(&all)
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
