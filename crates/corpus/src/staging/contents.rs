//! The list beside each staged copy of which samples it holds, so that any job can erase one without the copy's manifest.
//!
//! It is named `COPY.FILE.contents`, and has a [`Reading`], and then each sample's stem, unless that is a row, its size,
//! and the start of its hash.
//! Rows are numbered by their places, so one that was left out as malformed has an entry of size 0.
//! The list of a mirror is empty, since its samples lie where they do in the file.

use std::{
    fs, iter,
    ops::Range,
    path::{Path, PathBuf},
};

use serde::{Deserialize, Serialize};

use crate::{
    formats::{Context, Extent},
    key::SampleName,
    source::{File, Stamp},
};

pub const EXTENSION: &str = "contents";

/// Stays the same when the file is touched, or its corpus is copied.
pub fn id_of(file: &File) -> u128 {
    File { path: file.path.clone(), stamp: Stamp::of_any_version(file.stamp.bytes) }.fingerprint()
}

pub fn path_beside(copy: &Path, file: &File) -> PathBuf {
    copy.with_added_extension(format!("{:032x}.{EXTENSION}", id_of(file)))
}

/// The copy and the file that the list at this path is of.
pub fn subjects(path: &Path) -> Option<(PathBuf, u128)> {
    let rest = (path.extension()? == EXTENSION).then(|| path.with_extension(""))?;
    Some((rest.with_extension(""), u128::from_str_radix(rest.extension()?.to_str()?, 16).ok()?))
}

/// Copies of one file that have the same reading have the same bytes for each sample.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Reading(u64);

impl Reading {
    pub fn of(file: &File, context: Context, compressor: &str) -> Self {
        Self(twox_hash::XxHash3_64::oneshot_with_seed(context.reading(&file.path), compressor.as_bytes()))
    }
}

pub type Mark = [u8; 4];

pub fn mark_of(hash: &[u8; 32]) -> Mark {
    *hash.first_chunk().expect("a hash is longer")
}

/// A list that is being written.
pub struct List {
    pub bytes: Vec<u8>,
    entries: u64,
}

impl List {
    pub fn new(reading: Reading) -> Self {
        Self {
            bytes: postcard::to_extend(&reading, Vec::new()).expect("these types always encode"),
            entries: 0,
        }
    }

    pub fn add(&mut self, sample: &Extent) {
        while matches!(sample.name, SampleName::Row(number) if number > self.entries) {
            self.push(None, 0, Mark::default());
        }
        let stem = if let SampleName::Stem(stem) = &sample.name { Some(&**stem) } else { None };
        self.push(stem, sample.size, mark_of(&sample.hash));
    }

    fn push(&mut self, stem: Option<&[u8]>, size: u64, mark: Mark) {
        self.bytes = postcard::to_extend(&(stem, size, mark), std::mem::take(&mut self.bytes))
            .expect("these types always encode");
        self.entries += 1;
    }
}

/// Where these samples lie in the copy.
pub fn find(
    path: &Path,
    is_sought: impl Fn(&SampleName, Reading, Mark) -> bool,
) -> std::io::Result<Vec<Range<u64>>> {
    let list = fs::read(path)?;
    let Ok((theirs, mut rest)) = postcard::take_from_bytes::<Reading>(&list) else { return Ok(Vec::new()) };
    let (mut rows, mut end) = (0.., 0u64);
    let samples = iter::from_fn(|| {
        let (stem, size, mark): (Option<&[u8]>, u64, Mark);
        ((stem, size, mark), rest) = postcard::take_from_bytes(rest).ok()?;
        let range = end..end.checked_add(size)?;
        end = range.end;
        Some((stem.map_or(SampleName::Row(rows.next()?), |it| SampleName::Stem(it.into())), mark, range))
    });
    Ok(samples.filter(|(name, mark, _)| is_sought(name, theirs, *mark)).map(|(.., range)| range).collect())
}
