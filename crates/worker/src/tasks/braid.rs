//! From a braid's packets and stored records to new records, each a sample or an XOR.
//!
//! A sample is judged by its label alone. So an XOR that has rotted, or was made from wrong bytes, can only make a later
//! sample fail its hash, and that sample is then fetched.

use std::ops::Range;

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
    /// Whether it is made over its first term, in the block's payload. Otherwise it is made in a buffer beside that.
    is_in_place: bool,
    /// Where in one or the other.
    place: Range<usize>,
}

/// All that one block yields.
struct Recipes {
    /// The mask of each term.
    terms: SmallVec<[Mask; 8]>,
    all: SmallVec<[Recipe; 3]>,
    bytes_beside: usize,
}

impl BraidToDecode {
    pub(super) fn decode(
        self,
        disk: &dyn Disk,
        scratch: &mut Vec<u8>,
        buffers: &Pool,
        to_hash: &mut Vec<Bytes>,
    ) -> Yield {
        let block_bytes = self.block.memory_bytes();
        let Self {
            block: ArrivedBlock { mut header, mut bytes, payload_start },
            wants,
            mut side_information,
        } = self;
        let cast = Cast(std::array::from_fn(|at| header.labels.get(at).map(|label| label.sample)));
        let mut held = SmallVec::<[Mask; 3]>::new();
        side_information.retain(|(record, _)| cast.mask_of(*record).map(|mask| held.push(mask)).is_some());
        // A faulty block may name a sample twice.
        let distinct = wants.iter().enumerate().filter(|&(at, it)| !wants[..at].contains(it));
        let recipes =
            Recipes::new(&header, &held, distinct.filter_map(|(_, &it)| Some((it, cast.mask_of(it)?))));

        let (mut beside, mut used) = (buffers.take(recipes.bytes_beside), SmallVec::new());
        let read = |held: usize, offset, into: &mut [u8]| {
            let (record, read) = &side_information[held];
            if used.last() != Some(record) {
                used.push(*record);
            }
            read.run(disk, offset, into)
        };
        let reading = recipes.make(&header, &mut bytes[payload_start..], &mut beside, scratch, read);

        let memory_bytes = block_bytes + beside.capacity() as u64;
        let (payload, beside) = (bytes.share().slice(payload_start..), buffers.share(beside));
        let output = |recipe: &Recipe| {
            let made = if recipe.is_in_place { &payload } else { &beside }.slice(recipe.place.clone());
            output(&mut header, recipe, made, to_hash)
        };
        let outputs = recipes.all.iter().filter(|_| reading.is_ok()).map(output).collect();
        Yield {
            outputs,
            is_stripe: header.stripes() > 1,
            used,
            has_read_error: reading.is_err(),
            memory_bytes,
        }
    }
}

impl Recipes {
    /// One for each want that follows from the packets and what is `held`.
    fn new(header: &Header, held: &[Mask], wants: impl Iterator<Item = (RecordId, Mask)>) -> Self {
        let terms: SmallVec<_> = header.packets.iter().chain(held).copied().collect();
        let mut unclaimed: SmallVec<[_; 4]> = header.packet_ranges().into_iter().map(Some).collect();
        let mut bytes_beside = 0;
        let recipe = |(record, mask)| {
            let (terms, bytes) = (solve(&terms, mask)?, length(header.span_of_xor(mask)));
            let packet = unclaimed.get_mut(*terms.first()?).and_then(|it| it.take_if(|it| bytes <= it.len()));
            let start = packet.as_ref().map_or(bytes_beside, |packet| packet.start);
            bytes_beside += if packet.is_none() { bytes } else { 0 };
            Some(Recipe { record, mask, terms, is_in_place: packet.is_some(), place: start..start + bytes })
        };
        let all = wants.filter_map(recipe).collect();
        Self { terms, all, bytes_beside }
    }

