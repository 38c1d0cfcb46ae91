//! The cache's policy: which samples are held, which are wanted, and what makes way for what.
//!
//! The store knows where samples lie, and the disk plan knows what each is worth. Every change of what is held goes
//! through [`Policy`], so the two always agree.

mod erasure;
mod pins;
mod placing;

use std::time::Duration;

use reshuffle_node::machine::ms;
use reshuffle_plan::{
    Budget, Discard, DiskPlan, Label, Needs, Pace, RecordId, SEGMENTS, SampleId, Share, SizeProfile, Stream,
    beside,
};
use reshuffle_store::Store;

use self::erasure::Erasure;

/// All that a new disk plan is made from, besides what the disk holds.
pub struct DiskPlanInput<'a> {
    pub share: Share,
    pub budget: Budget,
    /// See [`DiskPlan::cap_the_budget`].
    pub most_budget_bytes: Option<u64>,
    /// What trainers may read.
    pub readable: Readable,
    /// The trainers' whole slice. With rounds, what they will read last makes way if the budget has fallen.
    pub training_order: &'a [SampleId],
    /// The size of that slice.
    pub outgoing_bytes: u64,
    /// The coming slice is the one that trainers read, since it was released early.
    pub is_filling: bool,
}

pub enum Readable {
    /// There has been a release since the last plan, and this is our slice of it. It is quickest in ascending order.
    NewSlice(Vec<SampleId>),
    /// What trainers have not discarded.
    AsBefore,
}

pub struct Policy {
    pub store: Store,
    pub plan: DiskPlan,
    pub sizes: SizeProfile,
    pub(super) erasure: Erasure,
    /// How many plans there have been.
    pub plans: u64,
    /// Whether trainers read the same slice under this plan as under the last.
    pub has_kept_its_pins: bool,
    /// Rises whenever the segment limit may have moved.
    pub changes: u64,
    /// Rises whenever something may have to be fetched that did not before.
    pub shortages: u64,
    pub damaged_samples: u64,
    /// How many blocks were changed on their way here.
    pub spoilt_blocks: u64,
}

impl Policy {
    /// Keeps all that the store holds, until there is a plan.
    pub(super) fn new(store: Store, sizes: SizeProfile) -> Self {
        let plan = DiskPlan::keeping(store.samples(), &sizes);
        Self {
            damaged_samples: store.recovery().dropped as u64,
            store,
            plan,
            sizes,
            erasure: Erasure::default(),
            plans: 0,
            has_kept_its_pins: false,
            changes: 0,
            shortages: 0,
            spoilt_blocks: 0,
        }
    }

    pub(super) fn note_shortage(&mut self) {
        self.changes += 1;
        self.shortages += 1;
    }

    /// Gives up samples or drafts that may still be wanted. The store may have dropped them already.
    pub(super) fn lose(&mut self, samples: &[RecordId]) {
        if samples.is_empty() {
            return;
        }
        self.store.remove_all(samples);
        for &record in samples {
            self.plan.removed(record);
        }
        self.note_shortage();
    }

    pub(super) fn lose_damaged(&mut self, record: RecordId) {
        tracing::warn!(%record, "a sample on this disk is damaged; dropped it");
        self.damaged_samples += 1;
        self.lose(&[record]);
    }

    /// Frees those of the samples that are still of no use.
    pub(super) fn free(&mut self, mut spent: Vec<RecordId>) {
        self.plan.prefetch(&spent);
        self.plan.remove_if_spent(&mut spent);
        self.store.remove_all(&spent);
        self.changes += u64::from(!spent.is_empty());
    }

