//! Makes the manifest of what a place adds to a job.
//!
//! The whole place is indexed and checked as a corpus of its own, so new files get the types of the old ones beside them.
//! The files that the job lacks are then cut out of that manifest.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
};

use reshuffle_plan::SampleId;

use super::{
    files::Indexing, make::open_or_make, options::IndexOptions, ranking::Ranking, recover::newer_files,
};
use crate::{
    CorpusError, IndexProgress, Location, Manifest, default_manifest_path,
    file_kind::folder_of,
    filter::Filter,
    hashing::{ByPath, Checkpoint, IndexedFile},
    manifest::{BadRows, Files, Origin, beside},
    progress::ProgressMeter,
    source::{self, FileTime, Patience, Source, Storage},
};

/// One of the sources that a job has.
pub struct JobSource<'a> {
    pub manifest: &'a Manifest,
    /// Absent if nobody has said where it is.
    pub location: Option<Location>,
    /// Whether an earlier addition has found its files at the place that is being added.
    pub was_here: bool,
    /// By the manifest's own ids, sorted.
    pub dropped: Vec<SampleId>,
}

/// All files of the place that is being added.
#[derive(Clone, Copy)]
pub struct Offer<'a> {
    pub source: &'a dyn Source,
    pub manifest: &'a Manifest,
    pub indexed: &'a Files,
    pub files: &'a ByPath,
}

/// Decides which files of an offer are new to a job. The crate `reshuffle-vetting` has the one that the program uses.
pub trait AdditionVetter {
    /// Returns the new training files, and the numbers of the sources that share files or a place with the offer.
    /// Refuses an offer that is in doubt.
    fn vet(&self, adding: &Adding, offer: Offer) -> Result<(ByPath, Vec<usize>), CorpusError>;

    /// The same files as [`Self::vet`], with no refusal, for an addition that the job has accepted already.
    fn new_files(&self, adding: &Adding, offer: Offer) -> Result<ByPath, CorpusError>;
}

/// A place whose new files are to join a job.
pub struct Adding<'a> {
    pub location: &'a Location,
    pub options: &'a IndexOptions,
    pub verdicts: &'a dyn AdditionVetter,
    /// All that the job had before.
    pub sources: &'a [JobSource<'a>],
    /// Where the manifest of all files stays.
    pub whole_path: &'a Path,
    /// Where that of the new files goes, by its digest.
    pub path_for: &'a dyn Fn([u8; 32]) -> PathBuf,
    pub progress: &'a (dyn Fn(IndexProgress) + Sync),
}

pub struct NewFiles {
    /// Absent if the job has all samples of the place.
    pub manifest: Option<Manifest>,
    /// The sources that share files or a place with it.
    pub extends: Vec<usize>,
}

