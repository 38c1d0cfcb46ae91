//! Finds plain files that would each be one sample, though the files beside them show that they are none.

use rustc_hash::FxHashSet;

use super::Vetting;
use crate::{
    Format,
    doubt::{Doubt, DoubtKind},
    file_kind::{FileKind, Record, file_name, folder_of, is_litdata_chunk, split_compression},
    index::{listing::names, records::under},
    source::File,
};

/// What Energon, DALI, img2dataset and checksum tools add to a tar shard's name or stem.
const SIDECAR_ENDINGS: [&str; 5] = [".idx", ".index", "_stats.json", ".md5", ".sha256"];
/// What open_clip and Spark leave in a folder of shards.
const FOLDER_NOTES: [&str; 2] = ["__len__", "_SUCCESS"];

pub fn find(corpus: &Vetting) -> Option<Doubt> {
    if corpus.selection.format != Format::Auto {
        return None;
    }
    find_chunks(corpus).or_else(|| find_sidecars(corpus))
}

fn is_one_sample(corpus: &Vetting, file: &File) -> bool {
    corpus.kind(&file.path) == FileKind::Whole && !(corpus.is_decided)(&file.path)
}

/// A compressed chunk has no signature of its own, so only the record beside it tells.
fn find_chunks(corpus: &Vetting) -> Option<Doubt> {
    corpus.records.iter().find_map(|file| {
        let (record, folder) = Record::of(&file.path)?;
        let mut below =
            under(corpus.files, folder).iter().filter(|it| *it != file && is_one_sample(corpus, it));
        let (format, chunk) = match record {
            Record::Index => ("LitData", below.find(|it| is_litdata_chunk(&it.path))?),
            Record::ZarrArray => ("Zarr", below.next()?),
            _ => return None,
        };
        let problem =
            format!("is a chunk of many samples in {format}'s format, which reshuffle does not read");
        Some(Doubt::new(DoubtKind::UnreadFormat, corpus.source.name(&chunk.path), problem))
    })
}

fn find_sidecars(corpus: &Vetting) -> Option<Doubt> {
    fn stem(path: &[u8]) -> &[u8] {
        let unpacked = split_compression(path).0;
        unpacked.strip_suffix(b".tar").unwrap_or(unpacked)
    }
    corpus.shards().next()?;
    let stems: FxHashSet<_> = corpus.shards().map(|shard| stem(&shard.path)).collect();
    let folders: FxHashSet<_> = corpus.shards().map(|shard| folder_of(&shard.path)).collect();
    let describes_shards = |path: &[u8]| {
        let mut owners = SIDECAR_ENDINGS.iter().filter_map(|ending| path.strip_suffix(ending.as_bytes()));
        let is_note = matches!(Record::of(path), Some((Record::Index | Record::ShardIndex, _)))
            || FOLDER_NOTES.iter().any(|it| it.as_bytes() == file_name(path));
        owners.any(|owner| stems.contains(stem(owner))) || (is_note && folders.contains(folder_of(path)))
    };
    let sidecars =
        names(corpus.files.iter().filter(|it| is_one_sample(corpus, it) && describes_shards(&it.path)))?;
    let problem = "only describes the tar shards beside it, but would be a sample";
    Some(Doubt::new(DoubtKind::NotData, corpus.source.name(sidecars.as_bytes()), problem))
}
