//! A sender's corpus as its job changes it. One thread opens the sources that are added, and another erases the staged
//! copies of samples that are dropped. Changes only add up here: a sender whose job loses one starts afresh.

use std::{
    cell::RefCell,
    path::PathBuf,
    sync::{
        Arc, RwLock,
        atomic::{AtomicBool, Ordering},
        mpsc::{self, Receiver, RecvTimeoutError},
    },
    time::{Duration, Instant},
};

use anyhow::Result;
use reshuffle_corpus::{Joined, Member, Sharing};
use reshuffle_plan::{JobSpec, Label, SampleId, VALIDATION_IDS_WITH_READERS};
use reshuffle_program::{corpus::CorpusSpec, eraser, host, job_corpus::JobManifests, sharing};
use reshuffle_samples::{
    Corpus, Demand, ReadError, Reads, Recovery, RemoteCorpus, SampleReader, ShardedCorpus, open_by_label,
};
use reshuffle_sender::{OnGoal, OnWelcome};
use reshuffle_wire::erasure::Eraser;

use super::missed_changes::MissedChanges;

const TRY_AGAIN_AFTER: Duration = Duration::from_secs(1);

pub struct ChangingCorpus {
    /// The one that the job began with. Until it `has_changed`, reads by its own ids take no lock.
    first: Arc<dyn Corpus>,
    first_samples: u64,
    has_changed: AtomicBool,
    state: RwLock<Arc<State>>,
}

#[derive(Clone)]
struct State {
    corpus: Arc<dyn Corpus>,
    /// The training samples from here on are of sources that are not open yet.
    samples: u64,
    /// Why they are not, if an attempt has failed.
    problem: Option<String>,
    /// Why no sample at all may be read.
    objection: Option<String>,
    /// Sorted. To read one would look like damage, and stage it again.
    erased: Vec<SampleId>,
    /// The members of `corpus` that were added to the job.
    added: Vec<Arc<dyn Corpus>>,
    demand: Demand,
}

impl State {
    fn tell_the_corpus_of_drops(&self) {
        self.erased.iter().filter(|it| it.0 < self.samples).for_each(|&it| self.corpus.note_dropped(it));
    }

    fn tell_additions_of_the_demand(&self) {
        let demand = if self.demand == Demand::MostOfAdditions { Demand::Most } else { self.demand };
        self.added.iter().for_each(|corpus| corpus.expect_reads(demand));
    }

    fn is_open(&self, sample: SampleId) -> bool {
        !(self.samples..VALIDATION_IDS_WITH_READERS).contains(&sample.0)
    }
}

impl ChangingCorpus {
    /// Also returns what to call with the job's settings before any read, and again with each new goal.
    pub fn start(
        first: Arc<dyn Corpus>,
        manifests: JobManifests,
        CorpusSpec { staging_root, sharing, .. }: &CorpusSpec,
    ) -> (Arc<Self>, OnGoal, Eraser) {
        let (sizes, samples) = (manifests.first().sizes().clone(), manifests.first().sizes().samples());
        let corpus = Joined::new(first.digest(), vec![Member { name: None, sizes, corpus: first.clone() }]);
        let state = State {
            corpus: Arc::new(corpus),
            samples,
            problem: None,
            objection: None,
            erased: Vec::new(),
            added: Vec::new(),
            demand: Demand::Few,
        };
        let (state, (tell, goals)) = (RwLock::new(state.into()), mpsc::channel());
        let shared = Arc::new(Self { first, first_samples: samples, has_changed: false.into(), state });
        let of_the_eraser = JobManifests::new(manifests.first().clone(), None, manifests.pinned().cloned());
        let corpus = shared.clone();
        let of_the_eraser = Arc::new(of_the_eraser);
        let open = move |digest| Some(of_the_eraser.clone()).filter(|it| it.first().digest() == digest);
        let eraser = eraser::start(open, staging_root.clone(), move |erased| {
            corpus.update(|state| state.erased = erased.into());
            corpus.state().tell_the_corpus_of_drops();
        });
        let (staging_root, sharing) = (staging_root.clone(), sharing.clone());
        let follower =
            Follower { shared: shared.clone(), manifests, staging_root, sharing, open: Vec::new() };
        let span = tracing::Span::current();
        reshuffle_threads::spawn(move || span.in_scope(|| follower.run(&goals)));
        let corpus = shared.clone();
        let last_welcome = RefCell::new(None);
        let on_goal = move |spec: &JobSpec, serial: Option<u64>| {
            if serial.is_none()
                && last_welcome.replace(Some(spec.clone())).is_some_and(|last| spec.lacks_a_change_of(&last))
            {
                start_afresh();
            }
            if spec.has_changed_corpus() || corpus.has_changed.load(Ordering::Acquire) {
                corpus.has_changed.store(true, Ordering::Release);
                if serial.is_some() {
                    _ = tell.send(spec.clone());
                }
            }
        };
        (shared, Box::new(on_goal), eraser)
    }

