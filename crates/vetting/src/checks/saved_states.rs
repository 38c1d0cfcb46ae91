//! Holds shards of `save_to_disk` that are named one by one to the `state.json` beside them. It selects no samples, and
//! the corpus may be any part of what it lists.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::LazyLock,
};

use regex::bytes::Regex;
use reshuffle_corpus::vet::{
    Doubt, DoubtKind, FileKind, Input, Saved, Verdict, file_name, folder_of, split_compression,
};

use super::{Vetting, heeded, if_readable};

/// A file of any other name was never a part of the saved dataset, and whoever names it means it.
pub fn is_saved_shard(path: &[u8]) -> bool {
    static NAME: LazyLock<Regex> = LazyLock::new(|| Regex::new(r"(?-u)^data-\d+-of-\d+\.arrow$").unwrap());
    NAME.is_match(saved_name(path))
}

fn saved_name(path: &[u8]) -> &[u8] {
    file_name(split_compression(path).0)
}

pub fn find_stale(corpus: &Vetting) -> Verdict {
    if corpus.source.is_a_whole_folder() {
        return Ok(None);
    }
    let mut by_folder = BTreeMap::<_, Vec<_>>::new();
    for path in corpus.files.iter().map(|it| &it.path[..]).filter(|it| is_saved_shard(it)) {
        if corpus.kind(path) == FileKind::Arrow && !corpus.is_waived(path) && !corpus.exclude.excuses(path) {
            by_folder.entry(folder_of(path)).or_default().push(path);
        }
    }
    for (folder, shards) in by_folder {
        let state = heeded(corpus.source, &[folder, b"state.json"].concat(), corpus.exclude)?;
        let Some((source, state)) = state else { continue };
        let json = if_readable(
            corpus.source,
            Input::new(&*source, &state, corpus.meter).read(0..state.stamp.bytes),
        )?;
        let Some(saved) = json.and_then(|it| serde_json::from_slice::<Saved>(&it).ok()?.data_files) else {
            continue;
        };
        let listed = BTreeSet::from_iter(saved.iter().map(|it| saved_name(it.filename.as_bytes())));
        if let Some(stale) = shards.into_iter().find(|it| !listed.contains(saved_name(it))) {
            let problem = "is not in the state.json beside it, so an earlier save_to_disk has left it";
            return Ok(Some(Doubt::new(DoubtKind::NotData, corpus.source.name(stale), problem)));
        }
    }
    Ok(None)
}
