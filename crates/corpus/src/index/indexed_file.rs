//! What indexing learns of one file, by reading it or from an earlier manifest.

use std::sync::atomic::AtomicBool;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::{
    Change, CorpusError, Manifest,
    file_kind::FileKind,
    formats::{self, Context, Extent, InPlace, Input, RowSchema, conversion_hash},
    key::{self, SampleName},
    manifest::{Entry, FileNote, Files, Place, StagedCopy},
    progress::ProgressMeter,
    source::File,
    staging::{LockedFolder, stage_file},
};

#[derive(Clone, Serialize, Deserialize)]
pub struct IndexedFile {
    pub file: File,
    /// In the order in which they lie in the file.
    pub samples: Vec<Extent>,
    /// Absent if the file is read in place.
    pub copy: Option<StagedCopy>,
    pub schema: Option<Box<RowSchema>>,
    pub note: FileNote,
}

pub type ByPath = FxHashMap<Vec<u8>, IndexedFile>;

impl IndexedFile {
    /// Reads the file. If it is one to be staged, its copy goes into `staging` on the way.
    ///
    /// A file that is replaced meanwhile would give a mixture of its versions. But new times may also mean a mere
    /// `chmod`, or a file system that makes them up, so a second pass decides.
    pub fn read(input: Input, context: Context, staging: Option<&LockedFolder>) -> Result<Self, CorpusError> {
        let (Input { source, file, meter, .. }, is_in_question) = (input, AtomicBool::new(false));
        let watched = Input { source, file, meter, is_in_question: Some(&is_in_question) };
        let mut indexed = Self::read_once(watched, context, staging)?;
        if is_in_question.into_inner() {
            let uncounted = ProgressMeter::new(&|_| ());
            if Self::read_once(Input::new(source, file, &uncounted), context, None)?.samples
                != indexed.samples
            {
                return Err(source.changed(&file.path, Change::Modified));
            }
            // The version that was listed may come back, as behind a link, and these need not be its samples.
            indexed.file.stamp.version.clear();
        }
        Ok(indexed)
    }

    fn read_once(
        input: Input,
        context: Context,
        staging: Option<&LockedFolder>,
    ) -> Result<Self, CorpusError> {
        let file = input.file.clone();
        let (samples, copy, found) = if FileKind::of(&file.path, context.selection.format).is_staged() {
            let staged = stage_file(input, context, staging, |_| true)?;
            (staged.samples, Some(staged.copy), staged.found)
        } else {
            let mut sink = InPlace::new(&input.file.path);
            let found = formats::divide(input, context, &mut sink)?;
            (sink.samples, None, found)
        };
        let note = FileNote {
            left_out: found.left_out,
            context: context.hash(&file.path),
            conversion: conversion_hash(context.conversions, &file.path),
            ..FileNote::default()
        };
        let indexed = Self { file, samples, copy, schema: found.schema.map(Box::new), note };
        if let Some(key) =
            indexed.samples.iter().map(|sample| indexed.key(sample)).find(|key| !key::is_contained(key))
        {
            let problem = "cannot be a key, which is a plain relative path of at most 4,096 bytes";
            return Err(CorpusError::unusable(input.source.name(&key), problem, "rename it"));
        }
        Ok(indexed)
    }

    pub fn key(&self, sample: &Extent) -> Vec<u8> {
        sample.name.key(&self.file.path)
    }

    /// Reads a manifest back into the files that it was made from.
    pub fn all_in(manifest: &Manifest, files: &Files) -> Result<ByPath, CorpusError> {
        let empty = |file: File, copy| Self {
            file,
            samples: Vec::with_capacity(1),
            copy,
            schema: None,
            note: FileNote::default(),
        };
        let staged = files.staged.iter().map(|staged| empty(staged.file.clone(), Some(staged.copy)));
        let in_place = files.without_samples.iter().map(|file| empty(file.clone(), None));
        let mut all: ByPath =
            staged.chain(in_place).map(|indexed| (indexed.file.path.clone(), indexed)).collect();
        for sample in 0..manifest.sizes().all_samples() {
            let Entry { size, uncompressed_size, hash, key, place } = manifest.entry(sample)?;
            let Place { path_bytes, offset, stamp } = place.ok_or_else(|| manifest.damaged_at(sample))?;
            let (path, suffix) = key.split_at(path_bytes);
            let name = SampleName::from_key_suffix(suffix).ok_or_else(|| manifest.damaged_at(sample))?;
            let indexed =
                all.entry(path.into()).or_insert_with(|| empty(File { path: path.into(), stamp }, None));
            indexed.samples.push(Extent {
                name,
                offset,
                size,
                uncompressed_size: uncompressed_size.unwrap_or(size),
                hash,
            });
        }
        for (path, note) in &files.findings.notes {
            all.entry(path.clone()).and_modify(|indexed| indexed.note = *note);
        }
        for indexed in all.values_mut() {
            indexed.schema = files.schemas.get(indexed.note.schema).cloned().flatten().map(Box::new);
            indexed.samples.sort_unstable_by_key(|sample| sample.offset);
        }
        Ok(all)
    }
}
