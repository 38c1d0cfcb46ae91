//! A job is pinned to its manifest: it keeps its samples while its corpus grows, and while indexing changes.
//!
//! The manifest is the one that `--manifest` names ([`ManifestPlace`]), or the one that the job has stored,
//! or failing both is made again ([`recover`]).

use std::{
    ffi::{OsStr, OsString},
    fmt, fs,
    io::{self, Read, Write},
    iter,
    path::{self, Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use clap::builder::{OsStringValueParser, TypedValueParser};
use reshuffle_corpus::{
    Content, CorpusError, Location, Manifest, ObjectLookout, SharedManifest, Strays, set_aside_extension,
};
use reshuffle_folder::{create_anew, create_parents, open_input};
use reshuffle_vetting::vetter;
use reshuffle_wire::status::CorpusPaths;

use crate::{
    corpus::CorpusSpec,
    host,
    indexing::{index_the_oldest, outlasting_outages, with_progress},
};

/// The value of `--manifest`.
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
            Self::Path(path) => path.try_exists().map_err(|cause| CorpusError::reading(path, cause)),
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
            Self::Url(shared) => {
                outlasting_outages(|| false, || with_progress(|_| shared.fetch_before_writing()))
            }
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
            Self::Url(shared) => with_progress(|_| shared.fetch_before_writing())?,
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

    /// Where any links lead, and where a manifest that was set aside lay. The files of its jobs are beside that.
    pub fn home(&self) -> Result<Self, CorpusError> {
        Ok(self.through_links().pop().expect("a manifest has a place"))
    }
}

/// What is kept beside a job's manifest is in a place of the same kind.
impl ManifestPlace {
    pub fn pinned_in(paths: &CorpusPaths) -> Option<Self> {
        Self::recorded_as(&paths.pinned)
    }

    pub fn recorded_as(text: &str) -> Option<Self> {
        Self::from_os_str(text.as_ref()).ok().filter(|_| !text.is_empty())
    }

    pub fn location(&self) -> Location {
        match self {
            Self::Path(path) => Location::Folder(path.clone()),
            Self::Url(shared) => Location::Objects(shared.0.clone()),
        }
    }

    pub fn absolute(&self) -> io::Result<Self> {
        Ok(if let Self::Path(path) = self { Self::Path(path::absolute(path)?) } else { self.clone() })
    }

    pub fn beside(&self, extension: &str) -> Self {
        match self {
            Self::Path(path) => Self::Path(path.with_added_extension(extension)),
            Self::Url(shared) => Self::Url(shared.beside(extension)),
        }
    }

    /// `None` if nobody has written it.
    pub fn read(&self) -> Result<Option<Vec<u8>>, CorpusError> {
        match self {
            Self::Path(path) => match read_start(path) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
                outcome => outcome.map(Some).map_err(|cause| CorpusError::reading(path, cause)),
            },
            Self::Url(shared) => shared.read(),
        }
    }

    /// The file whose name has this extension too. `None` only if it is shown that nobody has written it.
    pub fn read_beside(&self, extension: &str) -> Result<Option<Vec<u8>>, CorpusError> {
        match self {
            Self::Path(_) => self.beside(extension).read(),
            Self::Url(shared) => shared.read_beside(extension),
        }
    }

    /// The numbers N of the files whose names have the extension `stem` + N too. `None` if they may not be listed.
    pub fn numbers_beside(&self, stem: &str) -> Result<Option<Vec<usize>>, CorpusError> {
        let number = |ending: &String| ending.parse().ok().filter(|it: &usize| it.to_string() == *ending);
        Ok(self.endings_beside(stem)?.map(|endings| endings.iter().filter_map(number).collect()))
    }

    /// What follows the extension `stem` in the names of the files beside this one. `None` if they may not be listed.
    pub fn endings_beside(&self, stem: &str) -> Result<Option<Vec<String>>, CorpusError> {
        Ok(match self.beside(stem) {
            Self::Url(shared) => shared.endings()?,
            Self::Path(path) => match endings_of(&path) {
                Err(error)
                    if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::PermissionDenied) =>
                {
                    None
                }
                outcome => Some(outcome.map_err(|cause| CorpusError::reading(&path, cause))?),
            },
        })
    }

    /// This place, and each one that a link leads on to. A manifest that was set aside leads on to where it lay, since
    /// its job's files have stayed there.
    pub fn through_links(&self) -> Vec<Self> {
        const MOST_LINKS: usize = 40;
        let target = |place: &Self| match place {
            Self::Path(path) => match path.read_link() {
                Ok(target) => Some(Self::Path(path.parent()?.join(target))),
                Err(_) => set_aside_from(path).map(Self::Path),
            },
            Self::Url(_) => None,
        };
        iter::successors(Some(self.clone()), target).take(MOST_LINKS).collect()
    }

    /// Returns once it is durable. Does nothing if somebody else has written it first.
    pub fn create(&self, content: &mut dyn Read) -> Result<()> {
        self.create_with(|file| io::copy(content, file).map(drop))
    }

    /// As [`Self::create`], with the content that `fill` writes.
    pub fn create_with(&self, fill: impl FnOnce(&mut fs::File) -> io::Result<()>) -> Result<()> {
        self.write(fill, false)
    }

    /// Whether [`Self::create`] never replaces a file here, even in a race. To find out, it writes these bytes here.
    pub fn is_written_only_once(&self, content: &'static [u8]) -> Result<bool> {
        let path = match self {
            Self::Path(path) => path,
            Self::Url(shared) => return Ok(shared.is_written_only_once(content)?),
        };
        self.create(&mut &content[..])?;
        // Another user's file may not be linked to.
        let draft = self.draft_path()?;
        create_anew(&draft, 0o600)?;
        let link = path.with_added_extension(format!("{:016x}", host::random()));
        let has_links = fs::hard_link(&draft, &link).is_ok();
        _ = [draft, link].map(fs::remove_file);
        Ok(has_links)
    }

    pub fn replace(&self, content: &[u8]) -> Result<()> {
        match self {
            Self::Path(_) => self.write(|file| file.write_all(content), true),
            Self::Url(shared) => Ok(shared.replace(Content::Bytes(content))?),
        }
    }

    /// A path that nobody else uses: beside this place, or for a URL in the user's cache.
    pub fn draft_path(&self) -> io::Result<PathBuf> {
        let extension = format!("{:016x}", host::random());
        match self {
            Self::Path(path) => Ok(path.with_added_extension(extension)),
            Self::Url(shared) => {
                let draft = shared.path_of_copy().with_added_extension(extension);
                create_parents(&draft).map(|()| draft)
            }
        }
    }

    fn write(&self, fill: impl FnOnce(&mut fs::File) -> io::Result<()>, replaces: bool) -> Result<()> {
        let draft = self.draft_path()?;
        let write = || {
            let mut file = create_anew(&draft, if matches!(self, Self::Path(_)) { 0o666 } else { 0o600 })?;
            fill(&mut file)?;
            let path = match self {
                Self::Path(path) => path,
                Self::Url(shared) => return Ok(shared.create(Content::File(&fs::File::open(&draft)?))?),
            };
            file.sync_all()?;
            // Some file systems have no links.
            let has_no_links = |error: io::Error| error.kind() != io::ErrorKind::AlreadyExists;
            if replaces || fs::hard_link(&draft, path).is_err_and(has_no_links) && !path.exists() {
                fs::rename(&draft, path)?;
            }
            Ok(fs::File::open(path::absolute(path)?.parent().context("it is in no folder")?)?.sync_all()?)
        };
        let outcome = write();
        _ = fs::remove_file(&draft);
        outcome
    }
}

