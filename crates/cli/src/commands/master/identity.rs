//! Which job a master's command line stands for.
//!
//! A named job is known by its name. An unnamed one is known only by its settings, so a master that has no record
//! must index the corpus before it takes one from the workers.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use clap::{ArgMatches, Command, parser::ValueSource};
use reshuffle_corpus::{CorpusError, Manifest, Strays};
use reshuffle_master::{
    Expected, Saved,
    identity::{GivesUp, Insisted, Samples, Verdict},
};
use reshuffle_plan::JobSpec;
use reshuffle_program::{
    corpus::CorpusSpec,
    flags::JobFlags,
    indexing, kept_changes,
    nodes::NodeCorpus,
    pinning::{self, ManifestPlace},
    takedowns::Takedowns,
};
use reshuffle_shell::{ledger::etcd::FormerName, security::Security};
use reshuffle_wire::{record::JobKey, status::CorpusPaths};

use crate::commands::node::path_to_remake_at;

/// Which of the flags with a default were given. It adds no flag itself.
#[derive(Clone, Copy)]
pub struct GivenFlags {
    seed: bool,
    spare: bool,
    order_seed: bool,
    epoch_offset: bool,
}

impl GivenFlags {
    /// A named job takes what was left out from its record. In an unnamed one, the defaults count as given.
    pub fn expected(self, job: &JobFlags, is_named: bool) -> Expected {
        let (order, mut request) = (job.grid.order(job.seed), job.request(None, GivesUp::Nothing));
        if is_named {
            request.origin.grid = job.grid.key_as_given();
            request.insists_on =
                Insisted { seed: self.seed, spare: self.spare, readers: request.origin.grid.is_some() };
        }
        Expected {
            request,
            order_seed: (self.order_seed || !is_named).then_some(order.order_seed),
            epoch_offset: (self.epoch_offset || !is_named).then_some(order.epoch_offset),
            schedule: order.schedule,
            ..Expected::default()
        }
    }
}

