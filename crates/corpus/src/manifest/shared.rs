//! A manifest at a URL, which one machine writes and all read. Each works from a copy in its cache.

use std::{fs, path::PathBuf, thread, time::Duration};

use reshuffle_folder::{create_anew, refuse_planted};

use super::{Manifest, beside};
use crate::{
    CorpusError, Location, ObjectUrl, Selection, default_manifest_path,
    error::DENIED,
    file_kind::marks,
    progress::ProgressMeter,
    source::{Content, LoneObject, Patience},
};

const DENIALS_OF_A_MISSING_OBJECT: u32 = 3;
/// An object with no meaning of its own. Keys that can read it are shown to see what lies beside the manifest.
const WITNESS: &str = "made-0";
/// The first change file shows the same, beside a manifest that has no witness.
const FIRST_CHANGE: &str = "change-1";
const BETWEEN_DENIALS: Duration = Duration::from_millis(100);

#[derive(Clone, Debug)]
pub struct SharedManifest(pub ObjectUrl);

impl SharedManifest {
    /// No more is read of a file beside a manifest. A job's changes fit into one message, and into this as JSON.
    pub const MAX_BYTES_BESIDE: u64 = 128 << 20;

    fn object(&self) -> Result<LoneObject<'_>, CorpusError> {
        LoneObject::new(&self.0, Patience::Waits)
    }

    pub fn exists(&self) -> Result<bool, CorpusError> {
        self.object()?.exists()
    }

    /// `None` if nobody has written it yet.
    pub fn fetch(&self) -> Result<Option<Manifest>, CorpusError> {
        let (object, path) = (self.object()?, self.path_of_copy());
        let (unfinished, failed) = (beside(&path, ".unfinished"), CorpusError::writing(&path));
        refuse_planted(&path).map_err(&failed)?;
        let _lock = ProgressMeter::new(&|_| {}).lock(&beside(&path, ".lock")).map_err(&failed)?;
        let file = create_anew(&unfinished, 0o600).map_err(&failed)?;
        let fetch = || {
            let Some(found) = object.find()? else { return Ok(None) };
            object.copy(&found, &file, &unfinished, u64::MAX)?;
            Manifest::open(&unfinished).map_err(|error| self.unreadable(&error))?;
            file.sync_all().and_then(|()| fs::rename(&unfinished, &path)).map_err(&failed)?;
            Manifest::open(&path).map(Some)
        };
        let fetched = fetch();
        _ = fs::remove_file(&unfinished);
        fetched
    }

    /// As [`fetch`](Self::fetch), for a caller that refuses, or writes one, if there is none.
    ///
    /// S3 denies a missing object to keys that may not list. So a denial counts as that if it repeats, and neither a
    /// listing nor a made-up name is answered otherwise. If the manifest is there after all, the write's condition keeps it.
    pub fn fetch_before_writing(&self) -> Result<Option<Manifest>, CorpusError> {
        let is_made_up_denied = || self.beside("none").exists().is_err_and(|it| it.is_denied());
        for attempt in 0..DENIALS_OF_A_MISSING_OBJECT {
            thread::sleep(attempt * BETWEEN_DENIALS);
            match self.fetch() {
                Err(error) if error.is_denied() && is_made_up_denied() && !self.is_listed()? => {}
                outcome => return outcome,
            }
        }
        Ok(None)
    }

    fn is_listed(&self) -> Result<bool, CorpusError> {
        Ok(self.endings()?.is_some_and(|endings| endings.iter().any(String::is_empty)))
    }

    /// Writes the witness if these keys may. Keys that may neither list nor write depend on it. One that is there is
    /// never replaced, since keys that may read only their own objects would then pass for keys that see everything.
    pub fn leave_a_witness(&self) {
        if let Err(error) = self.beside(WITNESS).create(Content::Bytes(b"{}")) {
            tracing::debug!("cannot write beside the manifest: {error}");
        }
    }

    /// Whether these keys are shown to see what lies beside the manifest. Writes the witness if nothing else shows it.
    fn sees_beside(&self) -> Result<bool, CorpusError> {
        let is_served = |extension| match self.beside(extension).exists() {
            Err(error) if error.is_denied() => Ok(false),
            outcome => outcome,
        };
        if is_served(WITNESS)? || is_served(FIRST_CHANGE)? {
            return Ok(true);
        }
        self.leave_a_witness();
        is_served(WITNESS)
    }

    /// The object whose name has this extension too. It need not be a manifest.
    pub fn beside(&self, extension: &str) -> Self {
        Self(self.0.with_extension(extension))
    }

    /// The file's first [`Self::MAX_BYTES_BESIDE`] bytes, whatever they are.
    pub fn read(&self) -> Result<Option<Vec<u8>>, CorpusError> {
        let (object, mut bytes) = (self.object()?, Vec::new());
        let Some(found) = object.find()? else { return Ok(None) };
        object.copy(&found, &mut bytes, &self.path_of_copy(), Self::MAX_BYTES_BESIDE).map(|()| Some(bytes))
    }

    /// The bytes of the object whose name has this extension too. `None` if nobody has written it.
    ///
    /// S3 denies a missing object to keys that may not list. So a denial means that only if no listing shows the
    /// object, a made-up name is denied too, the denial repeats while this manifest is served, and these keys can
    /// read a witness beside it.
    pub fn read_beside(&self, extension: &str) -> Result<Option<Vec<u8>>, CorpusError> {
        let (file, made_up) = (self.beside(extension), self.beside(&format!("{extension}.none")));
        for attempt in 0..DENIALS_OF_A_MISSING_OBJECT {
            thread::sleep(attempt * BETWEEN_DENIALS);
            let denial = match file.read() {
                Err(error) if error.is_denied() => error,
                outcome => return outcome,
            };
            let may_be_missing = self.exists().is_ok_and(|exists| exists)
                && made_up.exists().is_err_and(|it| it.is_denied())
                && !file.is_listed()?;
            if !may_be_missing {
                return Err(CorpusError::Unavailable { name: file.0.to_string(), cause: denial.to_string() });
            }
        }
        if !self.sees_beside()? {
            let witness = self.beside(WITNESS).0;
            let cause = format!(
                "it {DENIED} these keys, and so was {witness}, so it may exist; let them read all whose names begin \
                 with the manifest's. If they already may, create an empty object at {witness}"
            );
            return Err(CorpusError::Unavailable { name: file.0.to_string(), cause });
        }
        Ok(None)
    }

    /// What follows this URL in each object's that begins with it. `None` if they may not be listed.
    pub fn endings(&self) -> Result<Option<Vec<String>>, CorpusError> {
        Ok(self.object()?.endings()?.map(|it| it.into_keys().collect()))
    }

    /// Does nothing if another has come first.
    pub fn create(&self, content: Content) -> Result<(), CorpusError> {
        self.object()?.create(content)
    }

    /// Whether the store keeps [`Self::create`]'s condition. To find out, it writes these bytes here.
    pub fn is_written_only_once(&self, bytes: &'static [u8]) -> Result<bool, CorpusError> {
        self.object()?.is_written_only_once(bytes)
    }

    pub fn replace(&self, content: Content) -> Result<(), CorpusError> {
        self.object()?.replace(content)
    }

    /// Refuses a URL at which the manifest would become a sample.
    pub fn refuse_inside(&self, corpus: &Location) -> Result<(), CorpusError> {
        if let Location::Mixture(sources) = corpus {
            return sources.iter().try_for_each(|source| self.refuse_inside(&source.location));
        }
        let Location::Objects(corpus) = corpus else { return Ok(()) };
        let (root, named_files) = corpus.root_and_files();
        let inner = self.0.path().strip_prefix(&root).filter(|_| corpus.base() == self.0.base());
        if named_files.is_none() && inner.is_some_and(|path| marks(path.as_bytes(), false).next().is_none()) {
            return Err(
                self.unusable("would lie inside the corpus", "keep it outside, or start its name with a dot")
            );
        }
        Ok(())
    }

    /// The manifest that this one is named after, if its name has an extension.
    pub fn without_extension(&self) -> Option<Self> {
        self.0.without_extension().map(Self)
    }

    pub fn path_of_copy(&self) -> PathBuf {
        beside(&default_manifest_path(&Location::Objects(self.0.clone()), &Selection::default()), ".fetched")
    }

    pub(crate) fn unreadable(&self, error: &CorpusError) -> CorpusError {
        match error {
            CorpusError::OtherVersion { .. } => {
                self.unusable("is of a later version of reshuffle", "install that version")
            }
            CorpusError::BadView { problem, .. } => {
                CorpusError::BadView { name: self.0.to_string(), problem: problem.clone() }
            }
            _ => self.unusable(
                "is damaged, or is not a manifest",
                "put the manifest back, or delete it and run `reshuffle index` with the same --manifest",
            ),
        }
    }

    fn unusable(&self, problem: &str, remedy: &'static str) -> CorpusError {
        CorpusError::unusable(format!("manifest {}", self.0), problem, remedy)
    }
}