    /// Turns to a new plan, and frees what that has no use for.
    pub(super) fn switch_plan(&mut self, new: DiskPlanInput) {
        self.plans += 1;
        self.has_kept_its_pins = matches!(new.readable, Readable::AsBefore);
        self.store.recall_unused_room();
        self.lose(&self.store.drafts().collect::<Vec<_>>());
        let missing_bytes = match &new.readable {
            _ if new.is_filling || new.share.has_rounds || new.share.stream != Stream::Exchange => 0,
            Readable::NewSlice(slice) => {
                let missing = slice.iter().filter(|&&sample| !self.plan.holds(sample));
                missing.map(|&sample| self.sizes.estimate(sample)).sum()
            }
            Readable::AsBefore => self.plan.kept_room_bytes(),
        };
        let (new_slice, still_pinned, kept_discards) = match new.readable {
            Readable::NewSlice(slice) => (slice, Vec::new(), Vec::new()),
            Readable::AsBefore => (Vec::new(), self.plan.pinned(), self.plan.kept_discards()),
        };
        // The old plan goes first, so that the two never take memory together.
        let no_plan = DiskPlan::keeping(std::iter::empty(), &self.sizes);
        let mut held = std::mem::replace(&mut self.plan, no_plan).into_held();
        let pinned = Vec::from_iter(new_slice.into_iter().chain(still_pinned.iter().copied()));
        let useless = new.share.take_useless(&mut held, pinned.iter().copied(), &self.sizes);
        self.plan = beside(
            useless.len(),
            || self.store.remove_all(&useless),
            || DiskPlan::new(new.share, &self.sizes, new.budget, held, pinned, new.outgoing_bytes),
        );
        drop(useless);
        self.plan.cap_the_budget(new.most_budget_bytes);
        self.plan.keep_room_for_trainers(missing_bytes);
        let to_remove = [self.plan.take_spent(), self.plan.shed_excess()].concat();
        self.store.remove_all(&to_remove);
        self.store.expect(self.plan.expected_growth());
        self.store.set_roomy(self.is_roomy());
        // What trainers wait for stays pinned even where it is not held.
        for sample in still_pinned {
            self.plan.pin(sample);
        }
        for sample in kept_discards {
            self.plan.discard(sample, Discard::First);
        }
        if self.plan.has_rounds() {
            self.plan.unpin_until_all_fits(new.training_order.iter().rev().copied());
            self.store.remove_all(&self.plan.shed_excess());
        }
        if new.is_filling {
            self.plan.pin_slice_as_it_comes();
        }
        assert_eq!(self.plan.used_bytes(), self.store.used_bytes(), "the plan and the store disagree");
        self.note_shortage();
        tracing::debug!(budget_bytes = self.plan.budget_bytes(), "a new disk plan");
    }

    /// Whether the budget has room for two slices and half of a third.
    pub(super) fn is_roomy(&self) -> bool {
        self.plan.spare_bytes() / 3 >= self.plan.slice_bytes() / 2
    }

    /// Whether the manifest could have this size for the sample.
    pub fn may_be_of_the_corpus(&self, label: &Label) -> bool {
        let (least, most) = self.sizes.bounds(label.sample);
        (least..=most).contains(&label.size)
    }

    /// What to tell the master. Only side information that is verified and durable counts as held.
    pub fn needs(&self) -> Needs {
        let store = &self.store;
        if store.is_all_durable() && !store.has_unverified() && store.drafts().next().is_none() {
            // Other plans ask only about records that they hold.
            return self.plan.needs_given(|it| !self.plan.has_fixed_packets() || self.plan.holds(it));
        }
        let (plan, is_usable) = (&self.plan, |it| self.is_usable(it));
        if plan.has_fixed_packets() {
            return plan.needs_given(is_usable);
        }
        // The plan lists all side information first, so that the store can prefetch it.
        let needs = plan.needs_given(|_| false);
        let is_lacked = |&it: &RecordId| plan.is_forgone(it) || !is_usable(it);
        Needs { lacks: store.prefetching(needs.lacks, |&it| it).filter(is_lacked).collect(), ..needs }
    }

    fn is_usable(&self, it: RecordId) -> bool {
        let store = &self.store;
        store.is_durable(it) && store.verified_in(it).is_some()
    }

    /// The needs and the segment limit by a plan that is yet to come. That limit stops short of side information which
    /// this plan still awaits, or has yet to verify and sync.
    pub fn needs_by(&self, preview: &DiskPlan) -> (Needs, u32) {
        let is_usable = |it| preview.has_fixed_packets() || self.is_usable(it);
        let pending = preview.side_information().find(|&(_, it)| preview.holds(it) && !is_usable(it));
        let room_until = preview.segment_limit(Pace::default());
        (preview.needs_given(is_usable), pending.map_or(room_until, |(segment, _)| room_until.min(segment)))
    }

    /// The first segment whose side information is on the disk, but has yet to be verified.
    pub fn verified_until(&self) -> u32 {
        let store = &self.store;
        let is_unverified = |sample| store.is_written(sample) && store.verified_in(sample).is_none();
        let first = store
            .prefetching(
                self.plan.side_information().take_while(|_| store.has_unverified()),
                |&(_, sample)| sample,
            )
            .find(|&(_, sample)| is_unverified(sample));
        first.map_or(SEGMENTS, |(segment, _)| segment)
    }

    /// How long to leave between passes over all samples, so that they take a small share of the loop's time.
    pub fn pause_between_passes(&self) -> Duration {
        ms(10) + Duration::from_micros(self.plan.tracked_samples() as u64)
    }
}
