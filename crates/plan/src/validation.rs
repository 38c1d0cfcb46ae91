//! Divides the validation split among the members.
//!
//! Neither the epoch nor the seed enters, so a sample stays with its worker until the membership changes, and then
//! [most still do](crate::seats).

use std::ops::Range;

use crate::{
    JobSpec, Membership, Permutation, RandomKey, SampleId,
    grid::GridSpec,
    seats::{Seats, Stratum},
};

/// Where the split's ids begin in a job with readers. Those after its training samples are for any that are added.
pub const VALIDATION_IDS_WITH_READERS: u64 = GridSpec::MAX_SAMPLES.next_power_of_two();

impl JobSpec {
    pub fn validation_ids(&self) -> Range<u64> {
        let Range { start, end } = self.sizes.validation_ids();
        let first = if self.grid.is_some() { VALIDATION_IDS_WITH_READERS } else { start };
        first..first + (end - start)
    }

    /// How many training samples the job began with. Added ones have the next ids.
    pub fn first_samples(&self) -> u64 {
        self.additions().iter().fold(self.sizes.samples(), |left, it| left.saturating_sub(it.samples))
    }

    pub fn has_sample(&self, SampleId(sample): SampleId) -> bool {
        sample < self.sizes.samples() || self.validation_ids().contains(&sample)
    }
}

/// The worker's part in reading order, which is a fixed shuffle, so that its first samples are a fair draw too.
/// Parts differ in length by one at most. A worker that is no member has an empty one.
pub fn validation_part(spec: &JobSpec, members: &Membership, worker: &str) -> Vec<SampleId> {
    let ids = spec.validation_ids();
    let Some(worker) = members.index_of(worker).filter(|_| !ids.is_empty()) else { return Vec::new() };
    let samples = (ids.end - ids.start) as u32;
    let mut seats = Vec::from_iter(Seats::new(0, members, [Stratum::uncut(0..samples, 1)]).of(worker));
    seats.sort_unstable();
    let shuffle = Permutation::new(RandomKey::new(0, "validation"), samples);
    seats.into_iter().map(|seat| SampleId(ids.start + u64::from(shuffle.forward(seat)))).collect()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::{SchemeKind, SizeProfile};

    fn parts(samples: u64, workers: usize) -> Vec<Vec<SampleId>> {
        let sizes = SizeProfile::of(7, |_| 1).with_validation(SizeProfile::of(samples, |_| 1));
        let spec = JobSpec::of_sizes(SchemeKind::Ring, 2.0, sizes);
        let part =
            |number| validation_part(&spec, &Membership::numbered(workers).unwrap(), &format!("w{number}"));
        (0..workers).map(part).collect()
    }

    #[test]
    fn each_sample_is_in_one_part_and_parts_are_even() {
        for (samples, workers) in [(0, 2), (1, 1), (3, 5), (100, 7), (70_001, 3)] {
            let (parts, least) = (parts(samples, workers), samples as usize / workers);
            assert!(parts.iter().all(|part| (least..=least + 1).contains(&part.len())));
            let mut all = parts.concat();
            all.sort_unstable();
            assert_eq!(all, Vec::from_iter((7..7 + samples).map(SampleId)));
        }
    }

    #[test]
    fn a_new_member_moves_little_more_than_its_own_part() {
        for (samples, workers) in [(1_000, 4), (50_000, 16), (50_000, 240)] {
            let (before, after) = (parts(samples, workers), parts(samples, workers + 1));
            let kept = before.iter().zip(&after).map(|(before, after)| {
                BTreeSet::from_iter(before).intersection(&BTreeSet::from_iter(after)).count()
            });
            let (moved, least) = (samples as usize - kept.sum::<usize>(), after[workers].len());
            assert!(moved <= least * 2, "{moved} samples move, and {least} must");
        }
    }

    #[test]
    fn the_division_never_changes() {
        assert_eq!(format!("{:?}", parts(8, 3)), "[[14, 11, 9], [8, 7], [10, 13, 12]]");
    }
}
