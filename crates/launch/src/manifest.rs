//! The job's manifest, on a machine that runs a master or a sender: the one that the user gives, the one that the job
//! has kept, or that of the corpus as it is now.

use std::{
    cell::LazyCell,
    fs::DirEntry,
    io::ErrorKind,
    path::{Path, PathBuf},
    sync::{Arc, mpsc},
    thread,
    time::Duration,
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use reshuffle_corpus::{
    CorpusError, IndexOptions, Location, Manifest, Selection, Sharing, Strays, default_staging_root,
};
use reshuffle_program::{
    corpus::{CorpusSpec, describe_validation},
    indexing,
    kept_changes::{self, KeptChanges},
    logging,
    pinning::{self, LostManifest, ManifestPlace},
    ports::claim_port,
    units::show_bytes,
};
use reshuffle_shell::ledger::FileLedger;
use reshuffle_wire::access::Role;

use super::{
    Launch,
    etcd::decisions_in,
    folder::link_or_copy,
    keeper::Signals,
    rendezvous::protocol::{EarlierJob, NodeKind, Recipe, Roles, Start},
    wait::{ASK_AGAIN_AFTER, Wait},
};

const INDEX_LATE_WITHIN: Duration = Duration::from_secs(30);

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

impl Launch {
    /// Indexes the corpus, or checks that the index is up to date.
    pub(super) fn index(
        &self,
        roles: &Roles,
        earlier_jobs: &[EarlierJob],
        sharing: Option<Sharing>,
    ) -> Result<Manifest> {
        let mut corpus = CorpusSpec { sharing, ..self.corpus() };
        if roles.has(NodeKind::Sender) {
            corpus = corpus.staged_by_default_in(default_staging_root());
        }
        let manifest = if let Some(place) = &self.args.manifest {
            let manifest = place.open(&corpus, || self.own_manifest(&corpus, earlier_jobs, true))?;
            let has_readers = self.args.job.grid.key().is_some();
            let read = || KeptChanges::read(place, self.args.job_name.name()).map(|it| it.all());
            let kept = if has_readers { indexing::outlasting_outages(|| false, read)? } else { Vec::new() };
            kept_changes::allow_for(&manifest, &self.args.job, kept.iter().chain(self.folder.changed_job()))?;
            let is_resumed = earlier_jobs.iter().any(|it| self.resumes(it, &manifest));
            // Here, where it may take hours. Once the launch runs, a sender that does not come ends it.
            if roles.has(NodeKind::Sender) {
                self.check_and_stage(&corpus, place, &manifest, earlier_jobs)?;
            } else if manifest.selection() != corpus.selection
                || manifest.is_of_an_earlier_version() && !is_resumed
            {
                pinning::hold_to(&corpus, &manifest, Strays::Ignore, false)?;
            }
            manifest
        } else {
            self.own_manifest(&corpus, earlier_jobs, false)?
        };
        if roles.has(NodeKind::Master) {
            let sizes = manifest.sizes();
            let split = describe_validation(sizes).map_or_else(String::new, |split| format!("; {split}"));
            logging::notice(&format!(
                "the corpus has {} samples ({}){split}",
                sizes.samples(),
                show_bytes(sizes.bytes())
            ));
        }
        Ok(manifest)
    }

    /// The manifest of the stored job that this line means, or else the corpus's. New files stop a job, unless it
    /// `is_pinned` or the line names it.
    fn own_manifest(
        &self,
        corpus: &CorpusSpec,
        earlier_jobs: &[EarlierJob],
        is_pinned: bool,
    ) -> Result<Manifest> {
        let path = corpus.default_manifest_path();
        let options = IndexOptions { refresh: true, ..corpus.index_options() };
        let index_anew = || indexing::index_again(&corpus.location, &path, &options);
        if self.args.new_job {
            return Ok(index_anew()?);
        }
        let means_a_job = earlier_jobs.iter().any(|it| self.request().is_for(it.job, it.origin.as_ref()));
        let cached = || Some((Manifest::open(&self.path_in_cache().filter(|_| !means_a_job)?).ok()?, true));
        let kept = self.stored_manifest(corpus, earlier_jobs, is_pinned)?.or_else(cached);
        if let Some((kept, _)) = &kept {
            kept_changes::allow_for(kept, &self.args.job, self.folder.changed_job())?;
        }
        let is_named = kept.as_ref().is_some_and(|(_, is_named)| *is_named);
        let outcome = match kept
            .map(|(kept, _)| pinning::resume(corpus, &kept, is_pinned || is_named).map(|()| kept))
        {
            Some(Err(CorpusError::OtherSelection { made_with, wanted, .. })) if is_named => bail!(
                "this job began with `{made_with}`, and `{wanted}` selects other samples; give the former, or \
                 another --job, or --new-job to delete it and begin anew"
            ),
            None | Some(Err(CorpusError::OtherSelection { .. } | CorpusError::BadManifest { .. })) => {
                match indexing::index_after(&self.folder.last_manifest(), corpus, &path) {
                    // The name says that this job is new, so a manifest in the cache is some other job's.
                    Err(CorpusError::Changed { .. })
                        if self.args.job_name.name().is_some() && !means_a_job =>
                    {
                        index_anew()
                    }
                    outcome => outcome,
                }
            }
            Some(outcome) => outcome,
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

    /// The manifest of the job that most machines hold, if this line may mean it, and whether it names that job.
    fn stored_manifest(
        &self,
        corpus: &CorpusSpec,
        earlier_jobs: &[EarlierJob],
        is_pinned: bool,
    ) -> Result<Option<(Manifest, bool)>> {
        let (request, most) = (self.request(), earlier_jobs.iter().map(|it| it.machines).max());
        let kept = Manifest::open(&self.folder.last_manifest()).ok();
        let mut held = Vec::from_iter(earlier_jobs.iter().filter(|it| Some(it.machines) == most));
        held.sort_by_key(|it| !request.names(it.origin.as_ref()));
        for (earlier, origin) in held.into_iter().filter_map(|it| Some((it, it.origin.as_ref()?))) {
            let is_named = request.names(Some(origin));
            let is_alike =
                request.shuffles_as(earlier.job, origin) && origin.has_the_place_of(&request.origin);
            if !is_named && !is_alike {
                continue;
            }
            let is_the_jobs = |manifest: &Manifest| self.resumes(earlier, manifest);
            let mut found = kept.clone().filter(is_the_jobs);
            // The very same line gets that manifest by indexing, unless it may leave new files out.
            let needs_recovery = is_named || is_pinned || !request.is_for(earlier.job, Some(origin));
            if let (None, Some(recipe), true) = (&found, &earlier.recipe, needs_recovery) {
                let selection =
                    &recipe.selection(&corpus.location).unwrap_or_else(|| corpus.selection.clone());
                let lost = LostManifest { selection, samples: recipe.samples, is_the_jobs: &is_the_jobs };
                found = match lost.recover(corpus) {
                    Err(error) if error.is_transient() => return Err(error.into()),
                    outcome => outcome.unwrap_or_default(),
                };
            }
            if let Some(manifest) = found {
                return Ok(Some((manifest, is_named)));
            }
        }
        Ok(None)
    }

    /// The manifest of a job that this line may mean, if the cache lacks it and the corpus gives it. A launch that was
    /// refused leaves the manifest of the corpus as it found it.
    fn remake(
        &self,
        corpus: &CorpusSpec,
        path: &Path,
        earlier_jobs: &[EarlierJob],
    ) -> Result<Option<Manifest>> {
        let (cached, request) = (Manifest::open(path).ok(), self.request());
        let mut jobs = earlier_jobs.to_vec();
        jobs.retain(|it| request.is_for(it.job, it.origin.as_ref()));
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
        let would_refuse_a_new_job = || pinning::hold_to(corpus, given, Strays::Ignore, false).is_err();
        let is_new = resumed.is_empty()
            && !self.job_in_etcd(given, would_refuse_a_new_job)?.is_some_and(|it| self.resumes(&it, given));
        // A job may go on beside a stray file, but a larger corpus in another place is another corpus.
        let here = self.request().origin;
        let origins = Vec::from_iter(
            resumed.iter().filter_map(|it| it.origin.as_ref().filter(|it| it.corpus.is_some())),
        );
        // A machine that lacks the corpus notes its path all the same, so only our own note outweighs a link's.
        let own = self.folder.last_launch().filter(|last| resumed.iter().any(|it| it.job == last.job));
        let was_here = own.and_then(|last| last.origin.as_ref()).is_some_and(|it| it.corpus == here.corpus);
        let elsewhere = Vec::from_iter(origins.iter().filter(|it| it.corpus != here.corpus));
        let led_elsewhere = elsewhere.iter().any(|it| it.typed == here.typed && it.corpus != it.typed);
        let has_moved = !origins.is_empty() && elsewhere.len() == origins.len() || led_elsewhere && !was_here;
        let must_be_there = is_new || has_moved;
        let strays = if has_moved || self.args.new_job { Strays::Refuse } else { Strays::Ignore };
        let has_copies = !resumed.is_empty() || corpus.selecting_as(given).staging_path().exists();
        let check = || pinning::hold_to(corpus, given, strays, has_copies);
        let outcome = if must_be_there { indexing::outlasting_outages(|| false, check) } else { check() };
        // A path that the job has had is no typo. No link can be followed to a folder that is missing.
        let is_the_jobs_path = origins.iter().any(|it| it.corpus == here.corpus || it.typed == here.typed);
        let cause_of_absence = match (&outcome, &corpus.location) {
            (Err(CorpusError::NoCorpus { corpus }), Location::Folder(_)) if is_the_jobs_path => {
                Some(format!("{corpus} does not exist"))
            }
            _ if must_be_there => None,
            (Err(error), _) if error.is_transient() || error.is_denied() => Some(error.to_string()),
            (Err(_), Location::Folder(folder)) if is_a_bare_mount_point(folder) => {
                Some(format!("{} is empty", corpus.location))
            }
            _ => None,
        };
        // The workers' disks may hold all that the job needs.
        if let Some(cause) = cause_of_absence {
            logging::warning(&format!(
                "the job resumes with no check of its corpus against --manifest: {cause}"
            ));
            // Keys that may not list the corpus may still read it.
            if outcome.is_err_and(|it| it.is_denied()) {
                indexing::stage_all(&corpus.selecting_as(given), given)?;
            }
            return Ok(());
        }
        outcome.map_err(|error| match error {
            CorpusError::Changed { name, change, .. } => anyhow!(
                "{name} {change} after {place} was made; undo that, or give the --manifest of the corpus as it is now"
            ),
            error => error.into(),
        })?;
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
        self.args.job.resuming(Some(earlier.job.scheme)).spec(manifest).id() == earlier.job.id
    }

    /// Machines that are all new often share a home folder, and so the cache, with the last ones. A job can do without.
    pub(super) fn cache_under_the_jobs_name(&self) {
        let digest = |path: &Path| Some(Manifest::open(path).ok()?.digest());
        if let Some(cached) = self.path_in_cache().filter(|it| digest(it) != digest(&self.folder.manifest()))
        {
            _ = link_or_copy(&self.folder.manifest(), &cached);
        }
    }

    fn path_in_cache(&self) -> Option<PathBuf> {
        let name = self.args.job_name.name()?;
        Some(self.corpus().default_manifest_path().with_added_extension(format!("job-{name}")))
    }

    /// Keeps a copy of the manifest for the nodes.
    pub(super) fn keep(&self, manifest: &Manifest) -> Result<()> {
        self.folder.keep_manifest(manifest.path())?;
        let is_same = Manifest::open(&self.folder.manifest())?.digest() == manifest.digest();
        ensure!(is_same, "the corpus was indexed anew while this launch began; launch again");
        Ok(())
    }

    /// For a machine that takes a place in a running launch, which waits for its worker meanwhile.
    pub(super) fn prepare_master_again(self: &Arc<Self>, start: &Start, number: usize) -> Result<()> {
        let port = start.masters.get(number).context("the head names no such master")?.port();
        ensure!(claim_port(port)? == port, "port {port} is in use");
        let dir = self.folder.node_dir(Role::Master);
        let is_writable = !dir.exists() || rustix::fs::access(&dir, rustix::fs::Access::WRITE_OK).is_ok();
        ensure!(is_writable, "cannot write in {}", dir.display());
        // A master sets a damaged record aside.
        if let Some(error) = FileLedger::read(&dir).err().filter(|it| it.kind() != ErrorKind::InvalidData) {
            bail!("cannot read the record in {}: {error}", dir.display());
        }
        let job = self.args.job.resuming(Some(start.job.scheme));
        let is_the_jobs = |manifest: &Manifest| job.spec(manifest).id() == start.job.id;
        if Manifest::open(&self.folder.manifest()).is_ok_and(|kept| is_the_jobs(&kept)) {
            return Ok(());
        }
        let (launch, (send, indexed)) = (self.clone(), mpsc::channel());
        let running = self.record_of(start).as_earlier_job(1);
        let index = move || _ = send.send(launch.index(&Roles::default(), &[running], None));
        Signals::kept_from_threads(|| thread::spawn(index));
        let manifest =
            indexed.recv_timeout(INDEX_LATE_WITHIN).ok().context("the corpus takes too long to index")??;
        ensure!(is_the_jobs(&manifest), "the corpus no longer gives the job's samples");
        self.keep(&manifest)
    }
}

/// It holds nothing, or only an empty file that marks it, such as `NOT_MOUNTED`.
fn is_a_bare_mount_point(folder: &Path) -> bool {
    let is_a_mark = |entry: DirEntry| entry.metadata().is_ok_and(|it| it.is_file() && it.len() == 0);
    folder.read_dir().is_ok_and(|mut entries| {
        entries.next().is_none_or(|first| first.is_ok_and(is_a_mark)) && entries.next().is_none()
    })
}
