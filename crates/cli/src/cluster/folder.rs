//! The folder of a job that runs on one machine.
//!
//! ```text
//! RUN/cluster.json  worker-count  manifest  staged/  logs/NAME.log  masters/m0/job.json  workers/w0/
//! ```

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use reshuffle_corpus::{CorpusError, Location, Manifest, Strays, default_staging_root};
use reshuffle_folder::{ClaimError, Folder, overwrite};
use reshuffle_master::identity::{Difference, Request, Samples, Verdict};
use reshuffle_plan::SchemeKind;
use reshuffle_program::{
    corpus::CorpusSpec,
    host, indexing,
    kept_changes::{COPY_MARK, COPYS_NEXT_EPOCH, TO_FIND_THE_MANIFEST, without_suffix},
    logging, pinning,
    takedowns::Takedowns,
};
use reshuffle_shell::ledger::{
    FileLedger,
    etcd::{Etcd, Owner},
};
use reshuffle_store::FolderDisk;
use reshuffle_wire::record::{Decisions, JobKey, RecordLabel};
use reshuffle_worker::WorkerRecord;

use super::GivenManifest;

/// Marks the folder as a job's, and names the corpus that it was started on.
const MARKER: &str = "reshuffle.run";
const ETCD_JOB: &str = "etcd-job";
const WORKER_COUNT: &str = "worker-count";

pub struct RunFolder {
    pub path: PathBuf,
    /// Holds the lock.
    handle: Folder,
}

/// Tells a manifest which of its files the job has dropped.
type AllowForChanges<'a> = &'a dyn Fn(&Manifest) -> Result<(), CorpusError>;

impl RunFolder {
    /// Locks the folder. Refuses, touching nothing, one that is in use or holds someone's files.
    pub fn claim(path: &Path) -> Result<Self> {
        let shown = path.display();
        let unusable = |error| {
            anyhow!("cannot use {shown} as the job's folder: {error}; give --dir one you can write to")
        };
        let lock = Folder::claim(path, |_| path.join(MARKER).exists()).map_err(|error| match error {
            ClaimError::InUse => {
                anyhow!("a job is already running in {shown}; stop it, or give another --dir")
            }
            ClaimError::Foreign(name) => {
                anyhow!("{shown} holds {name:?}, which is not a job's file; give --dir an empty folder")
            }
            ClaimError::NoLocks(problem) => anyhow!("{shown} {problem}"),
            ClaimError::Unusable(error) => unusable(error),
        })?;
        let folder = Self { path: path.canonicalize().map_err(unusable)?, handle: lock };
        if let Some(original) = folder.recorded_owner().filter(|it| folder.has_a_twin_at(it.path.as_ref())) {
            folder.save(COPY_MARK, &original.path)?;
        }
        Ok(folder)
    }

    pub fn note_a_copys_epoch(&self) -> Result<()> {
        if ![COPY_MARK, COPYS_NEXT_EPOCH].iter().any(|it| self.path.join(it).exists()) {
            return Ok(());
        }
        let last = self.records().map(|it| (it.spec.additions().len(), it.first_unreleased())).max();
        self.save(COPYS_NEXT_EPOCH, &serde_json::to_string(&last.unwrap_or_default())?)
    }

    fn has_a_twin_at(&self, place: &Path) -> bool {
        let run_in = |dir: &PathBuf| Some(RecordLabel::of(FileLedger::read(dir).ok()??.holder.record()?).run);
        let job_in = |folder| Self::master_dirs(folder).iter().find_map(run_in);
        matches!(self.handle.is_at(place), Ok(false))
            && job_in(place).is_some_and(|job| Some(job) == job_in(&self.path))
    }

    /// Says where `corpus` is staged: in the job's own folder, unless `reshuffle index` has done that work in
    /// the user's cache first. A folder that the job leaves for `--staging` goes, since no drop would reach it.
    pub fn with_staging(&self, corpus: &CorpusSpec) -> CorpusSpec {
        let in_cache = corpus.staged_by_default_in(default_staging_root());
        let own = self.path.join("staged");
        let is_elsewhere = |root: &PathBuf| {
            !root.ancestors().flat_map(fs::canonicalize).any(|it| it.starts_with(&self.path))
        };
        if corpus.staging_root.as_ref().is_some_and(is_elsewhere) {
            _ = fs::remove_dir_all(&own);
        }
        if in_cache.staging_path().exists() && !own.exists() {
            in_cache
        } else {
            corpus.staged_by_default_in(own)
        }
    }

