//! Finds the lists of splits that a listing of the corpus does not show: those in the folders above it, and those
//! beside shards that it names one by one.

use std::path::PathBuf;

use reshuffle_corpus::{
    CorpusError, Selection,
    vet::{File, Sidecar, Source, on_threads},
};

const PATHS: [&str; 6] = [
    ".nv-meta/split.yaml",
    ".nv-meta/split.json",
    "README.md",
    "_info.json",
    "validation_list.txt",
    "testing_list.txt",
];
/// A small server drops connections beyond a backlog of five, and each then takes a second.
pub const LOOKS_AT_ONCE: usize = 4;
/// A larger README is no card.
const MAX_CARD_BYTES: u64 = 64 << 20;

pub struct OuterList {
    pub kind: Sidecar,
    /// Reads `file`.
    pub source: Box<dyn Source>,
    pub file: File,
    /// The corpus's folder, seen from the list's. Empty, or ends in a slash.
    pub way_down: Vec<u8>,
    /// Such a list can have the corpus refused, but selects no samples: nodes know the corpus by its real path alone.
    pub is_above_link: bool,
}

#[derive(Default)]
pub struct OuterLists {
    pub heeded: Vec<OuterList>,
    /// Each `--exclude` by which the user does without one.
    pub excluded: Vec<&'static str>,
}

impl OuterLists {
    pub fn find(
        corpus: &dyn Source,
        selection: &Selection,
        typed_paths: &[PathBuf],
    ) -> Result<Self, CorpusError> {
        let mut folders = corpus.enclosing_folders();
        folders.retain(|(_, way_down)| !(way_down.is_empty() && corpus.is_a_whole_folder()));
        let real = folders.len();
        folders.extend(typed_paths.iter().flat_map(|path| corpus.folders_above_link(path)));
        let mut lists = Self::default();
        let mut places = Vec::new();
        for path in PATHS {
            let (kind, _) = Sidecar::of(path.as_bytes()).expect("each of the paths is a record's");
            let name = kind.name().unwrap_or(path);
            for (place, (folder, way_down)) in folders.iter().enumerate() {
                if !selection.exclude.contains(name) {
                    places.push((place, folder, way_down, path, kind));
                } else if folder.may_have_companion(path.as_bytes())? {
                    lists.excluded.push(name);
                }
            }
        }
        places.sort_by_key(|it| it.0);
        let found = on_threads(LOOKS_AT_ONCE, places, |(place, folder, way_down, path, kind)| {
            Ok::<_, CorpusError>(
                folder.companion(path.as_bytes())?.map(|found| (found, way_down, kind, place >= real)),
            )
        })?;
        for ((source, file), way_down, kind, is_above_link) in found.into_iter().flatten() {
            if kind != Sidecar::DatasetCard || file.stamp.bytes <= MAX_CARD_BYTES {
                lists.heeded.push(OuterList {
                    kind,
                    source,
                    file,
                    way_down: way_down.clone(),
                    is_above_link,
                });
            }
        }
        Ok(lists)
    }

    /// A part of the corpus's fingerprint, so that a manifest in the cache does not vouch for a list that came later.
    pub fn fingerprint(&self) -> u128 {
        self.heeded.iter().map(|list| list.file.fingerprint()).fold(0, u128::wrapping_add)
    }
}
