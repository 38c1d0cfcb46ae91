//! Getting the bytes of dropped samples off the disk. To free a record only lets its room be used again.

use std::{collections::BTreeMap, mem, ops::Range, time::Duration};

use reshuffle_marks::mark;
use reshuffle_node::{Time, machine::ms};
use reshuffle_plan::{
    JobSpec, RecordId, SampleId, VALIDATION_IDS_WITH_READERS,
    grid::{Addition, Removal},
};
use reshuffle_store::{Store, tasks::ShrinkTask};

use super::Policy;

/// Time for a sender to restart.
const FETCH_A_DROPPED_SAMPLE_FOR: Duration = ms(2000);

#[derive(Default)]
pub struct Erasure {
    /// The removals that this process has carried out. It cannot know what earlier ones did.
    carried_out: Vec<Removal>,
    /// Every plan since the last of those has kept all that was held, so XORs of their samples may be left.
    may_hold_their_xors: bool,
    /// All of the job's removals. Trainers may still read samples of the later ones.
    known_removals: Vec<Removal>,
    /// Of their samples: from the first fetch that failed to the last.
    failed_fetches: BTreeMap<SampleId, Range<Time>>,
    /// The job is known to have no readers.
    cannot_drop: bool,
    is_due: bool,
    is_under_way: bool,
    /// If the ids of added samples may have changed their meaning: the additions that the held ones are known to be of.
    trusted_additions: Option<Vec<(String, Addition)>>,
    had_unknown_additions: bool,
}

impl Erasure {
    /// Any sample in the room that a shrink gives back may be dropped later.
    pub fn guard(&self, task: ShrinkTask) -> ShrinkTask {
        if self.cannot_drop { task } else { task.overwriting() }
    }

    pub fn is_due(&self) -> bool {
        self.is_due
    }

    /// Whether the next write is to overwrite all free room. No other may be under way.
    pub fn take_due(&mut self) -> bool {
        self.is_under_way = mem::take(&mut self.is_due);
        self.is_under_way
    }

    /// Until it is over, the worker is ready for no release.
    pub fn is_pending(&self) -> bool {
        self.is_due || self.is_under_way
    }

    pub fn finish_write(&mut self, has_failed: bool) {
        self.is_due |= mem::take(&mut self.is_under_way) && has_failed;
    }

    /// The zeros may be among what it has lost.
    pub fn note_failed_sync(&mut self) {
        self.is_due |= !self.carried_out.is_empty();
    }
}

impl Policy {
    /// For a store that has just been opened. Only settings that were saved with it tell which additions it has.
    pub fn look_for_unknown_additions(&mut self, spec: &JobSpec, is_spec_saved: bool) {
        let known_samples = if is_spec_saved { spec.sizes.samples() } else { spec.first_samples() };
        self.erasure.had_unknown_additions =
            spec.grid.is_some() && records_beyond(known_samples, &self.store).next().is_some();
    }

    /// Whether the disk had samples of an addition that its record lacked, as after a save that failed.
    pub fn had_unknown_additions(&self) -> bool {
        self.erasure.had_unknown_additions
    }

    /// From now on, added samples are kept only for as long as the job's additions stay the same.
    pub fn distrust_added_samples(&mut self) {
        self.erasure.trusted_additions.get_or_insert_default();
    }

    /// A fetch has not brought the sample. If it was dropped, nobody may ever mend its file, so the slice does without it,
    /// and it is sent for again only while a read waits.
    pub fn give_up_if_dropped(&mut self, now: Time, sample: SampleId) {
        if self.erasure.known_removals.iter().any(|removal| removal.samples.has(sample)) {
            self.plan.give_up(sample);
            self.changes += 1;
            self.erasure.failed_fetches.entry(sample).or_insert(now..now).end = now;
        }
    }

    /// Whether the sample was dropped, and fetches have failed for so long that no read should wait for it.
    pub fn is_gone_for_good(&self, sample: SampleId) -> bool {
        self.erasure
            .failed_fetches
            .get(&sample)
            .is_some_and(|it| it.end >= it.start + FETCH_A_DROPPED_SAMPLE_FOR)
            && self.store.size_of(sample).is_none()
    }

    /// Before a new plan: removes the added samples whose ids may have gone to others. Returns whether there can be such.
    pub fn follow_the_additions(&mut self, spec: &JobSpec) -> bool {
        let Some(trusted) = self.erasure.trusted_additions.as_mut().filter(|_| spec.grid.is_some()) else {
            return false;
        };
        let have_changed = mem::replace(trusted, spec.named_additions()) != *trusted;
        // Those of an addition that was overruled would take room that no plan allows for.
        let trusted_samples = if have_changed { spec.first_samples() } else { spec.sizes.samples() };
        let overruled = Vec::from_iter(records_beyond(trusted_samples, &self.store));
        mark!("a worker drops the samples of an overruled addition", !overruled.is_empty());
        self.lose(&overruled);
        have_changed
    }

    /// Before a new plan: learns the sizes of added samples, and removes those that the release which trainers read
    /// was made without. If there is none yet, it goes by the first.
    pub fn follow_the_corpus(&mut self, spec: &JobSpec, readable_serial: Option<u64>) {
        self.sizes.clone_from(&spec.sizes);
        self.erasure.cannot_drop = spec.grid.is_none();
        self.erasure.known_removals = spec.removals().into();
        let spec = spec.as_of(readable_serial.unwrap_or(1));
        let Some(grid) = &spec.grid else { return };
        let dropped = grid.dropped().map(RecordId::from);
        let held = Vec::from_iter(dropped.filter(|&record| self.store.size_of(record).is_some()));
        self.lose(&held);
        mark!(
            "a worker erases a sample that was dropped before any release",
            readable_serial.is_none() && !held.is_empty()
        );
        // A job whose record was overruled may have as many removals as before, and other ones.
        let carried_out = mem::replace(&mut self.erasure.carried_out, grid.removals.clone());
        if !carried_out.starts_with(&grid.removals) || !held.is_empty() {
            self.erasure.is_due = true;
            self.erasure.may_hold_their_xors = self.store.samples().any(|(record, _)| record.is_xor());
        }
    }

    /// Before a plan that keeps only the XORs which a layout has a use for. An XOR's id does not tell its samples, but
    /// no layout has a use for an XOR of a dropped one. So this plan frees any that are left.
    pub fn erase_xors_of_dropped_samples(&mut self) {
        self.erasure.is_due |= mem::take(&mut self.erasure.may_hold_their_xors);
    }
}

/// The records that have a training sample from this id on.
fn records_beyond(first: u64, store: &Store) -> impl Iterator<Item = RecordId> {
    let ids = first..VALIDATION_IDS_WITH_READERS;
    (0..).map_while(|row| store.sample_in_row(row)).filter(move |it| ids.contains(&it.greatest_sample().0))
}
