//! The records that a master knows.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use reshuffle_wire::{
    control::BallotNumber,
    patch::Patch,
    record::{Decisions, JobRecord, RecordLabel},
};

/// A holder that is further behind is sent a whole record.
const KEPT_FOR_PATCHES: usize = 8;

/// As [`RecordLabel::rank`].
type Rank = (BallotNumber, bool);

#[derive(Default)]
pub struct Records {
    /// The records of one run, the latest last.
    recent: VecDeque<(JobRecord, RecordLabel)>,
    /// The latest, unless that is this master's own proposal: then the last before it that was not.
    current: Option<(JobRecord, RecordLabel)>,
    /// A holder has another master's record that is later than the current one, and yet not the latest. A proposal that
    /// was forced, or made after losses, can outrank a record that it never heard of.
    is_current_outdated: bool,
    /// Nearly all holders need the same patch. By its base, and the rank that it yields.
    patches: BTreeMap<(Option<BallotNumber>, Rank), Arc<Patch>>,
}

impl Records {
    /// The base of the next ballot.
    pub fn latest(&self) -> Option<&JobRecord> {
        self.recent.back().map(|(record, _)| record)
    }

    pub fn latest_label(&self) -> Option<&RecordLabel> {
        self.recent.back().map(|(_, label)| label)
    }

    /// The record that nodes and operators are shown.
    pub fn current(&self) -> Option<&JobRecord> {
        self.current.as_ref().map(|(record, _)| record)
    }

    /// What the next ballot builds on. That leaves out a release which this master has proposed and given up. If another
    /// master has committed it since, the ballot finds that master's record, and does not pass on this one.
    pub fn decisions_to_build_on(&self) -> Option<Decisions> {
        let current = self.current().map(|it| (it.payload.release.clone(), it.payload.is_early));
        let (release, is_early) = current.unwrap_or_default();
        let latest = &self.latest()?.payload;
        let before_the_release =
            self.current().map(|it| &it.payload).filter(|it| it.release != latest.release);
        let frontier = before_the_release.unwrap_or(latest).frontier;
        Some(Decisions { release, is_early, frontier, ..latest.clone() })
    }

    pub fn add_own_proposal(&mut self, record: JobRecord) {
        self.recent.retain(|(known, _)| known.run == record.run && known.number < record.number);
        self.recent.drain(..self.recent.len().saturating_sub(KEPT_FOR_PATCHES));
        self.patches.clear();
        let label = RecordLabel::of(&record);
        self.recent.push_back((record, label));
    }

    /// Takes a record that this master has committed, or another master has made.
    pub fn add(&mut self, record: JobRecord) {
        self.add_own_proposal(record);
        (self.current, self.is_current_outdated) = (self.recent.back().cloned(), false);
    }

    /// Notes a holder's record that is not taken, since it does not outrank the latest.
    pub fn pass_over(&mut self, theirs: &RecordLabel) {
        if let Some((current, latest)) = self.current().zip(self.latest()) {
            self.is_current_outdated |= theirs.run == current.run
                && theirs.number > current.number
                && theirs.number.master != latest.number.master;
        }
    }

    /// Whether a holder's record is a forgotten proposal, which must give way to the current one.
    pub fn is_passed_over_by(&self, theirs: &RecordLabel) -> bool {
        self.current.as_ref().is_some_and(|(_, current)| theirs.passes_over(current))
    }

    pub fn is_current_outdated(&self) -> bool {
        self.is_current_outdated
    }

    /// The patch to the latest record for a holder, whose label is brought up to date.
    pub fn patch_to_latest(&mut self, held: &mut Option<RecordLabel>) -> Option<Arc<Patch>> {
        self.patch(false, held)
    }

    /// Likewise, to the current record.
    pub fn patch_to_current(&mut self, held: &mut Option<RecordLabel>) -> Option<Arc<Patch>> {
        self.patch(true, held)
    }

    fn patch(&mut self, is_to_current: bool, held: &mut Option<RecordLabel>) -> Option<Arc<Patch>> {
        let (record, label) = if is_to_current { self.current.as_ref() } else { self.recent.back() }?;
        let is_held = |known: &&JobRecord| {
            held.as_ref().is_some_and(|it| (it.run, it.number) == (known.run, known.number))
        };
        let base = self.recent.iter().map(|(known, _)| known).find(is_held);
        if held.as_ref().is_none_or(|held| held.rank() < label.rank()) {
            *held = Some(label.clone());
        }
        let patch = self.patches.entry((base.map(|base| base.number), label.rank()));
        Some(patch.or_insert_with(|| Arc::new(Patch::between(base, record))).clone())
    }
}
