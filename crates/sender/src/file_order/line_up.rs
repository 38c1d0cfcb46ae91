//! Puts a corpus's shards in a row, and cuts that into segments.
//!
//! Shards go by holder, and each holder's begin with a segment of their own. So no segment needs two senders' disks. A
//! sample's *position* is its offset in that row. Each shard is cut evenly into *pieces* of the size of one request, and a
//! piece belongs to the segment in which it begins, so that no request is cut in two.

use std::{ops::Range, sync::Arc};

use reshuffle_plan::SEGMENTS;
use reshuffle_samples::{Shard, ShardedCorpus};
use reshuffle_wire::file_order::{FileOrderOffer, LineUpId, RANGE_BYTES};

use super::recent_reads::RecentReads;

pub struct LineUp {
    pub corpus: Arc<dyn ShardedCorpus>,
    /// As of the survey. See [`Self::current_offer`].
    pub offer: FileOrderOffer,
    pub recent_reads: Arc<RecentReads>,
    /// Each shard's first position, by its index in the corpus.
    starts: Vec<u64>,
    /// The positions of each shard, in order.
    row: Vec<Range<u64>>,
    segment_bytes: u64,
}

impl LineUp {
    /// Absent if there are more holders than segments can tell apart.
    pub fn of(corpus: Arc<dyn ShardedCorpus>) -> Option<Self> {
        let (shards, place) = (corpus.shards(), corpus.place_among_holders());
        let (own_holder, holders) = (place.map(|it| it.0), place.map_or(1, |it| it.1));
        // An empty sample may lie at the very end of its shard.
        let length = |shard: &Shard| shard.bytes + 1;
        // Each holder's last segment may be nearly empty, and so may that of the shards with no holder.
        let full_segments = SEGMENTS.checked_sub(holders).filter(|&it| it > 0)?;
        let segment_bytes = shards.iter().map(length).sum::<u64>().div_ceil(full_segments.into()).max(1);
        let segments = |bytes: Range<u64>| {
            (bytes.start / segment_bytes) as u32..bytes.end.div_ceil(segment_bytes) as u32
        };

        let mut order = Vec::from_iter(0..shards.len());
        order.sort_by_key(|&index| shards[index].holder);
        let (mut starts, mut end, mut own) = (vec![0; shards.len()], 0_u64, 0..0);
        for share in order.chunk_by(|&a, &b| shards[a].holder == shards[b].holder) {
            let first = end.next_multiple_of(segment_bytes);
            end = first;
            for &index in share {
                starts[index] = end;
                end += length(&shards[index]);
            }
            if shards[share[0]].holder == own_holder {
                own = segments(first..end);
            }
        }

        let mut hasher = blake3::Hasher::new();
        for number in [corpus.samples(), segment_bytes].iter().chain(&starts) {
            hasher.update(&number.to_le_bytes());
        }
        let copied = shards.iter().zip(&starts).filter(|(shard, _)| shard.has_copy || shard.is_being_copied);
        let is_own = |shard: &&Shard| shard.holder.is_none() || shard.holder == own_holder;
        let offer = FileOrderOffer {
            line_up: LineUpId(u64::from_le_bytes(hasher.finalize().as_bytes().as_chunks().0[0])),
            holders,
            own,
            copies: copied.flat_map(|(shard, &start)| segments(start..start + length(shard))).collect(),
            in_memory: Default::default(),
            lacks_copies: shards.iter().filter(is_own).any(|shard| !shard.has_copy && shard.bytes > 0),
        };
        let row = order.iter().map(|&index| starts[index]..starts[index] + length(&shards[index])).collect();
        Some(Self { corpus, offer, recent_reads: Arc::default(), starts, row, segment_bytes })
    }

    pub fn current_offer(&self) -> FileOrderOffer {
        let segments = self.recent_reads.pieces().into_iter().map(|piece| self.segment_at(piece));
        FileOrderOffer { in_memory: segments.collect(), ..self.offer.clone() }
    }

    pub fn position(&self, shard: usize, offset: u64) -> u64 {
        self.starts[shard] + offset
    }

    pub fn segment_at(&self, position: u64) -> u32 {
        (self.piece_at(position) / self.segment_bytes) as u32
    }

    /// The first position of the piece that has this one.
    pub fn piece_at(&self, position: u64) -> u64 {
        let Range { start, end } = self.row[self.row.partition_point(|shard| shard.start <= position) - 1];
        let piece_bytes = (end - start).div_ceil(((end - start) / RANGE_BYTES).max(1));
        // A manifest that is not sound may place a sample beyond its shard's end.
        start + (position.min(end - 1) - start) / piece_bytes * piece_bytes
    }
}
