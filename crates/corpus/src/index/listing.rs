//! Finds the files that hold a corpus's samples, and refuses a mixture that can hardly be meant.

use std::{
    collections::BTreeSet,
    sync::{
        Mutex,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use rayon::prelude::*;

use super::{
    options::IndexOptions,
    records::{self, Listed},
    tar_indexes,
    vetter::Vetter,
};
use crate::{
    CorpusError, Format, IndexStage, Location, Manifest, Selection,
    doubt::{Doubt, DoubtKind},
    file_kind::{
        FileKind, Sidecar, extension, file_name, is_folder_marker, marks, may_be_a_record,
        may_hold_many_samples,
    },
    filter::Filter,
    key::printable,
    manifest::{Files, Findings, Origin},
    progress::ProgressMeter,
    source::{File, Patience, Source, Storage, connect},
};

/// The top bits of a manifest's fingerprint. Raise it when indexing gains a check, so that a new job is checked again
/// before it begins on a cached manifest. No file need be hashed again for that.
const CHECKS: u32 = 0x7665_7406;
const CHECKS_SHIFT: u32 = u128::BITS - u32::BITS;

fn with_checks(fingerprint: u128) -> u128 {
    u128::from(CHECKS) << CHECKS_SHIFT | fingerprint & ((1 << CHECKS_SHIFT) - 1)
}

/// Whether all of this version's checks were made when the manifest was.
pub fn has_todays_checks(manifest: &Manifest) -> bool {
    match manifest.origin() {
        Origin::Files(files) => files.fingerprint == with_checks(files.fingerprint),
        _ => manifest.parts().iter().all(|part| has_todays_checks(&part.manifest)),
    }
}

pub struct Listing {
    /// Sorted by path.
    pub files: Vec<File>,
    /// The files that may describe them. Some may be excluded.
    pub records: Vec<File>,
    /// The vetter that has seen this listing, and the lists outside it.
    pub vetter: Box<dyn Vetter>,
    pub listed: Listed,
    /// Each `--exclude` that matched nothing. No folder that is excluded was looked into.
    pub unmatched: BTreeSet<String>,
    /// No manifest keeps this doubt, since its flag speaks of the files, and not of one job.
    pub may_be_a_table: Option<Doubt>,
    /// These three are as in [`Files`].
    pub skips_metadata: bool,
    pub fingerprint: u128,
    pub findings: Findings,
}

/// Tells data from the other files, by each one's name alone.
pub struct Sieve<'a> {
    selection: &'a Selection,
    exclude: Filter,
    train_on: Filter,
    skips_metadata: bool,
    ending: Vec<u8>,
}

impl<'a> Sieve<'a> {
    fn new(selection: &'a Selection) -> Result<Self, CorpusError> {
        let (exclude, train_on) =
            (Filter::new("--exclude", &selection.exclude)?, Filter::new("--train-on", &selection.train_on)?);
        Ok(Self { selection, exclude, train_on, skips_metadata: false, ending: Vec::new() })
    }

    /// For a corpus whose kind is known from its manifest.
    pub fn for_indexed(selection: &'a Selection, indexed: &Files) -> Result<Self, CorpusError> {
        let (skips_metadata, ending) = (indexed.skips_metadata, indexed.findings.ending.clone());
        Ok(Self { skips_metadata, ending, ..Self::new(selection)? })
    }

    fn is_marked(&self, path: &[u8], among_rows: bool) -> bool {
        marks(path, among_rows).any(|mark| !self.train_on.names(mark))
    }

    /// The listing lets through only such excluded paths as may be records.
    fn is_excluded(&self, path: &[u8]) -> bool {
        may_be_a_record(path) && self.exclude.matches(path)
    }

    pub fn excludes(&self, path: &[u8]) -> bool {
        self.exclude.matches(path)
    }

    /// Of a file that the listing has let through.
    pub fn is_data(&self, file: &File) -> bool {
        let path = &file.path[..];
        !self.is_excluded(path)
            && !self.is_marked(path, self.skips_metadata)
            && !is_folder_marker(path)
            && !self.is_token_index(path)
    }

    /// `.ds.index` is where datatrove notes the ends of documents.
    fn is_token_index(&self, path: &[u8]) -> bool {
        self.selection.format == Format::Tokens
            && (matches!(Sidecar::of(path), Some((Sidecar::TokenIndex, _))) || path.ends_with(b".ds.index"))
            && !self.trains_on_the_ending_of(path)
    }

    /// A `--train-on` for a folder or a stem means the token files there, and not their indexes.
    fn trains_on_the_ending_of(&self, path: &[u8]) -> bool {
        let as_tokens = [&path[..path.len() - extension(path).len()], b"bin"].concat();
        self.train_on.matches(path) && !self.train_on.matches(&as_tokens)
    }

    /// Whether a file that is marked as no data looks like the data, and no reader of its format would pass over it.
    fn is_in_doubt(&self, file: &File) -> bool {
        let (path, format) = (&file.path[..], self.selection.format);
        let (kind, ending) = (FileKind::of(path, format), extension(path));
        let is_known = |mark: &[u8]| match file_name(mark) {
            [b'.', ..] | [b'_', b'_', ..] | b"_temporary" | b"_delta_log" => true,
            [b'_', ..] => !matches!(kind, FileKind::Jsonl | FileKind::Tokens),
            name => name.starts_with(b"cache-") || name.starts_with(b"dataset_"),
        };
        let is_alike =
            (ending == self.ending && !ending.is_empty() && (kind.has_rows() || kind == FileKind::Tokens))
                || (kind == FileKind::Jsonl && FileKind::by_name(path) == kind);
        is_alike
            && file.stamp.bytes > 0
            && self.skips_metadata
            && !self.is_data(file)
            && !self.is_excluded(path)
            && !marks(path, true).any(is_known)
    }

    /// Zero for a file that has no bearing on the samples, or on whether the corpus is refused.
    fn fingerprint(&self, file: &File) -> u128 {
        if self.is_data(file) || is_record(file) || self.is_in_doubt(file) { file.fingerprint() } else { 0 }
    }

    /// Refuses Parquet files that are a part of a table. Returns the `--exclude` by which the user has allowed them, and the
    /// doubt if this user may not look.
    fn refuse_table_above(
        &self,
        source: &dyn Source,
    ) -> Result<(Option<&'static str>, Option<Doubt>), CorpusError> {
        let applies = self.ending == b"parquet";
        match if applies { source.table_above() } else { Ok(None) } {
            Err(error) => {
                let name = Doubt::of_a_denial(&error).ok_or(error)?.name;
                let problem =
                    "would show that the corpus is in a table with deleted rows, and access to it is denied";
                Ok((None, Some(Doubt::new(DoubtKind::MayBeATable, name, problem))))
            }
            Ok(Some((log, table)))
                if log.name().is_none_or(|name| !self.selection.exclude.contains(name)) =>
            {
                Err(records::is_a_table(log, table))
            }
            Ok(above) => Ok((above.and_then(|(log, _)| log.name()), None)),
        }
    }

    fn list(
        &self,
        source: &dyn Source,
        meter: &ProgressMeter,
        found: &(dyn Fn(File) + Sync),
    ) -> Result<(), CorpusError> {
        meter.begin(IndexStage::Listing, 0, 0);
        source.list(&self.exclude, &|file| {
            meter.add(1, file.stamp.bytes);
            found(file);
        })?;
        meter.report();
        Ok(())
    }

    fn list_sorted(&self, source: &dyn Source, meter: &ProgressMeter) -> Result<Vec<File>, CorpusError> {
        let files = Mutex::new(Vec::new());
        self.list(source, meter, &|file| files.lock().unwrap().push(file))?;
        let mut files = files.into_inner().unwrap();
        files.par_sort_unstable_by(|a, b| a.path.cmp(&b.path));
        // An empty object `a` and a folder marker `a/` are listed under one name.
        files.dedup_by(|a, b| a.path == b.path);
        Ok(files)
    }
}

/// A corpus as it is now, seen from a manifest. Both lists are sorted by path.
pub struct Survey {
    /// The subset of the manifest's files that are still there.
    pub own: Vec<File>,
    /// The others that a new job would take for data.
    pub new: Vec<File>,
}

impl Survey {
    /// Refuses nothing that a [`Listing`] would, since the manifest has settled which files count.
    pub fn of(
        source: &dyn Source,
        selection: &Selection,
        indexed: &Files,
        is_own: impl Fn(&File) -> bool,
        spent: &BTreeSet<Vec<u8>>,
        meter: &ProgressMeter,
    ) -> Result<Self, CorpusError> {
        let sieve = Sieve::for_indexed(selection, indexed)?;
        // A file that is being added may vanish, or be a broken link. One of the manifest's is then missed.
        let sieve = Sieve { exclude: sieve.exclude.lenient().beside_spent(spent), ..sieve };
        let mut own = sieve.list_sorted(source, meter)?;
        let mut new = Vec::from_iter(own.iter().filter(|it| !is_own(it) && sieve.is_data(it)).cloned());
        if !new.is_empty() {
            // The corpus's own records may leave them out, as those of an earlier save.
            let mut anew = Sieve::new(selection)?;
            anew.exclude = anew.exclude.beside_spent(spent);
            let example = anew.learn_the_kind_of(&own);
            match anew.refuse_table_above(source).and_then(|_| anew.sift(own.clone(), example, source, meter))
            {
                Ok(sifted) => new = sifted.files.into_iter().filter(|file| !is_own(file)).collect(),
                Err(error) if error.is_transient() => return Err(error),
                Err(_) => {}
            }
        }
        own.retain(is_own);
        Ok(Self { own, new })
    }
}

/// Whether the corpus still has the files that `indexed` was made from. Keeps no listing in memory.
pub fn is_unchanged(
    source: &dyn Source,
    indexed: &Files,
    options: &IndexOptions,
    meter: &ProgressMeter,
) -> Result<bool, CorpusError> {
    let (sieve, sum) = (Sieve::for_indexed(&indexed.selection, indexed)?, Mutex::new(0u128));
    sieve.refuse_table_above(source)?;
    let (is_in_question, mut vetter) = (AtomicBool::new(false), (options.vetter)(&indexed.selection));
    sieve.list(source, meter, &|file| {
        vetter.note(&file.path);
        let fingerprint = sieve.fingerprint(&file);
        if fingerprint != 0 && file.stamp.version.is_empty() {
            is_in_question.store(true, Relaxed);
        }
        let mut sum = sum.lock().unwrap();
        *sum = sum.wrapping_add(fingerprint);
    })?;
    let outside = vetter.look_outside(source, &options.typed_paths, &sieve.exclude)?;
    let sum = sum.into_inner().unwrap().wrapping_add(outside.fingerprint);
    let is_in_question = is_in_question.into_inner() || source.unanswered().is_some();
    Ok(!is_in_question && with_checks(sum) == with_checks(indexed.fingerprint))
}

/// Every file that `--exclude` lets through, whatever it holds.
pub fn all_files(
    source: &dyn Source,
    selection: &Selection,
    meter: &ProgressMeter,
) -> Result<Vec<File>, CorpusError> {
    Sieve::new(selection)?.list_sorted(source, meter)
}

impl Location {
    /// Fails if it, or one of its sources, has no file at all. It lists them, and reads none.
    pub fn check_has_files(&self, selection: &Selection) -> Result<(), CorpusError> {
        match connect(self, Patience::Waits)? {
            Storage::Files(source)
                if all_files(&*source, selection, &ProgressMeter::new(&|_| ()))?.is_empty() =>
            {
                Err(CorpusError::Empty { corpus: self.to_string() })
            }
            Storage::Mixture(sources) => sources
                .iter()
                .try_for_each(|it| it.location.check_has_files(&sources.selection_for(it, selection))),
            _ => Ok(()),
        }
    }
}

impl Listing {
    pub fn of(
        source: &dyn Source,
        options: &IndexOptions,
        meter: &ProgressMeter,
    ) -> Result<Self, CorpusError> {
        let mut sieve = Sieve::new(&options.selection)?;
        sieve.exclude = sieve.exclude.beside_spent(&options.spent);
        let mut files = sieve.list_sorted(source, meter)?;
        if !options.unlisted.is_empty() {
            files.retain(|file| !options.unlisted.contains(&source.name(&file.path)));
        }
        let example = sieve.learn_the_kind_of(&files);
        let (log_above, may_be_a_table) = sieve.refuse_table_above(source)?;
        let mut vetter = (options.vetter)(&options.selection);
        files.par_iter().for_each(|file| vetter.note(&file.path));
        let sum = files.par_iter().map(|file| sieve.fingerprint(file)).reduce(|| 0, u128::wrapping_add);
        let outside = vetter.look_outside(source, &options.typed_paths, &sieve.exclude)?;
        let Sifted { files, records, listed, notices } = sieve.sift(files, example, source, meter)?;
        // Only now, since a glob may match what a record lists and the corpus lacks.
        let matches_outside = |glob: &str| Some(glob) == log_above || outside.excluded.contains(&glob);
        let unmatched =
            sieve.exclude.unmatched().filter(|glob| !matches_outside(glob)).map(String::from).collect();
        Ok(Self {
            files,
            records,
            vetter,
            listed,
            unmatched,
            may_be_a_table,
            skips_metadata: sieve.skips_metadata,
            fingerprint: with_checks(sum.wrapping_add(outside.fingerprint)),
            findings: Findings { ending: sieve.ending, notices, ..Findings::default() },
        })
    }
}

/// The parts of a [`Listing`] that need no vetter.
struct Sifted {
    files: Vec<File>,
    records: Vec<File>,
    listed: Listed,
    notices: Vec<String>,
}

impl Sieve<'_> {
    /// Settles whether the corpus holds rows or tokens, and returns a file that does.
    fn learn_the_kind_of(&mut self, files: &[File]) -> Option<File> {
        let format = self.selection.format;
        let kind = |file: &File| FileKind::of(&file.path, format);
        let has_metadata = |file: &&File| kind(file).has_rows() || kind(file) == FileKind::Tokens;
        let candidates = files.iter().filter(has_metadata).filter(|file| self.is_data(file));
        let example = candidates.min_by_key(|file| self.is_marked(&file.path, true)).cloned();
        self.skips_metadata = example.is_some() && format != Format::Tar;
        self.ending = example.as_ref().map_or(&[][..], |file| extension(&file.path)).into();
        example
    }

    fn sift(
        &self,
        mut files: Vec<File>,
        example: Option<File>,
        source: &dyn Source,
        meter: &ProgressMeter,
    ) -> Result<Sifted, CorpusError> {
        let selection = self.selection;
        let kind = |file: &File| FileKind::of(&file.path, selection.format);
        let describes_others =
            |file: &&File| is_record(file) || tar_indexes::counted_by(&file.path).is_some();
        let found = Vec::from_iter(files.iter().filter(describes_others).cloned());
        let others: Vec<_> = files.extract_if(.., |file| !self.is_data(file)).collect();

        if !selection.columns.is_empty() && example.as_ref().is_none_or(|file| !kind(file).has_rows()) {
            let problem = "holds no rows of Parquet, Arrow, JSONL or MDS";
            return Err(CorpusError::unusable(source.location().to_string(), problem, "drop --columns"));
        }
        refuse_lone_sample(source, &files, selection.format)?;
        let (mut listed, mut notices) = (Listed::default(), Vec::new());
        let passed_over =
            others.iter().filter(|file| !self.is_excluded(&file.path) && !is_folder_marker(&file.path));
        if let Some(example) = example.filter(|_| self.skips_metadata) {
            let records = records::Records { source, found: &found, exclude: &self.exclude, meter };
            records.refuse_tables(&files)?;
            refuse_mixture(source, &files, &example, selection.format)?;
            if let Some(name) = names(others.iter().filter(|file| self.is_in_doubt(file))) {
                let problem =
                    format!("has {name}, which looks like data but is named like a file that holds none");
                let remedy = "name it in --train-on, as in --train-on '_*.json', or in --exclude";
                return Err(CorpusError::unusable(source.location().to_string(), problem, remedy));
            }
            match kind(&example) {
                FileKind::Mds => listed = records.keep_listed_mds(&mut files)?,
                FileKind::Arrow => {
                    let stale = names(records.keep_saved_arrow(&mut files)?.iter());
                    notices.extend(
                        stale.map(|names| format!("leaving out {names}: an earlier save_to_disk left it")),
                    );
                }
                _ => {}
            }
            let with_rows = names(passed_over.filter(|file| FileKind::by_name(&file.path).has_rows()));
            notices.extend(
                with_rows
                    .map(|names| format!("leaving out {names}: its name marks it as hidden or temporary")),
            );
        } else {
            notices.extend(names(passed_over).map(|names| format!("leaving out {names}: it is hidden")));
            if matches!(selection.format, Format::Auto | Format::Tar) {
                let spent = Vec::from_iter(self.exclude.spent());
                let tar_indexes = names(tar_indexes::extract(&mut files, &self.train_on, &spent).iter());
                notices.extend(
                    tar_indexes.map(|names| format!("leaving out {names}: it only describes tar shards")),
                );
            }
            notices.extend(check_shards(source, &files, selection.format)?);
        }
        Ok(Sifted { files, records: found, listed, notices })
    }
}

