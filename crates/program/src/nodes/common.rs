//! The flags that nodes of several roles have.

use std::path::PathBuf;

use anyhow::{Context, Result};
use reshuffle_corpus::{Location, Manifest, Sharing};
use reshuffle_wire::access::Role;
use serde::Serialize;

use crate::{
    corpus::{CorpusSpec, SelectionFlags},
    flags::{self, JobNameFlag, MetricsFlag, MovedFromFlag},
    host::path_text,
    pinning::ManifestPlace,
    security::SecurityFlags,
    settings::text,
    sharing::SendersFlag,
    views::ViewName,
};

/// The flags of every node but the master.
#[derive(clap::Args, Serialize, Clone, Default)]
pub struct FollowerFlags {
    /// The master's address; with standbys, all of them, separated by commas
    // TOML lets no file have both a key `master` and a section `[master]`, hence the alias.
    #[arg(long = "master", alias = "master-address", value_name = "HOST:PORT", required = true, value_delimiter = ',', value_parser = flags::address)]
    pub masters: Vec<String>,
    #[command(flatten)]
    pub job: JobNameFlag,
    /// Wait for the master, rather than exit, if what answers there has other credentials or is another user's
    // A stranger on a dead master's port then cannot stop a node that starts; the gain was not measured. Off,
    // so that wrong credentials are an error and not a warning each minute. Turn it on under a supervisor
    // that takes that exit as final, as the systemd units do. See
    // journal/bugs/security/stranger-stopped-a-restarted-node.md.
    #[arg(long)]
    pub keep_trying: bool,
    #[command(flatten)]
    pub metrics: MetricsFlag,
    #[command(flatten)]
    pub security: SecurityFlags,
}

impl FollowerFlags {
    /// The flags of a node that `run` or `up` starts, which gets only its own role's credentials.
    pub fn supervised(
        role: Role,
        masters: &[String],
        job: &JobNameFlag,
        security: &SecurityFlags,
    ) -> Result<Self> {
        Ok(Self {
            masters: masters.into(),
            job: job.clone(),
            security: security.for_role(role)?,
            ..Self::default()
        })
    }
}

#[derive(clap::Args, Serialize, Clone, Default)]
pub struct NodeCorpus {
    /// A folder or one file of many samples, as a path or under s3://, gs://, az:// or http(s)://
    #[arg(long, value_parser = flags::location(), required_unless_present = "source")]
    #[serde(serialize_with = "text")]
    corpus: Option<Location>,
    #[command(flatten)]
    selection: SelectionFlags,
    #[command(flatten)]
    pub senders: SendersFlag,
    /// The corpus's manifest, which `reshuffle index --manifest` has made: a path or a URL [default: one that the node
    /// makes in the user's cache]
    #[arg(long, value_name = "PATH_OR_URL", value_parser = ManifestPlace::parser())]
    #[serde(serialize_with = "text")]
    manifest: Option<ManifestPlace>,
    #[command(flatten)]
    pub moved_from: MovedFromFlag,
    /// That --manifest is the job's own copy: of this one, or of none that the user gave. `run` and `up` give this
    #[arg(long, value_name = "PATH_OR_URL", value_parser = ManifestPlace::parser(), hide = true)]
    #[allow(clippy::option_option, reason = "clap's way to say that the value may be left out")]
    #[serde(serialize_with = "text")]
    copy_of: Option<Option<ManifestPlace>>,
}

impl NodeCorpus {
    /// The flags of a node that `run` or `up` starts. It reads the job's own `copy` of the manifest, and knows of the
    /// one that the user has `given`.
    pub fn supervised(corpus: &CorpusSpec, copy: PathBuf, given: Option<&ManifestPlace>) -> Result<Self> {
        let given = given.map(ManifestPlace::absolute).transpose()?;
        if let Some(ManifestPlace::Path(path)) = &given {
            path_text(path)?;
        }
        Ok(Self {
            corpus: Some(corpus.location.clone()),
            selection: corpus.selection_flags()?,
            senders: SendersFlag::default(),
            manifest: Some(ManifestPlace::Path(path_text(&copy)?.into())),
            moved_from: MovedFromFlag::default(),
            copy_of: Some(given),
        })
    }

    pub fn moving(self, flag: &MovedFromFlag) -> Result<Self> {
        Ok(Self { moved_from: MovedFromFlag { moved_from: flag.place()? }, ..self })
    }

    /// Only a master can do without.
    pub fn location(&self) -> Result<Option<Location>> {
        let is_given = self.corpus.is_some() || self.selection.has_sources();
        is_given.then(|| self.selection.location(self.corpus.as_ref())).transpose()
    }

    pub fn names_a_manifest(&self) -> bool {
        self.manifest.is_some()
    }

    pub fn view(&self) -> Option<&ViewName> {
        self.selection.view()
    }

    /// Whether `run` or `up` has started this node.
    pub fn is_supervised(&self) -> bool {
        self.copy_of.is_some()
    }

    /// The `--manifest` that the user gave.
    pub fn pinned(&self) -> Result<Option<ManifestPlace>> {
        Ok(self
            .copy_of
            .as_ref()
            .unwrap_or(&self.manifest)
            .as_ref()
            .map(ManifestPlace::absolute)
            .transpose()?)
    }

    pub fn spec(&self) -> Result<CorpusSpec> {
        Ok(self.selection.of(&self.location()?.context("give --corpus")?))
    }

    /// Also returns the path of its manifest, where there may be no file. A manifest at a URL is fetched, never written.
    pub fn resolve(&self, sharing: Option<Sharing>) -> Result<(CorpusSpec, PathBuf)> {
        let corpus = CorpusSpec { sharing, ..self.spec()? };
        // The job's own copy is the view itself.
        let view = self.view().filter(|_| !self.is_supervised());
        let manifest = match &self.manifest.as_ref().map(|it| it.viewed_as(view)) {
            None => corpus.default_manifest_path(),
            Some(ManifestPlace::Path(path)) => std::path::absolute(path)?,
            Some(place @ ManifestPlace::Url(shared)) => place.find().map(|_| shared.path_of_copy())?,
        };
        if let Some(given) = self.manifest.as_ref().filter(|_| !self.is_supervised())
            && let Ok(found) = Manifest::open(&manifest)
        {
            given.check_kind(view, found)?;
        }
        Ok((corpus, manifest))
    }
}
