//! The one way to the files beside a manifest: takedowns, changes, views and notes.
//!
//! A file is found, or shown to be absent, or else the answer is an error. Silence and denial never count as absence.

use std::{
    collections::BTreeMap,
    fs,
    io::{self, ErrorKind, Read, Write},
    os::unix::fs::MetadataExt,
    path::{self, Path, PathBuf},
    sync::Mutex,
};

use anyhow::{Context, Result};
use reshuffle_corpus::{
    Content, CorpusError, Location, Patience, SharedManifest, Stamp, globs_for_own_files, on_threads,
    set_aside_extension,
};
use reshuffle_folder::{create_anew, create_parents, open_input};

use crate::{host, pinning::ManifestPlace};

pub const CHANGE: &str = "change-";
pub const TAKEDOWN: &str = "takedown-";
pub const WITNESS: &str = "made-";
pub const REACHED: &str = "reached-";
pub const ADDED: &str = "added-";
pub const VIEW: &str = "view-";
pub const FOUND: &str = "found-";
/// How the extension of each kind of file begins.
const STEMS: [&str; 7] = [CHANGE, TAKEDOWN, WITNESS, REACHED, ADDED, VIEW, FOUND];

/// The extensions of the manifests that were set aside, one on each line.
const SET_ASIDE: &str = "made-aside";
const MOST_LINKS: usize = 40;
const READS_AT_ONCE: usize = 16;

impl ManifestPlace {
    /// Where any links lead, and where a manifest that was set aside lay. The files of its jobs are beside that.
    pub fn home(&self) -> Result<Self, CorpusError> {
        Ok(self.through_links()?.pop().expect("a manifest has a place"))
    }

    /// This name, and each one on the way to its [home](Self::home), as they are now.
    pub(crate) fn through_links(&self) -> Result<Vec<Self>, CorpusError> {
        let mut names = vec![self.clone()];
        while names.len() < MOST_LINKS
            && let Some(next) = names[names.len() - 1].leads_to()?
        {
            names.push(next);
        }
        Ok(names)
    }

    fn leads_to(&self) -> Result<Option<Self>, CorpusError> {
        let former = match self {
            Self::Path(path) => match path.read_link() {
                Ok(target) => return Ok(path.parent().map(|folder| Self::Path(folder.join(target)))),
                Err(error) if matches!(error.kind(), ErrorKind::InvalidInput | ErrorKind::NotFound) => {
                    Some(Self::Path(path.with_extension("")))
                }
                Err(cause) => return Err(unreadable(path, cause)),
            },
            Self::Url(shared) => shared.without_extension().map(Self::Url),
        };
        let name = self.to_string();
        let is_a_digest = |it: &&str| it.len() == 16 && u64::from_str_radix(it, 16).is_ok();
        let Some((former, extension)) = former.zip(name.rsplit('.').next().filter(is_a_digest)) else {
            return Ok(None);
        };
        let was_set_aside = matches!(&former, Self::Path(path) if path.is_file())
            || self.exists()? && set_aside_extension(self.open_privately()?.digest()) == extension;
        Ok(was_set_aside.then_some(former))
    }

    /// How the digests begin of the manifests that were set aside from here, as far as a listing or the note shows them.
    pub fn digests_set_aside(&self) -> Result<Vec<[u8; 8]>, CorpusError> {
        let home = self.home()?;
        let names = match home.list("", Patience::Waits)? {
            Some(listed) => Vec::from_iter(listed.into_keys()),
            None => home.noted_as_set_aside()?,
        };
        Ok(names.iter().filter_map(|it| u64::from_str_radix(it, 16).ok()).map(u64::to_be_bytes).collect())
    }

    /// For those who may not list, also once a folder has moved to a store. It takes in any that have no note yet.
    pub(crate) fn note_as_set_aside(&self, digest: [u8; 32]) -> Result<()> {
        let listed =
            self.digests_set_aside()?.into_iter().map(|it| format!("{:016x}", u64::from_be_bytes(it)));
        let mut names = self.noted_as_set_aside()?;
        for name in listed.chain([set_aside_extension(digest)]) {
            if !names.contains(&name) {
                names.push(name);
            }
        }
        self.beside(SET_ASIDE).replace(names.join("\n").as_bytes())
    }

