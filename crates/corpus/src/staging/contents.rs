//! The list beside each staged copy of which samples it holds, so that any job can erase one without the copy's manifest.
//!
//! It is named `COPY.FILE.contents`, and has each sample's stem, unless that is a row, and its size.
//! That of a mirror is empty, since its samples lie where they do in the file.

use std::{
    fs, iter,
    ops::Range,
    path::{Path, PathBuf},
};

use crate::{
    formats::Extent,
    key::SampleName,
    source::{File, Stamp},
};

pub const EXTENSION: &str = "contents";

/// Stays the same when the file is touched, or its corpus is copied. To mistake another file for it costs only time.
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

pub fn add(list: &mut Vec<u8>, sample: &Extent) {
    let stem = if let SampleName::Stem(stem) = &sample.name { Some(stem) } else { None };
    *list =
        postcard::to_extend(&(stem, sample.size), std::mem::take(list)).expect("these types always encode");
}

/// Where the samples with these names lie in the copy.
pub fn find(path: &Path, is_sought: impl Fn(&SampleName) -> bool) -> std::io::Result<Vec<Range<u64>>> {
    let list = fs::read(path)?;
    let (mut rest, mut rows, mut end) = (&list[..], 0.., 0u64);
    let samples = iter::from_fn(|| {
        let (stem, size): (Option<&[u8]>, u64);
        ((stem, size), rest) = postcard::take_from_bytes(rest).ok()?;
        let range = end..end.checked_add(size)?;
        end = range.end;
        Some((stem.map_or(SampleName::Row(rows.next()?), |it| SampleName::Stem(it.into())), range))
    });
    Ok(samples.filter(|(name, _)| is_sought(name)).map(|(_, range)| range).collect())
}
