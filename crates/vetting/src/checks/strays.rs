//! Finds plain files that would each be one sample, though the files beside them show that they are none.

use std::{cmp::Reverse, sync::LazyLock};

use regex::bytes::Regex;
use reshuffle_corpus::{
    Format,
    vet::{
        Columns, Contents, Doubt, DoubtKind, File, FileKind, Sidecar, Verdict, extension, file_name,
        find_orphan, has_ending, hash_of_checksums, is_container, is_countable, is_litdata_chunk,
        is_training, names_a_split, on_threads, under,
    },
};

use super::{Vetting, if_readable};

/// Among more files than this, one named `train` may be about trains.
const MAX_SPLIT_FILES: usize = 16;

/// A corpus's only file, with so many lines, is the dataset itself.
const LEAST_LINES: u64 = 1000;

/// With fewer records, a file that only its name or its columns speak against may be one sample.
const LEAST_RECORDS: u64 = 100;

/// Inputs and labels, of two splits.
const MOST_ARRAYS: usize = 4;

pub fn find(corpus: &Vetting, card_names_tables: bool) -> Verdict {
    if corpus.selection.format != Format::Auto {
        return Ok(None);
    }
    find_chunks(corpus)
        .or_else(|| find_index_of_no_shard(corpus))
        .or_else(|| find_whole_split(corpus))
        .map_or_else(|| find_by_contents(corpus, card_names_tables), |it| Ok(Some(it)))
}

fn is_one_sample(corpus: &Vetting, file: &File) -> bool {
    corpus.kind(&file.path) == FileKind::Whole && !corpus.is_waived(&file.path)
}

/// Finds a file of checksums that would be a sample. To leave it out unasked would give a stored job other slices.
pub fn find_checksums(corpus: &Vetting) -> Option<Doubt> {
    let files = corpus.files.iter().filter(|_| corpus.selection.format == Format::Auto);
    let mut lists = files.filter(|file| hash_of_checksums(file_name(&file.path)).is_some());
    let list = lists.find(|file| is_one_sample(corpus, file) && !corpus.accepted.contains(&file.path))?;
    let problem = "holds checksums of other files, and would be a sample itself";
    Some(Doubt::new(DoubtKind::ChecksumsAsSample, corpus.source.name(&list.path), problem))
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

/// Nothing else shows that the last shard of a set is missing.
fn find_index_of_no_shard(corpus: &Vetting) -> Option<Doubt> {
    let index = find_orphan(corpus.files, |path| corpus.is_waived(path))?;
    let problem = "describes a tar shard that is missing or left out, and would be a sample itself";
    Some(Doubt::new(DoubtKind::NotData, corpus.source.name(&index.path), problem))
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

/// Whether a file is named as writers name the pieces of a dataset. `train_0001.csv` may be one of many recordings.
fn is_named_like_a_piece(file: &File, is_one_of_few: bool) -> bool {
    static PIECE: LazyLock<Regex> = LazyLock::new(|| {
        Regex::new(r"(?i-u)^((data|dataset|train)[-_.])?(batch|chunk|part|shard|split)[-_.]?\d+([-_]\d+)?\.")
            .unwrap()
    });
    static SPLIT: LazyLock<Regex> =
        LazyLock::new(|| Regex::new(r"(?i-u)^(dataset|train)[-_.]?\d*\.").unwrap());
    PIECE.is_match(file_name(&file.path)) || is_one_of_few && SPLIT.is_match(file_name(&file.path))
}

/// Looks into the largest containers. Many records alone prove nothing, since a recording has many too.
fn find_by_contents(corpus: &Vetting, card_names_tables: bool) -> Verdict {
    let is_a_note = |file: &&File| {
        ["README", "LICENSE"].iter().any(|it| file_name(&file.path).starts_with(it.as_bytes()))
    };
    let files = corpus.files.iter().filter(|file| !is_a_note(file));
    let count = files.clone().count();
    let (is_alone, is_one_of_few) = (count == 1, count <= MAX_SPLIT_FILES);
    let may_hold_records = |file: &&File| {
        is_one_sample(corpus, file) && (is_container(&file.path) || has_ending(&file.path, &["json", "txt"]))
    };
    let look_into =
        |file| if_readable(corpus.source, Contents::of(corpus.input(file))).map(|it| Some((file, it??)));
    // Among many files, only a table or an archive can be refused, and none of a few hundred bytes.
    let may_be_refused = |file: &&File| {
        count <= MOST_ARRAYS || is_countable(&file.path) && (is_one_of_few || file.stamp.bytes > 512)
    };
    let mut candidates = Vec::from_iter(files.filter(may_be_refused).filter(may_hold_records));
    candidates.sort_by_key(|file| Reverse(file.stamp.bytes));
    candidates.truncate(MOST_ARRAYS);
    let found = on_threads(corpus.source.useful_concurrency(), candidates, look_into)?;
    let mut found = Vec::from_iter(found.into_iter().flatten());
    found.sort_by_key(|(file, _)| &file.path);
    // As in `images.npy` and `labels.npy`.
    let has_labels = |rows: u64| found.iter().any(|(_, it)| *it == Contents::Array(vec![rows]));
    let holds_samples = |file, records, columns| {
        let is_hinted =
            is_named_like_a_piece(file, is_one_of_few) || is_one_of_few && columns == Columns::Labelled;
        is_alone
            || card_names_tables
            || records >= LEAST_RECORDS && (is_hinted || columns == Columns::FineTuning)
    };
    Ok(found.iter().find_map(|(file, contents)| {
        let problem = match contents {
            &Contents::Records(count @ 2.., columns) if holds_samples(file, count, columns) => {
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
