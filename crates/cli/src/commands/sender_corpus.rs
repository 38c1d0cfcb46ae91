//! How a sender comes by the job's manifest. Nothing restarts a node that has exited over its input, and a mount or a
//! file may come back. So it waits for whatever is wrong with the corpus, and tells the masters why.

use std::{
    env, fs,
    path::PathBuf,
    sync::mpsc::{self, RecvTimeoutError},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use reshuffle_corpus::{Activity, CorpusError, Edition, Manifest, take_back};
use reshuffle_program::{
    corpus::CorpusSpec,
    indexing,
    pinning::{self, ManifestPlace},
    sharing,
    views::ViewName,
};
use reshuffle_shell::{operator, security::Security};
use reshuffle_wire::{
    control::{Order, ToMaster},
    record::JobName,
    status::CorpusPaths,
};

use super::node::path_to_remake_at;

const MASTERS_ANSWER_WITHIN: Duration = Duration::from_secs(2);
const CALL_EVERY: Duration = Duration::from_secs(1);
const TELL_OF_STAGING_EVERY: Duration = Duration::from_secs(2);

/// By this variable a sender that starts itself again says where it has found the job's manifest.
pub const FOUND_AT: &str = "_RESHUFFLE_MANIFEST_FOUND_AT";

const FETCHING: &str = "it is fetching the job's manifest from another sender";

type Digest = [u8; 32];

pub struct ManifestSearch {
    pub corpus: CorpusSpec,
    pub path: PathBuf,
    /// The path is that of `--manifest`, and not the cache's.
    pub is_named: bool,
    /// `run` or `up` has given the path.
    pub is_supervised: bool,
    /// The `--manifest` that the user gave.
    pub pinned: Option<ManifestPlace>,
    pub job: Option<JobName>,
    pub sender: String,
    pub masters: Vec<String>,
    pub security: Security,
}

impl ManifestSearch {
    /// Any manifest of the corpus, also one that an earlier version left in the cache. A master says if it is not the job's.
    pub fn first(&self) -> Result<Manifest> {
        let earlier = if self.is_named { Vec::new() } else { self.corpus.earlier_manifest_paths() };
        // Every sample is hashed as it is read, so a manifest that exists needs no listing now.
        let path = self.path_in_use();
        let own = match Manifest::open(&path) {
            Err(CorpusError::BadManifest { .. }) => None,
            Err(CorpusError::BadView { .. }) if self.is_supervised => None,
            Err(error) if self.is_named && path.exists() => return Err(error.into()),
            outcome => outcome.ok(),
        };
        match own.or_else(|| earlier.iter().find_map(|path| Manifest::open(path).ok())) {
            Some(manifest) if self.is_supervised => Ok(manifest),
            Some(manifest) => Ok(manifest.check_selection(&self.corpus.selection).map(|()| manifest)?),
            None if self.is_supervised && self.corpus.sharing.is_some() => {
                self.make(Some(self.await_the_digest()))
            }
            None => self.make(None),
        }
    }

    /// Under `run` the masters have their job already, so no sender need list the corpus to find out which it is.
    fn await_the_digest(&self) -> Digest {
        loop {
            match self.ask_the_masters(FETCHING) {
                Some((digest, _)) => return digest,
                None => thread::sleep(CALL_EVERY),
            }
        }
    }

    /// The job's manifest from another sender, put at this one's own path.
    fn fetch(&self, digest: Digest) -> Result<Option<Manifest>, CorpusError> {
        let Some(senders) = &self.corpus.sharing else { return Ok(None) };
        let fetched = sharing::fetch_into_the_cache(senders, &self.corpus, Edition::any(digest))?;
        match fetched {
            Some(fetched) if self.is_supervised => self.put_at_its_path(&fetched).map(Some),
            fetched => Ok(fetched),
        }
    }

    fn put_at_its_path(&self, manifest: &Manifest) -> Result<Manifest, CorpusError> {
        let draft = self.path.with_extension("renewed");
        reshuffle_folder::copy(manifest.path(), &draft)
            .and_then(|copy| copy.sync_all())
            .and_then(|()| fs::rename(&draft, &self.path))
            .map_err(|cause| CorpusError::Write { path: self.path.clone(), cause })?;
        Manifest::open(&self.path)
    }

    /// Makes the manifest that the masters want or, while none says, the one that is `wanted`. Fails only over flags.
    pub fn make(&self, mut wanted: Option<Digest>) -> Result<Manifest> {
        self.corpus.location.refuse_path_inside("manifest", &self.path)?;
        let rejected = Manifest::open(&self.path_in_use()).ok().map(|manifest| manifest.digest());
        let mut logged = String::new();
        loop {
            let began = Instant::now();
            if let Some((place, digest)) = self.pinned.as_ref().zip(wanted).filter(|_| !self.is_supervised) {
                indexing::check_is_of_the_job(place, &self.path, digest)?;
            }
            let problem = match self.try_to_make(wanted, rejected) {
                Ok(Some(manifest)) => return Ok(manifest),
                Ok(None) => format!(
                    "{} has other samples than the job began with; put the corpus back, or correct --corpus; {}",
                    self.corpus.location,
                    indexing::IF_BEGUN_EARLIER
                ),
                Err(error) if is_a_mistake_in_the_flags(&error) => return Err(error.into()),
                Err(error) => error.to_string(),
            };
            let lost = wanted.filter(|_| rejected != wanted && self.corpus.view.is_none());
            if let Some(manifest) = lost.and_then(|digest| self.recover(digest, &problem)) {
                return Ok(manifest);
            }
            if problem != logged {
                tracing::warn!("waiting for the corpus: {problem}");
            }
            wanted = self.rest(&problem, wanted, began.elapsed())?;
            logged = problem;
        }
    }

    /// Stages the rows. While that gets on, the masters hear of it, so that nobody takes this sender for lost.
    pub fn stage(&self, manifest: &Manifest) -> Result<(), CorpusError> {
        let activity = &Activity::default();
        thread::scope(|scope| {
            let (_under_way, ended) = mpsc::channel::<()>();
            reshuffle_threads::spawn_in(scope, move || {
                while ended.recv_timeout(TELL_OF_STAGING_EVERY) == Err(RecvTimeoutError::Timeout) {
                    if activity.is_getting_on() {
                        self.ask_the_masters(indexing::STILL_STAGING);
                    }
                }
            });
            indexing::stage(&self.corpus, manifest, activity)
        })
    }

    fn path_in_use(&self) -> PathBuf {
        let mut paths = env::var_os(FOUND_AT).map(PathBuf::from).into_iter().chain([self.path.clone()]);
        paths.find(|it| it.exists()).unwrap_or_else(|| self.own_path())
    }

    fn own_path(&self) -> PathBuf {
        let falls_back_on_the_cache = self.is_named && !self.is_supervised && self.corpus.view.is_none();
        path_to_remake_at(&self.corpus, &self.path, falls_back_on_the_cache)
    }

    /// The manifest that was `rejected` may have the wanted digest, and be damaged further on.
    fn try_to_make(
        &self,
        wanted: Option<Digest>,
        rejected: Option<Digest>,
    ) -> Result<Option<Manifest>, CorpusError> {
        let fetch = || wanted.map_or(Ok(None), |digest| self.fetch(digest));
        if let Some(name) = &self.corpus.view {
            return self.find_view(name, wanted).or_else(|error| fetch()?.ok_or(error).map(Some));
        }
        let Some(digest) = wanted else {
            // The corpus may have changed since the job began, so this manifest belongs only in the cache.
            let cached = self.corpus.default_manifest_path();
            return indexing::index(&self.corpus.location, &cached, &self.corpus.index_options()).map(Some);
        };
        if rejected != wanted {
            // A node that shares the path, or an operator, may have put it in place.
            let at_hand = [self.path.clone(), self.own_path()].into_iter().flat_map(|it| Manifest::open(&it));
            let aside =
                self.pinned.iter().filter(|_| !self.is_supervised).flat_map(|it| it.open_set_aside(digest));
            if let Some(found) = at_hand.chain(aside.flatten()).find(|it| it.digest() == digest) {
                return Ok(Some(found));
            }
        }
        if let Some(fetched) = fetch()? {
            return Ok(Some(fetched));
        }
        indexing::try_to_remake(&self.corpus, &self.path_in_use(), &self.own_path(), digest)
    }

    /// No indexing gives a view. So the job's own copy is renewed from where the user has it, once that is sound.
    fn find_view(&self, name: &ViewName, wanted: Option<Digest>) -> Result<Option<Manifest>, CorpusError> {
        let view =
            self.pinned.as_ref().map_or_else(|| Manifest::open(&self.path), |it| it.open_view(name))?;
        if wanted.is_some_and(|digest| digest != view.digest()) {
            return Ok(None);
        }
        view.verify_view()?;
        if self.is_supervised { self.put_at_its_path(&view) } else { Manifest::open(&self.path) }.map(Some)
    }

    /// Makes the manifest of a corpus that may have grown by the job's own additions.
    fn recover(&self, digest: Digest, problem: &str) -> Option<Manifest> {
        let (_, paths) = self.ask_the_masters(problem).filter(|it| it.0 == digest)?;
        let samples = paths?.samples_before_additions?;
        let found = pinning::recover(&self.corpus, samples, &|it| it.digest() == digest).ok()??;
        take_back(&self.own_path(), digest, &[found.path().into()]).ok()?
    }

    /// Reports the problem for as long as an attempt takes, which may be a listing of the whole corpus. Returns what
    /// is wanted by then.
    fn rest(&self, problem: &str, wanted: Option<Digest>, time: Duration) -> Result<Option<Digest>> {
        let until = Instant::now() + time;
        loop {
            if let Some((digest, paths)) = self.ask_the_masters(problem) {
                let (ours, theirs) = (self.corpus.selection.to_string(), paths.unwrap_or_default());
                ensure!(
                    !theirs.contradicts(&ours),
                    "this sender reads another corpus than its job, which has `{}`, not `{ours}`; give the same \
                     settings",
                    theirs.selection
                );
                if wanted != Some(digest) {
                    return Ok(Some(digest));
                }
            }
            thread::sleep(CALL_EVERY);
            if Instant::now() >= until {
                return Ok(wanted);
            }
        }
    }

    fn ask_the_masters(&self, problem: &str) -> Option<(Digest, Option<CorpusPaths>)> {
        let question = ToMaster::AskCorpus {
            job: self.job.clone(),
            name: self.sender.clone(),
            selection: self.corpus.selection.to_string(),
            problem: problem.into(),
        };
        let answers = operator::ask_all(&self.masters, &question, &self.security, MASTERS_ANSWER_WITHIN);
        answers.into_iter().find_map(|answer| match answer {
            Ok(Order::OtherCorpus { corpus, paths, .. }) => Some((corpus, paths)),
            _ => None,
        })
    }
}

fn is_a_mistake_in_the_flags(error: &CorpusError) -> bool {
    use std::io::ErrorKind::{QuotaExceeded, StorageFull};
    match error {
        CorpusError::Write { cause, .. } => !matches!(cause.kind(), StorageFull | QuotaExceeded),
        CorpusError::OtherSelection { .. }
        | CorpusError::OtherCorpus { .. }
        | CorpusError::OtherVersion { .. }
        | CorpusError::BadManifest { .. } => true,
        _ => false,
    }
}
