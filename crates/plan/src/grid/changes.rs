//! What can change in a job that has readers: its sources grow, samples are dropped, or a second job takes the disks.
//! None of it changes the job's id, nor the reader of any other sample.

use std::borrow::Cow;

use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

use super::{GridError, GridSpec, SampleSet, Schedule, Source, Weight};
use crate::{Epoch, JobSpec, SampleId, SizeProfile};

/// How a sender comes by a source that was added.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Addition {
    /// The digest of its manifest.
    pub digest: [u8; 32],
    pub samples: u64,
    /// `--corpus`, and the flags that select its samples.
    pub flags: Vec<String>,
    /// The addition has only the files that these earlier sources lack.
    pub extends: Vec<usize>,
    /// Under `--mix`, where another job had this source, if this one has it elsewhere.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub read_as: Option<Slot>,
}

/// A source's place among a job's sources. It keys all of the source's permutations, and checkpoints count its ids from
/// there. So a branch that has other sources before it takes over the slot that it has in the trunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slot {
    pub number: usize,
    pub first_id: u64,
}

/// Samples that have become holes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Removal {
    /// The serial of the last release that was made with them. No later one is, whatever its epoch.
    pub after_serial: u64,
    /// The epoch after that release's.
    pub from_epoch: Epoch,
    pub samples: SampleSet,
}

/// What a manifest's takedowns drop from a job. Each has a drop for each manifest in which it has samples.
#[derive(Clone, Default)]
pub struct TakenDrops {
    /// From the manifest or view that the job began with.
    pub first: Vec<SampleSet>,
    /// From the added sources with these digests, by the ids in their own manifests.
    pub added: Vec<([u8; 32], Vec<SampleSet>)>,
}

impl TakenDrops {
    pub fn is_empty(&self) -> bool {
        self.first.is_empty() && self.added.iter().all(|it| it.1.is_empty())
    }

    /// Takes in the drops that it lacks. Returns whether there were any.
    pub fn take_in(&mut self, more: Self) -> bool {
        let extend = |known: &mut Vec<SampleSet>, mut drops: Vec<SampleSet>| {
            drops.drain(..known.iter().zip(&drops).take_while(|(known, found)| known == found).count());
            drops.retain(|it| !known.contains(it));
            known.extend_from_slice(&drops);
            !drops.is_empty()
        };
        let mut has_grown = extend(&mut self.first, more.first);
        for (digest, drops) in more.added {
            let at = self.added.iter().position(|it| it.0 == digest).unwrap_or(self.added.len());
            self.added.extend((at == self.added.len()).then_some((digest, Vec::new())));
            has_grown |= extend(&mut self.added[at].1, drops);
        }
        has_grown
    }

    /// Whether each sample that those drop is dropped here too.
    pub fn has_all_of(&self, other: &Self) -> bool {
        let covers = |ours: &[SampleSet], theirs: &[SampleSet]| {
            let ours = SampleSet::union(ours);
            theirs.iter().flat_map(|it| it.iter()).all(|&id| ours.has(id))
        };
        let of = |digest| self.added.iter().find(|it| it.0 == digest).map_or(&[][..], |it| &it.1);
        covers(&self.first, &other.first)
            && other.added.iter().all(|(digest, theirs)| covers(of(*digest), theirs))
    }

