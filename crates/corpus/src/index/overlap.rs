//! Tells which files of a place a job has already, under whatever source and key.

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
    pub indexed: &'a Files,
    pub files: &'a ByPath,
}

/// What one of the job's sources has to do with an offer. The paths are the offer's.
#[derive(Default)]
pub struct Overlap {
    /// Whether one's place holds the other's.
    pub shares_a_place: bool,
    /// Its own files, links to them, and copies of them.
    pub known: FxHashSet<Vec<u8>>,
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
            let pair = Pair { offer, indexed, files, spent: own.manifest.files_of_only(&own.dropped)? };
            if let Some(roots) = own.location.as_ref().and_then(root_of).zip(root_of(offer.source.location()))
            {
                let is_one_file = matches!(&own.location, Some(Location::Folder(path)) if path.is_file());
                overlap.shares_a_place =
                    !is_one_file && (roots.0.starts_with(&roots.1) || roots.1.starts_with(&roots.0));
                pair.match_places(&roots.0, &roots.1, &mut overlap)?;
            }
            pair.match_trees(&mut overlap);
            pair.match_contents(&mut overlap);
        }
        Ok(overlap)
    }
}

/// An offer, and the files of one of the job's sources.
struct Pair<'a> {
    offer: Offer<'a>,
    indexed: &'a Files,
    files: ByPath,
    /// Those whose samples have all been dropped.
    spent: FxHashSet<Vec<u8>>,
}

impl Pair<'_> {
    fn match_places(&self, own_root: &[u8], root: &[u8], overlap: &mut Overlap) -> Result<(), CorpusError> {
        let Offer { source, indexed, files } = self.offer;
        let validation = Filter::new("--validation", &self.indexed.selection.validation)?;
        let target = |root: &[u8], path: &[u8]| resolved(&[root, path].concat());
        let links = self.files.par_iter().filter_map(|(path, own)| Some((target(own_root, path)?, own)));
        let links: FxHashMap<_, _> = links.collect();
        let targets: Vec<_> =
            files.par_iter().map(|(path, offered)| (path, offered, target(root, path))).collect();
        for (path, offered, target) in targets {
            for place in iter::once([root, path].concat()).chain(target) {
                let own_path = place.strip_prefix(own_root);
                match own_path.and_then(|it| self.files.get(it)).or(links.get(&place).copied()) {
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

    /// A job may run on a copy of its corpus. So a folder of one side stands for the root of the other, if most of the
    /// files that both have under one path are the same. Unrelated trees agree only in a few, such as labels.
    fn match_trees(&self, overlap: &mut Overlap) {
        let mut namesakes = FxHashMap::<(&[u8], &[u8]), Vec<_>>::default();
        for (path, offered) in self.offer.files {
            for (folder, own) in cuts(path).filter_map(|(it, rest)| Some((it, self.files.get(rest)?))) {
                namesakes.entry((b"", folder)).or_default().push((own, offered));
            }
        }
        for (path, own) in &self.files {
            let found = cuts(path).skip(1).filter_map(|(it, rest)| Some((it, self.offer.files.get(rest)?)));
            found.for_each(|(folder, offered)| {
                namesakes.entry((folder, b"")).or_default().push((own, offered))
            });
        }
        for pairs in namesakes.into_values() {
            let same = pairs.iter().filter(|(own, offered)| self.compare(own, offered) == Some(true));
            if 2 * same.count() > pairs.len() {
                pairs.into_iter().for_each(|(own, offered)| self.note(own, offered, overlap));
            }
        }
    }

    /// Lone samples may be alike by chance. Whole shards are not, and what was dropped stays out under any name.
    fn match_contents(&self, overlap: &mut Overlap) {
        let is_telling = |it: &&IndexedFile| {
            it.samples.count > 1 || it.file.stamp.bytes > 0 && self.spent.contains(&it.file.path)
        };
        let contents = FxHashSet::from_iter(self.files.values().filter(is_telling).map(|it| it.samples));
        let copies = self.offer.files.values().filter(|it| contents.contains(&it.samples));
        overlap.known.extend(copies.map(|it| it.file.path.clone()));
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

/// Each way to cut a path into a folder and the rest. The first folder is empty.
fn cuts(path: &[u8]) -> impl Iterator<Item = (&[u8], &[u8])> {
    (0..path.len()).filter(|&at| at == 0 || path[at - 1] == b'/').map(|at| path.split_at(at))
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
