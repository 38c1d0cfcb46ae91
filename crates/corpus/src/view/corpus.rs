//! A view's samples, read from the whole corpus.

use std::sync::Arc;

use reshuffle_plan::{Label, SampleId};
use reshuffle_samples::{
    Corpus, Demand, ReadError, Reads, Recovery, RemoteCorpus, SampleReader, ShardedCorpus,
};

use super::shards::ViewShards;
use crate::Manifest;

pub struct ViewCorpus {
    pub view: Manifest,
    pub whole: Arc<dyn Corpus>,
}

impl ViewCorpus {
    fn label_in_whole(&self, label: &Label) -> Result<Label, ReadError> {
        Ok(Label { sample: self.view.id_in_whole(label.sample)?, ..label.clone() })
    }
}

impl Corpus for ViewCorpus {
    fn digest(&self) -> [u8; 32] {
        self.view.digest()
    }

    fn label(&self, sample: SampleId) -> Result<Label, ReadError> {
        Ok(Label { sample, ..self.whole.label(self.view.id_in_whole(sample)?)? })
    }

    fn original_size(&self, sample: SampleId) -> Result<u64, ReadError> {
        self.whole.original_size(self.view.id_in_whole(sample)?)
    }

    fn open(&self, sample: SampleId) -> Result<(Label, Box<dyn SampleReader + '_>), ReadError> {
        let (label, reader) = self.whole.open(self.view.id_in_whole(sample)?)?;
        Ok((Label { sample, ..label }, reader))
    }

    fn read_at(&self, label: &Label, offset: u64, into: &mut [u8]) -> Result<(), ReadError> {
        self.whole.read_at(&self.label_in_whole(label)?, offset, into)
    }

    fn changed(&self, label: &Label) -> ReadError {
        self.label_in_whole(label).map_or_else(|error| error, |label| self.whole.changed(&label))
    }

    fn note_dropped(&self, sample: SampleId) {
        if let Ok(in_whole) = self.view.id_in_whole(sample) {
            self.whole.note_dropped(in_whole);
        }
    }

    fn expect_reads(&self, demand: Demand) {
        // Ranges of a view in file order skip its long gaps, which a copy made ahead of them would read.
        let reads_too_much = demand == Demand::AllSoon
            && 2 * self.view.sizes().all_bytes() < self.view.whole().sizes().all_bytes();
        if !self.view.is_too_sparse_for_mirrors() && !reads_too_much {
            self.whole.expect_reads(demand);
        }
    }

    fn useful_concurrency(&self) -> usize {
        self.whole.useful_concurrency()
    }

    fn is_on_disk(&self) -> bool {
        self.whole.is_on_disk()
    }

    fn remote(&self) -> Option<&dyn RemoteCorpus> {
        self.whole.remote().is_some().then_some(self)
    }

    fn in_shards(self: Arc<Self>) -> Option<Arc<dyn ShardedCorpus>> {
        Some(Arc::new(ViewShards { view: self.view.clone(), whole: self.whole.clone().in_shards()? }))
    }
}

impl RemoteCorpus for ViewCorpus {
    fn read_ahead(&self, samples: &[SampleId], done: Box<dyn FnOnce(Reads) + Send>) {
        let ids: Result<Vec<_>, _> = samples.iter().map(|&sample| self.view.id_in_whole(sample)).collect();
        let error = match (ids, self.whole.remote()) {
            (Ok(ids), Some(remote)) => return remote.read_ahead(&ids, done),
            (Ok(_), None) => {
                ReadError::new(Recovery::Retry, "the corpus is now read from this machine's copies")
            }
            (Err(error), _) => error.into(),
        };
        done(samples.iter().map(|_| Err(ReadError::new(error.recovery, &*error.message))).collect());
    }
}
