//! A slice may have a sample more than once, if its source is repeated or the epoch spans two passes over it.

use reshuffle_plan::SampleId;

/// The repeated samples, with each of their positions. Sorted.
#[derive(Default)]
pub struct Repeats(Vec<(SampleId, u32)>);

impl Repeats {
    pub fn of(slice: &[SampleId]) -> Self {
        let mut all = Vec::from_iter(slice.iter().copied().zip(0..));
        all.sort_unstable();
        Self(
            all.chunk_by(|one, other| one.0 == other.0)
                .filter(|it| it.len() > 1)
                .flatten()
                .copied()
                .collect(),
        )
    }

    /// Empty for a sample that the slice has once.
    pub fn positions_of(&self, sample: SampleId) -> impl Iterator<Item = usize> {
        let from = &self.0[self.0.partition_point(|&(other, _)| other < sample)..];
        from.iter().take_while(move |&&(other, _)| other == sample).map(|&(_, position)| position as usize)
    }
}
