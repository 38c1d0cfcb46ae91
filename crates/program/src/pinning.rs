//! A job is pinned to its manifest: it keeps its samples while its corpus grows, and while indexing changes.
//!
//! The manifest is the one that `--manifest` names ([`ManifestPlace`]), or the one that the job has stored,
//! or failing both is made again ([`recover`]).

use std::{
    ffi::{OsStr, OsString},
    fmt, fs, io,
    path::{self, Path, PathBuf},
};

use anyhow::{Result, ensure};
use clap::builder::{OsStringValueParser, TypedValueParser};
use reshuffle_corpus::{
    CorpusError, Location, Manifest, Patience, SharedManifest, Strays, needed_work, set_aside_extension,
};
use reshuffle_vetting::vetter;
use reshuffle_wire::status::CorpusPaths;

use crate::{
    corpus::CorpusSpec,
    indexing::{index_the_oldest, outlasting_outages, with_progress},
    side_files::unreadable,
};

/// The value of `--manifest`, or a file [beside it](crate::side_files).
#[derive(Clone, Debug)]
pub enum ManifestPlace {
    Path(PathBuf),
    Url(SharedManifest),
}

impl ManifestPlace {
    pub fn parser() -> impl TypedValueParser<Value = Self> {
        OsStringValueParser::new().try_map(|text: OsString| Self::from_os_str(&text))
    }

    fn from_os_str(text: &OsStr) -> Result<Self, String> {
        match Location::from_os_str(text)? {
            Location::Objects(url) if url.names_an_object() => Ok(Self::Url(SharedManifest(url))),
            Location::Folder(path) => Ok(Self::Path(path)),
            _ => Err(String::from("name a file, by its path or as in s3://bucket/job.manifest")),
        }
    }

    /// Fails unless the store says whether anything is there.
    pub fn exists(&self) -> Result<bool, CorpusError> {
        match self {
            Self::Path(path) => path.try_exists().map_err(|cause| unreadable(path, cause)),
            Self::Url(shared) => shared.exists(),
        }
    }

    /// Whether it is shown that nothing is there. A store that does not answer, or denies it, shows nothing.
    pub fn is_shown_absent(&self) -> bool {
        matches!(self.exists(), Ok(false))
    }

    pub fn rule_out_absence(&self) -> Result<()> {
        ensure!(
            !self.is_shown_absent(),
            "there is no manifest at {self}; mount its share, or give the master the right --manifest"
        );
        Ok(())
    }

    /// The manifest, or `None` if nobody has written it. Waits while its store is down.
    pub fn find(&self) -> Result<Option<Manifest>, CorpusError> {
        match self {
            Self::Path(path) if matches!(path.try_exists(), Ok(false)) => Ok(None),
            Self::Path(path) => Manifest::open(path).map(Some),
            Self::Url(shared) => outlasting_outages(|| false, || fetch(shared)),
        }
    }

    /// As [`Self::open_existing`], but leaves alone the copy of a URL that jobs on this machine use, and its lock.
    pub fn open_privately(&self) -> Result<Manifest, CorpusError> {
        match self {
            Self::Path(path) => Manifest::open(path),
            Self::Url(shared) => reshuffle_corpus::private_copy(shared),
        }
    }

    pub fn open_existing(&self) -> Result<Manifest, CorpusError> {
        let found = match self {
            Self::Url(shared) => fetch(shared)?,
            path => path.find()?,
        };
        // One that is made anew in a mount point, or at a mistyped place, has no changes and no takedowns.
        found.ok_or_else(|| {
            let remedy = match self {
                Self::Path(_) => {
                    "mount its share, or give the right --manifest. Only if the corpus has never had one, make it with \
                     `reshuffle index CORPUS --manifest PATH`"
                }
                Self::Url(_) => {
                    "check the URL, and that these keys may read it. Only if the corpus has never had one, make it with \
                     `reshuffle index CORPUS --manifest URL`"
                }
            };
            CorpusError::unusable(format!("manifest {self}"), "does not exist", remedy)
        })
    }

    /// Where `reshuffle index` keeps the manifest with this digest, once it has put another here.
    pub fn set_aside_as(&self, digest: [u8; 32]) -> Result<Self, CorpusError> {
        Ok(self.home()?.beside(&set_aside_extension(digest)))
    }

