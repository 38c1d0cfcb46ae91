//! Lets the stream keep up with trainers that discard samples as they read.
//!
//! Room comes free by chance, and the unluckiest of many workers would hold the stream back until it could no
//! longer end with the trainers. So a worker reports room that it lacks, its *leeway*, and gives up copies if
//! it must. Those come plain when they are due. See journal/what-each-mechanism-buys.md.

use super::plan::DiskPlan;

/// With fewer workers than this, the unluckiest is not far behind the rest, and its losses weigh more.
const MIN_WORKERS: u64 = 16;

/// The leeway is so many spares divided by the square root of the slice's length, as chance goes with that
/// root. It is never more than a fifth of the spare.
const LEEWAY_SPARES: u64 = 3;

impl DiskPlan {
    /// What is left of the leeway. It makes up only for bad luck: a shortage that all workers have would cost
    /// more link time than it won.
    pub(super) fn leeway_bytes(&self) -> u64 {
        if self.sizes.samples().div_ceil(MIN_WORKERS) < self.totals().slice_samples.into() {
            return 0;
        }
        let spare_bytes =
            self.limit().saturating_sub(self.totals().incoming_bytes + self.totals().validation_bytes);
        let root = u64::from(self.totals().slice_samples.isqrt()).max(5 * LEEWAY_SPARES);
        (spare_bytes / root * LEEWAY_SPARES).saturating_sub(self.losses.given_up_bytes())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Arrival, Budget, Holding, Pace, SampleId, Share, SizeProfile};

    const SIZE: u64 = 100;

    /// Each segment brings one sample to a full disk. The layout keeps all but the last of the old slice of
    /// 900, so discarding the others frees nothing.
    fn full_disk(workers: u64, discarded: u64) -> DiskPlan {
        let holding = |sample: u64| Holding::of(SampleId(sample), Some(u32::from(sample / 900 != 1)));
        let holdings = (0..2700).filter(|&sample| sample != 899).map(holding).collect();
        let arrivals =
            (0..900).map(|segment| Arrival::plain(segment, SampleId(900 + u64::from(segment)))).collect();
        let share = Share { holdings, arrivals, ..Share::NONE };
        let (sizes, budget) = (SizeProfile::of(900 * workers, |_| SIZE), Budget::Fixed(1800 * SIZE));
        let held = (0..900).chain(1800..2700).map(|sample| (sample.into(), SIZE));
        let mut plan = DiskPlan::new(share, &sizes, budget, held, (0..900).map(SampleId), 900 * SIZE);
        for sample in 0..discarded {
            plan.unpin(sample);
        }
        plan
    }

    #[test]
    fn it_is_used_only_as_far_as_the_stream_must_have_got() {
        assert_eq!(
            [0, 180, 225].map(|discarded| full_disk(16, discarded).segment_limit(Pace::default())),
            [0, 0, 64]
        );
    }

    #[test]
    fn slower_trainers_call_for_less_of_it() {
        let segment_limits =
            [5.0, 10.0, 20.0].map(|training_s| full_disk(16, 45).segment_limit(Pace::new(training_s, 10.0)));
        assert_eq!(segment_limits, [52, 52, 0]);
    }

    #[test]
    fn few_workers_have_none() {
        assert_eq!(full_disk(15, 450).segment_limit(Pace::default()), 0);
    }

    #[test]
    fn it_is_bounded_and_offered_only_once() {
        let mut plan = full_disk(16, 450);
        assert_eq!(plan.segment_limit(Pace::default()), 90);
        for sample in 900..990 {
            plan.make_room(sample, SIZE).unwrap();
            plan.stored(sample, SIZE);
            plan.stop_awaiting(sample);
        }
        assert_eq!(plan.segment_limit(Pace::default()), 90);
    }
}