impl Adding<'_> {
    pub fn index(&self) -> Result<NewFiles, CorpusError> {
        self.with_the_whole(|whole, offer| {
            let Some(offer) = offer else { return self.generated(whole) };
            let (new, extends) = self.verdicts.vet(self, offer)?;
            let draft = self.cut_out(whole, offer.indexed, new)?;
            Ok(NewFiles { manifest: draft.map(|it| self.keep(&it)).transpose()?, extends })
        })
    }

    /// Makes the manifest with this digest again, from the oldest new files that hold so many samples.
    pub fn index_again(
        &self,
        digest: [u8; 32],
        samples: u64,
        extends: &[usize],
    ) -> Result<Option<Manifest>, CorpusError> {
        self.with_the_whole(|whole, offer| {
            let Some(offer) = offer else {
                return Ok(Some(self.keep(&self.copy_of(whole)?)?).filter(|it| it.digest() == digest));
            };
            let all_new = self.verdicts.new_files(self, offer)?;
            for &by in FileTime::all_in(self.location) {
                let mut new = all_new.clone();
                newer_files(offer.source, new.clone(), samples, by)?.for_each(|path| _ = new.remove(&path));
                let draft = match self.cut_out(whole, offer.indexed, new)? {
                    Some(draft) if draft.digest() == digest => draft,
                    _ => self.index_by_paths_alone(whole, offer, samples, extends, by)?,
                };
                if draft.digest() == digest {
                    return self.keep(&draft).map(Some);
                }
            }
            Ok(None)
        })
    }

    /// A corpus that is generated has no files to offer.
    fn with_the_whole<T>(
        &self,
        work: impl FnOnce(&Manifest, Option<Offer>) -> Result<T, CorpusError>,
    ) -> Result<T, CorpusError> {
        let lock = beside(&self.draft_path(), ".lock");
        let _lock = ProgressMeter::new(self.progress).lock(&lock).map_err(CorpusError::writing(&lock))?;
        let whole =
            open_or_make(self.location, self.whole_path, &self.options_for_the_whole()?, self.progress)?;
        match (source::connect(self.location, Patience::Waits)?, whole.origin()) {
            (Storage::Files(source), Origin::Files(indexed)) => {
                let files = &IndexedFile::all_in(&whole, indexed)?;
                work(&whole, Some(Offer { source: &*source, manifest: &whole, indexed, files }))
            }
            _ => work(&whole, None),
        }
    }

    /// With what the job's sources have settled at this place.
    fn options_for_the_whole(&self) -> Result<IndexOptions, CorpusError> {
        let (mut options, root) = (self.options.clone(), root_of(self.location));
        let indexed_before = Manifest::open(&default_manifest_path(self.location, &options.selection));
        let mut excused = match indexed_before.as_ref().map(Manifest::origin) {
            Ok(Origin::Files(files)) => files.findings.bad_rows.clone(),
            _ => BadRows::new(),
        };
        for source in self.sources {
            let Some((own_root, root)) = source.location.as_ref().and_then(root_of).zip(root.as_ref()) else {
                continue;
            };
            let spent = source.manifest.files_of_only(&source.dropped)?.into_iter();
            let here = |it: Vec<u8>| Some([&own_root[..], &it].concat().strip_prefix(&root[..])?.to_vec());
            options.spent.extend(spent.filter_map(here));
            if let Origin::Files(files) = source.manifest.origin()
                && (own_root.starts_with(root) || root.starts_with(&own_root))
            {
                let mut own = IndexedFile::all_in(source.manifest, files)?;
                // One that had no samples may only just have been opened.
                own.retain(|_, it| !it.samples.is_empty());
                options.accepted.extend(own.into_keys().filter_map(here));
                let bad_rows = files.findings.bad_rows.clone().into_iter();
                excused.extend(bad_rows.filter_map(|(path, rows)| Some((here(path)?, rows))));
            }
        }
        options.excused_rows = Some(excused);
        for source in self.sources_here() {
            let Origin::Files(files) = source.manifest.origin() else { continue };
            let notes = BTreeMap::from_iter(files.findings.notes.iter().map(|it| (&it.0, it.1.schema)));
            for path in files.staged.iter().map(|it| &it.file.path) {
                let schema =
                    files.schemas.get(notes.get(path).copied().unwrap_or_default()).into_iter().flatten();
                for (column, are_integers) in schema.flat_map(|it| it.numbers(files.conversions.get(path))) {
                    options.are_integers.entry(column).or_insert(are_integers);
                }
            }
        }
        Ok(options)
    }

    fn generated(&self, whole: &Manifest) -> Result<NewFiles, CorpusError> {
        let same = self.sources.iter().enumerate().filter(|(_, it)| {
            it.manifest.digest() == whole.digest() || it.location.as_ref() == Some(self.location)
        });
        let extends = Vec::from_iter(same.map(|it| it.0));
        let manifest = extends.is_empty().then(|| self.keep(&self.copy_of(whole)?)).transpose()?;
        Ok(NewFiles { manifest, extends })
    }

    /// The job's sources that were read from this very place.
    pub fn sources_here(&self) -> impl Iterator<Item = &JobSource<'_>> {
        self.sources.iter().filter(|it| it.location.as_ref() == Some(self.location))
    }

    fn cut_out(&self, whole: &Manifest, all: &Files, new: ByPath) -> Result<Option<Manifest>, CorpusError> {
        if new.values().all(|it| it.samples.is_empty()) {
            return Ok(None);
        }
        let (files, path) = (only(all, &new), &self.draft_path());
        let mut indexed = Vec::from_iter(new.into_values());
        indexed.sort_unstable_by(|a, b| a.file.path.cmp(&b.file.path));
        let checkpoint = Checkpoint::open(path, &all.selection, drop)?;
        let (corpus, validation) = (self.location, &Filter::new("--validation", &BTreeSet::new())?);
        let ranking = Ranking {
            corpus,
            indexed: &indexed,
            checkpoint: &checkpoint,
            old: Some(whole),
            validation,
            path,
        };
        let manifest = ranking.write_manifest(files)?;
        checkpoint.remove();
        Ok(Some(manifest))
    }

    /// As 0.3.0 made an addition: of the paths that its sources lack, and as if there were no other files.
    fn index_by_paths_alone(
        &self,
        whole: &Manifest,
        offer: Offer,
        samples: u64,
        extends: &[usize],
        by: FileTime,
    ) -> Result<Manifest, CorpusError> {
        let mut new = training_files(offer)?;
        for JobSource { manifest, .. } in extends.iter().filter_map(|&it| self.sources.get(it)) {
            if let Origin::Files(files) = manifest.origin() {
                IndexedFile::all_in(manifest, files)?.keys().for_each(|path| _ = new.remove(path));
            }
        }
        newer_files(offer.source, new.clone(), samples, by)?.for_each(|path| _ = new.remove(&path));
        let left_out = offer.files.keys().filter(|it| !new.contains_key(*it)).cloned().collect();
        let (options, meter) =
            (&IndexOptions { left_out, ..self.options.clone() }, &ProgressMeter::new(self.progress));
        Indexing { source: offer.source, path: &self.draft_path(), options, meter }.run(Some(whole.clone()))
    }

    fn draft_path(&self) -> PathBuf {
        beside(self.whole_path, ".part")
    }

    fn copy_of(&self, whole: &Manifest) -> Result<Manifest, CorpusError> {
        let path = self.draft_path();
        reshuffle_folder::copy(whole.path(), &path).map_err(CorpusError::writing(&path))?;
        Manifest::open(&path)
    }

    fn keep(&self, draft: &Manifest) -> Result<Manifest, CorpusError> {
        let path = (self.path_for)(draft.digest());
        fs::rename(draft.path(), &path).map_err(CorpusError::writing(&path))?;
        Manifest::open(&path)
    }
}

