//! Several corpora behind one range of ids.

use std::sync::{Arc, Mutex};

use reshuffle_plan::{Label, SampleId, SizeProfile};
use reshuffle_samples::{Corpus, Demand, ReadError, Reads, RemoteCorpus, SampleReader, ShardedCorpus};

use super::joined_shards::JoinedShards;
use crate::{
    CorpusError,
    manifest::{key_under, locate},
};

pub struct Joined {
    digest: [u8; 32],
    members: Vec<Member>,
}

pub struct Member {
    /// What its keys are to begin with.
    pub name: Option<String>,
    pub sizes: SizeProfile,
    pub corpus: Arc<dyn Corpus>,
}

impl Member {
    fn relabelled(&self, sample: SampleId, own: Label) -> Label {
        match &self.name {
            Some(name) => Label { sample, key: key_under(name, &own.key), ..own },
            None => Label { sample, ..own },
        }
    }
}

impl Joined {
    pub fn new(digest: [u8; 32], members: Vec<Member>) -> Self {
        Self { digest, members }
    }

    fn locate(&self, sample: SampleId) -> Result<(usize, SampleId), ReadError> {
        let found = locate(self.members.iter().map(|member| &member.sizes), sample);
        Ok(found.ok_or_else(|| CorpusError::OutOfRange { sample, part: "source".into() })?)
    }

    /// The member that has this sample, and the label that it gave.
    fn unjoin(&self, label: &Label) -> Result<(&dyn Corpus, Label), ReadError> {
        let (member, sample) = self.locate(label.sample)?;
        let Member { name, corpus, .. } = &self.members[member];
        let key = label.key.get(name.as_ref().map_or(0, |name| name.len() + 1)..).unwrap_or_default();
        Ok((&**corpus, Label { sample, key: key.into(), ..*label }))
    }
}

impl Corpus for Joined {
    fn digest(&self) -> [u8; 32] {
        self.digest
    }

    fn label(&self, sample: SampleId) -> Result<Label, ReadError> {
        let (member, own_id) = self.locate(sample)?;
        let member = &self.members[member];
        Ok(member.relabelled(sample, member.corpus.label(own_id)?))
    }

    fn original_size(&self, sample: SampleId) -> Result<u64, ReadError> {
        let (member, own_id) = self.locate(sample)?;
        self.members[member].corpus.original_size(own_id)
    }

    fn open(&self, sample: SampleId) -> Result<(Label, Box<dyn SampleReader + '_>), ReadError> {
        let (member, own_id) = self.locate(sample)?;
        let member = &self.members[member];
        member.corpus.open(own_id).map(|(label, reader)| (member.relabelled(sample, label), reader))
    }

    fn read_at(&self, label: &Label, offset: u64, into: &mut [u8]) -> Result<(), ReadError> {
        let (corpus, label) = self.unjoin(label)?;
        corpus.read_at(&label, offset, into)
    }

    fn changed(&self, label: &Label) -> ReadError {
        self.unjoin(label).map_or_else(|error| error, |(corpus, label)| corpus.changed(&label))
    }

    fn note_dropped(&self, sample: SampleId) {
        if let Ok((member, own_id)) = self.locate(sample) {
            self.members[member].corpus.note_dropped(own_id);
        }
    }

    fn expect_reads(&self, demand: Demand) {
        self.members.iter().for_each(|member| member.corpus.expect_reads(demand));
    }

    fn useful_concurrency(&self) -> usize {
        self.members.iter().map(|member| member.corpus.useful_concurrency()).max().unwrap_or(1)
    }

    fn is_on_disk(&self) -> bool {
        self.members.iter().all(|member| member.corpus.is_on_disk())
    }

    fn remote(&self) -> Option<&dyn RemoteCorpus> {
        self.members.iter().all(|member| member.corpus.remote().is_some()).then_some(self)
    }

    fn in_shards(self: Arc<Self>) -> Option<Arc<dyn ShardedCorpus>> {
        JoinedShards::of(&self.members)
    }
}

impl RemoteCorpus for Joined {
    fn read_ahead(&self, samples: &[SampleId], done: Box<dyn FnOnce(Reads) + Send>) {
        let (mut gathering, mut asked) = (Gathering { reads: Vec::new(), done: Some(done) }, Vec::new());
        asked.resize(self.members.len(), (Vec::new(), Vec::new()));
        for (position, &sample) in samples.iter().enumerate() {
            match self.locate(sample) {
                Ok((member, own_id)) => asked[member].extend([(position, own_id)]),
                Err(error) => gathering.reads.push((position, Err(error))),
            }
        }
        let gathering = Arc::new(Mutex::new(gathering));
        for (member, (positions, ids)) in
            self.members.iter().zip(asked).filter(|(_, (_, ids))| !ids.is_empty())
        {
            let (remote, gathering) = (member.corpus.remote().expect("all are remote"), gathering.clone());
            let gather = move |reads: Reads| {
                gathering.lock().expect("no holder panics").reads.extend(positions.into_iter().zip(reads))
            };
            remote.read_ahead(&ids, Box::new(gather));
        }
    }
}

/// Calls `done` when the last member lets go of it.
struct Gathering {
    reads: Vec<(usize, Result<Vec<u8>, ReadError>)>,
    done: Option<Box<dyn FnOnce(Reads) + Send>>,
}

impl Drop for Gathering {
    fn drop(&mut self) {
        self.reads.sort_by_key(|&(position, _)| position);
        if let Some(done) = self.done.take() {
            done(self.reads.drain(..).map(|(_, read)| read).collect());
        }
    }
}