/// Asks again and again whether files exist, with one request for each.
#[derive(Default)]
pub struct Lookout {
    /// With the address of the bucket that it is for.
    store: Option<(String, ObjectLookout)>,
}

impl Lookout {
    pub fn finds_any(&mut self, files: &[ManifestPlace]) -> Result<bool, CorpusError> {
        files.iter().try_fold(false, |found, file| Ok(found || self.finds(file)?))
    }

    fn finds(&mut self, file: &ManifestPlace) -> Result<bool, CorpusError> {
        match file {
            ManifestPlace::Path(path) => {
                // NFS remembers that a file was missing until its folder is opened again.
                _ = path.parent().map(fs::File::open);
                path.try_exists().map_err(|cause| CorpusError::reading(path, cause))
            }
            ManifestPlace::Url(SharedManifest(url)) => {
                let store = match self.store.take().filter(|it| it.0 == url.base()) {
                    Some(store) => store,
                    None => (url.base(), ObjectLookout::on_the_bucket_of(url)?),
                };
                self.store.insert(store).1.finds(url)
            }
        }
    }
}

fn set_aside_from(path: &Path) -> Option<PathBuf> {
    let extension =
        path.extension()?.to_str().filter(|it| it.len() == 16 && u64::from_str_radix(it, 16).is_ok())?;
    Some(path.with_extension("")).filter(|former| {
        former.is_file() || Manifest::open(path).is_ok_and(|it| set_aside_extension(it.digest()) == extension)
    })
}

fn read_start(path: &Path) -> io::Result<Vec<u8>> {
    let (file, mut bytes) = (open_input(path, fs::File::options().read(true))?, Vec::new());
    file.take(SharedManifest::MAX_BYTES_BESIDE).read_to_end(&mut bytes).map(|_| bytes)
}

/// What follows this path in each name of its folder that begins with it.
fn endings_of(start: &Path) -> io::Result<Vec<String>> {
    let start = path::absolute(start)?;
    let (Some(folder), Some(name)) = (start.parent(), start.file_name()) else { return Ok(Vec::new()) };
    let ending = |entry: fs::DirEntry| {
        String::from_utf8(entry.file_name().as_encoded_bytes().strip_prefix(name.as_encoded_bytes())?.into())
            .ok()
    };
    fs::read_dir(folder)?.filter_map(|entry| entry.map(ending).transpose()).collect()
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
    // A stored job's manifest may be a view, and a line without `--view` asks for the whole corpus.
    if let (Some(name), None) = (manifest.view_name(), &corpus.view) {
        return Err(CorpusError::OtherSelection {
            path: manifest.path().into(),
            made_with: format!("{} --manifest ... --view {name}", manifest.selection()),
            wanted: corpus.selection.to_string(),
        });
    }
    let new = with_progress(|progress| {
        reshuffle_corpus::check_files(&corpus.location, &corpus.selection, vetter, manifest, strays, progress)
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