pub fn training_files(offer: Offer) -> Result<ByPath, CorpusError> {
    let (mut files, validation) =
        (offer.files.clone(), Filter::new("--validation", &offer.indexed.selection.validation)?);
    files.retain(|path, _| !validation.matches(path));
    Ok(files)
}

/// What a manifest knows of some of its files.
fn only(all: &Files, kept: &ByPath) -> Files {
    // No listing may pass for this one.
    let mut files = Files { fingerprint: all.fingerprint ^ 1, ..all.clone() };
    files.without_samples.retain(|it| kept.contains_key(&it.path));
    files.tallies.retain(|it| kept.contains_key(&it.0.path));
    files.findings.notes.retain(|it| kept.contains_key(&it.0));
    files.findings.bad_rows.retain(|path, _| kept.contains_key(path));
    files.conversions.retain(|path, it| kept.contains_key(path) || *it == Default::default());
    let mut others = Vec::from_iter(
        files.staged.extract_if(.., |it| !kept.contains_key(&it.file.path)).map(|it| it.file.path),
    );
    others.retain(|path| folder_of(path).contains(&b'='));
    others.dedup_by(|a, b| folder_of(a) == folder_of(b));
    files.conversions.extend(others.into_iter().map(|path| (path, Default::default())));
    files
}

/// The values of `--exclude` that keep a job's manifest, and what is kept beside it, out of a place that holds it.
/// The extensions of those files begin with one of the `stems`.
pub fn globs_for_own_files(place: &Location, manifest: &Location, stems: &[&str]) -> Vec<String> {
    let in_its_folder = |path: &Path| Some(path.parent()?.canonicalize().ok()?.join(path.file_name()?));
    let full = match manifest {
        Location::Folder(path) => in_its_folder(path).map(|it| it.into_os_string().into_encoded_bytes()),
        Location::Objects(url) => Some((url.base() + url.path()).into()),
        Location::Synthetic(_) | Location::Mixture(_) => None,
    };
    let inner = full.zip(root_of(place)).and_then(|(full, root)| {
        Some(globset::escape(&String::from_utf8_lossy(full.strip_prefix(&root[..])?)))
    });
    let hex = "[0-9a-f]".repeat(16);
    let mut endings = Vec::from_iter(stems.iter().chain(&["draft-", &hex]).map(|stem| format!(".{stem}*")));
    endings.extend(["".into(), ".lock".into()]);
    inner.iter().flat_map(|inner| endings.iter().map(move |ending| format!("/{inner}{ending}"))).collect()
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