    /// Goes through the terms in order, so a packet has been given to all its takers before a later term changes it.
    /// `read(held, offset, into)` is called for the pieces of each held record that is needed, once.
    fn make<E>(
        &self,
        header: &Header,
        payload: &mut [u8],
        beside: &mut [u8],
        scratch: &mut Vec<u8>,
        mut read: impl FnMut(usize, u64, &mut [u8]) -> Result<(), E>,
    ) -> Result<(), E> {
        let packets = header.packet_ranges();
        for (term, &mask) in self.terms.iter().enumerate() {
            let takers = self.all.iter().filter(|recipe| recipe.terms.contains(&term));
            if let Some(packet) = packets.get(term) {
                for recipe in takers {
                    let place = recipe.place.clone();
                    if !recipe.is_in_place {
                        recipe.take(term, &mut beside[place], &payload[packet.clone()], true);
                    } else if recipe.terms[0] != term
                        // Empty ranges may touch in any way, but they have nothing to add either.
                        && let Ok([target, source]) = payload.get_disjoint_mut([place, packet.clone()])
                    {
                        xor(target, source);
                    }
                }
            } else if takers.clone().next().is_some() {
                let span = header.span_of_xor(mask);
                let read = |offset, into: &mut [u8]| read(term - packets.len(), offset, into);
                read_in_pieces(span.clone(), scratch, read, |at, piece| {
                    for recipe in takers.clone() {
                        let room = if recipe.is_in_place { &mut *payload } else { &mut *beside };
                        let target = room[recipe.place.clone()].get_mut(at..).unwrap_or_default();
                        recipe.take(term, target, piece, at + piece.len() == length(span.clone()));
                    }
                })?;
            }
        }
        Ok(())
    }
}

impl Recipe {
    /// Adds a piece of a term to the record, of which `target` is all from there on.
    fn take(&self, term: usize, target: &mut [u8], piece: &[u8], is_last_piece: bool) {
        if self.terms[0] != term {
            return xor(target, piece);
        }
        let (copied, rest) = target.split_at_mut(piece.len().min(target.len()));
        copied.copy_from_slice(&piece[..copied.len()]);
        if is_last_piece {
            rest.fill(0);
        }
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

#[cfg(test)]
mod tests {
    use std::convert::Infallible;

    use reshuffle_plan::{Label, RandomKey, SampleId, bits};
    use reshuffle_wire::block::SCRATCH_BYTES;

    use super::*;

    #[test]
    fn whatever_follows_from_packets_and_records_is_made_right_in_place_or_beside() {
        let (mut in_place, mut beside_it) = (0, 0);
        for case in 0..400 {
            let (key, mut draws) = (RandomKey::new(case, "braid"), 0..);
            let mut below = |end: u64| key.draw(draws.next().unwrap()) % end;
            let longest = if case % 100 == 0 { 2 * SCRATCH_BYTES as u64 } else { 2 + case % 40 };
            let sizes = [(); 4].map(|()| below(longest));
            let [packets, held, wants] = [1 + case % 3, case % 4, 4]
                .map(|count| Vec::from_iter((0..count).map(|_| 1 + below(15) as Mask)));
            let xor_of = |mask: Mask| {
                let byte = |sample: usize, at| {
                    if at < sizes[sample] { (at * (sample as u64 + 3) % 251) as u8 + 1 } else { 0 }
                };
                let longest = bits(mask).map(|sample| sizes[sample]).max().unwrap();
                Vec::from_iter(
                    (0..longest).map(|at| bits(mask).fold(0, |sum, sample| sum ^ byte(sample, at))),
                )
            };
            let labels =
                (0..).zip(sizes).map(|(id, size)| Label { size, ..Label::of(SampleId(id), "", &[]) });
            let header = Header::new(labels.collect(), packets[..].into(), 0);

            let recipes = Recipes::new(&header, &held, wants.iter().map(|&mask| (SampleId(0).into(), mask)));
            let mut payload = Vec::from_iter(packets.iter().flat_map(|&packet| xor_of(packet)));
            let mut beside = vec![0xaa; recipes.bytes_beside];
            let read = |record: usize, offset: u64, into: &mut [u8]| {
                into.copy_from_slice(&xor_of(held[record])[offset as usize..][..into.len()]);
                Ok::<_, Infallible>(())
            };
            recipes.make(&header, &mut payload, &mut beside, &mut Vec::new(), read).unwrap();

            let terms = [packets, held].concat();
            assert_eq!(recipes.all.len(), wants.iter().filter(|&&it| solve(&terms, it).is_some()).count());
            for Recipe { mask, is_in_place, place, .. } in recipes.all {
                let (room, count) =
                    if is_in_place { (&payload, &mut in_place) } else { (&beside, &mut beside_it) };
                assert!(room[place] == xor_of(mask), "case {case}, mask {mask:b}");
                *count += 1;
            }
        }
        assert!(in_place > 200 && beside_it > 200, "{in_place} and {beside_it}");
    }
}
