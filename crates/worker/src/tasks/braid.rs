//! From a braid's packets and stored records to new records, each a sample or an XOR.
//!
//! A sample is judged by its label alone. So an XOR that has rotted, or was made from wrong bytes, can only make a later
//! sample fail its hash, and that sample is then fetched.

use std::{io, ops::Range};

use bytes::Bytes;
use reshuffle_plan::{Cast, MAX_BRAID_SAMPLES, Mask, RecordId, RecordLabel, solve};
use reshuffle_store::{Disk, PartHash, tasks::ReadTask};
use reshuffle_wire::{
    block::{Header, read_in_pieces},
    pool::Pool,
    xor::xor,
};
use smallvec::SmallVec;

use super::decode::{ArrivedBlock, Output, Piece, Yield};

pub struct BraidToDecode {
    pub block: ArrivedBlock,
    /// Both may have records of other braids, which are passed over.
    pub wants: SmallVec<[RecordId; 4]>,
    pub side_information: SmallVec<[(RecordId, ReadTask); 3]>,
}

/// How one record is made: the XOR of some *terms*, which count through the packets and then the side information.
struct Recipe {
    record: RecordId,
    mask: Mask,
    terms: SmallVec<[usize; MAX_BRAID_SAMPLES]>,
    /// Where in the buffer of all that the block yields.
    place: Range<usize>,
}

impl BraidToDecode {
    pub(super) fn decode(
        mut self,
        disk: &dyn Disk,
        scratch: &mut Vec<u8>,
        buffers: &Pool,
        to_hash: &mut Vec<Bytes>,
    ) -> Yield {
        let (terms, recipes) = self.recipes();
        let mut made = buffers.take(recipes.last().map_or(0, |last| last.place.end));
        let mut used = SmallVec::new();
        let reading = self.make(&terms, &recipes, &mut made, &mut used, disk, scratch);

        let (memory_bytes, made) = (self.block.memory_bytes(), buffers.share(made));
        let mut header = self.block.header;
        let output = |recipe: &Recipe| output(&mut header, recipe, made.slice(recipe.place.clone()), to_hash);
        let outputs = recipes.iter().filter(|_| reading.is_ok()).map(output).collect();
        Yield {
            outputs,
            is_stripe: header.stripes() > 1,
            used,
            has_read_error: reading.is_err(),
            memory_bytes,
        }
    }

    /// The mask of each term, and a recipe for each want that follows from them.
    fn recipes(&mut self) -> (SmallVec<[Mask; 8]>, SmallVec<[Recipe; 3]>) {
        let header = &self.block.header;
        let cast = Cast(std::array::from_fn(|at| header.labels.get(at).map(|label| label.sample)));
        let mut terms = SmallVec::from_slice(&header.packets);
        self.side_information
            .retain(|(record, _)| cast.mask_of(*record).map(|mask| terms.push(mask)).is_some());
        let mut end = 0;
        let recipe = |&record: &RecordId| {
            let mask = cast.mask_of(record)?;
            let (terms, start) = (solve(&terms, mask)?, end);
            end += length(header.span_of_xor(mask));
            Some(Recipe { record, mask, terms, place: start..end })
        };
        // A faulty block may name a sample twice.
        let distinct = self.wants.iter().enumerate().filter(|&(at, it)| !self.wants[..at].contains(it));
        let recipes = distinct.map(|(_, record)| record).filter_map(recipe).collect();
        (terms, recipes)
    }

    /// Reads each term that is needed once, and lists the records among them in `used`.
    fn make(
        &self,
        terms: &[Mask],
        recipes: &[Recipe],
        made: &mut [u8],
        used: &mut SmallVec<[RecordId; 3]>,
        disk: &dyn Disk,
        scratch: &mut Vec<u8>,
    ) -> io::Result<()> {
        let ArrivedBlock { header, bytes, payload_start } = &self.block;
        let packets = header.packet_ranges();
        for (term, &mask) in terms.iter().enumerate() {
            let takers = recipes.iter().filter(|recipe| recipe.terms.contains(&term));
            let mut take = |at: usize, piece: &[u8], term_bytes: usize| {
                for recipe in takers.clone() {
                    let target = made[recipe.place.clone()].get_mut(at..).unwrap_or_default();
                    if recipe.terms[0] != term {
                        xor(target, piece);
                        continue;
                    }
                    let (copied, rest) = target.split_at_mut(piece.len().min(target.len()));
                    copied.copy_from_slice(&piece[..copied.len()]);
                    if at + piece.len() == term_bytes {
                        rest.fill(0);
                    }
                }
            };
            match packets.get(term) {
                _ if takers.clone().next().is_none() => {}
                Some(packet) => take(0, &bytes[*payload_start..][packet.clone()], packet.len()),
                None => {
                    let ((record, read), span) =
                        (&self.side_information[term - packets.len()], header.span_of_xor(mask));
                    used.push(*record);
                    let read = |offset, into: &mut [u8]| read.run(disk, offset, into);
                    read_in_pieces(span.clone(), scratch, read, |at, piece| {
                        take(at, piece, length(span.clone()))
                    })?;
                }
            }
        }
        Ok(())
    }
}

fn output(
    header: &mut Header,
    &Recipe { record, mask, .. }: &Recipe,
    bytes: Bytes,
    to_hash: &mut Vec<Bytes>,
) -> Output {
    if !record.is_xor() {
        return Output::of(header, mask.trailing_zeros() as usize, bytes, to_hash);
    }
    if header.stripes() == 1 {
        to_hash.push(bytes);
        return Output::Xor(record);
    }
    let (size, offset) = (header.longest(mask), header.span_of_xor(mask).start);
    let label = RecordLabel { record, size, hash: [0; 32], key: Default::default() };
    Output::Other(Box::new(Piece::Stripe { label, offset, hash: PartHash::of(size, offset, &bytes), bytes }))
}

fn length(span: Range<u64>) -> usize {
    (span.end - span.start) as usize
}
