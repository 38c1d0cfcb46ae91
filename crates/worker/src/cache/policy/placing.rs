//! What the pipeline asks of the policy for each block: which of its samples to decode, and which to write.

use std::mem;

use reshuffle_marks::mark;
use reshuffle_plan::{Label, MAX_BRAID_SAMPLES, Mask, RecordId, RecordLabel};
use reshuffle_store::Round;
use smallvec::SmallVec;

use super::Policy;
use crate::tasks::{ArrivedBlock, BlockToDecode, BraidToDecode, DecodedBlock, GroupToDecode, Piece};

impl Policy {
    /// Makes the next questions about these records quick.
    pub fn prefetch(&self, records: &[RecordId]) {
        self.plan.prefetch(records);
        self.store.prefetch(records);
    }

    pub fn is_draft(&self, record: RecordId) -> bool {
        self.store.first_gap(record).is_some()
    }

    fn wants(&self, record: RecordId) -> bool {
        self.plan.wants(record) || self.is_draft(record)
    }

    /// What is wanted of a block, and how to read the side information for that.
    pub fn to_decode(&self, block: ArrivedBlock) -> BlockToDecode {
        let labels = &block.header.labels;
        let is_braid = (2..=MAX_BRAID_SAMPLES).contains(&labels.len()) && block.header.has_hashes();
        if is_braid && self.plan.has_fixed_packets() {
            return BlockToDecode::Braid(self.braid_to_decode(block));
        }
        let wants =
            labels.iter().rev().fold(0, |mask, it| mask << 1 | Mask::from(self.wants(it.sample.into())));
        let read = |it: &Label| {
            let may_serve =
                labels.len() > 1 && self.plan.holds(it.sample) && !self.plan.is_forgone(it.sample);
            may_serve.then(|| self.store.begin_read(it.sample.into(), it.size))?
        };
        let side_information = labels.iter().map(read).collect();
        BlockToDecode::Group(GroupToDecode { block, wants, side_information })
    }

    /// A braid reads only records that the plan keeps for these wants. Any other might be overwritten meanwhile.
    fn braid_to_decode(&self, block: ArrivedBlock) -> BraidToDecode {
        let (mut wants, mut side_information) = (SmallVec::new(), SmallVec::new());
        for (want, uses) in block.header.labels.iter().flat_map(|it| self.plan.awaited_with(it.sample)) {
            wants.push(want);
            for used in uses {
                if side_information.iter().all(|&(listed, _): &(RecordId, _)| listed != used) {
                    let read = self.store.size_of(used).and_then(|size| self.store.begin_read(used, size));
                    side_information.extend(read.map(|read| (used, read)));
                }
            }
        }
        BraidToDecode { block, wants, side_information }
    }

    /// How much more the disk would hold after [`Self::place`].
    pub fn room_wanted_for(&self, block: &DecodedBlock) -> u64 {
        let labels = block.pieces.iter().map(Piece::label);
        labels.filter(|label| self.plan.wants(label.record)).map(|label| label.size).sum()
    }

    /// As [`Self::place`], for as long as the block's samples are whole and are missing from the coming slice, if nothing
    /// need make way for them. Takes those out of the block, and returns their size.
    pub fn place_plainly(&mut self, block: &mut DecodedBlock, round: Round) -> u64 {
        let mut bytes = 0;
        let mut pieces = mem::take(&mut block.pieces).into_iter();
        for piece in pieces.by_ref() {
            let RecordLabel { record, size, .. } = *piece.label();
            let cohort = matches!(piece, Piece::Whole(_)).then(|| self.plan.admit(record, size)).flatten();
            match (piece, cohort) {
                (Piece::Whole(sample), Some(cohort)) => {
                    bytes += size;
                    if self.store.put(sample, cohort, round).is_err() {
                        self.lose(&[record]);
                    }
                }
                (piece, _) => {
                    block.pieces.push(piece);
                    break;
                }
            }
        }
        block.pieces.extend(pieces);
        bytes
    }