    /// The manifest with this digest, if it has been set aside from here.
    pub fn open_set_aside(&self, digest: [u8; 32]) -> Result<Option<Manifest>, CorpusError> {
        Ok(self.set_aside_as(digest)?.find()?.filter(|it| it.digest() == digest))
    }

    pub fn pinned_in(paths: &CorpusPaths) -> Option<Self> {
        Self::recorded_as(&paths.pinned)
    }

    pub fn recorded_as(text: &str) -> Option<Self> {
        Self::from_os_str(text.as_ref()).ok().filter(|_| !text.is_empty())
    }

    pub fn absolute(&self) -> io::Result<Self> {
        Ok(if let Self::Path(path) = self { Self::Path(path::absolute(path)?) } else { self.clone() })
    }
}

fn fetch(shared: &SharedManifest) -> Result<Option<Manifest>, CorpusError> {
    with_progress(|_| needed_work(|| shared.fetch_before_writing()))
}

impl fmt::Display for ManifestPlace {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Path(path) => path.display().fmt(f),
            Self::Url(shared) => shared.0.fmt(f),
        }
    }
}

/// Holds the corpus to a job's manifest, and says how many files are new. See [`reshuffle_corpus::check_files`].
pub fn hold_to(corpus: &CorpusSpec, manifest: &Manifest, strays: Strays) -> Result<(), CorpusError> {
    hold_to_with(Patience::Waits, corpus, manifest, strays)
}

/// As [`hold_to`]. A check that the job can do without should not wait for a store that is down.
pub fn hold_to_with(
    patience: Patience,
    corpus: &CorpusSpec,
    manifest: &Manifest,
    strays: Strays,
) -> Result<(), CorpusError> {
    // A stored job's manifest may be a view, and a line without `--view` asks for the whole corpus.
    if let (Some(name), None) = (manifest.view_name(), &corpus.view) {
        return Err(CorpusError::OtherSelection {
            path: manifest.name(),
            made_with: format!("{} --manifest ... --view {name}", manifest.selection()),
            wanted: corpus.selection.to_string(),
        });
    }
    let new = with_progress(|progress| {
        reshuffle_corpus::check_files_among(
            corpus.sharing.as_ref(),
            &corpus.location,
            &corpus.selection,
            vetter,
            manifest,
            (strays, patience),
            progress,
        )
    })?;
    manifest.warn_of_what_it_leaves_out();
    let what = match &new[..] {
        [] => return Ok(()),
        [only] => format!("1 file is new since the job's manifest was made ({only})"),
        [first, ..] => {
            format!("{} files are new since the job's manifest was made (such as {first})", new.len())
        }
    };
    tracing::warn!("{what}; the job goes on with its own samples");
    Ok(())
}

/// All of the corpus's manifests there, also those that were set aside.
pub fn in_the_cache(corpus: &CorpusSpec) -> impl Iterator<Item = Manifest> {
    let earlier = corpus.earlier_manifest_paths().into_iter().flat_map(|path| Manifest::open(&path));
    at_and_beside(corpus.default_manifest_path()).chain(earlier)
}

/// The manifest at this path, and those whose names differ from its only in their endings.
pub fn at_and_beside(usual: PathBuf) -> impl Iterator<Item = Manifest> {
    let cached = usual
        .parent()
        .map(Path::to_owned)
        .into_iter()
        .flat_map(fs::read_dir)
        .flatten()
        .flatten()
        .map(|it| it.path());
    let related = cached.filter(move |path| path.file_prefix() == usual.file_prefix());

    related.flat_map(|path| Manifest::open(&path))
}

/// Finds a job's manifest in the cache, or makes it again from the oldest files that hold its `samples`, those for
/// validation included. `corpus` has the selection that the job began with. `None` if neither gives the job's.
pub fn recover(
    corpus: &CorpusSpec,
    samples: u64,
    is_the_jobs: &dyn Fn(&Manifest) -> bool,
) -> Result<Option<Manifest>, CorpusError> {
    match in_the_cache(corpus).find(is_the_jobs) {
        None => index_the_oldest(corpus, samples, is_the_jobs),
        cached => Ok(cached),
    }
}
