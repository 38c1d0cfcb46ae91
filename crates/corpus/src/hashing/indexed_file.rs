//! What indexing learns of one file, by reading it or from an earlier manifest.

use std::{ops::Range, sync::atomic::AtomicBool};

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::{
    Change, CorpusError, Manifest,
    file_kind::FileKind,
    formats::{self, Context, Excluded, Extent, InPlace, Input, OnSample, RowSchema, conversion_hash},
    key,
    manifest::{FileNote, Files, StagedCopy, Tally, scan},
    progress::ProgressMeter,
    source::File,
    staging::{LockedFolder, stage_file},
};

#[derive(Clone, Serialize, Deserialize)]
pub struct IndexedFile {
    pub file: File,
    pub samples: Tally,
    /// The bytes of the checkpoint that list its samples. There are none if a manifest does.
    pub parts: Vec<Range<u64>>,
    /// Absent if the file is read in place.
    pub copy: Option<StagedCopy>,
    pub schema: Option<Box<RowSchema>>,
    pub note: FileNote,
    /// The numbers of the malformed rows that were left out.
    pub bad_rows: Vec<u64>,
}

pub type ByPath = FxHashMap<Vec<u8>, IndexedFile>;

impl IndexedFile {
    /// Reads the file. If it is one to be staged, its copy goes into `staging` on the way.
    ///
    /// A file that is replaced meanwhile would give a mixture of its versions. But new times may also mean a mere
    /// `chmod`, or a file system that makes them up, so a second pass decides.
    pub fn read(
        input: Input,
        context: Context,
        staging: Option<&LockedFolder>,
        on_sample: OnSample,
    ) -> Result<Self, CorpusError> {
        let (Input { source, file, .. }, is_in_question) = (input, AtomicBool::new(false));
        let watched = Input { is_in_question: Some(&is_in_question), ..input };
        let mut indexed = Self::read_once(watched, context, staging, on_sample)?;
        if is_in_question.into_inner() {
            let uncounted = ProgressMeter::new(&|_| ());
            if Self::read_once(Input::new(source, file, &uncounted), context, None, &mut |_| Ok(()))?.samples
                != indexed.samples
            {
                return Err(source.changed(&file.path, Change::Modified));
            }
            // The version that was listed may come back, as behind a link, and these need not be its samples.
            indexed.file.stamp.version.clear();
        }
        Ok(indexed)
    }

    /// Reads the file only to compare it.
    pub fn tally(input: Input, context: Context) -> Result<Self, CorpusError> {
        Self::read(input, context, None, &mut |_| Ok(()))
    }

    fn read_once(
        input: Input,
        context: Context,
        staging: Option<&LockedFolder>,
        on_sample: OnSample,
    ) -> Result<Self, CorpusError> {
        let (file, mut samples, mut bad_key) = (input.file.clone(), Tally::default(), None);
        let (exclusion, mut excluded) = (context.exclusions.get(&file.path), 0);
        let mut on_sample = |sample: Extent| {
            if exclusion.is_some_and(|it| it.has(&sample.name)) {
                excluded += 1;
                return Ok(());
            }
            if bad_key.is_none() {
                bad_key = Some(sample.name.key(&file.path)).filter(|key| !key::is_contained(key));
            }
            samples.add(&sample);
            on_sample(sample)
        };
        let (copy, found) = if exclusion == Some(&Excluded::All) {
            Default::default()
        } else if FileKind::of(&file.path, context.selection.format).is_staged() {
            let staged = stage_file(input, context, staging, |_| true, &mut on_sample)?;
            (Some(staged.copy), staged.found)
        } else {
            (None, formats::divide(input, context, &mut InPlace::new(&file.path, &mut on_sample))?)
        };
        if let Some(key) = bad_key {
            let problem = "cannot be a key, which is a plain relative path of at most 4,096 bytes";
            return Err(CorpusError::unusable(input.source.name(&key), problem, "rename it"));
        }
        let note = FileNote {
            left_out: found.left_out,
            end: found.end,
            excluded,
            context: context.hash(&file.path),
            conversion: conversion_hash(context.conversions, &file.path),
            ..FileNote::default()
        };
        Ok(Self {
            file,
            samples,
            parts: Vec::new(),
            copy,
            schema: found.schema.map(Box::new),
            note,
            bad_rows: found.bad_rows,
        })
    }

    /// The files that a manifest was made from.
    pub fn all_in(manifest: &Manifest, files: &Files) -> Result<ByPath, CorpusError> {
        let empty = |file: File, copy| {
            let (samples, parts, schema, note, bad_rows) = Default::default();
            Self { file, samples, parts, copy, schema, note, bad_rows }
        };
        let staged = files.staged.iter().map(|staged| empty(staged.file.clone(), Some(staged.copy)));
        let in_place = files.without_samples.iter().map(|file| empty(file.clone(), None));
        let mut all: ByPath =
            staged.chain(in_place).map(|indexed| (indexed.file.path.clone(), indexed)).collect();
        for (file, tally) in &files.tallies {
            all.entry(file.path.clone()).or_insert_with(|| empty(file.clone(), None)).samples = *tally;
        }
        if files.tallies.is_empty() {
            for batch in scan(manifest) {
                for (file, sample) in batch? {
                    all.entry(file.path.clone()).or_insert_with(|| empty(file, None)).samples.add(&sample);
                }
            }
        }
        for (path, note) in &files.findings.notes {
            all.entry(path.clone()).and_modify(|indexed| indexed.note = *note);
        }
        for (path, rows) in &files.findings.bad_rows {
            all.entry(path.clone()).and_modify(|indexed| indexed.bad_rows = rows.clone());
        }
        for indexed in all.values_mut() {
            indexed.schema = files.schemas.get(indexed.note.schema).cloned().flatten().map(Box::new);
        }
        Ok(all)
    }
}