    /// Whether all of the block fits as it is, so that [`Self::place_plainly`] may be called.
    pub fn has_plain_room_for(&self, block: &DecodedBlock) -> bool {
        let bytes = block.pieces.iter().map(|piece| piece.label().size).sum();
        self.plan.has_room(bytes) && self.store.has_room(bytes)
    }

    /// Puts what is still wanted of a block into the store's next write, evicting lesser samples if need be.
    /// Returns the samples whose last stripe this was, if they have yet to pass their hash.
    pub fn place(&mut self, mut block: DecodedBlock, round: Round) -> Vec<RecordId> {
        self.spoilt_blocks += u64::from(block.is_spoilt());
        block.pieces.retain(|piece| self.wants(piece.label().record) && !self.is_leftover(piece));
        if !block.is_stripe {
            // All of it is in memory now, so if room is short its own side information can make way.
            for piece in &block.pieces {
                self.plan.stop_awaiting(piece.label().record);
            }
        }
        let mut completed = Vec::new();
        for piece in block.pieces {
            let record = piece.label().record;
            if self.store.size_of(record).is_some() {
                continue;
            }
            if !self.place_piece(piece, round) {
                tracing::debug!(%record, "could not decode a sample, or had no room for it");
                self.lose(&[record]);
                self.plan.stop_awaiting(record);
            } else if block.is_stripe && !self.is_draft(record) {
                self.plan.stop_awaiting(record);
                completed.extend(self.store.verified_in(record).is_none().then_some(record));
            }
        }
        self.changes += 1;
        completed
    }

    /// Whether the piece is from a coded stream that was abandoned. Its sample will still come plain.
    fn is_leftover(&self, piece: &Piece) -> bool {
        matches!(piece, Piece::Undecodable(label) if self.plan.segment_of(label.record).is_none())
    }

    fn place_piece(&mut self, piece: Piece, round: Round) -> bool {
        match piece {
            Piece::Whole(verified) => {
                let record = verified.label().record;
                if self.is_draft(record) {
                    self.lose(&[record]);
                }
                self.make_up_for_lent_room(verified.label().size);
                self.take_room_for(verified.label())
                    && self.store.put(verified, self.plan.join_cohort(record), round).is_ok()
            }
            Piece::Landed(landed) => {
                let record = landed.label().record;
                if self.is_draft(record) {
                    self.lose(&[record]);
                }
                let is_put = self.take_room_for(landed.label())
                    && self.store.put_landed(landed, self.plan.join_cohort(record)).is_ok();
                mark!("a sample that has landed is put", is_put);
                mark!("a sample that has landed is lost", !is_put);
                is_put
            }
            Piece::Stripe { label, offset, bytes, hash } => {
                if !self.is_draft(label.record) {
                    self.make_up_for_lent_room(label.size);
                    if !self.take_room_for(&label) || self.store.begin_draft(&label).is_err() {
                        return false;
                    }
                    self.plan.join_cohort(label.record);
                }
                self.store.add_part_hash(label.record, hash, round);
                self.store.put_part(&label, offset, bytes).is_ok()
            }
            Piece::Undecodable(_) | Piece::WrongHash(_) => false,
        }
    }

    /// The plan does not count samples that have landed and have yet to be placed. If one of `size` bytes needs their
    /// room, what would have made way for them goes now.
    fn make_up_for_lent_room(&mut self, size: u64) {
        if self.store.lent_bytes() == 0 || self.store.has_room(size) {
            return;
        }
        self.store.recall_unused_room();
        let spent = self.plan.take_newly_spent();
        self.free(spent);
        let victims = self.plan.make_free_room(size + self.store.lent_bytes());
        self.lose(&victims.unwrap_or_default());
    }

    /// Counts the sample as held, unless it is not worth what would have to go.
    fn take_room_for(&mut self, label: &RecordLabel) -> bool {
        if !self.plan.has_room(label.size) {
            let spent = self.plan.take_newly_spent();
            self.free(spent);
        }
        let Some(victims) = self.plan.make_room(label.record, label.size) else { return false };
        self.lose(&victims);
        self.plan.stored(label.record, label.size);
        true
    }
}