    /// Builds or checks the manifest. The job keeps one of its own, which a later `reshuffle index` cannot
    /// change under it. New files stop a stored job, unless a manifest is `given` or the line `is_named` as that job.
    pub fn index(
        &self,
        spec: &CorpusSpec,
        given: Option<GivenManifest>,
        has_readers: bool,
        is_named: bool,
        allow_for_changes: AllowForChanges,
    ) -> Result<Manifest> {
        if let Location::Folder(folder) = &spec.location
            && self.path.starts_with(folder)
        {
            bail!("{} is inside the corpus; give --dir a folder elsewhere", self.path.display());
        }
        let is_pinned = matches!(given, Some(GivenManifest::Pinned(_)));
        let (place, manifest) = match given {
            None => return self.own_manifest(spec, is_named, allow_for_changes),
            Some(GivenManifest::ToRead(place)) => (place, place.inspect(spec)?),
            Some(GivenManifest::Pinned(place)) => (place, place.open_as(spec.view.as_ref())?),
        };
        let recorded = self.recorded_corpus();
        if let Some(kept) = Manifest::open(&self.manifest()).ok().filter(|it| Some(it.digest()) == recorded)
            && (kept.is_view() || manifest.is_view())
        {
            ensure!(
                kept.digest() == manifest.digest(),
                "{} belongs to a job on {}, and {} has other samples; give that job's --manifest and --view, or another --dir",
                self.path.display(),
                kept.view_name().map_or("the whole corpus".into(), |name| format!("the view {name}")),
                place.viewed_as(spec.view.as_ref())
            );
        }
        ensure!(
            recorded.is_none_or(|digest| digest == manifest.digest()),
            "{} belongs to a job with another manifest than {place}; {TO_FIND_THE_MANIFEST}, or give another --dir",
            self.path.display()
        );
        if is_pinned {
            Takedowns::admit(place, &manifest, has_readers)?;
        } else {
            ensure!(
                Takedowns::read(place)?.drops(&manifest)?.is_empty(),
                "this would deliver samples that are taken down from {place}; give a --view without them, which \
                 `reshuffle index --block FILE --view NAME` makes"
            );
        }
        allow_for_changes(&manifest)?;
        pinning::hold_to(spec, &manifest, Strays::Ignore)?;
        if recorded.is_none() {
            self.mark(&spec.location)?;
        }
        self.keep(&manifest)
    }

    fn own_manifest(
        &self,
        spec: &CorpusSpec,
        is_named: bool,
        allow_for_changes: AllowForChanges,
    ) -> Result<Manifest> {
        self.build_or_check(spec, is_named, allow_for_changes).or_else(|error| {
            if let Some(CorpusError::OtherVersion { .. }) = error.downcast_ref() {
                return Err(error);
            }
            // If the job's was deleted, a refused start may have left another, or an `--exclude` may match no more.
            let own = self.manifest();
            let is_lost = |digest: &_| !Manifest::open(&own).is_ok_and(|it| it.digest() == *digest);
            let lost = self.recorded_corpus().filter(is_lost);
            lost.and_then(|digest| indexing::remake_from_the_corpus(spec, &own, digest)).ok_or(error)
        })
    }

    /// Whether the line gives up the folder's job, or `None` if no node has a record. Fails if the job stays, and the
    /// line has another name.
    pub fn is_given_up_by(&self, request: &Request) -> Result<Option<bool>> {
        let Some(key) = self.records().next().map(|it| JobKey::of(&it.spec)) else { return Ok(None) };
        let (name, run) = (self.records().find_map(|it| it.name), self.path.display());
        // The corpus has yet to be indexed, and the first master judges the settings.
        let verdict = request.judge_record(name.as_ref(), &key, Samples::Unchecked);
        if let (Verdict::Unknown(Difference::Name), Some(stored)) = (verdict, name) {
            bail!("{run} belongs to the job {stored}; give --job {stored}, or another --dir");
        }
        Ok(Some(verdict == Verdict::Another))
    }

    /// The digest of the job's manifest, by a master's record or else a worker's. Absent for a new job.
    pub fn recorded_corpus(&self) -> Option<[u8; 32]> {
        Some(self.records().next()?.spec.corpus)
    }

