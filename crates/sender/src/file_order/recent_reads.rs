//! The last pieces that were read from the store, or are being read.
//!
//! A new master or a new goal makes a sender drop all that it has read ahead. Its offer names these pieces' segments,
//! so it is given those again, and finds their samples here.

use std::{
    collections::VecDeque,
    sync::{Arc, Mutex},
};

use reshuffle_marks::mark;
use reshuffle_plan::SampleId;
use reshuffle_samples::{RangeReads, ReadError, ShardedCorpus};

/// More than a sender reads ahead at 1 Gbit/s. A faster one loses a fraction of a second.
const MOST_BYTES: u64 = 96 << 20;
/// The memory for a sample besides its bytes.
const BYTES_A_SAMPLE: u64 = 48;

type Done = Box<dyn FnOnce(RangeReads) + Send>;

#[derive(Default)]
pub struct RecentReads(Mutex<VecDeque<Arc<PieceRead>>>);

struct PieceRead {
    piece: u64,
    memory_bytes: u64,
    samples: Vec<SampleId>,
    state: Mutex<State>,
}

enum State {
    /// With who waits, each for the samples at these indices.
    Reading(Vec<(Vec<usize>, Done)>),
    Read(RangeReads),
}

impl RecentReads {
    /// As [`ShardedCorpus::read_in_ranges`], for samples of one piece that span so many bytes.
    pub fn read(
        &self,
        corpus: &dyn ShardedCorpus,
        piece: u64,
        bytes: u64,
        samples: Vec<SampleId>,
        done: Done,
    ) {
        let mut pieces = self.0.lock().expect("no holder panics");
        let mut of_the_piece = pieces.iter().filter(|it| it.piece == piece);
        if let Some((known, indices)) =
            of_the_piece.find_map(|it| Some((it.clone(), it.indices_of(&samples)?)))
        {
            drop(pieces);
            mark!("a sender finds a range among those that it has read");
            return match &mut *known.state.lock().expect("no holder panics") {
                State::Reading(waiters) => waiters.push((indices, done)),
                State::Read(reads) => done(pick(reads, &indices)),
            };
        }
        let memory_bytes = bytes + BYTES_A_SAMPLE * samples.len() as u64;
        let state = State::Reading(vec![((0..samples.len()).collect(), done)]).into();
        let new = Arc::new(PieceRead { piece, memory_bytes, samples, state });
        pieces.push_back(new.clone());
        while pieces.iter().map(|it| it.memory_bytes).sum::<u64>() > MOST_BYTES {
            pieces.pop_front();
        }
        drop(pieces);
        let read = new.clone();
        corpus.read_in_ranges(&new.samples, Box::new(move |reads| read.finish(reads)));
    }

    pub fn pieces(&self) -> Vec<u64> {
        self.0.lock().expect("no holder panics").iter().map(|it| it.piece).collect()
    }

    /// Has the piece read anew, since a read has failed, or its file has changed and may be put back.
    pub fn forget(&self, piece: u64) {
        self.0.lock().expect("no holder panics").retain(|it| it.piece != piece);
    }
}

impl PieceRead {
    /// Absent unless it has all of these samples, which are in file order.
    fn indices_of(&self, wanted: &[SampleId]) -> Option<Vec<usize>> {
        let mut own = self.samples.iter().enumerate();
        wanted.iter().map(|sample| Some(own.find(|(_, it)| *it == sample)?.0)).collect()
    }

    fn finish(&self, reads: RangeReads) {
        let mut state = self.state.lock().expect("no holder panics");
        if let State::Reading(waiters) = &mut *state {
            waiters.drain(..).for_each(|(indices, done)| done(pick(&reads, &indices)));
        }
        *state = State::Read(reads);
    }
}

/// The reads at these indices, up to the first error. `reads` end at theirs, which stands for all that follow.
fn pick(reads: &RangeReads, indices: &[usize]) -> RangeReads {
    let mut picked = RangeReads::new();
    for &index in indices {
        match reads.get(index).or(reads.last()).expect("a read gives its samples or an error") {
            Ok(bytes) => picked.push(Ok(bytes.clone())),
            Err(error) => {
                picked.push(Err(ReadError::new(error.recovery, &error.message)));
                break;
            }
        }
    }
    picked
}
