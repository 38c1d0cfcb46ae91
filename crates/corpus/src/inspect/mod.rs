//! Reads samples by key, with no job.
//!
//! Nothing here writes a manifest or a staged copy, or takes their locks, so a running job is never disturbed.
//! What is worth keeping goes into a folder of its own in the user's cache. See journal/reading-without-a-job.md.

mod cache;
mod file_order;
mod indexed;
mod key_index;
mod key_search;
mod listed;
mod unpacked;
mod visible;

use std::path::PathBuf;

pub use self::cache::{private_copy, private_manifest_path};
use self::{indexed::Indexed, visible::Visible};
use crate::{
    CorpusError, IndexOptions, Location, Manifest, Selection, default_staging_root, key_under, staging_path,
};

/// The most keys that one call of [`Inspector::keys`] returns.
const KEYS_A_PAGE: u64 = 4096;

/// [`Inspector::read_first`] stops once it has so many bytes.
const BYTES_A_PAGE: usize = 16 << 20;

/// A corpus that is open for reading by key.
pub struct Inspector {
    /// Each source, with what its keys begin with in a mixture.
    sources: Vec<(Vec<u8>, Box<dyn Samples>)>,
    /// The name of the view that is read, for messages.
    view: Option<String>,
}

/// A place in the list of all keys. It means the same to every [`Inspector`] of the same corpus.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Cursor {
    pub source: u64,
    pub file: u64,
    pub sample: u64,
}

/// Some keys, and where the next ones are, unless these are the last.
pub type Page = (Vec<Vec<u8>>, Option<Cursor>);

/// The samples of one source.
trait Samples {
    fn keys(&mut self, from: Cursor) -> Result<Page, CorpusError>;

    fn contains(&mut self, key: &[u8]) -> Result<bool, CorpusError>;

    fn read(&mut self, key: &[u8]) -> Result<Option<Vec<u8>>, CorpusError>;

    /// A hash of the name and version of each file, if no manifest verifies the samples.
    fn versions(&self) -> Vec<u64> {
        Vec::new()
    }

    /// Fails if a file that was looked into since the last call has changed. Verified samples need no such check.
    fn confirm(&mut self) -> Result<(), CorpusError> {
        Ok(())
    }
}

impl Inspector {
    /// Reads the samples that a manifest or a view lists, and verifies each. It uses any copies that are staged under `staging_root`.
    pub fn with_manifest(
        location: &Location,
        manifest: &Manifest,
        staging_root: Option<PathBuf>,
    ) -> Result<Self, CorpusError> {
        let root = staging_root.unwrap_or_else(default_staging_root);
        let open = |location: &Location, name| {
            let visible = Visible::of(manifest, name)?;
            let staging = staging_path(&root, location, &visible.source().selection());
            Ok::<Box<dyn Samples>, CorpusError>(Box::new(Indexed::open(location, visible, &staging)?))
        };
        let sources = match location {
            Location::Mixture(sources) => crate::mixture::with_manifests(sources, manifest.whole())?
                .map(|(it, _)| Ok((key_under(it.name(), b""), open(&it.location, Some(it.name()))?)))
                .collect::<Result<_, CorpusError>>()?,
            _ => vec![(Vec::new(), open(location, None)?)],
        };
        Ok(Self { sources, view: manifest.view_name().map(String::from) })
    }

    /// Lists the corpus, and later reads only the files that hold the samples asked for. Nothing is verified.
    pub fn without_manifest(location: &Location, options: &IndexOptions) -> Result<Self, CorpusError> {
        let open = |location: &Location, selection: Selection| {
            listed::open(location, &IndexOptions { selection, ..options.clone() })
        };
        let sources = match location {
            Location::Mixture(sources) => sources
                .iter()
                .map(|it| {
                    let samples = open(&it.location, sources.selection_for(it, &options.selection))?;
                    Ok((key_under(it.name(), b""), samples))
                })
                .collect::<Result<_, CorpusError>>()?,
            _ => vec![(Vec::new(), open(location, options.selection.clone())?)],
        };
        Ok(Self { sources, view: None })
    }

    /// Without a manifest, a hash of the name and version that each file had when the corpus was listed.
    pub fn versions(&self) -> Vec<u64> {
        self.sources.iter().flat_map(|(_, samples)| samples.versions()).collect()
    }

    /// The keys from this place on. A page may be empty though more follow.
    pub fn keys(&mut self, from: Cursor) -> Result<Page, CorpusError> {
        let Some((prefix, samples)) = self.sources.get_mut(from.source as usize) else {
            return Ok((Vec::new(), None));
        };
        let (keys, next) = samples.keys(from)?;
        let next = next.unwrap_or(Cursor { source: from.source + 1, ..Cursor::default() });
        Ok((keys.iter().map(|key| [prefix, &key[..]].concat()).collect(), Some(next)))
    }

    pub fn contains(&mut self, key: &[u8]) -> Result<bool, CorpusError> {
        self.confirmed(|this| this.source_of(key).map_or(Ok(false), |(samples, key)| samples.contains(key)))
    }

    /// For each key, the bytes that a trainer would get, or `None` if no sample has it.
    pub fn read_all(&mut self, keys: &[Vec<u8>]) -> Result<Vec<Option<Vec<u8>>>, CorpusError> {
        // A key begins with its file's path, and a row's ends with its number. In this order no file is read twice.
        let mut order = Vec::from_iter(0..keys.len());
        order.sort_by_key(|&at| {
            let (key, digits) =
                (&keys[at], keys[at].iter().rev().take_while(|it| it.is_ascii_digit()).count());
            (&key[..key.len() - digits], digits, key)
        });
        self.confirmed(|this| {
            let mut samples = vec![None; keys.len()];
            for at in order {
                samples[at] = this.read(&keys[at])?;
            }
            Ok(samples)
        })
    }

    /// As [`Self::read_all`], for as many of the first keys as make about one page of bytes, and at least one.
    pub fn read_first(&mut self, keys: &[Vec<u8>]) -> Result<Vec<Option<Vec<u8>>>, CorpusError> {
        self.confirmed(|this| {
            let (mut samples, mut bytes) = (Vec::new(), 0);
            while samples.len() < keys.len() && bytes < BYTES_A_PAGE {
                let sample = this.read(&keys[samples.len()])?;
                bytes += sample.as_ref().map_or(0, Vec::len);
                samples.push(sample);
            }
            Ok(samples)
        })
    }

    fn read(&mut self, key: &[u8]) -> Result<Option<Vec<u8>>, CorpusError> {
        self.source_of(key).map_or(Ok(None), |(samples, key)| samples.read(key))
    }

    /// The outcome of `look`, unless a file that it used has changed. That is checked afterwards, since a write may
    /// come at any time, and also after an error, since a changed file may look damaged.
    fn confirmed<T>(
        &mut self,
        look: impl FnOnce(&mut Self) -> Result<T, CorpusError>,
    ) -> Result<T, CorpusError> {
        let outcome = look(self).map_err(|error| error.naming_the_view(self.view.as_deref()));
        self.sources.iter_mut().fold(outcome, |outcome, (_, samples)| samples.confirm().and(outcome))
    }

    fn source_of<'k>(&mut self, key: &'k [u8]) -> Option<(&mut Box<dyn Samples>, &'k [u8])> {
        self.sources.iter_mut().find_map(|(prefix, samples)| Some((samples, key.strip_prefix(&prefix[..])?)))
    }
}
