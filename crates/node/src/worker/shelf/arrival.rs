//! From a block to the disk: decoding it, and finding room for what it yields, whole or in stripes.

use std::ops::Range;

use reshuffle_plan::{Label, Mask, SampleId, bits};
use reshuffle_store::PutError;
use reshuffle_wire::{block::Block, message::Malformed};

use super::{Shelf, is_full};
use crate::Time;

impl Shelf {
    pub fn receive(&mut self, now: Time, bytes: &mut [u8]) -> Result<(), Malformed> {
        let mut block = Block::parse(bytes)?;
        let (mut holds, mut wants) = (0 as Mask, 0 as Mask);
        for (index, label) in block.header.labels.iter().enumerate() {
            let (least, most) = self.sizes.bounds(label.sample);
            if !(least..=most).contains(&label.size) {
                return Err(Malformed("label"));
            }
            holds |= Mask::from(self.store.size_of(label.sample) == Some(label.size)) << index;
            wants |= Mask::from(self.wants(label.sample)) << index;
        }
        let segment = bits(wants).find_map(|index| self.intake.segment_of(block.header.labels[index].sample));
        if segment.is_some_and(|segment| self.intake.cohort_has_left_by(segment)) && self.intake.has_spent() {
            self.sync(now);
        }
        let mut used = Vec::new();
        let decoding = block.decode(holds, wants, &mut self.scratch, |label, offset, into| {
            used.push(label.sample);
            self.store.read_at(label.sample, offset, into)
        });

        let (labels, is_whole) = (&block.header.labels, block.header.stripes() == 1);
        // What was to come plain still will. This block is left over from a stream that was abandoned.
        let is_leftover = |&index: &usize| {
            block.decoded(index).is_none() && self.intake.segment_of(labels[index].sample).is_none()
        };
        let wants = bits(wants).filter(is_leftover).fold(wants, |wants, index| wants ^ 1 << index);
        if is_whole {
            // All of it is in memory now, so if room is short the side information can make way.
            bits(wants).for_each(|index| self.intake.stop_awaiting(labels[index].sample));
        }
        let mut suspect = decoding.is_err();
        for index in bits(wants) {
            let label = &labels[index];
            let mut outcome = self.take_from(now, &block, index);
            // Side information makes way only under a forced limit, and the next copy may come later.
            if let Err(PutError::Io(error)) = &outcome
                && is_full(error)
            {
                self.delete(label.sample);
                self.complain(now, error);
                self.yield_to_index(now, label.sample);
                outcome = self.take_from(now, &block, index);
            }
            match &outcome {
                Ok(true) => continue,
                Ok(false) => {}
                Err(PutError::WrongHash) => suspect = true,
                Err(PutError::Io(error)) => self.complain(now, error),
            }
            self.delete(label.sample);
            self.intake.stop_awaiting(label.sample);
        }
        if suspect {
            used.into_iter().for_each(|sample| _ = self.verify(sample));
        }
        self.write_overdue(now, bits(wants).map(|index| labels[index].size).sum());
        self.has_changed = true;
        Ok(())
    }

    /// The data file's holes may be the very room that the index lacks for a sample that trainers wait for.
    fn yield_to_index(&mut self, now: Time, sample: SampleId) {
        let length = self.store.length_that_feeds_index().filter(|_| self.intake.is_urgent(sample));
        let Some(length) = length else { return };
        let mut outcome = self.shrink_to(now, length);
        if outcome.as_ref().is_err_and(is_full) {
            // No room even for a move's second record. Fetched again, these samples fill the holes.
            let mut in_the_way = self.store.samples_beyond(length);
            in_the_way.retain(|&other| self.intake.is_pinned(sample) || !self.intake.is_pinned(other));
            in_the_way.into_iter().for_each(|other| self.delete(other));
            outcome = self.shrink_to(now, length);
        }
        if outcome.is_ok() {
            self.intake.set_forced_limit(None);
        }
    }

    /// Whether the sample was decoded, and there was room.
    fn take_from(&mut self, now: Time, block: &Block, index: usize) -> Result<bool, PutError> {
        let (label, is_whole) = (&block.header.labels[index], block.header.stripes() == 1);
        match block.decoded(index) {
            _ if self.store.size_of(label.sample).is_some() => Ok(true),
            Some(bytes) if is_whole && !self.drafts.contains_key(&label.sample) => {
                Ok(self.postpone(now, label, bytes)? || self.put(now, label, bytes)?)
            }
            Some(bytes) => self.put_stripe(now, label, block.header.span(index), bytes),
            None => Ok(false),
        }
    }

    fn wants(&self, sample: SampleId) -> bool {
        self.intake.wants(sample) || self.drafts.contains_key(&sample)
    }

    /// Whether there was room.
    pub(super) fn put(&mut self, now: Time, label: &Label, bytes: &[u8]) -> Result<bool, PutError> {
        if !self.make_room(now, label) {
            return Ok(false);
        }
        self.store.put_among(self.intake.join_cohort(label.sample), label, bytes)?;
        self.intake.stored(label.sample, label.size);
        self.wrote(now);
        Ok(true)
    }

    fn put_stripe(
        &mut self,
        now: Time,
        label: &Label,
        span: Range<u64>,
        bytes: &[u8],
    ) -> Result<bool, PutError> {
        if !self.drafts.contains_key(&label.sample) {
            if !self.make_room(now, label) {
                return Ok(false);
            }
            self.store.begin(label)?;
            self.intake.join_cohort(label.sample);
            self.intake.began_draft(label.sample, label.size);
        }
        let to_come =
            self.drafts.entry(label.sample).or_insert_with(|| std::iter::once(0..label.size).collect());
        let around =
            |gap: &Range<u64>| [gap.start..gap.end.min(span.start), gap.start.max(span.end)..gap.end];
        *to_come = to_come.iter().flat_map(around).filter(|gap| !gap.is_empty()).collect();
        let is_last = to_come.is_empty();
        if !bytes.is_empty() {
            self.store.write_part(label.sample, span.start, bytes)?;
        }
        if is_last {
            self.drafts.remove(&label.sample);
            self.store.finish(label.sample)?;
            self.intake.finished_draft(label.sample);
        }
        self.wrote(now);
        Ok(true)
    }

    fn make_room(&mut self, now: Time, label: &Label) -> bool {
        self.regrow_for(label.size);
        if !self.intake.has_room(label.size) && self.intake.has_spent() {
            if self.sync_began == Some(now) {
                // With a backlog and a full disk, a sync for each block would keep the worker silent for minutes.
                // A crash before the next one costs the plain sends of what this side information yielded.
                self.free_spent();
            } else {
                self.sync(now);
                self.intake.make_headroom(label.size).into_iter().for_each(|victim| self.delete(victim));
            }
        }
        let Some(victims) = self.intake.make_room(label.sample, label.size) else { return false };
        victims.into_iter().for_each(|victim| self.delete(victim));
        true
    }

    fn wrote(&mut self, now: Time) {
        self.unsynced_since.get_or_insert(now);
        self.trouble.iter_mut().for_each(|trouble| trouble.easing = now >= trouble.retry_at);
    }

    /// The samples that have come in part.
    pub fn drafts(&self) -> impl Iterator<Item = SampleId> {
        self.drafts.keys().copied()
    }

    /// The first bytes that a draft lacks.
    pub fn first_gap(&self, sample: SampleId) -> Option<Range<u64>> {
        self.drafts.get(&sample)?.first().cloned()
    }
}
