//! A manifest at a URL, which one machine writes and all read. Each works from a copy in its cache.

use std::{collections::BTreeMap, mem, path::PathBuf, thread, time::Duration};

use reshuffle_folder::refuse_planted;

use super::{Download, Manifest, beside};
use crate::{
    CorpusError, Location, ObjectUrl, Selection, default_manifest_path,
    error::{DENIED, GRANT_ALL, MAY_EXIST, WITHHELD},
    file_kind::marks,
    set_aside_extension,
    source::{Content, File, LoneObject, Patience, Stamp},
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
        refuse_planted(&path).map_err(CorpusError::writing(&path))?;
        let Some(found) = object.find()? else { return Ok(None) };
        let download = Download::begin()?;
        object.copy(&found, &*download.file, &download.path, u64::MAX)?;
        Manifest::open(&download.path).map_err(|error| self.unreadable(&error))?;
        download.finish_as(&path)?;
        Ok(Some(Manifest::open(&path)?.fetched_from(&self.0)))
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
        Ok(self.endings(Patience::Waits)?.is_some_and(|endings| endings.contains_key("")))
    }

    /// As [`Self::exists`], but a denial is an error to wait out, since keys may be renewed.
    pub fn is_served(&self, patience: Patience) -> Result<bool, CorpusError> {
        LoneObject::new(&self.0, patience)?.exists().map_err(|it| self.awaited(it))
    }

    fn awaited(&self, error: CorpusError) -> CorpusError {
        match error.is_denied() {
            true => CorpusError::Unavailable { name: self.0.to_string(), cause: error.to_string() },
            false => error,
        }
    }

    /// Writes the witness if these keys may. Keys that may neither list nor write depend on it. One that is there is
    /// never replaced, since keys that may read only their own objects would then pass for keys that see everything.
    pub fn leave_a_witness(&self) {
        if let Err(error) = self.beside(WITNESS).create(Content::Bytes(b"{}")) {
            tracing::debug!("cannot write beside the manifest: {error}");
        }
    }

    /// The object whose name has this extension too. It need not be a manifest.
    pub fn beside(&self, extension: &str) -> Self {
        Self(self.0.with_extension(extension))
    }

    /// The first [`Self::MAX_BYTES_BESIDE`] bytes of the object whose name has this extension too. `None` only if it is
    /// shown to be absent.
    pub fn read_beside(&self, extension: &str, patience: Patience) -> Result<Option<Vec<u8>>, CorpusError> {
        let Some(stamp) = self.look_beside(&[extension.into()], patience)?.remove(0) else { return Ok(None) };
        let (file, mut bytes) = (self.beside(extension), Vec::new());
        let (object, found) =
            (LoneObject::new(&file.0, patience)?, File { path: file.0.path().into(), stamp });
        let copied = object.copy(&found, &mut bytes, &self.path_of_copy(), Self::MAX_BYTES_BESIDE);
        copied.map(|()| Some(bytes)).map_err(|error| if error.is_denied() { file.withheld() } else { error })
    }

    /// The version of each object whose name has one of these extensions too. `None` for one that is shown to be absent.
    ///
    /// S3 denies a missing object to keys that may not list all of a bucket. So a denied HEAD means that if a listing
    /// lacks the object. With no listing, the denial must repeat while a made-up name is denied too and this manifest is
    /// served, and these keys must be able to read a witness beside it.
    pub fn look_beside(
        &self,
        extensions: &[String],
        patience: Patience,
    ) -> Result<Vec<Option<Stamp>>, CorpusError> {
        let (manifest, mut versions) = (LoneObject::new(&self.0, patience)?, vec![None; extensions.len()]);
        let mut denied = Vec::from_iter(0..extensions.len());
        for attempt in 0..DENIALS_OF_A_MISSING_OBJECT {
            thread::sleep(attempt * BETWEEN_DENIALS);
            let mut names = Vec::from_iter(denied.iter().map(|&at| extensions[at].clone()));
            names.extend(names.first().filter(|_| attempt > 0).map(|it| format!("{it}.none")));
            let (mut answers, mut denial) = (manifest.find_beside(&names).into_iter(), None);
            for (at, answer) in mem::take(&mut denied).into_iter().zip(&mut answers) {
                match answer {
                    Err(error) if error.is_denied() => {
                        denial.get_or_insert_with(|| self.beside(&extensions[at]).awaited(error));
                        denied.push(at);
                    }
                    answer => versions[at] = answer?.map(|it| it.stamp),
                }
            }
            let Some(denial) = denial else { return Ok(versions) };
            match answers.next() {
                None if self.are_unlisted(denied.iter().map(|&at| &extensions[at]), patience)? => {
                    return Ok(versions);
                }
                None => {}
                Some(Err(made_up)) if made_up.is_denied() && self.is_served(patience)? => {}
                Some(_) => return Err(denial),
            }
        }
        if self.sees_beside(patience)? {
            return Ok(versions);
        }
        let (file, witness) = (self.beside(&extensions[denied[0]]), self.beside(WITNESS).0);
        let cause = format!(
            "it {DENIED} these keys, and so was {witness}, {MAY_EXIST}; let them read all whose names begin with the \
             manifest's. If they already may, create an empty object at {witness}"
        );
        Err(CorpusError::Unavailable { name: file.0.to_string(), cause })
    }

    /// The versions of those of these objects that the keys can see.
    pub fn served_beside(
        &self,
        extensions: &[String],
        patience: Patience,
    ) -> Result<Vec<Option<Stamp>>, CorpusError> {
        let version = |answer: Result<Option<File>, CorpusError>| match answer {
            Err(error) if error.is_denied() || error.leaves_open_whether_it_exists() => Ok(None),
            answer => Ok(answer?.map(|it| it.stamp)),
        };
        LoneObject::new(&self.0, patience)?.find_beside(extensions).into_iter().map(version).collect()
    }

    /// Whether listings show that these denied objects are absent. Fails if they show one.
    fn are_unlisted<'a>(
        &self,
        extensions: impl Iterator<Item = &'a String>,
        patience: Patience,
    ) -> Result<bool, CorpusError> {
        for extension in extensions {
            // A listing of Azure leaves out the object whose whole name is asked for.
            let (start, end) = extension.split_at(extension.floor_char_boundary(extension.len() - 1));
            match self.beside(start).endings(patience)?.map(|it| it.contains_key(end)) {
                Some(true) => return Err(self.beside(extension).withheld()),
                Some(false) => {}
                None => return Ok(false),
            }
        }
        Ok(true)
    }

    /// Whether these keys are shown to see what lies beside the manifest. Writes the witness if nothing else shows it.
    fn sees_beside(&self, patience: Patience) -> Result<bool, CorpusError> {
        let is_served =
            |it: &str| Ok::<_, CorpusError>(self.served_beside(&[it.into()], patience)?[0].is_some());
        if is_served(WITNESS)? || is_served(FIRST_CHANGE)? {
            return Ok(true);
        }
        // One that was set aside has no witness of its own.
        let is_set_aside =
            |it: &Self| self.0.path().len() == it.0.path().len() + 1 + set_aside_extension([0; 32]).len();
        if let Some(former) = self.without_extension().filter(is_set_aside)
            && former.served_beside(&[WITNESS.into()], patience)?[0].is_some()
        {
            return Ok(true);
        }
        self.leave_a_witness();
        is_served(WITNESS)
    }

    fn withheld(&self) -> CorpusError {
        let cause = format!("{WITHHELD}: it {DENIED} 403; {GRANT_ALL}");
        CorpusError::Unavailable { name: self.0.to_string(), cause }
    }

    /// The objects whose URLs begin with this one, by what follows it. `None` if they may not be listed.
    pub fn endings(&self, patience: Patience) -> Result<Option<BTreeMap<String, Stamp>>, CorpusError> {
        LoneObject::new(&self.0, patience)?.endings()
    }

    /// Does nothing if another has come first.
    pub fn create(&self, content: Content) -> Result<(), CorpusError> {
        self.object()?.create(content)
    }

    /// Whether the store keeps [`Self::create`]'s condition. To find out, it writes these bytes here.
    pub fn is_written_only_once(&self, bytes: &[u8]) -> Result<bool, CorpusError> {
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
