//! The [vouchers](reshuffle_wire::voucher) that a worker passes on with its samples.
//!
//! They are kept only in memory, since one that is lost costs a sender one lookup and nothing else.

use reshuffle_plan::{DiskPlan, SampleId};
use reshuffle_wire::voucher::Voucher;

use crate::sample_table::SampleTable;

/// So many can be sorted within a turn of the loop.
const MOST_SEARCHED: usize = 1 << 16;

#[derive(Default)]
pub struct Vouchers {
    /// The vouchers that came under earlier plans. As a rule, only their samples are asked for.
    filed: SampleTable<Voucher>,
    /// Of two for one sample, the later comes last.
    recent: Vec<(SampleId, Voucher)>,
}

impl Vouchers {
    pub fn keep(&mut self, sample: SampleId, voucher: Voucher, plan: &DiskPlan) {
        if self.recent.len() > 2 * plan.tracked_samples() + MOST_SEARCHED {
            self.file(plan);
        }
        self.recent.push((sample, voucher));
    }

    /// Makes all quick to find, and forgets those of the earlier ones whose samples `plan` neither holds nor wants. It takes a pass over all.
    pub fn file(&mut self, plan: &DiskPlan) {
        let Self { filed, mut recent } = std::mem::take(self);
        // The first that the table has for a sample counts, and the others are dropped with the next filing.
        recent.reverse();
        let mut last = None;
        let is_first = |&(sample, _): &(SampleId, _)| last.replace(sample) != Some(sample);
        recent.extend(filed.iter().filter(is_first).filter(|&(sample, _)| plan.holds_or_wants(sample)));
        drop(filed);
        self.filed = SampleTable::new(recent.iter().copied());
    }

    /// The default stands for none.
    pub fn of(&mut self, samples: impl Iterator<Item = SampleId> + Clone) -> Vec<Voucher> {
        self.filed.prefetch(samples.clone());
        let mut found =
            Vec::from_iter(samples.clone().map(|it| self.filed.get(it).next().unwrap_or_default()));
        if found.contains(&Voucher::default()) && self.recent.len() <= MOST_SEARCHED {
            self.recent.sort_by_key(|&(sample, _)| sample);
            for (sample, found) in samples.zip(&mut found).filter(|(_, it)| **it == Voucher::default()) {
                let up_to = &self.recent[..self.recent.partition_point(|it| it.0 <= sample)];
                *found = up_to.last().filter(|it| it.0 == sample).map_or(*found, |it| it.1);
            }
        }
        found
    }
}