fn is_record(file: &File) -> bool {
    Sidecar::of(&file.path).is_some()
}

/// Names the first file and counts the others. None if there is no file.
pub fn names<'a>(mut files: impl Iterator<Item = &'a File>) -> Option<String> {
    let first = printable(&files.next()?.path);
    Some(match files.count() {
        0 => first,
        more => format!("{first} (and {more} more)"),
    })
}

/// Refuses files of another kind than `example`. Any bytes would pass for tokens, so those must share an ending.
fn refuse_mixture(
    source: &dyn Source,
    files: &[File],
    example: &File,
    format: Format,
) -> Result<(), CorpusError> {
    let kind = FileKind::of(&example.path, format);
    let differs = |file: &&File| match kind {
        FileKind::Tokens => extension(&file.path) != extension(&example.path),
        _ => FileKind::of(&file.path, format) != kind,
    };
    let Some(other) = files.iter().find(differs) else { return Ok(()) };
    Err(CorpusError::unusable(
        source.name(&example.path),
        format!("is {kind}, but {} is a file of another kind", source.name(&other.path)),
        "leave one kind out with --exclude, or give --format files to make each file one sample",
    ))
}

/// A `.bin`, `.npy` or `.json` file that is named as the corpus is meant to be divided, but its name does not say how.
fn refuse_lone_sample(source: &dyn Source, files: &[File], format: Format) -> Result<(), CorpusError> {
    let ([file], Format::Auto) = (files, format) else { return Ok(()) };
    let is_named = source.location().to_string().as_bytes().ends_with(file_name(&file.path));
    if !is_named || FileKind::by_name(&file.path) != FileKind::Whole || !may_hold_many_samples(&file.path) {
        return Ok(());
    }
    Err(CorpusError::unusable(
        source.name(&file.path),
        "would be the corpus's only sample",
        "give --format tokens --window N for tokens, --format jsonl for JSONL, or --format files if it is one",
    ))
}