    fn noted_as_set_aside(&self) -> Result<Vec<String>, CorpusError> {
        let note = match self.read_beside(SET_ASIDE, Patience::Waits) {
            // Keys that see nothing beside the manifest cannot open one that was set aside either.
            Err(error) if error.leaves_open_whether_it_exists() => None,
            outcome => outcome?,
        };
        Ok(String::from_utf8_lossy(&note.unwrap_or_default()).lines().map(String::from).collect())
    }

    /// The values of `--exclude` that keep this manifest, and all that is kept beside it, out of a corpus that holds it.
    pub fn globs_within(&self, corpus: &Location) -> Result<Vec<String>, CorpusError> {
        let globs = |name: &Self| match name {
            Self::Path(path) => globs_for_own_files(corpus, &Location::Folder(path.clone()), &STEMS),
            Self::Url(shared) => globs_for_own_files(corpus, &Location::Objects(shared.0.clone()), &STEMS),
        };
        Ok(self.through_links()?.iter().flat_map(globs).collect())
    }

    pub(crate) fn beside(&self, extension: &str) -> Self {
        match self {
            Self::Path(path) => Self::Path(path.with_added_extension(extension)),
            Self::Url(shared) => Self::Url(shared.beside(extension)),
        }
    }

    /// Fails unless the manifest is there, since files that are missing beside a missing manifest show nothing.
    pub(crate) fn confirm(&self, patience: Patience) -> Result<(), CorpusError> {
        let (is_there, remedy) = match self {
            Self::Path(_) => (self.exists()?, "mount its share"),
            Self::Url(shared) => (shared.is_served(patience)?, "put it back"),
        };
        let cause = format!("there is no manifest at that place; {remedy}");
        is_there.then_some(()).ok_or_else(|| CorpusError::Unavailable { name: self.to_string(), cause })
    }

    /// The version of each file that has one of these extensions too. `None` for one that is shown to be absent.
    pub(crate) fn look(
        &self,
        extensions: &[String],
        patience: Patience,
    ) -> Result<Vec<Option<Stamp>>, CorpusError> {
        match self {
            Self::Path(path) => {
                extensions.iter().map(|it| version_of(&path.with_added_extension(it))).collect()
            }
            Self::Url(shared) => shared.look_beside(extensions, patience),
        }
    }

    /// As [`Self::look`], in one round of requests. Here `None` proves nothing.
    pub(crate) fn glance(
        &self,
        extensions: &[String],
        patience: Patience,
    ) -> Result<Vec<Option<Stamp>>, CorpusError> {
        match self {
            Self::Path(_) => self.look(extensions, patience),
            Self::Url(shared) => shared.served_beside(extensions, patience),
        }
    }

