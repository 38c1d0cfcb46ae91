//! Finds the files that hold a corpus's samples, and refuses a mixture that can hardly be meant.

use std::sync::Mutex;

use rayon::prelude::*;
use rustc_hash::FxHashSet;

use super::strays::names;
use crate::{
    CorpusError, Format, IndexStage, Selection,
    file_kind::{FileKind, extension, file_name, is_metadata, may_hold_many_samples},
    filter::Filter,
    formats::{Input, listed_shards},
    manifest::Files,
    progress::ProgressMeter,
    source::{File, Source},
};

pub struct Listing {
    /// Sorted by path.
    pub files: Vec<File>,
    /// These two are as in [`Files`].
    pub skips_metadata: bool,
    pub fingerprint: u128,
}

/// Whether the corpus still has the files that `indexed` was made from. Keeps no listing in memory.
pub fn is_unchanged(
    source: &dyn Source,
    indexed: &Files,
    meter: &ProgressMeter,
) -> Result<bool, CorpusError> {
    let sum = Mutex::new(0u128);
    list(source, &Filter::new("--exclude", &indexed.selection.exclude)?, meter, &|file| {
        if !(indexed.skips_metadata && is_metadata(&file.path)) {
            let fingerprint = file.fingerprint();
            let mut sum = sum.lock().unwrap();
            *sum = sum.wrapping_add(fingerprint);
        }
    })?;
    Ok(sum.into_inner().unwrap() == indexed.fingerprint)
}

impl Listing {
    pub fn of(
        source: &dyn Source,
        selection: &Selection,
        meter: &ProgressMeter,
    ) -> Result<Self, CorpusError> {
        let (filter, files) = (Filter::new("--exclude", &selection.exclude)?, Mutex::new(Vec::new()));
        list(source, &filter, meter, &|file| files.lock().unwrap().push(file))?;
        for glob in filter.unmatched() {
            tracing::warn!("--exclude '{glob}' matches nothing in {}", source.location());
        }
        let mut files = files.into_inner().unwrap();
        files.par_sort_unstable_by(|a, b| a.path.cmp(&b.path));
        // An empty object `a` and a folder marker `a/` are listed under one name.
        files.dedup_by(|a, b| a.path == b.path);

        let kind = |file: &File| FileKind::of(&file.path, selection.format);
        let has_metadata = |file: &&File| kind(file).has_rows() || kind(file) == FileKind::Tokens;
        let example = files.iter().filter(has_metadata).min_by_key(|file| is_metadata(&file.path)).cloned();
        let skips_metadata = example.is_some() && selection.format != Format::Tar;
        let metadata: Vec<_> =
            files.extract_if(.., |file| skips_metadata && is_metadata(&file.path)).collect();
        let fingerprint = files.par_iter().map(File::fingerprint).reduce(|| 0, u128::wrapping_add);

        if !selection.columns.is_empty() && example.as_ref().is_none_or(|file| !kind(file).has_rows()) {
            let problem = "holds no rows of Parquet, Arrow, JSONL or MDS";
            return Err(CorpusError::unusable(source.location().to_string(), problem, "drop --columns"));
        }
        refuse_lone_sample(source, &files, selection.format)?;
        match example.filter(|_| skips_metadata) {
            Some(example) => {
                refuse_mixture(source, &files, &example, selection.format)?;
                warn_of_skipped_rows(source, &metadata);
                if kind(&example) == FileKind::Mds {
                    files = mds_shards(source, files, &metadata, &filter, meter)?;
                }
            }
            None => check_shards(source, &files, selection.format)?,
        }
        Ok(Self { files, skips_metadata, fingerprint })
    }
}

fn list(
    source: &dyn Source,
    filter: &Filter,
    meter: &ProgressMeter,
    found: &(dyn Fn(File) + Sync),
) -> Result<(), CorpusError> {
    meter.begin(IndexStage::Listing, 0, 0);
    source.list(filter, &|file| {
        meter.add(1, file.stamp.bytes);
        found(file);
    })?;
    meter.report();
    Ok(())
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
        "give --format tokens --window N --token-bytes B for tokens, --format jsonl for JSONL, or --format files if it is one",
    ))
}

fn warn_of_skipped_rows(source: &dyn Source, metadata: &[File]) {
    let with_rows = metadata.iter().filter(|file| FileKind::by_name(&file.path).has_rows());
    if let Some(names) = names(source, with_rows) {
        tracing::warn!("skipping {names}: its name marks it as hidden or temporary");
    }
}

/// Holds the shards to their `index.json`, if there is one. Streaming unpacks a compressed shard beside itself,
/// and only one of the two may count.
fn mds_shards(
    source: &dyn Source,
    mut files: Vec<File>,
    metadata: &[File],
    filter: &Filter,
    meter: &ProgressMeter,
) -> Result<Vec<File>, CorpusError> {
    let is_present = |path: &&Vec<u8>| files.binary_search_by(|file| file.path.cmp(path)).is_ok();
    let (mut listed, mut repeats) = (FxHashSet::default(), FxHashSet::default());
    let is_index = |file: &&File| file_name(&file.path) == b"index.json";
    for index in metadata.iter().filter(is_index) {
        let folder = &index.path[..index.path.len() - file_name(&index.path).len()];
        let shards = listed_shards(Input { source, file: index, meter });
        for shard in shards.map_err(|error| error.about(source.name(&index.path), FileKind::Mds))? {
            let names = shard.zip_data.into_iter().chain([shard.raw_data]);
            let paths: Vec<_> = names.map(|name| [folder, name.basename.as_bytes()].concat()).collect();
            let mut present = paths.iter().filter(is_present);
            if present.next().is_none() && !paths.iter().any(|path| filter.matches(path) || is_metadata(path))
            {
                let problem = format!("is missing, though {} lists it", source.name(&index.path));
                let remedy = "put it back, or leave it out with --exclude";
                return Err(CorpusError::unusable(source.name(&paths[0]), problem, remedy));
            }
            repeats.extend(present.cloned());
            listed.extend(paths);
        }
    }
    if let Some(stray) = files.iter().find(|file| !listed.is_empty() && !listed.contains(&file.path)) {
        let problem = "is in no index.json, so Streaming would not read it";
        return Err(CorpusError::unusable(source.name(&stray.path), problem, "leave it out with --exclude"));
    }
    files.retain(|file| !repeats.contains(&file.path));
    Ok(files)
}

/// For a corpus of plain files and tar shards.
fn check_shards(source: &dyn Source, files: &[File], format: Format) -> Result<(), CorpusError> {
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
    if !shards.is_empty()
        && let Some(names) = names(source, others.into_iter())
    {
        tracing::warn!("{names} lies beside tar shards, and is a sample too; --exclude GLOB leaves it out");
    }
    Ok(())
}
