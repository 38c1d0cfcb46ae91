//! XORs of the few samples of one braid, as masks with a bit for each sample.

use smallvec::SmallVec;

use crate::{Mask, RecordId, SampleId, bits};

/// The most samples of a braid. So a set of their XORs fits a word.
pub const MAX_BRAID_SAMPLES: usize = 6;

/// A set of masks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct MaskSet(u64);

impl MaskSet {
    pub fn contains(self, mask: Mask) -> bool {
        self.0 >> mask & 1 == 1
    }

    pub fn with(self, masks: impl IntoIterator<Item = Mask>) -> Self {
        Self(masks.into_iter().fold(self.0, |set, mask| set | 1 << mask))
    }

    /// In rising order.
    pub fn iter(mut self) -> impl Iterator<Item = Mask> + Clone {
        std::iter::from_fn(move || {
            let mask = (self.0 != 0).then(|| self.0.trailing_zeros())?;
            self.0 &= self.0 - 1;
            Some(mask)
        })
    }

    /// Every XOR of these masks.
    pub fn span(self) -> Self {
        self.iter().fold(Self::from_iter([0]), |span, mask| span.with(span.iter().map(|known| known ^ mask)))
    }
}

impl FromIterator<Mask> for MaskSet {
    fn from_iter<I: IntoIterator<Item = Mask>>(masks: I) -> Self {
        Self::default().with(masks)
    }
}

/// The indices of `terms` whose XOR is `target`, by Gaussian elimination. No term is taken where earlier ones would do.
pub fn solve(terms: &[Mask], target: Mask) -> Option<SmallVec<[usize; MAX_BRAID_SAMPLES]>> {
    // Each row is a mask, and a bit for each of the independent terms that it is made of.
    let mut rows = SmallVec::<[(Mask, Mask); MAX_BRAID_SAMPLES]>::new();
    let mut independent = SmallVec::<[usize; MAX_BRAID_SAMPLES]>::new();
    let reduce = |rows: &[(Mask, Mask)], row: (Mask, Mask)| {
        rows.iter().fold(row, |row, other| row.min((row.0 ^ other.0, row.1 ^ other.1)))
    };
    for (index, &term) in terms.iter().enumerate() {
        if let row @ (1.., _) = reduce(&rows, (term, 1 << rows.len())) {
            rows.push(row);
            independent.push(index);
        }
    }
    let (rest, made_of) = reduce(&rows, (target, 0));
    (rest == 0).then(|| bits(made_of).map(|bit| independent[bit]).collect())
}

/// The samples of one braid. `None` is a hole, which counts as zeros.
#[derive(Clone, Copy, Debug)]
pub struct Cast(pub [Option<SampleId>; MAX_BRAID_SAMPLES]);

impl Cast {
    /// Absent if the mask has only holes.
    pub fn record(&self, mask: Mask) -> Option<RecordId> {
        RecordId::of(bits(mask).filter_map(|role| self.0[role]))
    }

    /// The mask, with no hole in it. Absent unless the record is made of these samples.
    pub fn mask_of(&self, record: RecordId) -> Option<Mask> {
        let greatest = record.greatest_sample();
        let own = 1 << self.0.iter().position(|&sample| sample == Some(greatest))?;
        let lesser = self.roles(|sample| sample.is_some_and(|sample| sample < greatest));
        subsets(lesser).map(|others| own | others).find(|&mask| self.record(mask) == Some(record))
    }

    /// The masks whose records are among the sorted `held`, or are all holes.
    pub(crate) fn known(&self, roles: Mask, held: &[RecordId]) -> MaskSet {
        let records = self.0.iter().flatten().flat_map(|&sample| {
            let from = &held[held.partition_point(|record| record.greatest_sample() < sample)..];
            from.iter().take_while(move |record| record.greatest_sample() == sample)
        });
        let holes = roles & self.roles(|sample| sample.is_none());
        let masks = records.filter_map(|&record| self.mask_of(record)).chain([0]);
        masks
            .flat_map(|mask| subsets(holes).map(move |holes| mask | holes))
            .filter(|&mask| mask != 0)
            .collect()
    }

    fn roles(&self, test: impl Fn(Option<SampleId>) -> bool) -> Mask {
        self.0.iter().rev().fold(0, |mask, &sample| mask << 1 | Mask::from(test(sample)))
    }
}

/// From the empty one up.
fn subsets(mask: Mask) -> impl Iterator<Item = Mask> {
    std::iter::successors(Some(0), move |&last: &Mask| (last != mask).then(|| last.wrapping_sub(mask) & mask))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn just_what_is_in_the_span_is_solved(terms in prop::collection::vec(0..64u32, 0..12), target in 0..64u32) {
            let made = solve(&terms, target).map(|taken| taken.iter().fold(0, |mask, &term| mask ^ terms[term]));
            prop_assert_eq!(made, MaskSet::from_iter(terms).span().contains(target).then_some(target));
        }
    }
}
