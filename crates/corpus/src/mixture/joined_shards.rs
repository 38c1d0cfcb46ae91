//! The shards of several corpora, one corpus after another.

use std::sync::Arc;

use reshuffle_plan::{SampleId, SizeProfile};
use reshuffle_samples::{RangeReads, ReadError, Shard, ShardedCorpus};

use super::Member;

pub struct JoinedShards {
    parts: Vec<Part>,
}

struct Part {
    first_id: u64,
    sizes: SizeProfile,
    /// A member that has no shards counts as one, with its samples in the order of their ids.
    shards: Option<Arc<dyn ShardedCorpus>>,
    is_on_disk: bool,
}

impl JoinedShards {
    /// Absent if no member has shards.
    pub fn of(members: &[Member]) -> Option<Arc<dyn ShardedCorpus>> {
        let (mut parts, mut first_id) = (Vec::new(), 0);
        for Member { sizes, corpus, .. } in members {
            let (shards, is_on_disk) = (corpus.clone().in_shards(), corpus.is_on_disk());
            parts.push(Part { first_id, sizes: sizes.clone(), shards, is_on_disk });
            first_id += sizes.samples();
        }
        parts.iter().any(|part| part.shards.is_some()).then(|| Arc::new(Self { parts }) as _)
    }

    fn part_with(&self, sample: SampleId) -> &Part {
        &self.parts[self.parts.partition_point(|part| part.first_id <= sample.0) - 1]
    }
}

impl Part {
    fn shard_count(&self) -> usize {
        self.shards.as_ref().map_or(1, |shards| shards.shard_count())
    }

    fn own_id(&self, sample: SampleId) -> SampleId {
        SampleId(sample.0 - self.first_id)
    }
}

impl ShardedCorpus for JoinedShards {
    fn samples(&self) -> u64 {
        self.parts.iter().map(|part| part.sizes.samples()).sum()
    }

    fn place_among_holders(&self) -> Option<(u32, u32)> {
        self.parts.iter().find_map(|part| part.shards.as_ref()?.place_among_holders())
    }

    fn shard_count(&self) -> usize {
        self.parts.iter().map(Part::shard_count).sum()
    }

    fn shards(&self) -> Vec<Shard> {
        let shards_of = |part: &Part| match &part.shards {
            Some(shards) => shards.shards(),
            None => vec![Shard {
                bytes: part.sizes.bytes(),
                holder: None,
                has_copy: part.is_on_disk,
                is_being_copied: false,
            }],
        };
        self.parts.iter().flat_map(shards_of).collect()
    }

    fn scan(&self, found: &mut dyn FnMut(SampleId, usize, u64)) -> Result<(), ReadError> {
        let mut first_shard = 0;
        for part in &self.parts {
            let mut found = |SampleId(own_id), shard, offset| {
                found(SampleId(part.first_id + own_id), first_shard + shard, offset)
            };
            match &part.shards {
                Some(shards) => shards.scan(&mut found)?,
                None => (0..part.sizes.samples())
                    .for_each(|id| found(SampleId(id), 0, part.sizes.estimate_range(0..id))),
            }
            first_shard += part.shard_count();
        }
        Ok(())
    }

    fn is_only_in_a_store(&self, sample: SampleId) -> bool {
        let part = self.part_with(sample);
        part.shards.as_ref().is_some_and(|shards| shards.is_only_in_a_store(part.own_id(sample)))
    }

    fn read_in_ranges(&self, samples: &[SampleId], done: Box<dyn FnOnce(RangeReads) + Send>) {
        let Some(part) = samples.first().map(|&first| self.part_with(first)) else { return done(Vec::new()) };
        let own_ids = Vec::from_iter(samples.iter().map(|&sample| part.own_id(sample)));
        part.shards.as_ref().expect("only shards are read in ranges").read_in_ranges(&own_ids, done);
    }
}
