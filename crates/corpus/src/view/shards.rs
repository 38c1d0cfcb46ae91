//! The shards of the whole corpus, with only a view's samples in them.

use std::sync::Arc;

use reshuffle_plan::SampleId;
use reshuffle_samples::{RangeReads, ReadError, Shard, ShardedCorpus};

use crate::{Manifest, manifest::batches_of_ids};

pub struct ViewShards {
    pub view: Manifest,
    pub whole: Arc<dyn ShardedCorpus>,
}

impl ShardedCorpus for ViewShards {
    fn samples(&self) -> u64 {
        self.view.sizes().samples()
    }

    fn place_among_holders(&self) -> Option<(u32, u32)> {
        self.whole.place_among_holders()
    }

    fn shard_count(&self) -> usize {
        self.whole.shard_count()
    }

    fn shards(&self) -> Vec<Shard> {
        self.whole.shards()
    }

    /// The view's list rises as the whole scan does, so the two are read side by side.
    fn scan(&self, found: &mut dyn FnMut(SampleId, usize, u64)) -> Result<(), ReadError> {
        let mut outcome = Ok(());
        let lists = batches_of_ids(self.samples())
            .map_while(|ids| self.view.ids_in_whole(ids).map_err(|error| outcome = Err(error)).ok());
        let mut chosen = lists.flatten().zip(0..).peekable();
        self.whole.scan(&mut |in_whole, shard, offset| {
            if let Some((_, id)) = chosen.next_if(|&(next, _)| next == in_whole) {
                found(SampleId(id), shard, offset);
            }
        })?;
        drop(chosen);
        Ok(outcome?)
    }

    fn is_only_in_a_store(&self, sample: SampleId) -> bool {
        self.view.id_in_whole(sample).is_ok_and(|in_whole| self.whole.is_only_in_a_store(in_whole))
    }

    fn read_in_ranges(&self, samples: &[SampleId], done: Box<dyn FnOnce(RangeReads) + Send>) {
        match samples.iter().map(|&sample| self.view.id_in_whole(sample)).collect::<Result<Vec<_>, _>>() {
            Ok(in_whole) => self.whole.read_in_ranges(&in_whole, done),
            Err(error) => done(vec![Err(error.into())]),
        }
    }
}
