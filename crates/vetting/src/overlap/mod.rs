//! Tells which files of a place a job has already, under whatever source and key.
//!
//! Only two things prove that: the file's place, and a copy of a whole source or folder. Of any other file with bytes
//! of the job's, `verdicts` decides. See journal/how-an-addition-knows-the-jobs-samples.md.

mod contents;
mod verdicts;

use std::{ffi::OsStr, iter, os::unix::ffi::OsStrExt, path::Path};

use rayon::prelude::*;
use reshuffle_corpus::{
    Change, CorpusError, JobSource, Location, MAX_BAD_ROWS,
    vet::{
        ByPath, Context, File, FileKind, Files, Filter, IndexedFile, Input, Offer, Origin, Partitioning,
        ProgressMeter, Renamed, folder_of, root_of,
    },
};
use rustc_hash::{FxHashMap, FxHashSet};

pub use contents::shared;
pub use verdicts::{Ruling, Verdicts};

/// What one of the job's sources has to do with an offer. The paths are the offer's.
#[derive(Default)]
pub struct Overlap {
    /// Whether one's place holds the other's.
    pub shares_a_place: bool,
    /// Its own files, and links to them.
    pub known: FxHashSet<Vec<u8>>,
    /// Its files, if the offer is a copy of all of them.
    pub copies: Vec<Vec<u8>>,
    /// Other bytes in the place of a file that it has dropped.
    pub replaced: Vec<Vec<u8>>,
    /// Files that its `--exclude` names, unless that names the offered place too. In a copy, also those that its
    /// `--validation` names.
    pub excluded: FxHashSet<Vec<u8>>,
    /// Other files that its `--validation` names.
    pub held_out: Vec<Vec<u8>>,
    /// Files that the job still needs. Their samples may now lie in other files.
    pub changed: Vec<(Vec<u8>, Change)>,
}

/// An offer, and the files of one of the job's sources.
pub struct Pair<'a> {
    offer: Offer<'a>,
    own: &'a JobSource<'a>,
    indexed: &'a Files,
    partitioning: Partitioning,
    files: ByPath,
    /// How many samples of each.
    dropped: FxHashMap<Vec<u8>, u64>,
}

impl<'a> Pair<'a> {
    /// Absent if the source has no files.
    pub fn of(own: &'a JobSource, offer: Offer<'a>) -> Result<Option<Self>, CorpusError> {
        let Origin::Files(indexed) = own.manifest.origin() else { return Ok(None) };
        let mut files = IndexedFile::all_in(own.manifest, indexed)?;
        // One that had no samples may only just have been opened.
        files.retain(|_, it| !it.samples.is_empty());
        let dropped = own.manifest.count_by_file(&own.dropped)?;
        Ok(Some(Self { offer, own, indexed, partitioning: indexed.partitioning(), files, dropped }))
    }

    /// An addition may be a single label, so a copy of it counts only with the `earlier` sources that hold its place.
    pub fn overlap(&self, earlier: &[Self]) -> Result<Overlap, CorpusError> {
        let (mut overlap, place) = (Overlap::default(), &self.own.location);
        let roots = place.as_ref().and_then(root_of).zip(root_of(self.offer.source.location()));
        if let Some((own_root, root)) = &roots {
            let is_one_file = matches!(place, Some(Location::Folder(path)) if path.is_file());
            overlap.shares_a_place =
                !is_one_file && (own_root.starts_with(root) || root.starts_with(own_root));
            self.match_places(own_root, root, &mut overlap)?;
        }
        if !overlap.shares_a_place {
            self.apply_globs_to_copies(&mut overlap)?;
        }
        // The offer may be the copy itself, or one of its folders.
        let root = root_of(self.offer.source.location()).unwrap_or_default();
        let own_root = place.as_ref().and_then(root_of).unwrap_or_default();
        let holds_it = |it: &&Self| {
            it.own.location.as_ref().and_then(root_of).is_some_and(|it| own_root.starts_with(&it))
        };
        let group = Vec::from_iter(earlier.iter().filter(holds_it).chain([self]));
        for folder in (0..root.len()).filter(|&at| root[at] == b'/').map(|at| &root[at + 1..]) {
            // An addition also extends a source that merely lies around it or inside it.
            if group.iter().all(|it| it.is_copied(folder, it.own.was_here && !overlap.shares_a_place)) {
                let same =
                    self.files.keys().filter(|it| self.is_offered(folder, it)).map(|it| &it[folder.len()..]);
                overlap.copies.extend(same.filter(|it| !overlap.known.contains(*it)).map(Vec::from));
            }
        }
        Ok(overlap)
    }

