//! Cuts a segment's samples into batches. A batch that comes from an object store is one piece of a shard.

use std::{collections::VecDeque, sync::Arc};

use reshuffle_plan::{MAX_PAYLOAD_BYTES, SizeProfile};

use super::LineUp;
use crate::batch::{BatchMaker, Item, ShardRange};

/// `items` have one sample each, and come in order with its position.
pub fn cut_into_batches(
    line_up: &Arc<LineUp>,
    items: &[(u64, Item)],
    sizes: &SizeProfile,
    batches: &mut BatchMaker,
) {
    let size = |item: &Item| sizes.bounds(item.samples[0]).1;
    // A sample of several stripes is read one stripe at a time, and those are large requests too.
    let is_one_block = |item: &Item| size(item) <= MAX_PAYLOAD_BYTES;
    let go_together = |(at, one): &(u64, Item), (next_at, next): &(u64, Item)| {
        line_up.piece_at(*at) == line_up.piece_at(*next_at) && is_one_block(one) && is_one_block(next)
    };
    for run in items.chunk_by(go_together) {
        let ((start, first), (last_start, last)) = (&run[0], &run[run.len() - 1]);
        let items = run.iter().map(|(_, item)| item.clone());
        if is_one_block(first) && line_up.corpus.is_only_in_a_store(first.samples[0]) {
            let (line_up, piece, bytes) =
                (line_up.clone(), line_up.piece_at(*start), last_start + size(last) - start);
            batches.add_range(
                items.collect(),
                ShardRange { line_up, piece, bytes, later_reads: VecDeque::new() },
            );
        } else {
            items.for_each(|item| batches.add(item));
        }
    }
}
