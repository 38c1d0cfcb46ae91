//! The job's manifest, on a machine that runs a master or a sender: the one that the user gives, the one that the job
//! has kept, or that of the corpus as it is now.

use std::{
    cell::LazyCell,
    cmp::Reverse,
    io::ErrorKind,
    net::SocketAddr,
    path::{Path, PathBuf},
    sync::{Arc, mpsc},
    thread,
    time::Duration,
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use reshuffle_corpus::{
    Change, CorpusError, IndexOptions, Location, Manifest, Patience, Selection, Sharing, Strays,
    abandon_store_reads, claim_copies, default_staging_root, is_a_bare_folder,
};
use reshuffle_master::identity::{Samples, Verdict};
use reshuffle_plan::{JobSpec, SchemeKind, grid::SampleSet};
use reshuffle_program::{
    corpus::{CorpusSpec, describe_validation},
    indexing,
    job_corpus::JobManifests,
    kept_changes::{self, KeptChanges},
    logging,
    other_jobs::OwnDrops,
    pinning::{self, ManifestPlace},
    ports::claim_port,
    sharing,
    takedowns::Takedowns,
    units::show_bytes,
};
use reshuffle_shell::{ledger::FileLedger, security::Security};
use reshuffle_wire::access::Role;

use super::{
    Launch,
    etcd::decisions_in,
    folder::link_or_copy,
    keeper::Signals,
    one_listing::index_once,
    rendezvous::protocol::{EarlierJob, Job, NodeKind, Recipe, Roles, Start},
    wait::{ASK_AGAIN_AFTER, Wait},
};

const INDEX_LATE_WITHIN: Duration = Duration::from_secs(30);
/// A note cannot be told from a new corpus of one file, so it keeps a mount point from counting as bare.
const IF_UNMOUNTED: &str =
    ". If the corpus is only not mounted, make any note in its mount point empty or hidden";

/// What the machines' folders and etcd hold.
#[derive(Clone, Default, PartialEq)]
pub struct Stored {
    pub jobs: Vec<EarlierJob>,
    /// The settings of those that have added or dropped samples.
    pub changed: Vec<JobSpec>,
}

impl Stored {
    pub fn note(&mut self, spec: &JobSpec) {
        if spec.has_changed_corpus() && spec.is_valid() && !self.changed.contains(spec) {
            self.changed.push(spec.clone());
        }
    }

    pub fn has_changed(&self, job: Job) -> bool {
        self.changed.iter().any(|spec| spec.id() == job.id)
    }
}

pub struct Indexed {
    pub manifest: Manifest,
    /// What was found of the stored jobs that it is not of. Any that is not listed is [`Samples::Unexplained`].
    pub others: Vec<(Job, Samples)>,
    /// The scheme under which the job's changes are kept beside `--manifest`.
    pub kept_scheme: Option<SchemeKind>,
    /// The job under that scheme, if it has any.
    pub kept_job: Option<JobSpec>,
    /// The files have none under this line's name, but have some of an unnamed job that it may mean.
    pub may_be_the_unnamed_job: bool,
    /// The job's samples that are taken down from `--manifest`.
    pub takedowns: Vec<SampleSet>,
}

impl Recipe {
    pub fn of(manifest: &Manifest) -> Self {
        Self {
            samples: manifest.sizes().all_samples(),
            selection: Some(manifest.selection().to_args()),
            digest: Some(manifest.digest()),
        }
    }

    fn selection(&self, location: &Location) -> Option<Selection> {
        let args = [vec![format!("--corpus={location}")], self.selection.clone()?].concat();
        Some(CorpusSpec::from_args(&args).ok()?.selection)
    }
}

/// What comes of holding the corpus to a stored job's manifest.
enum Resumed {
    Yes(Manifest),
    OtherSamples(Manifest),
    Failed(CorpusError),
}

/// Replaces the cache's manifest with that of the corpus as it is now.
pub fn index_anew(corpus: &CorpusSpec) -> Result<Manifest, CorpusError> {
    let options = IndexOptions { refresh: true, ..corpus.index_options() };
    indexing::index_again(&corpus.location, &corpus.default_manifest_path(), &options)
}

impl Launch {
    /// Indexes the corpus, or checks that the index is up to date.
    pub(super) fn index(
        &self,
        roles: &Roles,
        stored: &Stored,
        sharing: Option<Sharing>,
        round: Option<u64>,
    ) -> Result<Indexed> {
        let (earlier_jobs, mut others, mut kept_scheme) = (&stored.jobs, Vec::new(), None);
        let (mut kept_job, mut may_be_the_unnamed_job, mut takedowns) = (None, false, Vec::new());
        let mut corpus = CorpusSpec { sharing, ..self.args.corpus() };
        if roles.has(NodeKind::Sender) {
            corpus = corpus.staged_by_default_in(default_staging_root());
        }
        let manifest = if let Some(place) = &self.args.manifest {
            let has_readers = self.args.job.grid.key().is_some();
            let manifest = self.open_given(place, &corpus, earlier_jobs)?;
            self.args.job.check_view(&manifest)?;
            let read = || KeptChanges::await_them(place, self.args.job_name.name(), self.args.launch_timeout);
            let resumed = Vec::from_iter(earlier_jobs.iter().filter(|it| self.resumes(it, &manifest)));
            let is_resumed = !resumed.is_empty();
            let is_concerned = KeptChanges::concern(self.args.job_name.name(), has_readers, is_resumed);
            let kept = if is_concerned { read()? } else { Default::default() };
            takedowns = Takedowns::admit(place, &manifest, has_readers)?;
            kept_changes::allow_for(&manifest, &self.args.job, kept.all().iter().chain(&stored.changed))?;
            kept_scheme = match kept.scheme(&manifest, &self.args.job) {
                Err(_) if is_resumed || self.args.new_job => None,
                scheme => scheme?,
            };
            if roles.has(NodeKind::Master) {
                OwnDrops { job: &self.args.job, recorded: &stored.changed, takedowns: &takedowns }
                    .warn_of_others(&kept, place, &manifest);
            }
            let is_kept =
                |it: &&JobSpec| Some(it.scheme) == kept_scheme && self.args.job.gives(Job::of(it), &manifest);
            kept_job = kept.own.iter().filter(is_kept).find(|it| it.has_changed_corpus()).cloned();
            may_be_the_unnamed_job =
                kept_scheme.is_none() && kept.may_mean_an_unnamed_job(&manifest, &self.args.job);
            // Here, where it may take hours. Once the launch runs, a sender that does not come ends it.
            if roles.has(NodeKind::Sender) {
                self.check_and_stage(&corpus, place, &manifest, earlier_jobs)?;
            } else if self.args.senders.needed() == 0 && self.has_moved(&resumed) {
                // The workers' disks need no sender, and so would pass the last corpus off as this one.
                pinning::hold_to(&corpus, &manifest, Strays::Refuse).with_context(|| format!(
                    "{place} is of a job whose corpus was elsewhere; give the --manifest of this corpus or, if it has \
                     only moved and this machine cannot read it, keep the former --corpus on this line"
                ))?;
            } else if manifest.selection() != corpus.selection
                || manifest.is_of_an_earlier_version() && !is_resumed
            {
                pinning::hold_to(&corpus, &manifest, Strays::Ignore)?;
            }
            manifest
        } else {
            self.own_manifest(&corpus, stored, round, &mut others)?
        };
        if roles.has(NodeKind::Sender) {
            // Another machine may share the folder, and begin before this one's sender has opened it.
            claim_copies(&self.staging_folders());
        }
        if roles.has(NodeKind::Master) {
            let sizes = manifest.sizes();
            let split = describe_validation(sizes).map_or_else(String::new, |split| format!("; {split}"));
            logging::notice(&format!(
                "the corpus has {} samples ({}){split}",
                sizes.samples(),
                show_bytes(sizes.bytes())
            ));
        }
        Ok(Indexed { manifest, others, kept_scheme, kept_job, may_be_the_unnamed_job, takedowns })
    }

    /// Fails, and names the right one, if indexing has replaced the manifest of the stored job that this line names.
    fn open_given(
        &self,
        place: &ManifestPlace,
        corpus: &CorpusSpec,
        stored: &[EarlierJob],
    ) -> Result<Manifest> {
        let manifest = place.open_as(corpus.view.as_ref())?;
        if self.args.new_job || manifest.is_view() || stored.iter().any(|it| self.resumes(it, &manifest)) {
            return Ok(manifest);
        }
        for earlier in stored.iter().filter(|it| !it.is_given_up && self.args.request().names(it.evidence()))
        {
            let Some(digest) = earlier.recipe.as_ref().and_then(|it| it.digest) else { continue };
            ensure!(
                !place
                    .open_set_aside(digest)
                    .is_ok_and(|it| it.is_some_and(|own| self.resumes(earlier, &own))),
                "the corpus has been indexed anew since this job began; to go on with it, give --manifest {}. To \
                 delete it and train on what is there now, give --new-job",
                place.set_aside_as(digest)?
            );
        }
        Ok(manifest)
    }

    /// The manifest of the stored job that this line means, or else the corpus's. Adds to `others` as in [`Indexed`].
    fn own_manifest(
        &self,
        corpus: &CorpusSpec,
        stored: &Stored,
        round: Option<u64>,
        others: &mut Vec<(Job, Samples)>,
    ) -> Result<Manifest> {
        let (path, earlier_jobs) = (corpus.default_manifest_path(), &stored.jobs);
        let means_a_job = earlier_jobs.iter().any(|it| self.args.request().is_for(it.evidence()));
        let cached = || {
            let kept =
                Manifest::open(&self.path_in_cache().filter(|_| !means_a_job && !self.args.new_job)?).ok()?;
            Some(self.resume_on(corpus, kept, stored, Strays::Ignore))
        };
        let outcome = match self.resume_stored(corpus, stored, others)?.or_else(cached) {
            Some(Resumed::Yes(manifest)) => Ok(manifest),
            Some(Resumed::Failed(error)) if !self.args.new_job => Err(error),
            _ if self.args.new_job => return Ok(index_once(round, corpus, || index_anew(corpus))?),
            Some(Resumed::OtherSamples(kept)) => bail!(
                "this job began with {}, and this line selects other samples; give the former, or another --job, or \
                 --new-job to delete it and begin anew",
                kept.made_with()
            ),
            _ => index_once(round.filter(|_| !means_a_job), corpus, || {
                match indexing::index_after(&self.folder.last_manifest(), corpus, &path) {
                    // The name says that this job is new, so a manifest in the cache is some other job's.
                    Err(CorpusError::Changed { .. })
                        if self.args.job_name.name().is_some() && !means_a_job =>
                    {
                        index_anew(corpus)
                    }
                    outcome => outcome,
                }
            }),
        };
        outcome.or_else(|error| match error {
            CorpusError::Changed { name, change, .. } => self.remake(corpus, &path, earlier_jobs)?.with_context(|| {
                format!(
                    "{name} {change} after the corpus was indexed; {}, or give --new-job to delete any job that \
                     was begun on it and train on what is there", change.remedy()
                )
            }),
            // What an `--exclude` matched may be gone by now, and indexing may have gained a check.
            CorpusError::Unusable { .. } => Ok(self.remake(corpus, &path, earlier_jobs)?.ok_or(error)?),
            error => Err(error.into()),
        })
    }

    /// Holds the corpus to the manifests of the stored jobs that this line may give. Returns the outcome for the job
    /// that most machines hold, of those that the line does not give up. Absent if that job's manifest is not found.
    fn resume_stored(
        &self,
        corpus: &CorpusSpec,
        stored: &Stored,
        others: &mut Vec<(Job, Samples)>,
    ) -> Result<Option<Resumed>> {
        let request = self.args.request();
        let mut held = Vec::from_iter(stored.jobs.iter().filter(|it| request.shuffles_as(it.evidence())));
        held.sort_by_key(|it| {
            Reverse((
                it.machines,
                request.names(it.evidence()),
                request.resembles(it.evidence()),
                stored.has_changed(it.job) && !it.is_given_up,
            ))
        });
        let (mut first, mut seen) = (None, Vec::new());
        for earlier in held {
            let is_named = request.names(earlier.evidence());
            let is_meant = request.is_for(earlier.evidence());
            if seen.contains(&earlier.job) {
                continue;
            }
            seen.push(earlier.job);
            if first.is_some() && is_meant {
                if stored.has_changed(earlier.job) && !earlier.is_given_up {
                    others.push((earlier.job, Samples::Unchecked));
                }
                continue;
            }
            let may_grow = is_named && !self.args.new_job;
            let lines = Vec::from_iter(stored.jobs.iter().filter(|it| it.job == earlier.job));
            let strays = if may_grow && !self.has_moved(&lines) { Strays::Ignore } else { Strays::Refuse };
            let kept = self.manifest_of(corpus, earlier, stored)?;
            if kept.is_none() && stored.has_changed(earlier.job) {
                others.push((earlier.job, Samples::Unchecked));
            }
            match kept.map(|kept| self.resume_on(corpus, kept, stored, strays)) {
                Some(Resumed::Failed(error)) if error.is_transient() => return Err(error.into()),
                Some(Resumed::OtherSamples(_)) if !is_named => others.push((earlier.job, Samples::Other)),
                Some(Resumed::Failed(_)) | None if !request.resembles(earlier.evidence()) => {}
                outcome => _ = first.get_or_insert(outcome),
            }
        }
        Ok(first.flatten())
    }

    /// The manifest with this digest, from the cache or from a machine that the head has named.
    pub(super) fn fetch_manifest(&self, digest: [u8; 32]) -> Option<Manifest> {
        let (keepers, security) = self.manifest_keepers()?;
        sharing::fetch_manifest(&self.args.corpus(), &keepers, digest, &security)
            .inspect_err(|error| logging::warning(&format!("cannot fetch the job's manifest: {error:#}")))
            .ok()?
    }

    /// Likewise for the sources that were added to these jobs. They land in the cache.
    pub(super) fn fetch_additions(&self, jobs: &[JobSpec]) {
        if let Some((keepers, security)) = self.manifest_keepers().filter(|_| self.args.manifest.is_none()) {
            jobs.iter().for_each(|spec| sharing::fetch_additions(&keepers, spec, &security));
        }
    }

    fn manifest_keepers(&self) -> Option<(Vec<SocketAddr>, Security)> {
        let keepers = self.manifests_at.lock().expect("nothing panics under it").clone();
        let security = || self.args.security.load(&[Role::Sender, Role::Master]).ok();
        (!keepers.is_empty()).then(security)?.map(|security| (keepers, security))
    }

    /// Lets the automatic senders take this manifest, and stage their shares while this one does.
    fn settle_on(&self, corpus: &CorpusSpec, manifest: &Manifest) {
        corpus.sharing.iter().for_each(|it| it.offer(manifest));
        *self.settled_on.lock().expect("nothing panics under it") = Some(manifest.edition());
    }

    /// A stored job's manifest, as this machine has kept it, or can fetch it or make it again.
    fn manifest_of(
        &self,
        corpus: &CorpusSpec,
        earlier: &EarlierJob,
        stored: &Stored,
    ) -> Result<Option<Manifest>> {
        let (request, has_changed) = (self.args.request(), stored.has_changed(earlier.job));
        let is_the_jobs = |manifest: &Manifest| self.resumes(earlier, manifest);
        let mut found = Manifest::open(&self.folder.last_manifest()).ok().filter(is_the_jobs);
        if let (None, Some(recipe)) = (&found, &earlier.recipe) {
            let selection = recipe.selection(&corpus.location).unwrap_or_else(|| corpus.selection.clone());
            let at_first = &CorpusSpec { selection, ..corpus.clone() };
            let may_grow =
                (request.names(earlier.evidence()) || self.args.manifest.is_some()) && !self.args.new_job;
            let resembles = request.resembles(earlier.evidence());
            let digest = recipe.digest.filter(|_| has_changed || resembles);
            found = match digest.and_then(|it| self.fetch_manifest(it)).filter(is_the_jobs) {
                Some(fetched) => Some(fetched),
                // Otherwise the line gives that job only if plain indexing gives its manifest.
                None if has_changed || resembles && (may_grow || at_first.selection != corpus.selection) => {
                    match pinning::recover(at_first, recipe.samples, &is_the_jobs) {
                        Err(error) if error.is_transient() => return Err(error.into()),
                        outcome => outcome.unwrap_or_default(),
                    }
                }
                None => resembles.then(|| pinning::in_the_cache(at_first).find(is_the_jobs)).flatten(),
            };
        }
        // `--new-job` is how a job moves on to this version's rules of indexing.
        Ok(found.filter(|it| !(self.args.new_job && it.is_of_an_earlier_version()) || has_changed))
    }

    /// Whether this machine can neither find nor make again some manifest of a job that has changes. That is so once
    /// the files of dropped samples are deleted.
    pub(super) fn lacks_a_manifest(&self, stored: &Stored) -> bool {
        let (request, corpus) = (self.args.request(), self.args.corpus());
        let lacks = |earlier: &EarlierJob| {
            let Ok(Some(first)) = self.manifest_of(&corpus, earlier, stored) else { return true };
            let mut manifests = JobManifests::new(first, Some(corpus.location.clone()), None);
            stored
                .changed
                .iter()
                .any(|spec| spec.id() == earlier.job.id && manifests.catch_up_with(spec).is_err())
        };
        let is_meant = |it: &&EarlierJob| {
            stored.has_changed(it.job) && request.judge(it.evidence(), Samples::Unchecked) != Verdict::Another
        };
        self.args.manifest.is_none()
            && stored.jobs.iter().filter(|it| !it.is_given_up).filter(is_meant).any(lacks)
    }

    fn resume_on(&self, corpus: &CorpusSpec, mut kept: Manifest, stored: &Stored, strays: Strays) -> Resumed {
        let check = |kept: &Manifest| {
            kept_changes::allow_for(kept, &self.args.job, &stored.changed)?;
            pinning::hold_to(corpus, kept, strays)
        };
        let mut outcome = check(&kept);
        if let Err(CorpusError::BadManifest { .. }) = outcome
            && let Ok(Some(sound)) =
                indexing::try_to_remake(&corpus.selecting_as(&kept), kept.path(), kept.path(), kept.digest())
        {
            (outcome, kept) = (check(&sound), sound);
        }
        match outcome {
            Ok(()) => Resumed::Yes(kept),
            Err(CorpusError::OtherSelection { .. } | CorpusError::OtherCorpus { .. }) => {
                Resumed::OtherSamples(kept)
            }
            Err(error) => Resumed::Failed(error),
        }
    }

    /// Whether the corpus is in another place than on these `lines` of one job. A job may go on beside a stray file,
    /// but a larger corpus in another place is another corpus.
    fn has_moved(&self, lines: &[&EarlierJob]) -> bool {
        let here = self.args.request().origin;
        let origins =
            Vec::from_iter(lines.iter().filter_map(|it| it.origin.as_ref().filter(|it| it.corpus.is_some())));
        // A machine that lacks the corpus notes its path all the same, so only our own note outweighs a link's.
        let own = self.folder.last_launch().filter(|last| lines.iter().any(|it| it.job == last.job));
        let was_here = own.and_then(|last| last.origin.as_ref()).is_some_and(|it| it.place() == here.place());
        let elsewhere = Vec::from_iter(origins.iter().filter(|it| it.place() != here.place()));
        let led_elsewhere =
            elsewhere.iter().any(|it| it.typed_place() == here.typed_place() && it.corpus != it.typed);
        !origins.is_empty() && elsewhere.len() == origins.len() || led_elsewhere && !was_here
    }

    /// The manifest of a job that this line may mean, if the cache lacks it and the corpus gives it. A launch that was
    /// refused leaves the manifest of the corpus as it found it.
    fn remake(
        &self,
        corpus: &CorpusSpec,
        path: &Path,
        earlier_jobs: &[EarlierJob],
    ) -> Result<Option<Manifest>> {
        let (cached, request) = (Manifest::open(path).ok(), self.args.request());
        let mut jobs = earlier_jobs.to_vec();
        jobs.retain(|it| request.is_for(it.evidence()));
        if let Some(cached) = &cached {
            let matters = jobs.is_empty() && self.args.etcd_job().is_some();
            jobs.extend(self.job_in_etcd(cached, || matters)?);
            jobs.retain(|it| !self.resumes(it, cached));
        }
        if jobs.is_empty() {
            return Ok(None);
        }
        Ok(indexing::remake_if(corpus, path, |now| jobs.iter().any(|it| self.resumes(it, now))))
    }

    /// A job may never read its corpus, and so would pass the manifest's samples off as those of any other.
    fn check_and_stage(
        &self,
        corpus: &CorpusSpec,
        place: &ManifestPlace,
        given: &Manifest,
        earlier_jobs: &[EarlierJob],
    ) -> Result<()> {
        let resumed = Vec::from_iter(earlier_jobs.iter().filter(|earlier| self.resumes(earlier, given)));
        let would_refuse_a_new_job = || pinning::hold_to(corpus, given, Strays::Ignore).is_err();
        let is_new = resumed.is_empty()
            && !self.job_in_etcd(given, would_refuse_a_new_job)?.is_some_and(|it| self.resumes(&it, given));
        let (here, has_moved) = (self.args.request().origin, self.has_moved(&resumed));
        let origins = Vec::from_iter(resumed.iter().filter_map(|it| it.origin.as_ref()));
        let must_be_there = is_new || has_moved;
        let strays = if has_moved { Strays::Refuse } else { Strays::Ignore };
        // A path that the job has had is no typo. No link can be followed to a folder that is missing.
        let is_the_jobs_path = origins.iter().any(|it| it.corpus == here.corpus || it.typed == here.typed);
        let check = |corpus: &CorpusSpec, manifest: &Manifest| match must_be_there {
            true => indexing::outlasting_outages(|| false, || pinning::hold_to(corpus, manifest, strays)),
            false => pinning::hold_to_with(Patience::Reports, corpus, manifest, strays),
        };
        let cause_of_absence = |error: &CorpusError, source: &CorpusSpec, part: &Manifest| match error {
            CorpusError::NoCorpus { corpus } if is_the_jobs_path => Some(format!("{corpus} does not exist")),
            _ if must_be_there => None,
            _ if error.is_transient() || error.is_denied() => Some(error.to_string()),
            _ if is_a_bare_folder(&source.location, &source.selection, part) => {
                Some(format!("{} is empty", source.location))
            }
            _ => None,
        };
        // A source that is out of reach excuses no change in another.
        let mut absence = None;
        let outcome = corpus.by_source(given).iter().try_for_each(|(source, manifest)| {
            let Err(error) = check(source, manifest) else { return Ok(()) };
            let Some(cause) = cause_of_absence(&error, source, manifest) else { return Err(error) };
            absence = Some((
                cause,
                error.is_denied() && absence.as_ref().is_none_or(|(_, was_denied)| *was_denied),
            ));
            Ok(())
        });
        // The workers' disks may hold all that the job needs.
        if let Some((cause, is_only_denied)) = absence.filter(|_| outcome.is_ok()) {
            logging::warning(&format!(
                "the job resumes with no check of its corpus against --manifest: {cause}"
            ));
            // Keys that may not list the corpus may still read it.
            if is_only_denied {
                indexing::stage_all(&corpus.selecting_as(given), given)?;
            }
            return Ok(());
        }
        outcome.map_err(|error| match error {
            CorpusError::Changed { ref name, change, .. } => {
                let may_be_unmounted = !must_be_there && matches!(change, Change::Removed);
                let line = match given.view_name() {
                    None => format!(
                        "{name} {change} after {place} was made; undo that, correct --corpus, or for a new job run \
                         `reshuffle index` on the corpus with that --manifest"
                    ),
                    view => error.naming_the_view(view).to_string(),
                };
                anyhow!("{line}{}", if may_be_unmounted { IF_UNMOUNTED } else { "" })
            }
            error => error.into(),
        })?;
        self.settle_on(corpus, given);
        Ok(indexing::stage_all(&corpus.selecting_as(given), given)?)
    }

    /// What etcd has under the name of this line's job. New machines know of the job in no other way. A sender's
    /// machine may never reach etcd, so that is waited for only if its answer `matters`.
    fn job_in_etcd(&self, manifest: &Manifest, matters: impl FnOnce() -> bool) -> Result<Option<EarlierJob>> {
        if !self.args.has_etcd() {
            return Ok(None);
        }
        let etcd = self.args.etcd_of(self.args.job.spec(manifest).id())?;
        let (matters, mut wait) = (LazyCell::new(matters), Wait::new(self.args.launch_timeout));
        let record = loop {
            match decisions_in(&etcd) {
                Ok(record) => break record,
                Err(line) if *matters => wait.go_on(&format!("etcd; {line}"))?,
                Err(_) => break None,
            }
            thread::sleep(ASK_AGAIN_AFTER);
        };
        Ok(record.map(|record| EarlierJob::of(&record, 0)))
    }

    fn resumes(&self, earlier: &EarlierJob, manifest: &Manifest) -> bool {
        self.args.job.gives(earlier.job, manifest)
    }

    /// Machines that are all new often share a home folder, and so the cache, with the last ones. A job can do without.
    pub(super) fn cache_under_the_jobs_name(&self) {
        let digest = |path: &Path| Some(Manifest::open(path).ok()?.digest());
        if let Some(cached) = self.path_in_cache().filter(|it| digest(it) != digest(&self.folder.manifest()))
        {
            _ = link_or_copy(&self.folder.manifest(), &cached);
        }
    }

    /// Spares later launches the `--new-job` with which this job has taken its name over from another.
    pub(super) fn note_a_new_job(&self, job: Job) -> Result<()> {
        let Some(place) = self.args.manifest.as_ref().filter(|_| self.args.new_job) else { return Ok(()) };
        let spec = self.args.job.resuming(Some(job.scheme)).spec(&Manifest::open(&self.folder.manifest())?);
        KeptChanges::begin_anew(&place.absolute()?, self.args.job_name.name(), &spec)
    }

    fn path_in_cache(&self) -> Option<PathBuf> {
        let name = self.args.job_name.name()?;
        Some(self.args.corpus().default_manifest_path().with_added_extension(format!("job-{name}")))
    }

    /// Keeps a copy of the manifest for the nodes.
    pub(super) fn keep(&self, manifest: &Manifest) -> Result<()> {
        self.folder.keep_manifest(manifest.path())?;
        let is_same = Manifest::open(&self.folder.manifest())?.digest() == manifest.digest();
        ensure!(is_same, "the corpus was indexed anew while this launch began; launch again");
        Ok(())
    }

    /// For a machine that takes the place of a master's in a running launch.
    pub(super) fn check_may_run_master(&self, start: &Start, number: usize) -> Result<()> {
        let port = start.masters.get(number).context("the head names no such master")?.port();
        ensure!(claim_port(port)? == port, "port {port} is in use");
        let dir = self.folder.node_dir(Role::Master);
        let is_writable = !dir.exists() || rustix::fs::access(&dir, rustix::fs::Access::WRITE_OK).is_ok();
        ensure!(is_writable, "cannot write in {}", dir.display());
        // A master sets a damaged record aside.
        if let Some(error) = FileLedger::read(&dir).err().filter(|it| it.kind() != ErrorKind::InvalidData) {
            bail!("cannot read the record in {}: {error}", dir.display());
        }
        Ok(())
    }

    /// For a machine that takes a place in a running launch, which waits for its worker meanwhile.
    pub(super) fn keep_manifest_late(self: &Arc<Self>, start: &Start) -> Result<()> {
        let is_the_jobs = |manifest: &Manifest| self.args.job.gives(start.job, manifest);
        if Manifest::open(&self.folder.manifest()).is_ok_and(|kept| is_the_jobs(&kept)) {
            return Ok(());
        }
        self.manifests_at.lock().expect("nothing panics under it").clone_from(&start.manifests_at);
        let digest = start.recipe.as_ref().and_then(|it| it.digest).filter(|_| self.args.manifest.is_none());
        if let Some(fetched) = digest.and_then(|it| self.fetch_manifest(it)).filter(is_the_jobs) {
            return self.keep(&fetched);
        }
        let (launch, (send, indexed)) = (self.clone(), mpsc::channel());
        let running = Stored {
            jobs: vec![self.record_of(start).as_earlier_job(1)],
            changed: Vec::from_iter(self.folder.changed_job().cloned()),
        };
        let index = move || {
            _ = send.send(launch.index(&Roles::default(), &running, None, None).map(|it| it.manifest))
        };
        Signals::kept_from_threads(|| reshuffle_threads::spawn(index));
        let manifest =
            indexed
                .recv_timeout(INDEX_LATE_WITHIN)
                .inspect_err(|_| abandon_store_reads())
                .ok()
                .context("no machine has passed the manifest on, and the corpus takes too long to index")??;
        ensure!(is_the_jobs(&manifest), "the corpus no longer gives the job's samples");
        self.keep(&manifest)
    }
}
