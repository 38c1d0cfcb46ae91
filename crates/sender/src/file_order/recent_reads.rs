//! The last pieces that were read from the store.
//!
//! A new master or a new goal makes a sender drop all that it has read ahead. It is then given the same segments again,
//! and finds their samples here.

use std::{collections::VecDeque, sync::Mutex};

use bytes::Bytes;
use reshuffle_plan::SampleId;
use reshuffle_samples::RangeReads;

/// More than a sender reads ahead at 1 Gbit/s. A faster one loses a fraction of a second.
const MOST_BYTES: u64 = 96 << 20;

#[derive(Default)]
pub struct RecentReads(Mutex<VecDeque<PieceRead>>);

struct PieceRead {
    piece: u64,
    /// The memory that the samples keep, with the gaps between them.
    bytes: u64,
    samples: Vec<(SampleId, Bytes)>,
}

impl RecentReads {
    pub fn keep(&self, piece: u64, bytes: u64, samples: &[SampleId], reads: &RangeReads) {
        let read = samples
            .iter()
            .zip(reads)
            .map_while(|(&sample, read)| Some((sample, read.as_ref().ok()?.clone())));
        let new = PieceRead {
            piece,
            bytes: bytes + size_of::<(SampleId, Bytes)>() as u64 * reads.len() as u64,
            samples: read.collect(),
        };
        let mut pieces = self.0.lock().expect("no holder panics");
        pieces.push_back(new);
        let mut all_bytes: u64 = pieces.iter().map(|it| it.bytes).sum();
        while all_bytes > MOST_BYTES
            && let Some(oldest) = pieces.pop_front()
        {
            all_bytes -= oldest.bytes;
        }
    }

    /// The bytes of these samples of a piece, which are in file order, if all are here.
    pub fn find(&self, piece: u64, samples: &[SampleId]) -> Option<RangeReads> {
        let pieces = self.0.lock().expect("no holder panics");
        pieces.iter().filter(|it| it.piece == piece).find_map(|it| {
            let mut kept = it.samples.iter();
            samples
                .iter()
                .map(|wanted| Some(Ok(kept.find(|(sample, _)| sample == wanted)?.1.clone())))
                .collect()
        })
    }

    /// Has the piece read anew, since its file may have changed and may be put back.
    pub fn forget(&self, piece: u64) {
        self.0.lock().expect("no holder panics").retain(|it| it.piece != piece);
    }
}