    /// The reverse of [`Self::in_job`].
    pub fn of_job<'a>(spec: &JobSpec, drops: impl Iterator<Item = &'a SampleSet> + Clone) -> Self {
        let mut end = 0;
        let mut among_the_next = |samples: u64| {
            let ids = end..end + samples;
            end = ids.end;
            let own = |all: &SampleSet| {
                all.iter().filter(|it| ids.contains(&it.0)).map(|it| SampleId(it.0 - ids.start)).collect()
            };
            Vec::from_iter(drops.clone().map(own).filter(|it: &SampleSet| !it.is_empty()))
        };
        let first = among_the_next(spec.first_samples());
        let added = spec.grid.iter().flat_map(GridSpec::added);
        Self { first, added: added.map(|(source, it)| (it.digest, among_the_next(source.samples))).collect() }
    }

    /// By the ids that the samples have in a job with these settings.
    pub fn in_job(&self, spec: &JobSpec) -> Vec<SampleSet> {
        let added = || spec.grid.iter().flat_map(GridSpec::added);
        let mut first_id = spec.sizes.samples() - added().map(|it| it.0.samples).sum::<u64>();
        let mut all = self.first.clone();
        for (source, addition) in added() {
            let drops = self.added.iter().filter(|it| it.0 == addition.digest).flat_map(|it| &it.1);
            all.extend(drops.map(|it| it.iter().map(|id| SampleId(first_id + id.0)).collect()));
            first_id += source.samples;
        }
        all
    }
}

/// What an operator asks for.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum CorpusChange {
    /// `sources_before` is the number that the job had as the addition was worked out.
    Add {
        name: String,
        weight: Weight,
        sizes: SizeProfile,
        addition: Addition,
        sources_before: usize,
        /// Other machines have released the epoch before this one.
        not_before: Epoch,
    },
    Drop(SampleSet),
}

/// What a launch may change on the same disks: `--order-seed`, `--epoch-offset`, and the mixes after the first.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OrderKey {
    pub order_seed: u64,
    pub epoch_offset: Epoch,
    pub schedule: Option<Schedule>,
}

impl GridSpec {
    pub fn order_key(&self) -> OrderKey {
        OrderKey {
            order_seed: self.order_seed,
            epoch_offset: self.epoch_offset,
            schedule: self.schedule.clone(),
        }
    }

    pub fn dropped(&self) -> impl Iterator<Item = SampleId> {
        self.removals.iter().flat_map(|removal| removal.samples.iter().copied())
    }

    pub(crate) fn dropped_among(&self, ids: &std::ops::Range<u64>) -> u64 {
        let before = |removal: &Removal, id| removal.samples.partition_point(|it| it.0 < id) as u64;
        self.removals.iter().map(|it| before(it, ids.end) - before(it, ids.start)).sum()
    }

    pub fn dropped_count(&self) -> u64 {
        self.removals.iter().map(|removal| removal.samples.len() as u64).sum()
    }

    /// Fails if the list of dropped samples takes more in the job's record.
    pub fn check_dropped_bytes(&self, most_bytes: usize) -> Result<(), GridError> {
        let bytes = self.removals.iter().map(|it| it.samples.record_bytes()).sum();
        if bytes <= most_bytes { Ok(()) } else { Err(GridError::TooManyDropped { bytes, most_bytes }) }
    }

    /// The sources that were added, in order.
    pub fn added(&self) -> impl Iterator<Item = (&Source, &Addition)> {
        self.sources.iter().filter(|source| source.added_at.is_some()).zip(&self.additions)
    }

    /// One for each of [`Self::sources_of`].
    pub fn slots(&self, sizes: &SizeProfile) -> Vec<Slot> {
        let mut additions = self.additions.iter();
        let slot = |(number, (source, ids)): (usize, (Source, std::ops::Range<u64>))| {
            let taken_over = source.added_at.and_then(|_| additions.next()?.read_as);
            taken_over.unwrap_or(Slot { number, first_id: ids.start })
        };
        self.sources_of(sizes).into_iter().enumerate().map(slot).collect()
    }

    /// Drops those samples of each set that it has not dropped yet. A set comes with its [`Removal::from_epoch`].
    fn remove(&mut self, sets: impl IntoIterator<Item = (SampleSet, Epoch)>, after_serial: u64) {
        let mut earlier = None::<FxHashSet<SampleId>>;
        for (samples, from_epoch) in sets {
            if self.removals.iter().any(|it| it.samples == samples) {
                continue;
            }
            let earlier = earlier.get_or_insert_with(|| self.dropped().collect());
            let samples = samples.retaining(|&id| earlier.insert(id));
            self.removals.extend((!samples.is_empty()).then_some(Removal {
                after_serial,
                from_epoch,
                samples,
            }));
        }
    }
}