    /// What the nodes' folders hold, the masters' first. A record that cannot be read is for its node to report.
    pub fn records(&self) -> impl Iterator<Item = Decisions> {
        let of_worker = |dir: PathBuf| {
            let stored = WorkerRecord::read(&FolderDisk::open(&dir).ok()?).ok()??;
            Some(stored.holder.record()?.payload.clone())
        };
        self.masters_records().chain(self.worker_dirs().filter_map(of_worker))
    }

    pub fn worker_dirs(&self) -> impl Iterator<Item = PathBuf> {
        fs::read_dir(self.path.join("workers")).into_iter().flatten().flatten().map(|entry| entry.path())
    }

    pub fn masters_records(&self) -> impl Iterator<Item = Decisions> {
        Self::masters_records_in(&self.path)
    }

    pub fn masters_records_in(path: &Path) -> impl Iterator<Item = Decisions> {
        let record_in = |dir: PathBuf| Some(FileLedger::read(&dir).ok()??.holder.record()?.payload.clone());
        Self::master_dirs(path).into_iter().filter_map(record_in)
    }

    fn build_or_check(
        &self,
        spec: &CorpusSpec,
        is_named: bool,
        allow_for_changes: AllowForChanges,
    ) -> Result<Manifest> {
        let (corpus, options) = (&spec.location, spec.index_options());
        let (own, ahead_of_time) = (self.manifest(), spec.default_manifest_path());
        let first_corpus = fs::read_to_string(self.path.join(MARKER)).ok().filter(|_| own.exists());
        let Some(first_corpus) = first_corpus else {
            if self.recorded_corpus().is_none() {
                self.mark(corpus)?;
            }
            if !ahead_of_time.exists() {
                return Ok(indexing::index(corpus, &own, &options)?);
            }
            return self.keep(&indexing::index(corpus, &ahead_of_time, &options)?);
        };
        let run = self.path.display();
        let checked = match Manifest::open(&own) {
            // A start that was refused may have left one that is not the job's.
            Ok(kept) if self.recorded_corpus().is_none_or(|digest| digest == kept.digest()) => {
                let may_grow = is_named && self.has_had(corpus, &first_corpus);
                let strays = if may_grow { Strays::Ignore } else { Strays::Refuse };
                allow_for_changes(&kept).and_then(|()| pinning::hold_to(spec, &kept, strays)).map(|()| kept)
            }
            _ => indexing::index(corpus, &own, &options),
        };
        checked.map_err(|error| match error {
            CorpusError::OtherSelection { made_with, wanted, .. } => anyhow!(
                "{run} belongs to a job with `{made_with}`, not `{wanted}`; give the same settings, or another --dir"
            ),
            _ if first_corpus == corpus.to_string() => error.into(),
            _ => anyhow!("{run} belongs to another job, on the corpus {first_corpus}; give another --dir"),
        })
    }

    /// Whether the job has run on the corpus in this place. A larger corpus in another place is another corpus.
    fn has_had(&self, corpus: &Location, first_corpus: &str) -> bool {
        let recorded = |dir: &PathBuf| Some(FileLedger::read(dir).ok()??.logbook.corpus.location);
        let last = Self::master_dirs(&self.path).iter().find_map(recorded);
        [Some(first_corpus), last.as_deref()].contains(&Some(&corpus.to_string()))
    }

    fn mark(&self, corpus: &Location) -> Result<()> {
        let written = overwrite(&self.path.join(MARKER), corpus.to_string().as_bytes());
        written.map(drop).context("cannot write in the job's folder")
    }

    fn keep(&self, manifest: &Manifest) -> Result<Manifest> {
        let (own, copy) = (self.manifest(), self.manifest().with_extension("copy"));
        if reshuffle_folder::have_the_same_bytes(manifest.path(), &own) {
            return Ok(Manifest::open(&own)?);
        }
        reshuffle_folder::copy(manifest.path(), &copy)
            .and_then(|file| file.sync_all())
            .and_then(|()| fs::rename(&copy, &own))
            .context("cannot copy the manifest into the job's folder")?;
        Ok(Manifest::open(&own)?)
    }

