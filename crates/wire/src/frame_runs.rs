//! Puts a block's frames together in a small buffer, from ranges of its bytes that come in any order.

use std::ops::Range;

use smallvec::SmallVec;

use crate::{
    frame::{BlockId, Frame, Sharding},
    xor::xor_of_all,
};

/// A run stays in a core's first cache.
const RUN_BYTES: usize = 18 << 10;

/// `take(offset, frames)` gets each run of whole frames, with where that lies among all of the block's.
pub struct FrameRuns<'a, Take> {
    id: BlockId,
    sharding: Sharding,
    /// One run, and then a frame for each of `unfinished`.
    room: &'a mut Vec<u8>,
    /// The frames that a range has ended in. A place whose frame is finished is used again.
    unfinished: SmallVec<[Unfinished; 8]>,
    take: Take,
}

struct Unfinished {
    shard: usize,
    lacking_bytes: usize,
}

impl<'a, Take: FnMut(usize, &[u8])> FrameRuns<'a, Take> {
    pub fn new(id: BlockId, sharding: Sharding, room: &'a mut Vec<u8>, take: Take) -> Self {
        Self { id, sharding, room, unfinished: SmallVec::new(), take }
    }

    /// Sets these bytes of the block to the XOR of `terms`, each padded with zeros.
    pub fn set(&mut self, range: Range<usize>, terms: &[&[u8]]) {
        let (mut terms, mut at) = (SmallVec::<[&[u8]; 8]>::from_slice(terms), range.start);
        let shard_bytes = self.sharding.shard_bytes;
        while at < range.end {
            let (shard, offset) = (at / shard_bytes, at % shard_bytes);
            let whole = if offset == 0 { ((range.end - at) / shard_bytes).min(self.run_frames()) } else { 0 };
            if whole > 0 {
                self.set_whole(shard..shard + whole, &mut terms);
                at += whole * shard_bytes;
            } else {
                let bytes = (range.end - at).min(shard_bytes - offset);
                self.set_part(shard, offset..offset + bytes, &mut terms);
                at += bytes;
            }
        }
    }

    fn set_whole(&mut self, shards: Range<usize>, terms: &mut [&[u8]]) {
        let (frame_bytes, header_bytes) = (self.frame_bytes(), self.sharding.header_bytes());
        let run = grown_to(self.room, 0..shards.len() * frame_bytes);
        for (shard, frame) in shards.clone().zip(run.chunks_mut(frame_bytes)) {
            sum_next(&mut frame[header_bytes..], terms);
            Frame::finish(frame, self.id, self.sharding, shard as u16);
        }
        (self.take)(shards.start * frame_bytes, run);
    }

    fn set_part(&mut self, shard: usize, part: Range<usize>, terms: &mut [&[u8]]) {
        let (frame_bytes, header_bytes) = (self.frame_bytes(), self.sharding.header_bytes());
        let place = self.place_of(shard);
        let start = (self.run_frames() + place) * frame_bytes;
        let frame = grown_to(self.room, start..start + header_bytes + self.sharding.bytes_of(shard as u16));
        self.unfinished[place].lacking_bytes -= part.len();
        sum_next(&mut frame[header_bytes..][part], terms);
        if self.unfinished[place].lacking_bytes == 0 {
            Frame::finish(frame, self.id, self.sharding, shard as u16);
            (self.take)(shard * frame_bytes, frame);
        }
    }

    /// In `unfinished`, to which it is added if it has not begun.
    fn place_of(&mut self, shard: usize) -> usize {
        if let Some(place) = self.unfinished.iter().position(|it| it.shard == shard) {
            return place;
        }
        let fresh = Unfinished { shard, lacking_bytes: self.sharding.bytes_of(shard as u16) };
        let free = self.unfinished.iter().position(|it| it.lacking_bytes == 0);
        match free {
            Some(place) => self.unfinished[place] = fresh,
            None => self.unfinished.push(fresh),
        }
        free.unwrap_or(self.unfinished.len() - 1)
    }

    fn frame_bytes(&self) -> usize {
        self.sharding.header_bytes() + self.sharding.shard_bytes
    }

    fn run_frames(&self) -> usize {
        (RUN_BYTES / self.frame_bytes()).max(1)
    }
}

fn grown_to(room: &mut Vec<u8>, range: Range<usize>) -> &mut [u8] {
    room.resize(room.len().max(range.end), 0);
    &mut room[range]
}

/// Sets `target` to the XOR of the terms' first bytes, and drops those from them.
fn sum_next(target: &mut [u8], terms: &mut [&[u8]]) {
    xor_of_all(target, terms);
    terms.iter_mut().for_each(|term| *term = term.get(target.len()..).unwrap_or_default());
}
