//! Holds MDS shards to an `index.json` that no listing shows: one beside shards that are named one by one, or above
//! the corpus. It selects no samples, and the corpus may be any part of what it lists.

use std::collections::{BTreeMap, BTreeSet};

use reshuffle_corpus::{
    CorpusError,
    vet::{
        Doubt, DoubtKind, FileKind, FormatError, IndexedFile, Input, ListedFile, MdsIndex, ProgressMeter,
        Source, Verdict, folder_of, on_threads, split_compression,
    },
};

use super::{Vetting, heeded, if_readable, unlisted_indexes::holders};

/// By path.
type Listed = BTreeMap<Vec<u8>, ListedFile>;

#[derive(Default)]
pub struct MdsIndexes {
    /// What is listed of each of the corpus's folders, if anything is.
    by_folder: BTreeMap<Vec<u8>, Listed>,
}

impl MdsIndexes {
    /// A folder is held to the topmost index in the corpus that speaks of it, or else to the nearest above.
    pub fn read(corpus: &Vetting) -> Result<Self, CorpusError> {
        let shards = corpus.files.iter().filter(|it| corpus.kind(&it.path) == FileKind::Mds);
        let folders = BTreeSet::from_iter(shards.map(|it| folder_of(&it.path)));
        let mut indexes = Self::default();
        for folder in holders(folders.iter().copied()) {
            indexes.add(corpus, corpus.source, folder, b"")?;
        }
        let mut above = corpus.source.enclosing_folders();
        above.sort_by_key(|(_, way_down)| way_down.len());
        for (source, way_down) in above.iter().filter(|it| !it.1.is_empty()) {
            if folders.iter().any(|&it| !indexes.by_folder.contains_key(it)) {
                indexes.add(corpus, &**source, b"", way_down)?;
            }
        }
        Ok(indexes)
    }

    fn add(
        &mut self,
        corpus: &Vetting,
        source: &dyn Source,
        folder: &[u8],
        way_down: &[u8],
    ) -> Result<(), CorpusError> {
        let Some((source, file)) = heeded(source, &[folder, b"index.json"].concat(), corpus.exclude)? else {
            return Ok(());
        };
        let json =
            if_readable(corpus.source, Input::new(&*source, &file, corpus.meter).read(0..file.stamp.bytes))?;
        // Other programs use that name too, and a site may have a page for every path.
        let index = json.and_then(|it| serde_json::from_slice::<MdsIndex>(&it).ok());
        let mut by_folder = BTreeMap::<Vec<u8>, Listed>::new();
        for listed in index.into_iter().flat_map(|it| it.shards).flat_map(|it| it.files()) {
            if let Some(path) = [folder, listed.basename.as_bytes()].concat().strip_prefix(way_down) {
                by_folder.entry(folder_of(path).into()).or_default().insert(path.into(), listed);
            }
        }
        for (folder, listed) in by_folder {
            self.by_folder.entry(folder).or_insert(listed);
        }
        Ok(())
    }

    /// With `hashes`, it reads each shard again that has one, or was compressed afterwards.
    pub fn find_contradicted<'a>(
        &self,
        source: &dyn Source,
        shards: impl Iterator<Item = &'a IndexedFile>,
        hashes: bool,
        meter: &ProgressMeter,
    ) -> Verdict {
        let shards = shards.filter_map(|it| Some((it, self.by_folder.get(folder_of(&it.file.path))?)));
        let shards = Vec::from_iter(shards);
        if shards.is_empty() {
            return Ok(None);
        }
        let doubts = on_threads(source.useful_concurrency(), shards, |(shard, listed)| {
            let name = source.name(&shard.file.path);
            let (input, rows) = (Input::new(source, &shard.file, meter), shard.samples.count);
            let unpacked = split_compression(&shard.file.path).0;
            let problem = match (listed.get(&shard.file.path), listed.get(unpacked)) {
                (Some(own), _) => own.contradiction(input, rows, hashes),
                (None, Some(unpacked)) => match unpacked.contradiction_inside(input, rows, hashes) {
                    Ok(None) if hashes => difference_from_a_twin(input, listed),
                    problem => problem,
                },
                (None, None) => {
                    let problem = "is not in the dataset's index.json, so Streaming would not read it";
                    return Ok(Some(Doubt::new(DoubtKind::NotData, name, problem)));
                }
            };
            let problem = problem.map_err(|it| it.about(name.clone(), FileKind::Mds))?;
            Ok::<_, CorpusError>(problem.map(|it| Doubt::new(DoubtKind::ShortShard, name, it)))
        })?;
        Ok(doubts.into_iter().flatten().min_by(|a, b| a.name.cmp(&b.name)))
    }
}

/// Compares a compressed shard that is not listed with the forms of it that are, and lie beside it. Most indexes have
/// no hashes, and two writes of tokens give shards of one size.
fn difference_from_a_twin(shard: Input, listed: &Listed) -> Result<Option<String>, FormatError> {
    let contents =
        |it: Input| Ok::<_, FormatError>(blake3::Hasher::new().update_reader(it.decompressed()?)?.finalize());
    let unpacked = split_compression(&shard.file.path).0;
    if listed[unpacked].has_a_hash() {
        return Ok(None);
    }
    let forms = listed.range(unpacked.to_vec()..).take_while(|it| it.0.starts_with(unpacked));
    for (path, form) in forms.filter(|it| split_compression(it.0).0 == unpacked) {
        // One of another size is itself stale, or is a site's page for any path.
        let twin = shard.source.companion(path)?.filter(|it| form.bytes == Some(it.1.stamp.bytes));
        if let Some((source, twin)) = twin
            && let Some(theirs) =
                if_readable(shard.source, contents(Input::new(&*source, &twin, shard.meter)))?
            && theirs != contents(shard)?
        {
            return Ok(Some(format!(
                "has other contents than {}, which index.json lists",
                source.name(path)
            )));
        }
    }
    Ok(None)
}
