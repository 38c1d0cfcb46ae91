//! The length of the data file, which is the one limit on what a worker holds.
//!
//! The whole budget is reserved as soon as there is a plan, so writing a sample never needs room. Only a file between
//! peers that has room to spare may stay an eighth of a slice short of it. On a file system that is nearly full,
//! two more rules let workers share it:
//!
//! - Its last megabyte may be taken for a slice, but not for side information.
//! - A worker that finds that megabyte gone shrinks its file by a step, as far down as its slice needs, since
//!   a neighbour may be short of room for its own. It grows again only with the next plan.
//!
//! The coming slice is given back only while the master says that some worker's trainers wait for room. They
//! must finish their epoch before the next can begin, so keeping it could stall the job for good.
//!
//! Side information also gives way to an index that outgrows its [allowance](super::allowance), and leaves headroom
//! in a file whose samples are much cut up. Where that is not enough, the coming slice stays short of a few samples until
//! trainers have left theirs. A repack then shortens the index, and those samples are fetched.

use std::{io, time::Duration};

use reshuffle_node::{Time, machine::ms};
use reshuffle_plan::Stream;
use reshuffle_store::{
    FileSystem, IndexGrowth, Repack,
    tasks::{GrowTask, Grown, ShrinkTask, Shrunk},
};
use reshuffle_wire::control::DataFile;

use super::{
    Policy,
    allowance::{
        Growth, headroom_bytes, index_excess_bytes, may_need_a_repack, overdraft_bytes,
        present_overdraft_bytes,
    },
};

const CHECK_ROOM_EVERY: Duration = ms(250);
/// With less free, the file system counts as full. It holds a master's longest record.
const LAST_ROOM_BYTES: u64 = 1 << 20;
/// What is given back at one room check, as a share of the data file.
const STEP_DIVISOR: u64 = 16;
/// A repack gets so many times the least room that it needs. More would spare it syncs, and cost fetches.
const REPACK_ROOMS: u64 = 4;
/// A file with room to spare shrinks by this part of a slice more than it must, and grows only by twice that or more.
const SLACK_DIVISOR: u64 = 16;

pub struct Reservation {
    phase: Phase,
    /// How long side information may make the data file. Set by giving back, and lifted by the next plan.
    ceiling_bytes: Option<u64>,
    /// The part of the budget that is left to the index.
    for_index_bytes: u64,
    /// The part of the budget that even the coming slice leaves to it, until a repack.
    overdraft_bytes: u64,
    /// The part of the file that side information leaves free. It is set once a plan.
    headroom_bytes: u64,
    /// Whether the last of a roomy budget would only hold older copies for peers. With uneven sizes the budget rises and falls a
    /// little from epoch to epoch. A file that followed it would have to move samples just as trainers wait for their slice.
    may_stay_short: bool,
    /// What the last room check asked for, as (needed, wanted). Asking for no more before the next would be futile.
    asked_for: (u64, u64),
    /// A write or a sync has found the disk full since the last room check. A quota shows in no other way.
    was_refused: bool,
    /// Refused for the rest of a shrink, once a step has found the disk full.
    index_growth: IndexGrowth,
    /// What growing leaves free. It doubles after the first giving back, so that nothing is given back twice.
    margin_bytes: u64,
    /// The file's length plus the file system's free room, at the last room check.
    pub disk_capacity_bytes: Option<u64>,
    pub data_file: Option<DataFile>,
    repacking: Repacking,
    /// Whether a repack was foreseen when the plan began. An early start would leave no time for one. With rounds none is
    /// needed: the index takes its excess from the room of the second round.
    pub may_need_a_repack: bool,
    /// See [`Demands::yields_room`](super::Demands).
    pub(super) yields_room: bool,
}

/// A repack moves every sample. So it comes after trainers have left their slice, and before they get the next.
enum Repacking {
    /// A repack is due if there is an overdraft.
    NotYet,
    /// Until the file is short enough, and has so many bytes free.
    MakingRoom(u64),
    /// As further steps of [`Phase::Shrinking`].
    UnderWay(Repack),
    /// None will come under this plan, so the slice no longer gives way.
    Over,
}

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    /// There is no plan yet, so nobody knows what may go.
    Unplanned,
    /// Until the file is as short as it should be. Nothing else is written meanwhile.
    Shrinking,
    /// A *room check* finds out how much room the file system has, and grows the file if it should be longer.
    Resting { room_check_at: Time },
}