    /// A file of the source at a like path shows that its folder is laid out as the source is: it is a snapshot, another
    /// mount, or the source itself if nobody has said where that is.
    fn apply_globs_to_copies(&self, overlap: &mut Overlap) -> Result<(), CorpusError> {
        let selection = &self.indexed.selection;
        if selection.exclude.is_empty() && selection.validation.is_empty() {
            return Ok(());
        }
        let unwanted = Filter::new("--exclude", &(&selection.exclude | &selection.validation))?;
        let by_samples = FxHashMap::from_iter(self.files.iter().map(|(path, it)| (it.samples, &path[..])));
        let above = |long: &'a [u8], short: &[u8]| long.strip_suffix(short).filter(|it| folder_of(it) == *it);
        // Each folder of the offer that stands for one of the source.
        let mut folders = FxHashMap::default();
        for (path, offered) in self.offer.files {
            let own = self
                .files
                .get_key_value(path)
                .filter(|it| it.1.samples == offered.samples)
                .map(|it| &it.0[..]);
            let Some(own) = own.or(by_samples.get(&offered.samples).copied()) else { continue };
            folders.extend(above(path, own).map(|it| (it, own[..0].to_vec())));
            folders.extend(
                own.strip_suffix(&path[..])
                    .filter(|it| folder_of(it) == *it)
                    .map(|it| (&path[..0], it.to_vec())),
            );
        }
        for path in self.offer.files.keys() {
            let mut starts = (0..path.len()).filter(|&at| at == 0 || path[at - 1] == b'/');
            let is_unwanted = |at: usize| {
                folders.get(&path[..at]).is_some_and(|own| unwanted.matches(&[own, &path[at..]].concat()))
            };
            overlap.excluded.extend(starts.any(is_unwanted).then(|| path.clone()));
        }
        Ok(())
    }

    /// Whether the offer has every file of this folder, with the same path and bytes. Where the source is known to have
    /// been, those that were dropped may have been deleted.
    fn is_copied(&self, folder: &[u8], was_here: bool) -> bool {
        let mut inside = self.files.keys().filter(|it| it.starts_with(folder));
        inside.all(|it| self.is_offered(folder, it) || was_here && self.is_spent(it))
    }

    fn is_offered(&self, folder: &[u8], path: &[u8]) -> bool {
        let offered = path.strip_prefix(folder).and_then(|it| self.offer.files.get(it));
        offered.is_some_and(|it| it.samples == self.files[path].samples)
    }

    fn is_spent(&self, path: &[u8]) -> bool {
        self.dropped.get(path) == Some(&self.files[path].samples.count)
    }