impl JobSpec {
    pub fn epoch_offset(&self) -> Epoch {
        self.grid.as_ref().map_or(0, |grid| grid.epoch_offset)
    }

    pub fn additions(&self) -> &[Addition] {
        self.grid.as_ref().map_or(&[], |grid| &grid.additions)
    }

    /// Each with its source's name.
    pub fn named_additions(&self) -> Vec<(String, Addition)> {
        self.grid
            .iter()
            .flat_map(GridSpec::added)
            .map(|(source, it)| (source.name.clone(), it.clone()))
            .collect()
    }

    /// The slot of the source that was added with this name and manifest.
    pub fn slot_of(&self, name: &str, digest: [u8; 32]) -> Option<Slot> {
        let grid = self.grid.as_ref()?;
        let slots = grid.slots(&self.sizes).into_iter().skip(grid.sources.len() - grid.additions.len());
        grid.added()
            .zip(slots)
            .find(|((source, it), _)| source.name == name && it.digest == digest)
            .map(|it| it.1)
    }

    /// Gives each sample the id by which checkpoints know it: that in its source's [`Slot`].
    pub fn ids_in_slots(&self) -> impl Fn(SampleId) -> SampleId + use<> {
        let mut moved = Vec::new();
        if let Some(grid) = &self.grid {
            let ids = grid.sources_of(&self.sizes).into_iter().map(|it| it.1);
            moved.extend(ids.zip(grid.slots(&self.sizes)).filter(|(ids, slot)| ids.start != slot.first_id));
        }
        move |id| match moved.iter().find(|(ids, _)| ids.contains(&id.0)) {
            Some((ids, slot)) => SampleId(slot.first_id.wrapping_add(id.0 - ids.start)),
            None => id,
        }
    }

    pub fn removals(&self) -> &[Removal] {
        self.grid.as_ref().map_or(&[], |grid| &grid.removals)
    }

    pub fn has_changed_corpus(&self) -> bool {
        self.grid.as_ref().is_some_and(|grid| !grid.additions.is_empty() || !grid.removals.is_empty())
    }

    /// Whether they differ at most by what can change.
    pub fn is_same_job(&self, other: &Self) -> bool {
        if self.grid.is_some() { self.id() == other.id() } else { self == other }
    }

    /// Whether samples were dropped after the release with this serial.
    pub fn has_dropped_since(&self, serial: u64) -> bool {
        self.removals().iter().any(|it| it.after_serial >= serial)
    }