impl Reservation {
    pub(super) fn new() -> Self {
        Self {
            phase: Phase::Unplanned,
            ceiling_bytes: None,
            for_index_bytes: 0,
            overdraft_bytes: 0,
            headroom_bytes: 0,
            may_stay_short: false,
            asked_for: (0, 0),
            was_refused: false,
            index_growth: IndexGrowth::Allowed,
            margin_bytes: LAST_ROOM_BYTES,
            disk_capacity_bytes: None,
            data_file: None,
            repacking: Repacking::Over,
            may_need_a_repack: false,
            yields_room: false,
        }
    }

    /// No repack can come before trainers get a slice that they `read_as_it_comes`.
    pub(super) fn begin_plan(&mut self, policy: &mut Policy, read_as_it_comes: bool, stream: Stream) {
        self.may_stay_short = stream == Stream::Exchange && !read_as_it_comes;
        (self.phase, self.ceiling_bytes, self.asked_for) = (Phase::Shrinking, None, (0, 0));
        self.headroom_bytes = headroom_bytes(&policy.store);
        self.repacking = if read_as_it_comes { Repacking::Over } else { Repacking::NotYet };
        self.may_need_a_repack = !policy.plan.has_rounds() && may_need_a_repack(policy);
        self.overdraft_bytes = 0;
        self.tell_plan(policy);
    }

    pub(super) fn awaits_repack(&self) -> bool {
        self.overdraft_bytes > 0
    }

    /// Trainers that ask for the coming slice while they still read cannot wait for a repack.
    pub(super) fn repack_if_due(&mut self, policy: &mut Policy, is_asked_for: bool) {
        let is_due = matches!(self.repacking, Repacking::NotYet) && self.awaits_repack();
        if !is_due || self.room_check_at().is_none() || policy.plan.awaits_stream() {
            return;
        }
        if policy.plan.pinned_bytes() == 0 {
            tracing::info!("putting samples that are in many pieces together again");
            self.overdraft_bytes = self.overdraft_bytes.max(overdraft_bytes(policy));
            self.repacking = Repacking::MakingRoom(REPACK_ROOMS * policy.store.least_room_to_repack());
        } else if is_asked_for {
            self.end_repack(policy);
        } else {
            return;
        }
        self.phase = Phase::Resting { room_check_at: Time::ZERO };
    }

    /// Whether samples are being moved, so that their places should not be handed out yet.
    pub fn is_moving(&self) -> bool {
        self.phase == Phase::Shrinking
    }

    pub(super) fn room_check_at(&self) -> Option<Time> {
        if let Phase::Resting { room_check_at } = self.phase { Some(room_check_at) } else { None }
    }

    /// Brings the next room check forward if the file should be longer than was last asked for. Returns whether it did.
    pub(super) fn grow_soon(&mut self, policy: &Policy) -> bool {
        let (needed, wanted) = self.lengths(policy);
        let is_news = needed > self.asked_for.0 || wanted > self.asked_for.1;
        let would_help = is_news && wanted > policy.plan.limit() && self.room_check_at().is_some();
        if would_help {
            self.phase = Phase::Resting { room_check_at: Time::ZERO };
        }
        would_help
    }

    /// Brings the next room check forward if the index is about to outgrow what is left to it. Returns whether it did.
    pub(super) fn make_way_for_index(&mut self, policy: &Policy) -> bool {
        if self.room_check_at().is_none() {
            return false;
        }
        let excess_bytes = index_excess_bytes(policy, Growth::Imminent);
        let mut is_due = excess_bytes > self.for_index_bytes;
        if is_due {
            self.for_index_bytes = index_excess_bytes(policy, Growth::OfAnEpoch);
        }
        if excess_bytes > 0 && present_overdraft_bytes(policy) > self.overdraft_bytes {
            self.note_overdraft(policy);
        }
        // What trainers pinned may have kept the file from giving way.
        is_due |= self.awaits_repack() && self.lengths(policy).1 < self.asked_for.1;
        if is_due {
            self.phase = Phase::Resting { room_check_at: Time::ZERO };
        }
        is_due
    }

    fn note_overdraft(&mut self, policy: &Policy) {
        if matches!(self.repacking, Repacking::NotYet) {
            self.overdraft_bytes = overdraft_bytes(policy);
        }
    }