    fn match_places(&self, own_root: &[u8], root: &[u8], overlap: &mut Overlap) -> Result<(), CorpusError> {
        let Offer { source, indexed, files, .. } = self.offer;
        let validation = Filter::new("--validation", &self.indexed.selection.validation)?;
        let own_exclude = Filter::new("--exclude", &self.indexed.selection.exclude)?;
        let is_asked_for = !source.is_a_whole_folder()
            || root
                .strip_prefix(own_root)
                .and_then(|it| it.strip_suffix(b"/"))
                .is_some_and(|it| own_exclude.matches(it));
        let targets: Vec<_> = files
            .par_iter()
            .map(|(path, offered)| (path, offered, resolved(&[root, path].concat())))
            .collect();
        let links =
            self.files.iter().filter_map(|(path, own)| Some((resolved(&[own_root, path].concat())?, own)));
        let links = FxHashMap::from_iter(links);
        for (path, offered, target) in targets {
            // Stores of blobs give all files with the same bytes one target, so two links prove nothing.
            if let (Some(own), None) = (links.get(&[root, path].concat()), &target) {
                self.note(own, offered, overlap)?;
            }
            for place in iter::once([root, path].concat()).chain(target) {
                let own_path = place.strip_prefix(own_root);
                match own_path.and_then(|it| self.files.get(it)) {
                    Some(own) => self.note(own, offered, overlap)?,
                    None if own_path.is_some_and(|it| validation.matches(it)) => {
                        overlap.held_out.push(path.clone())
                    }
                    None if !is_asked_for && own_path.is_some_and(|it| own_exclude.matches(it)) => {
                        _ = overlap.excluded.insert(path.clone())
                    }
                    None => {}
                }
            }
        }
        let exclude = Filter::new("--exclude", &indexed.selection.exclude)?;
        for own_path in self.files.keys().filter(|it| source.is_a_whole_folder() && !self.is_spent(it)) {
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

    fn note(
        &self,
        own: &IndexedFile,
        offered: &IndexedFile,
        overlap: &mut Overlap,
    ) -> Result<(), CorpusError> {
        overlap.known.insert(offered.file.path.clone());
        match (self.differ(own, offered)?, self.is_spent(&own.file.path)) {
            (true, true) => overlap.replaced.push(offered.file.path.clone()),
            (true, false) => overlap.changed.push((offered.file.path.clone(), Change::Modified)),
            (false, _) => {}
        }
        Ok(())
    }

    /// Other samples show nothing if the two were divided in different ways.
    fn differ(&self, own: &IndexedFile, offered: &IndexedFile) -> Result<bool, CorpusError> {
        let (ours, theirs) = (self.indexed, self.offer.indexed);
        let reading = |files: &Files, it: &IndexedFile| {
            (files.selection.within_a_file(), files.encoding, it.note.conversion)
        };
        let is_read_alike =
            reading(ours, own) == reading(theirs, offered) && own.copy.is_some() == offered.copy.is_some();
        Ok(match FileKind::of(&own.file.path, ours.selection.format) {
            _ if own.samples == offered.samples => false,
            _ if own.file.stamp.bytes != offered.file.stamp.bytes => true,
            _ if own.copy.is_some() && ours.compressor != theirs.compressor => false,
            _ if is_read_alike
                && (own.note.context, &own.file.path) == (offered.note.context, &offered.file.path) =>
            {
                true
            }
            kind if kind.is_staged() => !self.has_the_samples_of(own, offered)?,
            _ if !is_read_alike => false,
            kind if kind.is_shard() && own.note.context != offered.note.context => {
                self.divide_as(own, offered)?.samples != own.samples
            }
            _ => true,
        })
    }

    /// Reads the offered file with the path, columns and types with which the job took its own in.
    fn has_the_samples_of(&self, own: &IndexedFile, offered: &IndexedFile) -> Result<bool, CorpusError> {
        if own.file.stamp == offered.file.stamp && !own.file.stamp.version.is_empty() {
            return Ok(true);
        }
        let source = Renamed { source: self.offer.source, file: &offered.file };
        let file = File { path: own.file.path.clone(), ..offered.file.clone() };
        let context = self.indexed.context(&self.partitioning);
        match IndexedFile::tally(Input::new(&source, &file, &ProgressMeter::new(&|_| ())), context) {
            Err(error) if error.is_transient() || error.is_denied() => Err(error),
            read => Ok(read.is_ok_and(|it| it.samples == own.samples)),
        }
    }

    /// Reads a tar shard with what Energon's list excluded when the job took it in.
    fn divide_as(&self, own: &IndexedFile, offered: &IndexedFile) -> Result<IndexedFile, CorpusError> {
        let Files { selection, encoding, findings, .. } = self.indexed;
        let excluded = findings.exclusions.get(&own.file.path);
        let context = Context {
            selection,
            partitioning: &Partitioning::of(iter::empty(), selection, *encoding),
            listed: None,
            conversions: &Default::default(),
            exclusions: &excluded.map(|it| (offered.file.path.clone(), it.clone())).into_iter().collect(),
            token_bytes: None,
            encoding: *encoding,
            is_indexed: true,
            max_bad_rows: MAX_BAD_ROWS,
        };
        let meter = ProgressMeter::new(&|_| ());
        IndexedFile::read(
            Input::new(self.offer.source, &offered.file, &meter),
            context,
            None,
            &mut |_| Ok(()),
        )
    }
}

/// Where a full path leads, if there is a link on the way. A URL leads nowhere else.
fn resolved(place: &[u8]) -> Option<Vec<u8>> {
    let path = Some(Path::new(OsStr::from_bytes(place))).filter(|it| it.is_absolute())?;
    Some(path.canonicalize().ok().filter(|it| it != path)?.as_os_str().as_bytes().into())
}
