//! The folder of a job that runs on one machine.
//!
//! ```text
//! RUN/cluster.json  manifest  staged/  logs/NAME.log  masters/m0/job.json  workers/w0/
//! ```

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, anyhow, bail};
use reshuffle_corpus::{CorpusError, Location, Manifest, default_staging_root};
use reshuffle_folder::{ClaimError, Folder, overwrite};
use reshuffle_plan::SchemeKind;
use reshuffle_shell::ledger::FileLedger;

use crate::{corpus::CorpusSpec, host, indexing};

/// Marks the folder as a job's, and names the corpus that it was started on.
const MARKER: &str = "reshuffle.run";

pub struct RunFolder {
    pub path: PathBuf,
    _lock: Folder,
}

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
            ClaimError::Unusable(error) => unusable(error),
        })?;
        Ok(Self { path: path.canonicalize().map_err(unusable)?, _lock: lock })
    }

    /// Says where `corpus` is staged: in the job's own folder, unless `reshuffle index` has done that work in
    /// the user's cache.
    pub fn with_staging(&self, corpus: &CorpusSpec) -> CorpusSpec {
        let in_cache = corpus.staged_by_default_in(default_staging_root());
        if in_cache.staging_path().exists() {
            in_cache
        } else {
            corpus.staged_by_default_in(self.path.join("staged"))
        }
    }

    /// Builds or checks the manifest. The job keeps one of its own, which a later `reshuffle index` cannot
    /// change under it.
    pub fn index(&self, spec: &CorpusSpec) -> Result<Manifest> {
        let (corpus, options) = (&spec.location, spec.index_options());
        let (own, ahead_of_time) = (self.manifest(), spec.default_manifest_path());
        if let Location::Folder(folder) = corpus
            && self.path.starts_with(folder)
        {
            bail!("{} is inside the corpus; give --dir a folder elsewhere", self.path.display());
        }
        let first_corpus = fs::read_to_string(self.path.join(MARKER)).ok().filter(|_| own.exists());
        let Some(first_corpus) = first_corpus else {
            overwrite(&self.path.join(MARKER), corpus.to_string().as_bytes())
                .context("cannot write in the job's folder")?;
            if !ahead_of_time.exists() {
                return Ok(indexing::index(corpus, &own, &options)?);
            }
            indexing::index(corpus, &ahead_of_time, &options)?;
            let copy = own.with_extension("copy");
            reshuffle_folder::copy(&ahead_of_time, &copy)
                .and_then(|file| file.sync_all())
                .and_then(|()| fs::rename(&copy, &own))
                .context("cannot copy the manifest into the job's folder")?;
            return Ok(Manifest::open(&own)?);
        };
        let run = self.path.display();
        indexing::index(corpus, &own, &options).map_err(|error| match error {
            CorpusError::OtherSelection { made_with, wanted, .. } => anyhow!(
                "{run} belongs to a job with `{made_with}`, not `{wanted}`; give the same settings, or another --dir"
            ),
            _ if first_corpus == corpus.to_string() => error.into(),
            _ => anyhow!("{run} belongs to another job, on the corpus {first_corpus}; give another --dir"),
        })
    }

    /// The job's name in etcd. It is random, so that no other folder shares it: not even an earlier one at
    /// the same path.
    pub fn name_in_etcd(&self) -> Result<String> {
        let path = self.path.join("etcd-job");
        if let Some(name) = fs::read_to_string(&path).ok().filter(|name| !name.is_empty()) {
            return Ok(name);
        }
        let name = format!("up-{:016x}", host::random());
        overwrite(&path, name.as_bytes()).with_context(|| format!("cannot write {}", path.display()))?;
        Ok(name)
    }

    /// Absent for a new job. A record that cannot be read is for its master to report.
    pub fn recorded_scheme(&self) -> Option<SchemeKind> {
        let record = Self::master_dirs(&self.path).iter().find_map(|dir| FileLedger::read(dir).ok()?)?;
        Some(record.state.spec.scheme)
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
