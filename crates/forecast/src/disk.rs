//! One worker's disk with no bytes on it, run by the worker's own policy.
//!
//! The stream brings a worker all that it says it needs, so each disk can be followed apart from the rest,
//! but for how far the stream runs ahead of trainers.

use std::collections::VecDeque;

use reshuffle_plan::{Arrival, Budget, Intake, Needs, SEGMENTS, SampleId, Share, Stream};
use reshuffle_wire::block::MAX_PAYLOAD_BYTES;

use crate::{DiskTooSmall, Job, Trainers};

#[derive(Default)]
pub(crate) struct Disk {
    held: Vec<SampleId>,
    /// Sorted.
    slice: Vec<SampleId>,
    slice_bytes: u64,
}

/// What one epoch did to one disk.
pub(crate) struct Turn {
    pub needs: Needs,
    /// What the stream did not bring, and the worker asked for on its own.
    pub fetched: Vec<SampleId>,
    /// How many samples it missed, lacked or fetched.
    pub exceptions: usize,
    pub peak_bytes: u64,
    pub slice_bytes: u64,
    /// The part of the slice that had another owner before.
    pub moved_bytes: u64,
}

impl Disk {
    pub fn begin_turn<'a>(&'a mut self, job: &'a Job, share: Share) -> Result<Turning<'a>, DiskTooSmall> {
        let layout: Vec<_> = share.holdings.iter().map(|holding| holding.sample).collect();
        let mut slice: Vec<_> = share.slice().collect();
        slice.sort_unstable();
        let slice_bytes = slice.iter().map(|&sample| job.size(sample)).sum();
        if let Some(disk_bytes) = job.disk.filter(|&disk_bytes| disk_bytes < slice_bytes) {
            return Err(DiskTooSmall { disk_bytes, slice_bytes });
        }
        let moved = slice.iter().filter(|sample| self.slice.binary_search(sample).is_err());
        let moved_bytes = moved.map(|&sample| job.size(sample)).sum();

        let arrivals = in_stream_order(&share).into();
        let budget = Budget::new(job.disk, &job.spec, job.members.count());
        let held = self.held.iter().map(|&sample| (sample, job.size(sample)));
        let pinned = self.slice.iter().copied().filter(|_| job.trainers == Trainers::Holding);
        let mut intake = Intake::new(share, &job.spec.sizes, budget, held, pinned, self.slice_bytes);
        intake.hurry();
        let (needs, peak_bytes) = (intake.needs(), intake.used_bytes());
        *self = Self { held: layout, slice, slice_bytes };
        Ok(Turning { job, disk: self, intake, needs, arrivals, missed: 0, peak_bytes, moved_bytes })
    }
}

fn in_stream_order(share: &Share) -> Vec<Arrival> {
    if share.stream == Stream::Step {
        let mut arrivals = share.arrivals.clone();
        arrivals.sort_by_key(|arrival| arrival.segment);
        return arrivals;
    }
    let mut samples: Vec<_> = share.holdings.iter().map(|holding| holding.sample).collect();
    samples.sort_unstable();
    samples.into_iter().rev().map(|sample| Arrival::plain(0, sample)).collect()
}

/// A disk in the middle of a stream.
pub(crate) struct Turning<'a> {
    job: &'a Job<'a>,
    /// As it will be if nothing is missed.
    disk: &'a mut Disk,
    intake: Intake,
    needs: Needs,
    /// Those still to come.
    arrivals: VecDeque<Arrival>,
    /// How many of the samples on offer the worker did not take.
    missed: usize,
    peak_bytes: u64,
    moved_bytes: u64,
}

impl Turning<'_> {
    pub fn horizon(&self) -> u32 {
        self.intake.horizon(0)
    }

    /// Trainers let go, and the rest of the stream comes.
    pub fn finish(mut self) -> Turn {
        self.intake.pinned().into_iter().for_each(|sample| self.intake.unpin(sample));
        self.hear_until(SEGMENTS);
        let fetched = self.fetch();
        let Self { disk, intake, needs, missed, peak_bytes, moved_bytes, .. } = self;
        disk.held.retain(|&sample| intake.holds(sample));
        let exceptions = missed + needs.lacks.len() + fetched.len();
        Turn { needs, fetched, exceptions, peak_bytes, slice_bytes: disk.slice_bytes, moved_bytes }
    }

    pub fn hear_until(&mut self, horizon: u32) {
        self.intake.take_spent();
        self.intake.shed_excess();
        while let Some(mut arrival) = self.arrivals.pop_front_if(|arrival| arrival.segment < horizon) {
            arrival.want_lost_keepsake(|sample| self.needs.lacks.binary_search(&sample).is_err());
            let Arrival { mut wants, uses, .. } = arrival;
            let offered = wants.len();
            wants.retain(|&mut sample| self.needs.wants(sample));
            self.missed += offered - wants.len();
            // Side information can make way for what it yields, unless that comes stripe by stripe.
            let fits_block =
                |&sample: &SampleId| self.job.size(sample) * wants.len() as u64 <= MAX_PAYLOAD_BYTES;
            let is_striped = !wants.iter().chain(&uses).all(fits_block);
            let mut decodes = self.can_decode(&uses);
            if !is_striped {
                wants.iter().for_each(|&sample| self.intake.stop_awaiting(sample));
            }
            let stored: Vec<bool> = wants.iter().map(|&sample| decodes && self.store(sample)).collect();
            decodes &= !is_striped || self.can_decode(&uses);
            for (sample, stored) in wants.into_iter().zip(stored) {
                if !(stored && decodes) {
                    self.missed += 1;
                    self.intake.removed(sample);
                }
                self.intake.stop_awaiting(sample);
            }
            self.intake.take_spent();
        }
    }

    /// Senders make up for what the worker lacked at the start, but never hear of what it gave up since.
    fn can_decode(&self, uses: &[SampleId]) -> bool {
        uses.iter().all(|used| self.intake.holds(*used) || self.needs.lacks.binary_search(used).is_ok())
    }

    fn fetch(&mut self) -> Vec<SampleId> {
        let mut samples = self.intake.to_fetch();
        samples.retain(|&sample| self.intake.may_fetch(sample, 0) && self.store(sample));
        samples
    }

    /// Whether there was room.
    fn store(&mut self, sample: SampleId) -> bool {
        let size = self.job.size(sample);
        let fits = self.intake.make_room(sample, size).is_some();
        if fits {
            self.intake.stored(sample, size);
            self.peak_bytes = self.peak_bytes.max(self.intake.used_bytes());
        }
        fits
    }
}
