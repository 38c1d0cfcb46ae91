//! Fingerprints each `index.json` and `state.json` that may speak of a corpus's shards, and that no listing shows. So a
//! manifest in the cache does not vouch for one that came or changed later.

use std::collections::BTreeSet;

use reshuffle_corpus::{
    CorpusError, Format,
    vet::{FileKind, Filter, Sidecar, Source, folder_of, on_threads},
};

use super::{outer_lists::LOOKS_AT_ONCE, saved_states::is_saved_shard};

/// What a file of the listing shows of its folder.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Holds {
    MdsShards,
    SavedShards,
    MdsIndex,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct Clue {
    holds: Holds,
    folder: Vec<u8>,
}

impl Clue {
    pub fn of(path: &[u8], format: Format) -> Option<Self> {
        let holds = match FileKind::of(path, format) {
            _ if path.ends_with(b"index.json") && matches!(Sidecar::of(path), Some((Sidecar::Index, _))) => {
                Holds::MdsIndex
            }
            FileKind::Mds => Holds::MdsShards,
            FileKind::Arrow if is_saved_shard(path) => Holds::SavedShards,
            _ => return None,
        };
        Some(Self { holds, folder: folder_of(path).into() })
    }
}

/// These folders of the corpus, and all in it that hold them.
pub(super) fn holders<'a>(folders: impl Iterator<Item = &'a [u8]>) -> BTreeSet<&'a [u8]> {
    folders.flat_map(|it| (0..=it.len()).map(|end| folder_of(&it[..end]))).collect()
}

pub fn unlisted_indexes(
    source: &dyn Source,
    clues: &BTreeSet<Clue>,
    exclude: &Filter,
) -> Result<u128, CorpusError> {
    let with = |holds| clues.iter().filter(move |it| it.holds == holds).map(|it| &it.folder[..]);
    let indexed = BTreeSet::from_iter(with(Holds::MdsIndex));
    let bare = holders(with(Holds::MdsShards).filter(|&it| holders([it].into_iter()).is_disjoint(&indexed)));
    let above = if bare.is_empty() { Vec::new() } else { source.enclosing_folders() };
    let above = above.iter().filter(|(_, way_down)| !way_down.is_empty());
    let mut places =
        Vec::from_iter(above.map(|(folder, _)| (&**folder as &dyn Source, b"index.json".to_vec())));
    if !source.is_a_whole_folder() {
        places.extend(bare.iter().map(|it| (source, [it, &b"index.json"[..]].concat())));
        places.extend(with(Holds::SavedShards).map(|it| (source, [it, b"state.json"].concat())));
    }
    let found = on_threads(LOOKS_AT_ONCE, places, |(folder, path)| super::heeded(folder, &path, exclude))?;
    Ok(found.iter().flatten().map(|(_, file)| file.fingerprint()).fold(0, u128::wrapping_add))
}