/// For a corpus of plain files and tar shards. Returns a notice if it is both.
fn check_shards(source: &dyn Source, files: &[File], format: Format) -> Result<Option<String>, CorpusError> {
    let (shards, others): (Vec<_>, Vec<_>) =
        files.iter().partition(|file| FileKind::of(&file.path, format).is_shard());
    // A bucket can hold both a shard `a.tar` and an object `a.tar/b`, whose keys might then be the same.
    for shard in &shards {
        let folder = [&shard.path[..], b"/"].concat();
        let next = files.get(files.partition_point(|file| file.path < folder));
        if next.is_some_and(|file| file.path.starts_with(&folder)) {
            return Err(CorpusError::unusable(
                source.name(&shard.path),
                "is both a shard and a folder",
                "rename one",
            ));
        }
    }
    if let (Format::Tar, Some(other)) = (format, others.first()) {
        let problem = "is not a tar shard, as --format tar requires";
        return Err(CorpusError::unusable(source.name(&other.path), problem, "leave it out with --exclude"));
    }
    let beside = names(others.into_iter()).filter(|_| !shards.is_empty());
    let beside = beside.map(|names| source.name(names.as_bytes()));
    Ok(beside.map(|names| {
        format!("{names} lies beside tar shards, and is a sample too; --exclude GLOB leaves it out")
    }))
}
