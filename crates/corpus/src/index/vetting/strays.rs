//! Finds plain files that would each be one sample, though the files beside them show that they are none.

use super::Vetting;
use crate::{
    Format,
    doubt::{Doubt, DoubtKind},
    file_kind::{FileKind, Sidecar, extension, file_name, is_container, is_litdata_chunk},
    index::{
        held_out::{is_training, names_a_split},
        records::under,
    },
    source::File,
};

/// Among more files than this, one named `train` may be about trains.
const MAX_SPLIT_FILES: usize = 16;

pub fn find(corpus: &Vetting) -> Option<Doubt> {
    if corpus.selection.format != Format::Auto {
        return None;
    }
    find_chunks(corpus).or_else(|| find_whole_split(corpus))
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
