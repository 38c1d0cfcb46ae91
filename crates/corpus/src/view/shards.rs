//! The shards of the whole corpus, with only a view's samples in them.

use std::{
    cmp::Reverse,
    collections::{BinaryHeap, binary_heap::PeekMut},
    ops::Range,
    sync::Arc,
    vec,
};

use reshuffle_plan::SampleId;
use reshuffle_samples::{RangeReads, ReadError, Shard, ShardedCorpus};

use crate::{CorpusError, Manifest};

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

    /// The whole corpus is scanned in the order of its ids, so the chosen samples are read beside it in that order.
    fn scan(&self, found: &mut dyn FnMut(SampleId, usize, u64)) -> Result<(), ReadError> {
        let mut chosen = InWholeOrder::of(&self.view)?;
        let mut outcome = Ok(());
        self.whole.scan(&mut |in_whole, shard, offset| match chosen.take_if_next(in_whole) {
            Ok(Some(sample)) => found(sample, shard, offset),
            Ok(None) => {}
            Err(error) => outcome = Err(error),
        })?;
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

/// A view's training samples in the order of their ids in the whole manifest. Those rise only within each of the view's
/// sources, so the sources are merged.
struct InWholeOrder<'a> {
    view: &'a Manifest,
    sources: Vec<Unread>,
    /// For each source that has samples left: the next one's id in the whole manifest, and the source's number.
    next: BinaryHeap<Reverse<(SampleId, usize)>>,
}

/// What is left of one source.
struct Unread {
    ids: Range<u64>,
    /// The ids in the whole manifest of those that follow the first.
    read_ahead: vec::IntoIter<SampleId>,
}

impl<'a> InWholeOrder<'a> {
    const IDS_A_READ: u64 = 256;

    fn of(view: &'a Manifest) -> Result<Self, CorpusError> {
        let unread = |ids| Unread { ids, read_ahead: Vec::new().into_iter() };
        let sources = Vec::from_iter(view.ids_of_sources().into_iter().map(unread));
        let mut merged = Self { view, sources, next: BinaryHeap::new() };
        (0..merged.sources.len()).try_for_each(|source| merged.line_up(source))?;
        Ok(merged)
    }

    /// The view's id for this sample of the whole manifest, if it is the next one.
    fn take_if_next(&mut self, in_whole: SampleId) -> Result<Option<SampleId>, CorpusError> {
        let Some(next) = self.next.peek_mut().filter(|next| next.0.0 == in_whole) else { return Ok(None) };
        let Reverse((_, source)) = PeekMut::pop(next);
        let sample = self.sources[source].ids.next().map(SampleId);
        self.line_up(source).map(|()| sample)
    }

    /// Puts a source's next sample, if it has one, among the others.
    fn line_up(&mut self, source: usize) -> Result<(), CorpusError> {
        let Unread { ids, read_ahead } = &mut self.sources[source];
        if read_ahead.len() == 0 {
            *read_ahead =
                self.view.ids_in_whole(ids.start..ids.end.min(ids.start + Self::IDS_A_READ))?.into_iter();
        }
        self.next.extend(read_ahead.next().map(|in_whole| Reverse((in_whole, source))));
        Ok(())
    }
}
