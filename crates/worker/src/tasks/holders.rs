//! Which peers may hold a sample that the exchange will not bring: its next owner, and its last.
//!
//! Like a slice, that follows from the seed. It is worked out only for samples that are missing, so it costs nothing
//! without a fault. A holder may still lack the sample, which costs one question.

use std::sync::Arc;

use reshuffle_plan::{Epoch, JobSpec, Layout, Leg, Membership, Portion, SampleId, WorkerIx};
use reshuffle_wire::control::Release;
use smallvec::SmallVec;

use super::plan::{ExchangePlan, SlicePlan};

/// The slices of one whole epoch under one membership.
#[derive(Clone, Debug, PartialEq)]
pub struct Deal {
    pub members: Membership,
    pub epoch: Epoch,
}

impl Deal {
    pub fn of(release: &Release) -> Self {
        Self { members: release.members.clone(), epoch: release.epoch }
    }

    /// The deals whose slices may be on the disks after `origin`, in the order in which to ask their owners. The first
    /// is that of `origin` itself. `earlier` are those of the releases before it, the latest first.
    pub fn around(origin: &Release, goal: &Portion, earlier: &[Self]) -> Vec<Self> {
        let checkpoints = [&origin.checkpoint, &goal.checkpoint].into_iter().flatten();
        let first_members = checkpoints.filter(|it| it.step().is_none()).map(|it| it.first_members());
        let of_this_epoch = earlier.iter().filter(|it| it.epoch == origin.epoch).map(|it| it.members.clone());
        let memberships =
            Vec::from_iter([origin.members.clone()].into_iter().chain(first_members).chain(of_this_epoch));
        let epochs = [Some(origin.epoch), origin.epoch.checked_add(1), origin.epoch.checked_sub(1)];
        let neighbours = epochs.into_iter().flatten().flat_map(|epoch| {
            memberships.iter().map(move |members| Self { members: members.clone(), epoch })
        });
        let mut deals = Vec::new();
        for deal in neighbours.chain(earlier.iter().cloned()) {
            if !deals.contains(&deal) {
                deals.push(deal);
            }
        }
        deals
    }
}

/// All that it takes to find the holders of samples during one exchange.
pub struct RefillPlan {
    pub spec: JobSpec,
    /// The goal's members. Only those are asked, since any other worker is most likely gone.
    pub members: Membership,
    pub worker: String,
    /// See [`Deal::around`].
    pub deals: Vec<Deal>,
    /// The slice that trainers read, which decides what is copied first.
    pub released: Option<SlicePlan>,
    /// That slice is the one that the exchange brings.
    pub is_filling: bool,
}

/// Whom to ask for one sample, and when.
pub struct Candidates {
    /// The part of the trainers' slice that has the sample, or [`ExchangePlan::ROUNDS`] if none has.
    pub round: usize,
    /// Among [`RefillPlan::members`]. The one to ask first comes last.
    pub holders: SmallVec<[WorkerIx; 4]>,
}

/// Finds the holders of `samples`, and is its own outcome. The next task of the same plan takes its layouts.
pub struct HoldersTask {
    pub plan: Arc<RefillPlan>,
    pub layouts: Vec<(Membership, Box<dyn Layout>)>,
    pub samples: Vec<SampleId>,
    /// One for each sample, once the task has run.
    pub found: Vec<Candidates>,
}

impl HoldersTask {
    pub fn run(mut self: Box<Self>) -> Box<Self> {
        let RefillPlan { spec, members, worker, deals, released, is_filling } = &*self.plan;
        let keepers = Vec::from_iter(deals.iter().map(|deal| {
            let known = self.layouts.iter().position(|(members, _)| *members == deal.members);
            let at = known.unwrap_or_else(|| {
                let mut layout = reshuffle_plan::layout(spec, &deal.members);
                layout.expect_many_batches();
                self.layouts.push((deal.members.clone(), layout));
                self.layouts.len() - 1
            });
            let member = |name: &String| members.index_of(name).filter(|_| name != worker);
            let as_members = Vec::from_iter(deal.members.names().iter().map(member));
            let keepers = self.layouts[at].1.keepers(deal.epoch, Leg::END, &self.samples);
            Vec::from_iter(keepers.into_iter().map(|keeper| as_members[keeper? as usize]))
        }));
        let candidates = |(nth, &sample): (usize, &SampleId)| {
            let round = released.as_ref().and_then(|slice| {
                let position = slice.positions.get(sample).min()?;
                Some(ExchangePlan::round_of(position as usize, slice.samples.len()))
            });
            // The exchange has already asked the first keeper for what it was to bring.
            let asked = keepers[0][nth].filter(|_| *is_filling || round.is_none());
            let mut holders = SmallVec::new();
            for holder in keepers.iter().filter_map(|it| it[nth]) {
                if Some(holder) != asked && !holders.contains(&holder) {
                    holders.insert(0, holder);
                }
            }
            Candidates { round: round.unwrap_or(ExchangePlan::ROUNDS), holders }
        };
        self.found = self.samples.iter().enumerate().map(candidates).collect();
        self
    }
}