    /// The spec that the release with this serial goes by, whatever is dropped afterwards.
    pub fn as_of(&self, serial: u64) -> Cow<'_, Self> {
        let mut spec = Cow::Borrowed(self);
        if self.has_dropped_since(serial)
            && let Some(grid) = &mut spec.to_mut().grid
        {
            grid.removals.retain(|removal| removal.after_serial < serial);
        }
        spec
    }

    /// Bytes that stand for each change which the slices of the release with this serial and epoch have.
    pub fn changes_in(&self, serial: u64, epoch: Epoch) -> impl Iterator<Item = &[u8]> {
        let added = self.grid.iter().flat_map(move |grid| {
            grid.added().filter(move |(it, _)| grid.first_epoch_of(it).is_some_and(|first| first <= epoch))
        });
        let dropped = self.removals().iter().filter(move |it| it.after_serial < serial);
        added.map(|(_, it)| &it.digest[..]).chain(dropped.map(|it| it.samples.code()))
    }

    /// How many samples have been added or dropped since the job began.
    pub fn changed_samples(&self) -> u64 {
        let Some(grid) = &self.grid else { return 0 };
        let added = grid.sources.iter().filter(|it| it.added_at.is_some()).map(|it| it.samples);
        added.sum::<u64>() + grid.dropped_count()
    }

    /// Copies of a job's settings that have the same mark have the same changes. It is 0 if there are none.
    pub fn changes_mark(&self) -> u64 {
        let mut hasher = blake3::Hasher::new();
        let parts = self.additions().iter().map(|it| &it.digest[..]);
        for part in parts.chain(self.removals().iter().map(|it| it.samples.code())) {
            hasher.update(&(part.len() as u64).to_le_bytes()).update(part);
        }
        if hasher.count() == 0 {
            0
        } else {
            u64::from_le_bytes(hasher.finalize().as_bytes().as_chunks().0[0])
        }
    }

    /// Whether neither copy of a job's settings has all additions of the other. The same ids then mean other samples.
    pub fn has_other_additions_than(&self, other: &Self) -> bool {
        self.additions_shared_with(other) < self.additions().len().min(other.additions().len())
    }

    /// Whether another copy of the job's settings has an addition or a drop that this one lacks.
    pub fn lacks_a_change_of(&self, other: &Self) -> bool {
        self.additions_shared_with(other) < other.additions().len()
            || self.clone().with_drops_of(other, 0) != *self
    }

    /// Whether this epoch or an earlier one reads an addition that another copy of the job's settings lacks.
    pub fn adds_beyond(&self, other: &Self, epoch: Epoch) -> bool {
        let Some(grid) = &self.grid else { return false };
        let mut unshared = grid.added().skip(self.additions_shared_with(other));
        unshared.any(|(source, _)| grid.first_epoch_of(source).is_some_and(|first| first <= epoch))
    }

    /// How many of their first additions are of the same samples, wherever those were read.
    pub fn additions_shared_with(&self, other: &Self) -> usize {
        let [own, theirs] = [self, other].map(|it| {
            let added = it.grid.iter().flat_map(GridSpec::added);
            added.map(|(source, addition)| (&source.name, source.weight, addition.digest, addition.read_as))
        });
        own.zip(theirs).take_while(|(own, theirs)| own == theirs).count()
    }

    /// With the changes of another copy of the job's settings too, as if they followed the release of this serial.
    /// If that [has other additions](Self::has_other_additions_than), those are left out, with the drops from them.
    pub fn with_changes_of(&self, other: &Self, serial: u64) -> Self {
        let (mut spec, shared) = (self.clone(), self.additions_shared_with(other));
        let (Some(grid), Some(theirs)) = (&mut spec.grid, &other.grid) else { return spec };
        if shared == grid.additions.len() && shared < theirs.additions.len() {
            grid.sources.extend(theirs.sources.iter().skip(grid.sources.len()).cloned());
            grid.additions.extend_from_slice(&theirs.additions[shared..]);
            spec.sizes = other.sizes.clone();
        }
        spec.with_drops_of(other, serial)
    }

    /// As [`Self::with_changes_of`], but only with the drops from the sources that both have.
    #[must_use]
    pub fn with_drops_of(self, other: &Self, serial: u64) -> Self {
        let (shared, mut spec) = (self.additions_shared_with(other), self);
        let (Some(grid), Some(theirs)) = (&mut spec.grid, &other.grid) else { return spec };
        let unshared: u64 = theirs.added().skip(shared).map(|(source, _)| source.samples).sum();
        let same_ids = other.sizes.samples() - unshared;
        let shared_part = |Removal { from_epoch, samples, .. }: &Removal| match samples
            .last()
            .is_some_and(|last| last.0 >= same_ids)
        {
            true => (samples.retaining(|id| id.0 < same_ids), *from_epoch),
            false => (samples.clone(), *from_epoch),
        };
        grid.remove(theirs.removals.iter().map(shared_part), serial);
        spec
    }

    /// With each takedown as a drop of its own, as if it followed a release of the epoch before `from_epoch`.
    #[must_use]
    pub fn with_takedowns(mut self, takedowns: &[SampleSet], from_epoch: Epoch) -> Self {
        if let Some(grid) = &mut self.grid {
            grid.remove(takedowns.iter().map(|it| (it.clone(), from_epoch)), 0);
        }
        self
    }

    /// As [`Self::with_changes_of`], but where the two have other additions, this one's are left out.
    pub fn yielding_to(&self, other: &Self, serial: u64) -> Self {
        let (mut spec, shared) = (self.clone(), self.additions_shared_with(other));
        if let Some(grid) = spec.grid.as_mut().filter(|_| self.has_other_additions_than(other)) {
            grid.sources.truncate(grid.sources.len().saturating_sub(grid.additions.len() - shared));
            grid.additions.truncate(shared);
            let left = grid.sources.iter().map(|source| source.samples).sum();
            grid.removals.iter_mut().for_each(|it| it.samples = it.samples.retaining(|id| id.0 < left));
            grid.removals.retain(|it| !it.samples.is_empty());
        }
        spec.with_changes_of(other, serial)
    }

    /// With no addition that begins earlier than it does in another copy.
    #[must_use]
    pub fn adding_no_earlier_than(self, other: &Self) -> Self {
        let theirs = other.grid.iter().flat_map(GridSpec::added).map(|(source, _)| source.added_at);
        let shared = self.additions_shared_with(other);
        self.putting_off_additions(theirs.take(shared))
    }

    /// With each addition in turn beginning no earlier than that epoch, nor than the one before it.
    #[must_use]
    pub fn putting_off_additions(mut self, mut epochs: impl Iterator<Item = Option<Epoch>>) -> Self {
        let sources = self.grid.iter_mut().flat_map(|grid| &mut grid.sources);
        let mut earliest = None;
        for source in sources.filter(|source| source.added_at.is_some()) {
            earliest = earliest.max(epochs.next().flatten().filter(|&it| Some(it) > source.added_at));
            source.added_at = source.added_at.max(earliest);
        }
        self
    }

    /// These settings without the removals that an earlier copy has. Absent if that copy lacks no change.
    pub fn changes_beyond(&self, earlier: Option<&Self>) -> Option<Self> {
        let Some(earlier) = earlier else { return self.has_changed_corpus().then(|| self.clone()) };
        let all = earlier.with_changes_of(self, 0).adding_no_earlier_than(self);
        let mut new = self.clone();
        new.grid.as_mut()?.removals = all.removals()[earlier.removals().len()..].into();
        (all != *earlier).then_some(new)
    }

    /// With a change that follows the release of this serial and epoch, if there has been one. A change that has been
    /// made already changes nothing, so that a request can be repeated.
    pub fn changed(
        &self,
        change: &CorpusChange,
        last_release: Option<(u64, Epoch)>,
    ) -> Result<Self, GridError> {
        let mut spec = self.clone();
        let grid = spec.grid.as_mut().ok_or(GridError::NoReaders)?;
        let (after_serial, from_epoch) =
            last_release.map_or((0, grid.epoch_offset), |(serial, epoch)| (serial, epoch.saturating_add(1)));
        match change.clone() {
            CorpusChange::Add { name, weight, sizes, addition, sources_before, not_before } => {
                if grid.added().any(|(source, it)| source.name == name && it.digest == addition.digest) {
                    return Ok(spec);
                }
                if !sizes.validation_ids().is_empty() {
                    return Err(GridError::GrowthWithValidation);
                }
                grid.sources = grid.sources_of(&self.sizes).into_iter().map(|(source, _)| source).collect();
                if grid.sources.len() != sources_before {
                    return Err(GridError::Overtaken);
                }
                grid.sources.push(Source {
                    name,
                    samples: sizes.samples(),
                    weight,
                    added_at: Some(from_epoch.max(not_before)),
                });
                grid.additions.push(addition);
                spec.sizes = SizeProfile::joined([&self.sizes, &sizes]);
            }
            CorpusChange::Drop(samples) => grid.remove([(samples, from_epoch)], after_serial),
        }
        if !spec.sizes.is_valid() {
            return Err(GridError::Sources);
        }
        grid.check(&spec.sizes)?;
        // Two sides of a split job may have dropped all between them, but no operator means to.
        if grid.dropped_count() == spec.sizes.samples() && grid.removals != self.removals() {
            return Err(GridError::AllDropped);
        }
        Ok(spec)
    }
}
