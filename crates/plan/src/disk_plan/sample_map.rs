//! A map whose samples are nearly all known when it is made. A worker may track hundreds of thousands, and
//! in order they take half the memory of a hash table, and most passes over them miss no cache.

use std::{
    collections::BTreeMap,
    ops::{Index, IndexMut},
};

use crate::SampleId;

pub struct SampleMap<T> {
    sorted: Vec<(SampleId, T)>,
    /// For each value of `sample >> shift`, where such samples start in `sorted`; then where the last end.
    starts: Vec<u32>,
    shift: u32,
    latecomers: BTreeMap<SampleId, T>,
}

impl<T> SampleMap<T> {
    /// Quickest if `samples` are a few ascending runs. They may repeat.
    pub fn new(mut samples: Vec<SampleId>, value: impl Fn(SampleId) -> T) -> Self {
        samples.sort();
        samples.dedup();
        let last = samples.last().copied().unwrap_or(0);
        let shift = (last as usize / samples.len().max(1)).max(1).ilog2();
        let mut starts = vec![0; (last >> shift) as usize + 2];
        samples.iter().for_each(|sample| starts[(sample >> shift) as usize + 1] += 1);
        (1..starts.len()).for_each(|bucket| starts[bucket] += starts[bucket - 1]);
        let sorted = samples.into_iter().map(|sample| (sample, value(sample))).collect();
        Self { sorted, starts, shift, latecomers: BTreeMap::new() }
    }

    pub fn len(&self) -> usize {
        self.sorted.len() + self.latecomers.len()
    }

    pub fn get(&self, sample: SampleId) -> Option<&T> {
        self.position(sample).map(|at| &self.sorted[at].1).or_else(|| self.latecomers.get(&sample))
    }

    pub fn get_mut(&mut self, sample: SampleId) -> Option<&mut T> {
        self.position(sample).map(|at| &mut self.sorted[at].1).or_else(|| self.latecomers.get_mut(&sample))
    }

    pub fn get_or_insert(&mut self, sample: SampleId, value: impl FnOnce() -> T) -> &mut T {
        match self.position(sample) {
            Some(at) => &mut self.sorted[at].1,
            None => self.latecomers.entry(sample).or_insert_with(value),
        }
    }

    /// Those that it was made with in ascending order, and then the others.
    pub fn iter(&self) -> impl Iterator<Item = (SampleId, &T)> {
        let latecomers = self.latecomers.iter().map(|(&sample, value)| (sample, value));
        self.sorted.iter().map(|(sample, value)| (*sample, value)).chain(latecomers)
    }

    pub fn values(&self) -> impl Iterator<Item = &T> {
        self.iter().map(|(_, value)| value)
    }

    fn position(&self, sample: SampleId) -> Option<usize> {
        let &[start, end] = self.starts.get((sample >> self.shift) as usize..)?.first_chunk()?;
        let bucket = &self.sorted[start as usize..end as usize];
        Some(start as usize + bucket.binary_search_by_key(&sample, |&(sample, _)| sample).ok()?)
    }
}

impl<T> Index<SampleId> for SampleMap<T> {
    type Output = T;

    fn index(&self, sample: SampleId) -> &T {
        self.get(sample).expect("the sample is tracked")
    }
}

impl<T> IndexMut<SampleId> for SampleMap<T> {
    fn index_mut(&mut self, sample: SampleId) -> &mut T {
        self.get_mut(sample).expect("the sample is tracked")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_agrees_with_a_tree() {
        let probes = || (0..300).chain([1 << 31, u32::MAX - 1, u32::MAX]);
        let squares = (0..16).map(|root| root * root).collect();
        for first in [vec![], vec![0], vec![u32::MAX], vec![7, 3, 7, 1 << 31], (5..200).collect(), squares] {
            let mut tree: BTreeMap<_, _> = first.iter().map(|&sample| (sample, !sample)).collect();
            let mut map = SampleMap::new(first, |sample| !sample);
            for sample in probes().step_by(7) {
                assert_eq!(map.get_or_insert(sample, || 1), tree.entry(sample).or_insert(1));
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