    pub fn note_room(&mut self, file_bytes: u64, free_bytes: Option<u64>, file_system: Option<FileSystem>) {
        self.disk_capacity_bytes = free_bytes.map(|free| free.saturating_add(file_bytes));
        self.data_file = file_system.map(|it| DataFile {
            file_system: it.id,
            file_system_of_overlays: it.id_of_overlays,
            bytes: file_bytes,
        });
    }

    /// Gives back side information at the next room check, if any write of the worker has found the disk full.
    pub fn note_failure(&mut self, error: &io::Error) {
        self.was_refused |= is_out_of_room(error);
    }

    pub(super) fn begin_room_check(&mut self, policy: &mut Policy) -> GrowTask {
        self.asked_for = self.lengths(policy);
        policy.store.begin_grow(self.asked_for.0, self.asked_for.1, self.margin_bytes)
    }

    /// Fails if the file cannot hold the slices, or the disk is broken.
    pub(super) fn finish_room_check(
        &mut self,
        now: Time,
        grown: Grown,
        policy: &mut Policy,
    ) -> io::Result<()> {
        policy.store.finish_grow(&grown);
        let (capacity, (needed, _)) = (policy.store.capacity_bytes(), self.lengths(policy));
        self.note_room(capacity, grown.free_bytes, grown.file_system);
        let is_short = grown.free_bytes.is_some_and(|free| free < LAST_ROOM_BYTES);
        if (std::mem::take(&mut self.was_refused) || is_short) && capacity > needed {
            if self.ceiling_bytes.is_none() {
                tracing::warn!("the file system is nearly full; giving back side information");
            }
            self.margin_bytes = 2 * LAST_ROOM_BYTES;
            let step = LAST_ROOM_BYTES.max(capacity / STEP_DIVISOR);
            self.ceiling_bytes =
                Some(self.ceiling_bytes.unwrap_or(capacity).min(capacity).saturating_sub(step));
        }
        self.tell_plan(policy);
        if policy.plan.used_bytes() > policy.plan.limit() {
            let plan = &mut policy.plan;
            let spares_the_slice = !self.yields_room && !self.awaits_repack();
            let shed = if spares_the_slice { plan.shed_side_information() } else { plan.shed_excess() };
            policy.lose(&shed);
        }
        let is_too_long = capacity > self.length_to_shrink_to(policy);
        self.phase = if is_too_long || matches!(self.repacking, Repacking::MakingRoom(_)) {
            Phase::Shrinking
        } else {
            Phase::Resting { room_check_at: now + CHECK_ROOM_EVERY }
        };
        grown.refusal.filter(|error| capacity < needed || !is_out_of_room(error)).map_or(Ok(()), Err)
    }

    /// Absent once the file is short enough, which ends the phase.
    pub(super) fn begin_shrink_step(&mut self, now: Time, policy: &mut Policy) -> Option<ShrinkTask> {
        if let Repacking::UnderWay(repack) = &mut self.repacking {
            if policy.plan.pinned_bytes() == 0
                && let Some(step) = policy.store.next_repack_step(repack)
            {
                return Some(step);
            }
            self.end_repack(policy);
        }
        let length = self.length_to_shrink_to(policy);
        if policy.store.drafts().next().is_some() {
            let mut drafts = policy.store.samples_beyond(length);
            drafts.retain(|&sample| policy.is_draft(sample));
            policy.lose(&drafts);
        }
        let step = policy.store.begin_shrink(length, self.index_growth);
        if step.is_none() && matches!(self.repacking, Repacking::MakingRoom(_)) {
            // Trainers may read the validation part at any time, so that stays.
            let repack = policy.store.begin_repack(|it| it.greatest_sample().0 < policy.sizes.samples());
            self.repacking = Repacking::UnderWay(repack);
            return self.begin_shrink_step(now, policy);
        }
        if step.is_none() {
            let is_stuck = policy.store.capacity_bytes() > length;
            if is_stuck {
                // No hole in the index fits their records. Fetched again, these samples fill the holes below.
                let mut in_the_way = policy.store.samples_beyond(length);
                in_the_way.retain(|&sample| !policy.plan.is_pinned(sample));
                policy.lose(&in_the_way);
            }
            self.phase =
                Phase::Resting { room_check_at: if is_stuck { now + CHECK_ROOM_EVERY } else { now } };
            self.index_growth = IndexGrowth::Allowed;
            // Only now is the index as short as it will get.
            self.for_index_bytes = index_excess_bytes(policy, Growth::OfAnEpoch);
            self.note_overdraft(policy);
            self.tell_plan(policy);
        }
        step
    }

