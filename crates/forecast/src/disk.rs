//! One worker's disk with no bytes on it, run by the worker's own policy.
//!
//! The stream brings a worker all that it says it needs, so each disk can be followed apart from the rest.

use std::collections::VecDeque;

use reshuffle_plan::{
    Arrival, Budget, DiskPlan, LEAST_TILED_BYTES, Needs, RecordId, SEGMENTS, SampleId, Share, Stream,
};
use reshuffle_wire::block::MAX_PAYLOAD_BYTES;

use crate::{exchange::Exchanging, figures::DiskTooSmall, job::Job};

pub(crate) struct Disk {
    budget: Budget,
    pub held: Vec<RecordId>,
    /// Sorted.
    slice: Vec<SampleId>,
    slice_bytes: u64,
    /// The slice of the epoch before. Sorted.
    earlier_slice: Vec<SampleId>,
}

/// What one epoch did to one disk.
pub(crate) struct DiskEpoch {
    pub needs: Needs,
    /// What the stream did not bring, and the worker asked for on its own.
    pub fetched: Vec<SampleId>,
    /// How many samples it missed, lacked or fetched.
    pub exceptions: usize,
    /// How many samples came from peers.
    pub copied_samples: usize,
    pub stored_bytes: u64,
    pub peak_bytes: u64,
    pub slice_bytes: u64,
    /// The part of the slice that had another owner before.
    pub moved_bytes: u64,
}

impl DiskEpoch {
    const NOTHING: Self = Self {
        needs: Needs::NOTHING,
        fetched: Vec::new(),
        exceptions: 0,
        copied_samples: 0,
        stored_bytes: 0,
        peak_bytes: 0,
        slice_bytes: 0,
        moved_bytes: 0,
    };
}

impl Disk {
    pub fn within(budget: Budget) -> Self {
        Self { budget, held: Vec::new(), slice: Vec::new(), slice_bytes: 0, earlier_slice: Vec::new() }
    }

    /// Takes the disk through one epoch's stream, and what it then fetches.
    pub fn advance(&mut self, job: &Job, share: Share) -> Result<DiskEpoch, DiskTooSmall> {
        let mut slice: Vec<_> = share.slice().collect();
        slice.sort_unstable();
        let slice_bytes = slice.iter().map(|&sample| job.size(sample)).sum();
        if let Some(disk_bytes) = job.disk.filter(|&disk_bytes| disk_bytes < slice_bytes) {
            return Err(DiskTooSmall { disk_bytes, slice_bytes });
        }
        let moved = slice.iter().filter(|sample| self.slice.binary_search(sample).is_err());
        let moved_bytes = moved.map(|&sample| job.size(sample)).sum();
        let mut epoch = DiskEpoch { slice_bytes, moved_bytes, ..DiskEpoch::NOTHING };

        let held = if share.stream == Stream::Exchange {
            let mut plan = self.plan(job, share, &[]);
            // The others take their samples sooner or later, and here it does not matter when.
            plan.stop_owing();
            let mut exchanging = Exchanging::new(job, plan, &[]);
            exchanging.copy_until(1.0);
            let Exchanging { plan, wanted, .. } = exchanging;
            epoch.copied_samples = wanted.len();
            epoch.stored_bytes = wanted.into_iter().map(|sample| job.size(sample)).sum();
            epoch.peak_bytes = plan.budget_bytes().min(self.slice_bytes + epoch.stored_bytes);
            plan.held()
        } else {
            // A budget that falls does so at the release, when the slice cannot make way yet.
            let mut receiving = self.begin(job, share, &self.slice);
            receiving.plan.unpin_all();
            receiving.plan.take_spent();
            receiving.receive_before(SEGMENTS);
            let fetched = receiving.fetch();
            let Receiving { mut plan, needs, stored_bytes, peak_bytes, missed, .. } = receiving;
            let exceptions = missed + needs.lacks.len() + needs.resends.len() + fetched.len();
            epoch = DiskEpoch { needs, fetched, exceptions, stored_bytes, peak_bytes, ..epoch };
            plan.take_spent();
            plan.held()
        };
        let earlier_slice = std::mem::take(&mut self.slice);
        *self = Self { held, slice, slice_bytes, earlier_slice, ..*self };
        Ok(epoch)
    }

    /// The worker's policy on the way to `share`, while trainers still read what is `pinned`.
    pub fn plan(&self, job: &Job, share: Share, pinned: &[SampleId]) -> DiskPlan {
        let share = match share.stream {
            Stream::Exchange => {
                Share { owed: self.slice.clone(), older_copies: self.older_copies(job), ..share }
            }
            _ => Share { owed: Vec::new(), ..share },
        };
        let (held, pinned) = (self.held.iter().map(|&it| (it, job.size(it))), pinned.iter().copied());
        DiskPlan::new(share, &job.spec.sizes, self.budget, held, pinned, self.slice_bytes)
    }