    /// The files whose extensions begin with `stem`, by what follows that. `None` if they may not be listed.
    pub(crate) fn list(
        &self,
        stem: &str,
        patience: Patience,
    ) -> Result<Option<BTreeMap<String, Stamp>>, CorpusError> {
        let mut start = match self {
            Self::Url(shared) => return shared.beside(stem).endings(patience),
            Self::Path(path) => path.clone(),
        };
        start.as_mut_os_string().push(format!(".{stem}"));
        // A mount may remember that a name was missing, until its folder is listed.
        let endings = match endings_of(&start) {
            Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::PermissionDenied) => {
                return Ok(None);
            }
            outcome => outcome.map_err(|cause| unreadable(&start, cause))?,
        };
        let extensions = Vec::from_iter(endings.iter().map(|it| format!("{stem}{it}")));
        let versions = self.look(&extensions, patience)?.into_iter();
        Ok(Some(endings.into_iter().zip(versions.map(|it| it.unwrap_or(Stamp::of_any_version(0)))).collect()))
    }

    /// The file that has this extension too. `None` only if it is shown to be absent.
    pub(crate) fn read_beside(
        &self,
        extension: &str,
        patience: Patience,
    ) -> Result<Option<Vec<u8>>, CorpusError> {
        let path = match self {
            Self::Url(shared) => return shared.read_beside(extension, patience),
            Self::Path(path) => path.with_added_extension(extension),
        };
        let mut bytes = Vec::new();
        let file = open_input(&path, fs::File::options().read(true));
        match file.and_then(|it| it.take(SharedManifest::MAX_BYTES_BESIDE).read_to_end(&mut bytes)) {
            Ok(_) => Ok(Some(bytes)),
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            Err(cause) => Err(unreadable(&path, cause)),
        }
    }

    /// Reads several files of a store side by side, by their extensions. It leaves out whatever it cannot read.
    pub(crate) fn read_ahead(
        &self,
        extensions: Vec<String>,
        patience: Patience,
    ) -> BTreeMap<String, Vec<u8>> {
        let read = Mutex::new(BTreeMap::new());
        if matches!(self, Self::Url(_)) && extensions.len() > 1 {
            _ = on_threads(READS_AT_ONCE, extensions, |it| {
                let bytes = self.read_beside(&it, patience)?;
                read.lock().expect("no holder panics").extend(bytes.map(|bytes| (it, bytes)));
                Ok::<_, CorpusError>(())
            });
        }
        read.into_inner().expect("no holder panics")
    }

    /// Returns once it is whole and durable. Does nothing if somebody else has written it first.
    pub(crate) fn create(&self, content: &[u8]) -> Result<()> {
        match self {
            Self::Path(_) => self.write(|file| file.write_all(content), false),
            Self::Url(shared) => Ok(shared.create(Content::Bytes(content))?),
        }
    }

    /// As [`Self::create`], with the content that `fill` writes.
    pub fn create_with(&self, fill: impl FnOnce(&mut fs::File) -> io::Result<()>) -> Result<()> {
        self.write(fill, false)
    }

    pub(crate) fn replace(&self, content: &[u8]) -> Result<()> {
        match self {
            Self::Path(_) => self.write(|file| file.write_all(content), true),
            Self::Url(shared) => Ok(shared.replace(Content::Bytes(content))?),
        }
    }

    /// Whether [`Self::create`] never replaces a file here, even in a race. To find out, it writes these bytes here.
    pub(crate) fn is_written_only_once(&self, content: &[u8]) -> Result<bool> {
        let path = match self {
            Self::Path(path) => path,
            Self::Url(shared) => return Ok(shared.is_written_only_once(content)?),
        };
        self.create(content)?;
        // Another user's file may not be linked to.
        let draft = self.draft_path()?;
        create_anew(&draft, 0o600)?;
        let link = path.with_added_extension(format!("{:016x}", host::random()));
        let has_links = fs::hard_link(&draft, &link).is_ok();
        _ = [draft, link].map(fs::remove_file);
        Ok(has_links)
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
            let has_no_links = |error: io::Error| error.kind() != ErrorKind::AlreadyExists;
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

/// The file may be the only copy of a takedown, so the advice is never to remove it.
pub(crate) fn unreadable(path: &Path, cause: io::Error) -> CorpusError {
    match CorpusError::reading(path, cause) {
        CorpusError::Unusable { name, problem, .. } => {
            CorpusError::unusable(name, problem, "make it readable")
        }
        other => other,
    }
}

fn version_of(path: &Path) -> Result<Option<Stamp>, CorpusError> {
    match path.metadata() {
        Ok(it) => {
            let marks = [it.ino() as i64, it.mtime(), it.mtime_nsec(), it.ctime(), it.ctime_nsec()];
            Ok(Some(Stamp { bytes: it.len(), version: marks.map(i64::to_le_bytes).concat() }))
        }
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        Err(cause) => Err(unreadable(path, cause)),
    }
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