    pub(super) fn finish_shrink_step(
        &mut self,
        now: Time,
        shrunk: Shrunk,
        policy: &mut Policy,
    ) -> io::Result<()> {
        let outcome = policy.store.finish_shrink(shrunk).inspect_err(|error| {
            policy.lose(&error.lost);
            self.end_repack(policy);
            if is_out_of_room(&error.source) && self.index_growth == IndexGrowth::Allowed {
                self.index_growth = IndexGrowth::Refused;
            } else {
                self.phase = Phase::Resting { room_check_at: now + CHECK_ROOM_EVERY };
            }
        });
        self.tell_plan(policy);
        for sample in outcome.map_err(|error| error.source)? {
            policy.lose_damaged(sample);
        }
        Ok(())
    }

    fn end_repack(&mut self, policy: &mut Policy) {
        if self.awaits_repack() {
            (self.repacking, self.overdraft_bytes) = (Repacking::Over, 0);
            policy.note_shortage();
        }
    }

    /// Two lengths of the file: what the slices need, and what it should be, which is the budget or less.
    fn lengths(&self, policy: &Policy) -> (u64, u64) {
        let most = self.longest_bytes(policy);
        let needed = self.needed_bytes(policy).min(most);
        (needed, self.side_information_limit(policy).clamp(needed, most))
    }

    /// The budget, or a little less where [the file need not follow that](Self::may_stay_short).
    fn longest_bytes(&self, policy @ Policy { plan, store, .. }: &Policy) -> u64 {
        let (budget, useful, file) = (plan.budget_bytes(), plan.most_useful_bytes(), store.capacity_bytes());
        let slack =
            if self.may_stay_short && policy.is_roomy() { plan.slice_bytes() / SLACK_DIVISOR } else { 0 };
        match budget.checked_sub(file) {
            None => useful.min(budget.saturating_sub(slack)),
            Some(growth) if growth < 2 * slack && budget < useful => file,
            Some(_) => useful.min(budget),
        }
    }

    /// How long side information may make the data file, if that is less than the budget.
    fn side_information_limit(&self, policy: &Policy) -> u64 {
        let beside_index = match self.for_index_bytes {
            0 => u64::MAX,
            bytes => policy.plan.budget_bytes().saturating_sub(bytes),
        };
        beside_index.min(self.ceiling_bytes.unwrap_or(u64::MAX))
    }

    fn needed_bytes(&self, Policy { plan, .. }: &Policy) -> u64 {
        if self.yields_room {
            return plan.pinned_bytes();
        }
        if !self.awaits_repack() {
            return plan.slice_bytes();
        }
        let beside_index = plan.budget_bytes().saturating_sub(self.overdraft_bytes);
        let readable = plan.pinned_bytes().saturating_add(plan.validation_bytes());
        plan.slice_bytes().saturating_add(self.repack_room_bytes()).min(beside_index).max(readable)
    }

    fn repack_room_bytes(&self) -> u64 {
        if let Repacking::MakingRoom(bytes) = self.repacking { bytes } else { 0 }
    }

    fn length_to_shrink_to(&self, policy: &Policy) -> u64 {
        self.lengths(policy).1.max(policy.store.used_bytes())
    }

    fn tell_plan(&self, policy: &mut Policy) {
        let file_bytes = policy.store.capacity_bytes();
        let usable_bytes =
            file_bytes.min(self.side_information_limit(policy)).saturating_sub(self.headroom_bytes);
        let capacity = file_bytes.min(usable_bytes.max(self.needed_bytes(policy)));
        let capacity = capacity.saturating_sub(self.repack_room_bytes());
        // The segment limit goes by the most that samples may weigh, which can add up to more than the whole corpus.
        let may_fill_up = capacity < policy.sizes.all_bytes() || policy.plan.has_xors();
        let capacity = if may_fill_up { capacity } else { u64::MAX };
        let limit = policy.plan.limit();
        policy.plan.set_capacity(capacity);
        policy.changes += u64::from(policy.plan.limit() != limit);
    }
}

pub fn is_out_of_room(error: &io::Error) -> bool {
    use io::ErrorKind::{FileTooLarge, QuotaExceeded, StorageFull};
    matches!(error.kind(), StorageFull | QuotaExceeded | FileTooLarge)
}
