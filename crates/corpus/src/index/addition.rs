//! Makes the manifest of what a place adds to a job.
//!
//! The whole place is indexed and checked as a corpus of its own, so new files get the types of the old ones beside them.
//! The files that the job lacks are then cut out of that manifest.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::{Path, PathBuf},
};

use super::{
    files::Indexing,
    make::open_or_make,
    options::IndexOptions,
    overlap::{JobSource, Offer, Overlap, Pair, Ruling, Verdicts, root_of, shared},
    ranking::Ranking,
    recover::newer_files,
};
use crate::{
    CorpusError, IndexProgress, Location, Manifest, default_manifest_path,
    file_kind::folder_of,
    filter::Filter,
    hashing::{ByPath, Checkpoint, IndexedFile},
    manifest::{BadRows, Files, Origin, beside},
    progress::ProgressMeter,
    source::{self, FileTime, Patience, Storage},
};

/// A place whose new files are to join a job.
pub struct Adding<'a> {
    pub location: &'a Location,
    pub options: &'a IndexOptions,
    pub verdicts: &'a Verdicts,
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

/// An offer, held against a job.
struct Sifted {
    /// The training files that are neither proven nor said to be the job's.
    new: ByPath,
    /// Each with the number of its source.
    overlaps: Vec<(usize, Overlap)>,
    ruling: Ruling,
}

