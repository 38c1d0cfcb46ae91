//! A pinned job's changes of its corpus, kept beside `--manifest` for machines that have no record of them.
//!
//! `MANIFEST.change-1`, `-2` and so on are each written once, and have what some job had changed since its last one.
//! Jobs that share a manifest share the numbers, and are told apart by their names and ids.

use anyhow::{Context, Result, ensure};
use reshuffle_corpus::{CorpusError, Manifest};
use reshuffle_plan::JobSpec;
use reshuffle_wire::record::JobName;
use serde::{Deserialize, Serialize};

use crate::{flags::JobFlags, pinning::ManifestPlace};

pub struct KeptChanges {
    manifest: ManifestPlace,
    /// How many files have been read.
    files: u64,
    /// With all that those files say of each job.
    jobs: Vec<Entry>,
}

#[derive(Serialize, Deserialize)]
struct Entry {
    job: Option<JobName>,
    settings: JobSpec,
}

/// The settings, with their changes, of the jobs that a launch may turn out to continue.
#[derive(Default)]
pub struct ChangedJobs {
    /// Those that have the launch's name, or like it have none.
    pub own: Vec<JobSpec>,
    /// Unnamed ones that no name has adopted yet. A named launch adopts one only if a machine has its record.
    pub unadopted: Vec<JobSpec>,
}

impl ChangedJobs {
    pub fn all(&self) -> Vec<JobSpec> {
        [&self.own[..], &self.unadopted].concat()
    }
}

impl KeptChanges {
    /// Reads nothing yet.
    pub fn beside(manifest: ManifestPlace) -> Self {
        Self { manifest, files: 0, jobs: Vec::new() }
    }

    pub fn read(manifest: &ManifestPlace, job: Option<&JobName>) -> Result<ChangedJobs, CorpusError> {
        let mut kept = Self::beside(manifest.clone());
        kept.catch_up()?;
        let of =
            |name| kept.jobs.iter().filter(move |it| it.job.as_ref() == name).map(|it| it.settings.clone());
        let is_unadopted = |spec: &JobSpec| kept.find(job, spec).is_none() && !kept.is_adopted(spec);
        Ok(ChangedJobs { own: of(job).collect(), unadopted: of(None).filter(is_unadopted).collect() })
    }

    /// Returns once the files durably have all of these changes.
    pub fn keep(&mut self, job: Option<&JobName>, spec: &JobSpec) -> Result<()> {
        self.catch_up()?;
        loop {
            let kept = self.find(job, spec).map(|number| &self.jobs[number].settings);
            let Some(settings) = spec.changes_beyond(kept) else { return Ok(()) };
            let (file, files) = (self.next_file(), self.files);
            let entry = serde_json::to_vec(&Entry { job: job.cloned(), settings })?;
            file.create(&mut &entry[..]).with_context(|| format!("cannot write {file}"))?;
            // Another job may have taken that number.
            self.catch_up()?;
            ensure!(self.files > files, "{file} is not there, though it was just written");
        }
    }

    fn catch_up(&mut self) -> Result<(), CorpusError> {
        while let Some(bytes) = self.next_file().read()? {
            let entry = serde_json::from_slice::<Entry>(&bytes).ok().filter(|it| it.settings.is_valid());
            let entry = entry.ok_or_else(|| self.next_file().damaged())?;
            match self.find(entry.job.as_ref(), &entry.settings) {
                Some(number) => {
                    let kept = &mut self.jobs[number].settings;
                    *kept = kept.with_changes_of(&entry.settings, 0);
                }
                None => self.jobs.push(entry),
            }
            self.files += 1;
        }
        Ok(())
    }

    fn find(&self, job: Option<&JobName>, spec: &JobSpec) -> Option<usize> {
        self.jobs.iter().position(|it| it.job.as_ref() == job && it.settings.is_same_job(spec))
    }

    /// Whether some named job has all of these changes.
    fn is_adopted(&self, spec: &JobSpec) -> bool {
        let mut named = self.jobs.iter().filter(|it| it.job.is_some() && it.settings.is_same_job(spec));
        named.any(|it| spec.changes_beyond(Some(&it.settings)).is_none())
    }

    fn next_file(&self) -> ManifestPlace {
        self.manifest.beside(&format!("change-{}", self.files + 1))
    }
}

/// Lets checks of the corpus allow for the changes that any of `known` has of the job with these flags.
pub fn allow_for<'a>(
    manifest: &Manifest,
    job: &JobFlags,
    known: impl IntoIterator<Item = &'a JobSpec>,
) -> Result<(), CorpusError> {
    let is_ours = |it: &&JobSpec| job.resuming(Some(it.scheme)).spec(manifest).id() == it.id();
    let changed = known.into_iter().filter(|it| it.has_changed_corpus()).filter(is_ours);
    let all = changed.cloned().reduce(|all, more| all.with_changes_of(&more, 0));
    all.map_or(Ok(()), |spec| manifest.allow_for_changes(&spec))
}
