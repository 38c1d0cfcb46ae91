//! Finds plain files that would each be one sample, though the files beside them show that they are none.

use super::{Verdict, Vetting, if_readable};
use crate::{
    Format,
    doubt::{Doubt, DoubtKind},
    file_kind::{FileKind, Sidecar, extension, file_name, is_container, is_litdata_chunk},
    formats::Contents,
    index::{
        held_out::{is_training, names_a_split},
        records::under,
    },
    parallel::on_threads,
    source::File,
};

/// Among more files than this, one named `train` may be about trains.
const MAX_SPLIT_FILES: usize = 16;

/// A corpus's only file, with so many lines, is the dataset itself.
const LEAST_LINES: u64 = 1000;

/// Inputs and labels, of two splits.
const MOST_ARRAYS: usize = 4;

pub fn find(corpus: &Vetting) -> Verdict {
    if corpus.selection.format != Format::Auto {
        return Ok(None);
    }
    find_chunks(corpus)
        .or_else(|| find_whole_split(corpus))
        .map_or_else(|| find_by_contents(corpus), |it| Ok(Some(it)))
}

fn is_one_sample(corpus: &Vetting, file: &File) -> bool {
    corpus.kind(&file.path) == FileKind::Whole && !(corpus.is_decided)(&file.path)
}

/// A compressed chunk has no signature of its own, so only the record beside it tells.
fn find_chunks(corpus: &Vetting) -> Option<Doubt> {
    corpus.records.iter().find_map(|file| {
        let (record, folder) = Sidecar::of(&file.path)?;
        let mut below =
            under(corpus.files, folder).iter().filter(|it| *it != file && is_one_sample(corpus, it));
        let (format, chunk) = match record {
            Sidecar::Index => ("LitData", below.find(|it| is_litdata_chunk(&it.path))?),
            Sidecar::ZarrArray => ("Zarr", below.next()?),
            _ => return None,
        };
        let problem =
            format!("is a chunk of many samples in {format}'s format, which reshuffle does not read");
        Some(Doubt::new(DoubtKind::UnreadFormat, corpus.source.name(&chunk.path), problem))
    })
}

/// A few containers, one of which is named as `train.h5` and `x_train.npy` are.
fn find_whole_split(corpus: &Vetting) -> Option<Doubt> {
    if corpus.files.len() > MAX_SPLIT_FILES {
        return None;
    }
    // A `train.txt` beside other kinds of files is one text among many, or lists them.
    let has_only_splits =
        corpus.files.iter().all(|it| names_a_split(file_name(&it.path)) || is_container(&it.path));
    let split = corpus.files.iter().find(|file| {
        let stem = file_name(&file.path).split(|&byte| byte == b'.').next().unwrap_or_default();
        let is_alone =
            corpus.files.iter().filter(|it| file_name(&it.path).starts_with(&[stem, b"."].concat())).count()
                == 1;
        let is_flat = has_only_splits && matches!(extension(&file.path), b"bin" | b"txt");
        (is_container(&file.path) || is_flat)
            && is_training(stem)
            && !stem.iter().any(u8::is_ascii_digit)
            && is_alone
            && is_one_sample(corpus, file)
    })?;
    let problem = "is named like a whole split of many samples, in a format that reshuffle does not read";
    Some(Doubt::new(DoubtKind::UnreadFormat, corpus.source.name(&split.path), problem))
}

/// Looks into the containers of a corpus that has too few files to be its samples.
fn find_by_contents(corpus: &Vetting) -> Verdict {
    let is_a_note = |file: &&File| {
        ["README", "LICENSE"].iter().any(|it| file_name(&file.path).starts_with(it.as_bytes()))
    };
    let files = Vec::from_iter(corpus.files.iter().filter(|file| !is_a_note(file)).take(MOST_ARRAYS + 1));
    if files.len() > MOST_ARRAYS {
        return Ok(None);
    }
    let may_hold_records = |file: &&File| {
        is_one_sample(corpus, file)
            && (is_container(&file.path) || matches!(extension(&file.path), b"json" | b"txt"))
    };
    let look_into = |file| if_readable(Contents::of(corpus.input(file))).map(|it| Some((file, it??)));
    let candidates = files.iter().copied().filter(may_hold_records).collect();
    let found = on_threads(corpus.source.useful_concurrency(), candidates, look_into)?;
    let mut found = Vec::from_iter(found.into_iter().flatten());
    found.sort_by_key(|(file, _)| &file.path);
    // As in `images.npy` and `labels.npy`.
    let has_labels = |rows: u64| found.iter().any(|(_, it)| *it == Contents::Array(vec![rows]));
    let is_alone = files.len() == 1;
    Ok(found.iter().find_map(|(file, contents)| {
        let problem = match contents {
            Contents::Records(count @ 2..) if is_alone => {
                format!("holds {count} records or more")
            }
            Contents::Lines(count @ LEAST_LINES..) if is_alone => format!("holds {count} lines or more"),
            Contents::Array(shape) => match shape[..] {
                [rows, _, ..] if rows > 1 && (is_alone || has_labels(rows)) => format!("holds {rows} rows"),
                _ => return None,
            },
            Contents::Opaque if is_alone => "is all of the corpus".into(),
            _ => return None,
        };
        let problem = format!("{problem}, in a format that reshuffle does not read, and would be one sample");
        Some(Doubt::new(DoubtKind::UnreadFormat, corpus.source.name(&file.path), problem))
    }))
}
