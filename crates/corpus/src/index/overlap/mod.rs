//! Tells which files of a place a job has already, under whatever source and key.

mod copies;

use std::{ffi::OsStr, iter, os::unix::ffi::OsStrExt, path::Path};

use rayon::prelude::*;
use reshuffle_plan::SampleId;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::{
    Change, CorpusError, Location, Manifest,
    filter::Filter,
    hashing::{ByPath, IndexedFile},
    manifest::{Files, Origin},
    source::Source,
};

/// One of the sources that a job has.
pub struct JobSource<'a> {
    pub manifest: &'a Manifest,
    /// Absent if nobody has said where it is.
    pub location: Option<Location>,
    /// By the manifest's own ids.
    pub dropped: Vec<SampleId>,
}

/// All files of the place that is being added.
#[derive(Clone, Copy)]
pub struct Offer<'a> {
    pub source: &'a dyn Source,
    pub manifest: &'a Manifest,
    pub indexed: &'a Files,
    pub files: &'a ByPath,
    /// The `--train-on` of this very addition. One that was given earlier settles nothing.
    pub wanted: &'a Filter,
}

/// What one of the job's sources has to do with an offer. The paths are the offer's.
#[derive(Default)]
pub struct Overlap {
    /// Whether one's place holds the other's.
    pub shares_a_place: bool,
    /// Its own files, and links to them.
    pub known: FxHashSet<Vec<u8>>,
    /// Copies of its shards, or of whole folders of it.
    pub copies: FxHashSet<Vec<u8>>,
    /// Lone samples with bytes that it has dropped.
    pub dropped: FxHashSet<Vec<u8>>,
    /// Files that may be copies, or alike by chance.
    pub doubtful: Vec<Vec<u8>>,
    /// Other shards with the paths of its own. They are in doubt if the offer has copies of any source.
    pub namesakes: Vec<Vec<u8>>,
    /// Other files that its `--validation` names.
    pub held_out: Vec<Vec<u8>>,
    /// Files that the job still needs. Their samples may now lie in other files.
    pub changed: Vec<(Vec<u8>, Change)>,
}

impl Overlap {
    pub fn of(own: &JobSource, offer: Offer) -> Result<Self, CorpusError> {
        let mut overlap = Self::default();
        if let Origin::Files(indexed) = own.manifest.origin() {
            let mut files = IndexedFile::all_in(own.manifest, indexed)?;
            // One that had no samples may only just have been opened.
            files.retain(|_, it| !it.samples.is_empty());
            let pair = Pair {
                offer,
                manifest: own.manifest,
                indexed,
                files,
                spent: own.manifest.files_of_only(&own.dropped)?,
            };
            if let Some(roots) = own.location.as_ref().and_then(root_of).zip(root_of(offer.source.location()))
            {
                let is_one_file = matches!(&own.location, Some(Location::Folder(path)) if path.is_file());
                overlap.shares_a_place =
                    !is_one_file && (roots.0.starts_with(&roots.1) || roots.1.starts_with(&roots.0));
                pair.match_places(&roots.0, &roots.1, &mut overlap)?;
            }
            pair.match_copies(&mut overlap)?;
        }
        Ok(overlap)
    }

    /// The files whose samples the source has, or has had.
    pub fn taken(&self) -> impl Iterator<Item = &Vec<u8>> {
        self.known.iter().chain(&self.copies).chain(&self.dropped)
    }
}

/// An offer, and the files of one of the job's sources.
struct Pair<'a> {
    offer: Offer<'a>,
    manifest: &'a Manifest,
    indexed: &'a Files,
    files: ByPath,
    /// Those whose samples have all been dropped.
    spent: FxHashSet<Vec<u8>>,
}

impl Pair<'_> {
    fn match_places(&self, own_root: &[u8], root: &[u8], overlap: &mut Overlap) -> Result<(), CorpusError> {
        let Offer { source, indexed, files, .. } = self.offer;
        let validation = Filter::new("--validation", &self.indexed.selection.validation)?;
        let targets: Vec<_> = files
            .par_iter()
            .map(|(path, offered)| (path, offered, resolved(&[root, path].concat())))
            .collect();
        let mut links = FxHashMap::<_, Vec<_>>::default();
        for (path, own) in &self.files {
            resolved(&[own_root, path].concat())
                .into_iter()
                .for_each(|it| links.entry(it).or_default().push(own));
        }
        for (path, offered, target) in targets {
            // Stores of blobs give all files with the same bytes one target, so two links prove nothing.
            match (links.get(target.as_ref().unwrap_or(&[root, path].concat())).map(Vec::as_slice), &target) {
                (Some([own, ..]), None) => self.note(own, offered, overlap),
                (Some([_]), Some(_)) => overlap.doubtful.push(path.clone()),
                _ => {}
            }
            for place in iter::once([root, path].concat()).chain(target) {
                let own_path = place.strip_prefix(own_root);
                match own_path.and_then(|it| self.files.get(it)) {
                    Some(own) => self.note(own, offered, overlap),
                    None if own_path.is_some_and(|it| validation.matches(it)) => {
                        overlap.held_out.push(path.clone())
                    }
                    None => {}
                }
            }
        }
        let exclude = Filter::new("--exclude", &indexed.selection.exclude)?;
        for own_path in self.files.keys().filter(|it| source.is_a_whole_folder() && !self.spent.contains(*it))
        {
            if let Some(path) = [own_root, own_path].concat().strip_prefix(root)
                && !files.contains_key(path)
                && !exclude.matches(path)
                && source.companion(path)?.is_none()
            {
                overlap.changed.push((path.into(), Change::Removed));
                break;
            }
        }
        Ok(())
    }

    fn note(&self, own: &IndexedFile, offered: &IndexedFile, overlap: &mut Overlap) {
        overlap.known.insert(offered.file.path.clone());
        if self.compare(own, offered) == Some(false) && !self.spent.contains(&own.file.path) {
            overlap.changed.push((offered.file.path.clone(), Change::Modified));
        }
    }

    /// Whether they are the same. `None` if they were divided into samples in different ways, and nothing else tells.
    fn compare(&self, own: &IndexedFile, offered: &IndexedFile) -> Option<bool> {
        let reading = |files: &Files, it: &IndexedFile| {
            let compressor = it.copy.map(|_| files.compressor.clone());
            (files.selection.within_a_file(), files.encoding, compressor, it.note.context, it.note.conversion)
        };
        if own.samples == offered.samples {
            Some(true)
        } else if own.file.stamp.bytes != offered.file.stamp.bytes
            || reading(self.indexed, own) == reading(self.offer.indexed, offered)
        {
            Some(false)
        } else {
            (own.file.stamp == offered.file.stamp && !own.file.stamp.version.is_empty()).then_some(true)
        }
    }
}

/// The full path or URL to which a corpus's paths are relative. It ends in a slash.
pub fn root_of(location: &Location) -> Option<Vec<u8>> {
    match location {
        Location::Folder(path) => {
            let folder = if path.is_file() { path.parent()? } else { path };
            Some(folder.canonicalize().ok()?.join("").as_os_str().as_bytes().into())
        }
        Location::Objects(url) => Some((url.base() + &url.root_and_files().0).into()),
        Location::Synthetic(_) | Location::Mixture(_) => None,
    }
}

/// Where a full path leads, if there is a link on the way. A URL leads nowhere else.
fn resolved(place: &[u8]) -> Option<Vec<u8>> {
    let path = Some(Path::new(OsStr::from_bytes(place))).filter(|it| it.is_absolute())?;
    Some(path.canonicalize().ok().filter(|it| it != path)?.as_os_str().as_bytes().into())
}