    /// Returns what to call so that no sample is read while the job lacks such changes.
    pub fn guard_against(self: Arc<Self>, mut missed: MissedChanges) -> OnWelcome {
        Box::new(move |job, spec| {
            let objection = missed.objection_to(job, spec);
            self.has_changed.fetch_or(objection.is_some(), Ordering::AcqRel);
            self.update(|state| state.objection = objection);
        })
    }

    /// Fails unless the sample can be read now.
    fn check(&self, sample: SampleId) -> Result<(), ReadError> {
        let Some(state) = self.has_changed.load(Ordering::Acquire).then(|| self.state()) else {
            return Ok(());
        };
        if let Some(line) = &state.objection {
            return Err(ReadError::new(Recovery::Operator, line.as_str()));
        }
        let (recovery, line) = match &state.problem {
            _ if state.erased.binary_search(&sample).is_ok() => {
                (Recovery::Retry, "a trainer reads a sample that was dropped; ask for the next epoch")
            }
            _ if state.is_open(sample) => return Ok(()),
            Some(problem) => (Recovery::Operator, problem.as_str()),
            None => (Recovery::Retry, "a source that was added is being indexed; wait for that"),
        };
        Err(ReadError::new(recovery, line))
    }

    /// Whether the first corpus has the sample under that id.
    fn is_in_the_first(&self, sample: SampleId) -> bool {
        sample.0 < VALIDATION_IDS_WITH_READERS && !self.has_changed.load(Ordering::Acquire)
    }

    fn with_the_corpus<T>(&self, sample: SampleId, work: impl FnOnce(&dyn Corpus) -> T) -> T {
        if self.is_in_the_first(sample) { work(&*self.first) } else { work(&*self.state().corpus) }
    }

    fn state(&self) -> Arc<State> {
        self.state.read().expect("no holder panics").clone()
    }

    fn update(&self, change: impl FnOnce(&mut State)) {
        change(Arc::make_mut(&mut self.state.write().expect("no holder panics")));
    }
}

impl Corpus for ChangingCorpus {
    fn digest(&self) -> [u8; 32] {
        self.first.digest()
    }

    fn label(&self, sample: SampleId) -> Result<Label, ReadError> {
        self.check(sample)?;
        self.with_the_corpus(sample, |corpus| corpus.label(sample))
    }

    fn original_size(&self, sample: SampleId) -> Result<u64, ReadError> {
        self.check(sample)?;
        self.with_the_corpus(sample, |corpus| corpus.original_size(sample))
    }

    fn open(&self, sample: SampleId) -> Result<(Label, Box<dyn SampleReader + '_>), ReadError> {
        self.check(sample)?;
        if sample.0 < self.first_samples || self.is_in_the_first(sample) {
            self.first.open(sample)
        } else {
            open_by_label(self, sample)
        }
    }

    fn read_at(&self, label: &Label, offset: u64, into: &mut [u8]) -> Result<(), ReadError> {
        self.with_the_corpus(label.sample, |corpus| corpus.read_at(label, offset, into))
    }

    fn changed(&self, label: &Label) -> ReadError {
        self.check(label.sample)
            .err()
            .unwrap_or_else(|| self.with_the_corpus(label.sample, |corpus| corpus.changed(label)))
    }

    fn expect_reads(&self, demand: Demand) {
        self.first.expect_reads(demand);
        self.update(|state| {
            state.demand = demand;
            state.tell_additions_of_the_demand();
        });
    }

    fn useful_concurrency(&self) -> usize {
        self.first.useful_concurrency()
    }

    fn is_on_disk(&self) -> bool {
        self.with_the_corpus(SampleId(0), |corpus| corpus.is_on_disk())
    }

    fn remote(&self) -> Option<&dyn RemoteCorpus> {
        self.with_the_corpus(SampleId(0), |corpus| corpus.remote().is_some()).then_some(self)
    }

    /// A sample that must not be read fails as it is opened, whatever was read ahead for it. While a source cannot be
    /// opened there are no shards, so that the sender does not wait for that, and its reads say what is wrong.
    fn in_shards(self: Arc<Self>) -> Option<Arc<dyn ShardedCorpus>> {
        Some(self.state()).filter(|state| state.problem.is_none())?.corpus.clone().in_shards()
    }
}