    /// The job's name in etcd, which no other folder writes under. It is random, and stays with a folder that is renamed.
    ///
    /// A copy gets the name with a random suffix. If its original is out of sight it may be a backup that was restored,
    /// so it goes on from a copy of what etcd has.
    pub fn name_in_etcd(&self, members: &[String]) -> Result<String> {
        let name_in =
            |run: &Path| fs::read_to_string(run.join(ETCD_JOB)).ok().filter(|name| !name.is_empty());
        let unreachable = |line| anyhow!("{line}; check etcd, and start again");
        let keys_of = |name: &str| Etcd::new(members.to_vec(), name).map_err(unreachable);
        let us = Owner { path: host::path_text(&self.path)?, identity: Some(self.handle.identity()?) };
        let name = match name_in(&self.path) {
            None => format!("up-{:016x}", host::random()),
            Some(old) => {
                let (keys, unnoted) = (keys_of(&old)?, self.recorded_owner());
                let claim = keys.at_any_member(|etcd| etcd.claim_for(&us, unnoted.as_ref()));
                let is_in_sight = |original: &Owner, name: &str| {
                    let place = Path::new(&original.path);
                    name_in(place).as_deref() == Some(name) && matches!(self.handle.is_at(place), Ok(false))
                };
                let Some(original) = claim.map_err(unreachable)? else {
                    // Up to 0.3.0 a copy got its suffix, and no mark.
                    let first = without_suffix(&old);
                    if first != old
                        && !self.path.join(COPYS_NEXT_EPOCH).exists()
                        && let Some(original) =
                            keys_of(first)?.at_any_member(Etcd::owner).map_err(unreachable)?
                        && is_in_sight(&original, first)
                    {
                        self.save(COPY_MARK, &original.path)?;
                    }
                    return Ok(old);
                };
                let name = format!("{}.{:016x}", without_suffix(&old), host::random());
                if !is_in_sight(&original, &old) {
                    let is_related = |other: &str| without_suffix(other) == without_suffix(&old);
                    keys.at_any_member(|etcd| {
                        etcd.latest_at(&original.path, is_related)?.copy_record_to(&name)
                    })
                    .map_err(unreachable)?;
                }
                // In another container it may have the very same path.
                if original.path != us.path || keys.at_any_member(Etcd::stays_led).map_err(unreachable)? {
                    self.save(COPY_MARK, &original.path)?;
                }
                logging::notice(&format!(
                    "{} is a copy of {}, and goes on as a job of its own",
                    us.path, original.path
                ));
                name
            }
        };
        keys_of(&name)?.at_any_member(|etcd| etcd.claim_for(&us, None)).map_err(unreachable)?;
        self.save(ETCD_JOB, &name)?;
        Ok(name)
    }

    /// The next job in the folder gets keys of its own.
    pub fn forget_name_in_etcd(&self) -> Result<()> {
        if self.path.join(ETCD_JOB).exists() { self.save(ETCD_JOB, "") } else { Ok(()) }
    }

    /// Where the folder was when a master last ran in it.
    fn recorded_owner(&self) -> Option<Owner> {
        let saved = Self::master_dirs(&self.path).iter().find_map(|dir| FileLedger::read(dir).ok()?)?;
        let path = Path::new(&saved.logbook.corpus.manifest).parent()?.to_str()?.into();
        Some(Owner { path, identity: None })
    }

    /// The `--workers` that last set the membership. Operators may have changed that since.
    pub fn worker_count(&self) -> Option<usize> {
        fs::read_to_string(self.path.join(WORKER_COUNT)).ok()?.parse().ok()
    }

    pub fn save_worker_count(&self, count: usize) -> Result<()> {
        if self.worker_count() == Some(count) {
            return Ok(());
        }
        self.save(WORKER_COUNT, &count.to_string())
    }

    /// Replaces a small file, whole and durably.
    fn save(&self, name: &str, text: &str) -> Result<()> {
        let (path, next) = (self.path.join(name), self.path.join(format!("{name}.next")));
        self.handle
            .swap_in(&path, &next, || overwrite(&next, text.as_bytes())?.sync_data())
            .with_context(|| format!("cannot write {}", path.display()))
    }

    /// Absent unless a master has a record.
    pub fn recorded_scheme(&self) -> Option<SchemeKind> {
        Some(self.masters_records().next()?.spec.scheme)
    }

    pub fn manifest(&self) -> PathBuf {
        self.path.join("manifest")
    }

    pub fn description(&self) -> PathBuf {
        self.path.join("cluster.json")
    }

    pub fn log(&self, node: &str) -> PathBuf {
        self.path.join("logs").join(format!("{node}.log"))
    }

    pub fn node_dir(&self, role: &str, node: &str) -> PathBuf {
        self.path.join(format!("{role}s")).join(node)
    }

    pub fn master_dirs(run: &Path) -> Vec<PathBuf> {
        let entries = fs::read_dir(run.join("masters")).into_iter().flatten().flatten();
        entries.map(|entry| entry.path()).collect()
    }
}
