//! Which job a master's command line stands for.
//!
//! A named job is known by its name. An unnamed one is known only by its settings, so a master that has no record
//! must index the corpus before it takes one from the workers.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use clap::{ArgMatches, Command, parser::ValueSource};
use reshuffle_corpus::{CorpusError, IndexOptions, Manifest};
use reshuffle_master::{Expected, Saved};
use reshuffle_plan::JobSpec;
use reshuffle_program::{corpus::CorpusSpec, flags::JobFlags, indexing};
use reshuffle_wire::status::CorpusPaths;

use crate::commands::node::CorpusFlags;

/// Which of the flags with a default were given. It adds no flag itself.
#[derive(Clone, Copy)]
pub struct GivenFlags {
    seed: bool,
    spare: bool,
}

impl GivenFlags {
    /// A named job takes what was left out from its record. In an unnamed one, the defaults count as given.
    pub fn expected(self, job: &JobFlags, is_named: bool) -> Expected {
        Expected {
            seed: (self.seed || !is_named).then_some(job.seed),
            spare: (self.spare || !is_named).then_some(job.spare),
            scheme: job.scheme,
            corpus: None,
        }
    }
}

impl clap::FromArgMatches for GivenFlags {
    fn from_arg_matches(matches: &ArgMatches) -> Result<Self, clap::Error> {
        let is_given = |flag| matches.value_source(flag) != Some(ValueSource::DefaultValue);
        Ok(Self { seed: is_given("seed"), spare: is_given("spare") })
    }

    fn update_from_arg_matches(&mut self, matches: &ArgMatches) -> Result<(), clap::Error> {
        Self::from_arg_matches(matches).map(|given| *self = given)
    }
}

impl clap::Args for GivenFlags {
    fn augment_args(command: Command) -> Command {
        command
    }

    fn augment_args_for_update(command: Command) -> Command {
        command
    }
}

/// The corpus on a master's command line.
#[derive(Clone)]
pub struct GivenCorpus {
    corpus: CorpusSpec,
    manifest_path: PathBuf,
    /// The user has named a manifest that exists, as opposed to one that this master is to make.
    is_pinned: bool,
    /// A launch has only just listed the corpus, and this machine may not even see it.
    trusts_the_manifest: bool,
}

impl GivenCorpus {
    pub fn new(flags: &CorpusFlags, trusts_the_manifest: bool) -> Result<Self> {
        let (corpus, manifest_path) = flags.resolve()?;
        let is_pinned = flags.names_a_manifest() && manifest_path.exists();
        Ok(Self { corpus, manifest_path, is_pinned, trusts_the_manifest })
    }

    pub fn paths(&self) -> CorpusPaths {
        self.corpus.to_record(&self.manifest_path)
    }

    pub fn manifest_path(&self) -> &Path {
        &self.manifest_path
    }

    /// The manifest for a new job.
    pub fn index(&self) -> Result<Manifest, CorpusError> {
        let options = IndexOptions { has_begun: self.is_pinned, ..self.corpus.index_options() };
        match Manifest::open(&self.manifest_path) {
            Ok(manifest) if self.trusts_the_manifest => Ok(manifest),
            _ => indexing::index(&self.corpus.location, &self.manifest_path, &options),
        }
    }

    /// The manifest by which an unnamed job is known: that of the corpus, or else the one that it last had.
    pub fn index_or_recall(&self) -> Result<Manifest, CorpusError> {
        self.index().or_else(|error| {
            let manifest = Manifest::open(&self.manifest_path).map_err(|_| error)?;
            manifest.check_selection(&self.corpus.selection).map(|()| manifest)
        })
    }

    /// Fails if the flags name other samples than the record. The corpus is read only if it is at another place than
    /// the record says. One that cannot be read contradicts nothing.
    pub fn check_against(&self, saved: &Saved) -> Result<()> {
        let (Some(record), recorded) = (saved.holder.record(), &saved.logbook.corpus) else { return Ok(()) };
        if recorded.location.is_empty() {
            return Ok(());
        }
        self.corpus.check_against(recorded)?;
        let is_the_jobs =
            recorded.location == self.corpus.location.to_string() || self.may_give(&record.payload.spec);
        is_the_jobs.then_some(()).with_context(|| {
            format!(
                "the job record belongs to another job (its corpus is {}, and {} has other samples); give the same \
                 settings, or a new --dir",
                recorded.location, self.corpus.location
            )
        })
    }

    fn may_give(&self, job: &JobSpec) -> bool {
        if Manifest::open(&self.manifest_path).is_ok_and(|manifest| manifest.digest() == job.corpus) {
            return true;
        }
        let remade = indexing::try_to_remake(&self.corpus, &self.manifest_path, job.corpus);
        !matches!(
            remade.inspect_err(|error| tracing::warn!("going by the job record, since {error}")),
            Ok(None)
        )
    }
}