    /// What the worker keeps of the epoch before, for its peers' refills. A sample that returns is then not copied.
    fn older_copies(&self, job: &Job) -> Vec<SampleId> {
        if !keeps_older_copies(job, self.slice.len()) {
            return Vec::new();
        }
        self.earlier_slice.iter().copied().filter(|it| self.slice.binary_search(it).is_err()).collect()
    }

    /// The disk at the start of a stream, while trainers still read what is `pinned`.
    pub fn begin<'a>(&self, job: &'a Job, share: Share, pinned: &[SampleId]) -> Receiving<'a> {
        let mut arrivals = offered(&share);
        let mut plan = self.plan(job, share, pinned);
        let peak_bytes = plan.used_bytes();
        plan.take_spent();
        plan.shed_excess();
        let needs = plan.needs();
        let resent = |&record: &RecordId| Some(Arrival::plain(plan.segment_of(record)?, record.sample()?));
        arrivals.extend(needs.resends.iter().filter_map(resent));
        arrivals.sort_by_key(|arrival| arrival.segment);
        Receiving { job, plan, needs, arrivals: arrivals.into(), stored_bytes: 0, peak_bytes, missed: 0 }
    }
}

/// Whether a worker with a slice of so many samples keeps its slice of the epoch before, if that fits.
pub(crate) fn keeps_older_copies(job: &Job, samples: usize) -> bool {
    job.spec.do_copies_pay(samples) && !job.spec.do_tiles_pay(samples, job.disk.into(), LEAST_TILED_BYTES)
}

fn offered(share: &Share) -> Vec<Arrival> {
    if share.stream == Stream::Step {
        return share.arrivals.clone();
    }
    let mut samples: Vec<_> = share.holdings.iter().filter_map(|holding| holding.record.sample()).collect();
    samples.sort_unstable();
    samples.into_iter().rev().map(|sample| Arrival::plain(0, sample)).collect()
}

/// A disk in the middle of a stream.
pub(crate) struct Receiving<'a> {
    job: &'a Job<'a>,
    pub plan: DiskPlan,
    needs: Needs,
    /// The arrivals that are still to come.
    arrivals: VecDeque<Arrival>,
    stored_bytes: u64,
    peak_bytes: u64,
    /// How many of the samples on offer the worker did not take.
    missed: usize,
}

impl Receiving<'_> {
    /// Stores what the stream brings before this segment.
    pub fn receive_before(&mut self, segment: u32) {
        while let Some(Arrival { mut wants, uses, .. }) =
            self.arrivals.pop_front_if(|it| it.segment < segment)
        {
            let offered = wants.len();
            // With fixed packets, needs name no records.
            let is_declined = |record| self.plan.has_fixed_packets() && !self.plan.awaits(record);
            wants.retain(|&mut record| self.needs.wants(record) && !is_declined(record));
            self.missed += offered - wants.len();
            // Side information can make way for what it yields, unless that comes stripe by stripe.
            let fits_block =
                |&sample: &RecordId| self.job.size(sample) * wants.len() as u64 <= MAX_PAYLOAD_BYTES;
            let is_striped = !wants.iter().chain(&uses).all(fits_block);
            let mut decodes = self.can_decode(&uses);
            if !is_striped {
                for &sample in &wants {
                    self.plan.stop_awaiting(sample);
                }
            }
            let stored: Vec<bool> = wants.iter().map(|&sample| decodes && self.store(sample)).collect();
            decodes &= !is_striped || self.can_decode(&uses);
            for (sample, stored) in wants.into_iter().zip(stored) {
                if !(stored && decodes) {
                    self.missed += 1;
                    self.plan.removed(sample);
                }
                self.plan.stop_awaiting(sample);
            }
            self.plan.take_spent();
        }
    }

    /// Whether a group that `uses` these samples decodes. Senders make up for what the worker lacked at the
    /// start, but never hear of what it gave up since.
    fn can_decode(&self, uses: &[RecordId]) -> bool {
        uses.iter().all(|used| self.plan.holds(*used) || self.needs.lacks.binary_search(used).is_ok())
    }

    fn fetch(&mut self) -> Vec<SampleId> {
        let mut samples = self.plan.to_fetch();
        samples.retain(|&sample| self.plan.may_fetch(sample, 0) && self.store(sample.into()));
        samples
    }

    /// Stores the sample, and returns whether there was room.
    fn store(&mut self, sample: RecordId) -> bool {
        let size = self.job.size(sample);
        let fits = self.plan.make_room(sample, size).is_some();
        if fits {
            self.plan.stored(sample, size);
            self.stored_bytes += size;
            self.peak_bytes = self.peak_bytes.max(self.plan.used_bytes());
        }
        fits
    }
}
