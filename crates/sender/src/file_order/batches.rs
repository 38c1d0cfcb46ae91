//! Cuts a run of samples in file order into batches. A batch that comes from an object store is one range of one shard.

use std::collections::VecDeque;

use reshuffle_plan::{MAX_PAYLOAD_BYTES, SizeProfile};
use reshuffle_wire::file_order::RANGE_BYTES;

use super::LineUp;
use crate::batch::{BatchMaker, Item, ShardRange};

/// `items` have one sample each, and come with its position.
pub fn cut_into_batches(
    line_up: &LineUp,
    mut items: VecDeque<(u64, Item)>,
    sizes: &SizeProfile,
    batches: &mut BatchMaker,
) {
    let size = |item: &Item| sizes.bounds(item.samples[0]).1;
    while let Some((first, item)) = items.front() {
        let (shard_end, is_remote) =
            (line_up.end_of_shard_at(*first), line_up.corpus.is_only_in_a_store(item.samples[0]));
        let mut in_shard = items.partition_point(|(position, _)| *position < shard_end);
        while in_shard > 0 {
            // A sample of several stripes is read one stripe at a time, which are large requests too.
            let fit = items.range(..in_shard).take_while(|it| is_remote && size(&it.1) <= MAX_PAYLOAD_BYTES);
            let run_length = fit.count();
            let run = Vec::from_iter(items.drain(..run_length));
            in_shard -= run.len().max(1);
            if run.is_empty() {
                batches.add(items.pop_front().expect("the shard has one left").1);
                continue;
            }
            let start = run[0].0;
            let span = run[run.len() - 1].0 + 1 - start;
            let piece_bytes = span.div_ceil((span / RANGE_BYTES).max(1));
            for piece in run.chunk_by(|a, b| (a.0 - start) / piece_bytes == (b.0 - start) / piece_bytes) {
                let (last_position, last) = &piece[piece.len() - 1];
                let bytes = last_position + size(last) - piece[0].0;
                let range =
                    ShardRange { corpus: line_up.corpus.clone(), bytes, later_reads: VecDeque::new() };
                batches.add_range(piece.iter().map(|(_, item)| item.clone()).collect(), range);
            }
        }
    }
}