impl Adding<'_> {
    /// Refuses a place where a file of the job's has changed or gone, since its samples may be in the new ones.
    pub fn index(&self) -> Result<NewFiles, CorpusError> {
        self.with_the_whole(|whole, offer| {
            let Some(offer) = offer else { return self.generated(whole) };
            let Sifted { new, overlaps, mut ruling } = self.sift(offer)?;
            if let Some((path, change)) = overlaps.iter().flat_map(|it| &it.1.changed).min_by_key(|it| &it.0)
            {
                return Err(CorpusError::unusable(
                    offer.source.name(path),
                    format!("{change} after the job took it in, so nothing was added"),
                    "undo that, or drop all of its samples, and put new samples in new files",
                ));
            }
            self.refuse_other_types(offer)?;
            self.refuse_other_tokens(offer)?;
            ruling.refuse_the_unsettled(offer.source)?;
            if let Some(first) = ruling.taken_unasked.keys().next().map(|it| offer.source.name(it)) {
                let samples: u64 = ruling.taken_unasked.values().sum();
                tracing::warn!(
                    "{samples} of the samples to add have bytes that the job has already, as in {first}"
                );
            }
            say_what_is_left_out(offer, &overlaps, &ruling)?;
            let draft = self.cut_out(whole, offer.indexed, new)?;
            let related = overlaps
                .iter()
                .filter(|(_, it)| it.shares_a_place || !it.known.is_empty() || !it.copies.is_empty());
            Ok(NewFiles {
                manifest: draft.map(|it| self.keep(&it)).transpose()?,
                extends: related.map(|it| it.0).collect(),
            })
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
            let all_new = self.sift(offer)?.new;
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

    fn sift(&self, offer: Offer) -> Result<Sifted, CorpusError> {
        let (mut new, mut overlaps, mut pairs) = (training_files(offer)?, Vec::new(), Vec::new());
        for (number, source) in self.sources.iter().enumerate() {
            let Some(pair) = Pair::of(source, offer)? else { continue };
            let (mut it, wanted) = (pair.overlap(&pairs)?, self.verdicts.paths_of_new()?);
            it.copies.retain(|path| !wanted.contains(&path[..]));
            it.known.iter().chain(&it.copies).chain(&it.held_out).for_each(|path| _ = new.remove(path));
            overlaps.push((number, it));
            pairs.push(pair);
        }
        // A source of this very place has said for itself what it excludes.
        let is_excluded = |path: &[u8]| {
            overlaps.iter().any(|it| it.1.excluded.contains(path)) && self.sources_here().next().is_none()
        };
        let ruling = self.verdicts.rule(&new, &shared(offer, &new, &pairs)?, is_excluded)?;
        ruling.copies.iter().for_each(|path| _ = new.remove(path));
        Ok(Sifted { new, overlaps, ruling })
    }

    fn sources_here(&self) -> impl Iterator<Item = &JobSource<'_>> {
        self.sources.iter().filter(|it| it.location.as_ref() == Some(self.location))
    }

    /// A column in folders' names has integers only while all of its values are, and the job's rows cannot change.
    fn refuse_other_types(&self, offer: Offer) -> Result<(), CorpusError> {
        let now = offer.indexed.partitioning();
        for source in self.sources_here() {
            if let Origin::Files(own) = source.manifest.origin()
                && own.staged.iter().any(|it| offer.files.contains_key(&it.file.path))
                && let Some(column) = own.partitioning().column_of_another_type_in(&now)
            {
                return Err(CorpusError::unusable(
                    self.location.to_string(),
                    format!(
                        "has folders that give the column {column:?} another type than the job's rows have"
                    ),
                    "leave those out with --exclude, or add them from another folder",
                ));
            }
        }
        Ok(())
    }

    /// A trainer gets bare bytes, so tokens of a new width come only if `--token-bytes` asks for them.
    fn refuse_other_tokens(&self, offer: Offer) -> Result<(), CorpusError> {
        let widths =
            Vec::from_iter(self.sources.iter().filter_map(|source| match source.manifest.origin() {
                Origin::Files(own) => own.selection.window?.token_bytes.or(own.findings.token_bytes),
                _ => None,
            }));
        match (offer.indexed.findings.token_bytes, widths.first()) {
            (Some(stated), Some(own)) if !widths.contains(&stated) => Err(CorpusError::unusable(
                self.location.to_string(),
                format!("holds tokens of {stated} bytes, but the job's have {own}, so nothing was added"),
                "save them in the job's type, or give --window and --token-bytes if your trainer reads both",
            )),
            _ => Ok(()),
        }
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

/// Of all files but the job's own.
fn say_what_is_left_out(
    offer: Offer,
    overlaps: &[(usize, Overlap)],
    ruling: &Ruling,
) -> Result<(), CorpusError> {
    let all = |paths: fn(&Overlap) -> &Vec<Vec<u8>>| {
        BTreeSet::from_iter(overlaps.iter().flat_map(|it| paths(&it.1)))
    };
    let validation = Filter::new("--validation", &offer.indexed.selection.validation)?;
    let (copies, mut held_out) = (all(|it| &it.copies), all(|it| &it.held_out));
    held_out.extend(offer.files.keys().filter(|it| validation.matches(it)));
    held_out.retain(|&path| !copies.contains(path) && !overlaps.iter().any(|it| it.1.known.contains(path)));
    for (reason, paths) in [
        ("this place holds a copy of a whole source or folder of the job's", copies),
        ("--as-copy says that the job has their samples", ruling.copies.iter().collect()),
        ("what replaces a dropped file needs another name", all(|it| &it.replaced)),
        ("a job's validation split cannot grow", held_out),
    ] {
        if let Some(first) = paths.first().map(|it| offer.source.name(it)) {
            tracing::warn!("{reason}, so files such as {first} are left out ({} in all)", paths.len());
        }
    }
    Ok(())
}

fn training_files(offer: Offer) -> Result<ByPath, CorpusError> {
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
pub fn globs_for_own_files(place: &Location, manifest: &Location) -> Vec<String> {
    let in_its_folder = |path: &Path| Some(path.parent()?.canonicalize().ok()?.join(path.file_name()?));
    let full = match manifest {
        Location::Folder(path) => in_its_folder(path).map(|it| it.into_os_string().into_encoded_bytes()),
        Location::Objects(url) => Some((url.base() + url.path()).into()),
        Location::Synthetic(_) | Location::Mixture(_) => None,
    };
    let inner = full.zip(root_of(place)).and_then(|(full, root)| {
        Some(globset::escape(&String::from_utf8_lossy(full.strip_prefix(&root[..])?)))
    });
    let endings = [
        "",
        ".lock",
        ".change-*",
        ".made-*",
        ".reached-*",
        ".added-*",
        &format!(".{}*", "[0-9a-f]".repeat(16)),
    ];
    inner.iter().flat_map(|inner| endings.map(|ending| format!("/{inner}{ending}"))).collect()
}
