//! A lot's dropped samples. Planning asks about every sample that it visits, so an answer takes constant time.

use crate::SampleId;

#[derive(Default)]
pub(super) struct DroppedIds {
    sorted: Vec<SampleId>,
    /// Ids are in buckets by their distance from the first, without so many low bits.
    shift: u32,
    /// Where each bucket begins in `sorted`, and last where all end. There are no more buckets than ids.
    starts: Vec<usize>,
}

impl DroppedIds {
    pub fn new(mut sorted: Vec<SampleId>) -> Self {
        // They are a few sorted runs, which this sort merges.
        sorted.sort();
        let Some((first, last)) = sorted.first().zip(sorted.last()) else { return Self::default() };
        let (first, span) = (first.0, last.0 - first.0);
        let shift = (span / sorted.len() as u64).checked_ilog2().map_or(0, |it| it + 1);
        let mut starts = Vec::new();
        for (at, id) in sorted.iter().enumerate() {
            starts.resize(((id.0 - first) >> shift) as usize + 1, at);
        }
        starts.push(sorted.len());
        Self { sorted, shift, starts }
    }

    pub fn has(&self, sample: SampleId) -> bool {
        let distance = self.sorted.first().and_then(|first| sample.0.checked_sub(first.0));
        match distance.and_then(|it| self.starts.get((it >> self.shift) as usize..)) {
            Some(&[start, end, ..]) => self.sorted[start..end].binary_search(&sample).is_ok(),
            _ => false,
        }
    }

    pub fn in_order(&self) -> &[SampleId] {
        &self.sorted
    }
}

#[test]
fn it_has_just_its_ids() {
    let squares = Vec::from_iter((3..30).map(|it| it * it));
    for ids in [vec![], vec![0], vec![7], vec![999, 5, 6, 7], Vec::from_iter(10..90), squares] {
        let dropped = DroppedIds::new(ids.iter().copied().map(SampleId).collect());
        assert!((0..2000).all(|id| dropped.has(SampleId(id)) == ids.contains(&id)), "{ids:?}");
    }
}