impl clap::FromArgMatches for GivenFlags {
    fn from_arg_matches(matches: &ArgMatches) -> Result<Self, clap::Error> {
        let is_given = |flag| matches.value_source(flag) != Some(ValueSource::DefaultValue);
        let has = |flag| matches.contains_id(flag);
        // `run` and `up` give `--copy-of`. On their lines a missing flag means its default, which is how a job returns
        // to its first order.
        let [order_seed, epoch_offset] =
            ["order_seed", "epoch_offset"].map(|flag| has(flag) || has("copy_of"));
        Ok(Self { seed: is_given("seed"), spare: is_given("spare"), order_seed, epoch_offset })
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

/// The paths that a master was `given`, or if it has no `--corpus` those of its logbook. Only its own line gives it a
/// `--manifest`, since the logbook may be older than the job's record.
pub fn completed(given: &CorpusPaths, recorded: &CorpusPaths) -> CorpusPaths {
    let paths = if given.location.is_empty() { recorded } else { given };
    CorpusPaths { pinned: given.pinned.clone(), ..paths.clone() }
}

/// The corpus on a master's command line.
#[derive(Clone)]
pub struct GivenCorpus {
    corpus: CorpusSpec,
    manifest_path: PathBuf,
    /// The path is that of `--manifest`, and not the cache's.
    is_manifest_named: bool,
    /// A launch has only just listed the corpus, and this machine may not even see it.
    trusts_the_manifest: bool,
    /// `run` or `up` has given the path.
    is_supervised: bool,
    pinned: Option<ManifestPlace>,
    /// The flags, and the changes that are kept for jobs of this name.
    job: Option<(JobFlags, Vec<JobSpec>)>,
}

impl GivenCorpus {
    pub fn new(flags: &NodeCorpus, security: &Security, trusts_the_manifest: bool) -> Result<Self> {
        let (corpus, manifest_path) = flags.resolve(flags.senders.for_asking(security))?;
        let (is_manifest_named, pinned) = (flags.names_a_manifest(), flags.pinned()?);
        Ok(Self {
            corpus,
            manifest_path,
            is_manifest_named,
            trusts_the_manifest,
            is_supervised: flags.is_supervised(),
            pinned,
            job: None,
        })
    }

    /// Files that these changes have left the job no use for may be gone.
    pub fn allow_for(&mut self, job: &JobFlags, changed: &[JobSpec]) {
        self.job = Some((job.clone(), changed.into()));
    }

    pub fn paths(&self) -> CorpusPaths {
        let pinned = self.pinned.as_ref().map(ToString::to_string).unwrap_or_default();
        CorpusPaths { pinned, ..self.corpus.to_record(&self.manifest_path) }
    }

    /// The unnamed job that an earlier version began with this very corpus and these flags.
    pub fn as_upgraded_job(&self, job: &JobFlags) -> FormerName {
        let (ours, request) = (self.paths(), job.request(None, GivesUp::Nothing));
        let is_meant = Box::new(move |saved: &Saved| {
            let (theirs, key) =
                (&saved.logbook.corpus, saved.holder.record().map(|it| JobKey::of(&it.payload.spec)));
            (&theirs.location, &theirs.selection) == (&ours.location, &ours.selection)
                && key.is_some_and(|it| request.judge_record(None, &it, Samples::Same) == Verdict::Same)
        });
        FormerName::OfUpgradedJob { is_meant, running: Default::default() }
    }

    pub fn manifest_path(&self) -> &Path {
        &self.manifest_path
    }

    /// The manifest for a new job.
    pub fn index(&self) -> Result<Manifest, CorpusError> {
        let (at_hand, is_pinned) = (Manifest::open(&self.manifest_path).ok(), self.is_pinned());
        if let Some(manifest) = at_hand.as_ref().filter(|_| !self.trusts_the_manifest) {
            Takedowns::allow_for(self.pinned.as_ref(), manifest);
        }
        if let Some((manifest, (job, changed))) = at_hand.as_ref().zip(self.job.as_ref()) {
            kept_changes::allow_for(manifest, job, changed.iter().filter(|_| !self.trusts_the_manifest))?;
        }
        let holds = |it: &&Manifest| {
            self.trusts_the_manifest
                || (is_pinned || it.has_allowance())
                    && it.selection() == self.corpus.selection
                    && pinning::hold_to(&self.corpus, it, Strays::Ignore).is_ok()
        };
        if let Some(manifest) = at_hand.as_ref().filter(holds) {
            return Ok(manifest.clone());
        }
        // No indexing gives a view, and the whole corpus must never take its place.
        if let Some(name) = &self.corpus.view {
            if let Some(given) = self.pinned.as_ref().filter(|_| !self.manifest_path.exists()) {
                return Err(given.no_view(name));
            }
            let view = at_hand.map_or_else(|| Manifest::open(&self.manifest_path), Ok)?;
            return pinning::hold_to(&self.corpus, &view, Strays::Ignore).map(|()| view);
        }
        // Only `reshuffle index` writes a manifest that somebody has named.
        if let Some(manifest) = at_hand.filter(|_| is_pinned) {
            manifest.check_selection(&self.corpus.selection)?;
            return pinning::hold_to(&self.corpus, &manifest, Strays::Ignore).map(|()| manifest);
        }
        indexing::index(
            &self.corpus.location,
            &self.corpus.default_manifest_path(),
            &self.corpus.index_options(),
        )
    }

    fn is_pinned(&self) -> bool {
        self.is_manifest_named && Manifest::open(&self.manifest_path).is_ok()
    }

    /// The digests of the manifests that earlier versions have left in the cache, and that still fit the corpus.
    pub fn digests_under_earlier_versions(&self) -> Vec<[u8; 32]> {
        let earlier =
            pinning::in_the_cache(&self.corpus).filter(|it| !self.is_manifest_named && it.predates_a_check());
        let fits = |it: &Manifest| pinning::hold_to(&self.corpus, it, Strays::Refuse).is_ok();
        earlier.filter(fits).map(|it| it.digest()).collect()
    }

    /// The manifest by which an unnamed job is known: that of the corpus, or else the one that it last had.
    pub fn index_or_recall(&self) -> Result<Manifest, CorpusError> {
        self.index().or_else(|error| {
            let manifest = Manifest::open(&self.manifest_path).map_err(|_| error)?;
            manifest.check_selection(&self.corpus.selection).map(|()| manifest)
        })
    }

    /// Fails if the flags name other samples than the record. The corpus is read only if it is at another place than
    /// the record says, or `--manifest` is not the job's. One that cannot be read contradicts nothing.
    pub fn check_against(&self, saved: &Saved) -> Result<()> {
        let (Some(record), recorded) = (saved.holder.record(), &saved.logbook.corpus) else { return Ok(()) };
        if !recorded.location.is_empty() {
            self.corpus.check_against(recorded)?;
        }
        if let Some(place) = self.pinned.as_ref().filter(|_| !self.is_supervised) {
            indexing::check_is_of_the_job(place, &self.manifest_path, record.payload.spec.corpus)?;
        }
        let is_as_recorded = recorded.location == self.corpus.location.to_string()
            && (!self.is_pinned()
                || Manifest::open(&self.manifest_path)
                    .is_ok_and(|it| indexing::was_left_by_an_old_node(&it)));
        ensure!(
            is_as_recorded || self.may_give(&record.payload.spec),
            "the job record belongs to another job (it has other samples than {}); give that job's --corpus and \
             --manifest, or a new --dir",
            self.corpus.location
        );
        Ok(())
    }

    pub fn is_unheard_of(&self) -> bool {
        self.corpus.location.is_unheard_of()
    }

    fn may_give(&self, job: &JobSpec) -> bool {
        if Manifest::open(&self.manifest_path).is_ok_and(|manifest| manifest.digest() == job.corpus) {
            return true;
        }
        if self.corpus.view.is_some() {
            return Manifest::open(&self.manifest_path).is_err();
        }
        let is_the_users = self.is_manifest_named && !self.is_supervised;
        let is_set_aside = |it: &ManifestPlace| matches!(it.open_set_aside(job.corpus), Ok(Some(_)));
        if is_the_users && self.pinned.as_ref().is_some_and(is_set_aside) {
            return true;
        }
        let path = path_to_remake_at(&self.corpus, &self.manifest_path, is_the_users);
        let remade = indexing::try_to_remake(&self.corpus, &self.manifest_path, &path, job.corpus);
        !matches!(
            remade.inspect_err(|error| tracing::warn!("going by the job record, since {error}")),
            Ok(None)
        )
    }
}