impl RemoteCorpus for ChangingCorpus {
    fn read_ahead(&self, samples: &[SampleId], done: Box<dyn FnOnce(Reads) + Send>) {
        let state = self.state();
        if let Some(line) = &state.objection {
            let refusal = |_| Err(ReadError::new(Recovery::Operator, line.as_str()));
            return done(samples.iter().map(refusal).collect());
        }
        let corpus = match samples.iter().all(|&sample| self.is_in_the_first(sample)) {
            true => Some(&self.first),
            false => samples.iter().all(|&sample| state.is_open(sample)).then_some(&state.corpus),
        };
        match corpus.and_then(|corpus| corpus.remote()) {
            Some(remote) => remote.read_ahead(samples, done),
            None => {
                let later =
                    |_| Err(ReadError::new(Recovery::Retry, "a source is being added; wait for that"));
                done(samples.iter().map(later).collect());
            }
        }
    }
}

/// For a job that has lost a change. Its ids then mean other samples than those in this process's open sources, lists of
/// erased samples and unsent blocks.
fn start_afresh() -> ! {
    tracing::warn!("the job has lost a change of its corpus, so this sender starts afresh");
    tracing::error!("cannot start afresh: {}; restart this sender", host::restart(&[]));
    host::exit(1)
}

struct Follower {
    shared: Arc<ChangingCorpus>,
    manifests: JobManifests,
    staging_root: Option<PathBuf>,
    sharing: Option<Sharing>,
    /// The names and digests of the added sources that are open.
    open: Vec<(String, [u8; 32])>,
}

impl Follower {
    fn run(mut self, goals: &Receiver<JobSpec>) {
        let (mut goal, mut pause) = (None, Duration::MAX);
        loop {
            match goals.recv_timeout(pause) {
                Ok(next) => goal = Some(goals.try_iter().last().unwrap_or(next)),
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return,
            }
            let (Some(spec), began) = (&goal, Instant::now()) else { continue };
            let outcome = self.open_additions(spec);
            let problem = outcome.err().map(|error| format!("{error:#}"));
            if let Some(line) = problem.as_ref().filter(|_| problem != self.shared.state().problem) {
                tracing::warn!("{line}");
            }
            pause = if problem.is_some() { TRY_AGAIN_AFTER.max(began.elapsed()) } else { Duration::MAX };
            self.shared.update(|state| state.problem = problem);
        }
    }

    fn open_additions(&mut self, spec: &JobSpec) -> Result<()> {
        if let Some(senders) = &self.sharing {
            let is_open = |digest| self.open.iter().any(|it| it.1 == digest);
            sharing::take_additions(senders, spec, |it| {
                !is_open(it.digest) && self.manifests.kept(it).is_none()
            });
        }
        self.manifests.catch_up_with(spec)?;
        let (first, added) = (self.manifests.first(), self.manifests.added());
        let wanted = Vec::from_iter(added.iter().map(|it| (it.name.clone(), it.manifest.digest())));
        if wanted == self.open {
            return Ok(());
        }
        let mut members =
            vec![Member { name: None, sizes: first.sizes().clone(), corpus: self.shared.first.clone() }];
        let mut later = self.sharing.as_ref().map(|it| it.after(first));
        for source in added {
            let (manifest, staging) = (&source.manifest, source.staging_path(self.staging_root.clone()));
            let corpus = reshuffle_corpus::open_among(
                Sharing::next_for(&mut later, manifest).as_ref(),
                &source.corpus.location,
                manifest.clone(),
                &staging,
            )?;
            members.push(Member { name: Some(source.name.clone()), sizes: manifest.sizes().clone(), corpus });
        }
        let samples = members.iter().map(|member| member.sizes.samples()).sum();
        let added = Vec::from_iter(members[1..].iter().map(|member| member.corpus.clone()));
        let corpus = Arc::new(Joined::new(first.digest(), members));
        self.shared.update(|state| {
            (state.corpus, state.samples, state.added) = (corpus, samples, added);
            state.tell_additions_of_the_demand();
        });
        self.shared.state().tell_the_corpus_of_drops();
        self.open = wanted;
        let places = [self.manifests.own_place()].into_iter().chain(self.manifests.pinned().cloned());
        for error in places.filter_map(|place| self.manifests.keep_beside(&place, None).err()) {
            tracing::warn!(
                "new machines will index an added source again, so keep all of its files: {error:#}"
            );
        }
        Ok(())
    }
}
