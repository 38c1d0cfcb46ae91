//! One worker's disk while it copies its coming slice from peers.
//!
//! The others are taken to get on as fast as it does, so they take its old slice at the pace of its own copying.

use reshuffle_plan::{DiskPlan, RandomKey, RecordId, SampleId};

use crate::job::Job;

pub(crate) struct Exchanging<'a> {
    job: &'a Job<'a>,
    pub plan: DiskPlan,
    /// Both are in the order in which they move, which has nothing to do with sizes or with reading.
    pub wanted: Vec<RecordId>,
    owed: Vec<RecordId>,
    copied: usize,
    handed_over: usize,
}

impl<'a> Exchanging<'a> {
    pub fn new(job: &'a Job<'a>, mut plan: DiskPlan, last_slice: &[SampleId]) -> Self {
        plan.take_spent();
        let (mut wanted, mut owed) = (plan.slice(), last_slice.iter().map(|&it| it.into()).collect());
        wanted.retain(|&sample| !plan.holds(sample));
        for samples in [&mut wanted, &mut owed] {
            RandomKey::new(job.spec.seed, "forecast of an exchange").shuffle(samples);
        }
        Self { job, plan, wanted, owed, copied: 0, handed_over: 0 }
    }

    /// Copies up to this share of all that it wants, as far as there is room. Returns the share that it has.
    pub fn copy_until(&mut self, share: f64) -> f64 {
        while let Some(&sample) = self.wanted.get(self.copied) {
            let (has, size) = (self.copied as f64 / self.wanted.len() as f64, self.job.size(sample));
            if has >= share {
                return share;
            }
            if !self.plan.may_fetch(sample, 0) || self.plan.make_room(sample, size).is_none() {
                return has;
            }
            self.plan.stored(sample, size);
            self.plan.stop_awaiting(sample);
            self.copied += 1;
            while self.handed_over < self.owed.len() * self.copied / self.wanted.len() {
                self.plan.hand_over(self.owed[self.handed_over]);
                self.handed_over += 1;
            }
        }
        if self.wanted.is_empty() { 1.0 } else { share.min(1.0) }
    }
}
