//! Up to 0.3.0 a manifest had only the hash of a compressed sample's stored bytes, which depend on its key. A takedown
//! must know its samples under any key, so it reads them.

use std::{fs, os::unix::fs::FileExt};

use reshuffle_compression::{compress, decompress, under_another_key};
use reshuffle_plan::{SampleId, grid::SampleSet};
use rustc_hash::{FxHashMap, FxHashSet};

use super::{format::Origin, parts::locate, read::Manifest, sameness::Samples};
use crate::{CorpusError, Inspector, Location, default_staging_root, staging::StagingFolder};

impl Manifest {
    /// Those of these samples of a whole manifest that it cannot tell from others, since it lacks a hash of one of their
    /// size.
    pub fn lacking_hashes_for(&self, samples: &SampleSet) -> Result<Vec<SampleId>, CorpusError> {
        let all = Samples::of(self);
        let listed = all.with_ids(samples)?;
        let sizes = FxHashSet::from_iter(listed.iter().map(|it| it.sizes[0]));
        let ids = if all.has_rows() { all.all_ids() } else { 0..0 };
        let unhashed = all.matching(ids, |it, _| it.content.is_none() && sizes.contains(&it.sizes[0]))?;
        let sizes = FxHashSet::from_iter(unhashed.iter().map(|it| it.sizes[0]));
        Ok(listed.iter().filter(|it| sizes.contains(&it.sizes[0])).map(|it| it.id).collect())
    }

    /// From now on, it has the hashes of all samples that have these bytes. Only the first call counts.
    pub fn learn_hashes_of(&self, samples: &[Vec<u8>]) -> Result<(), CorpusError> {
        let (all, mut by_sizes) = (Samples::of(self), FxHashMap::<_, Vec<_>>::default());
        for sample in samples {
            let content = u64::from_le_bytes(blake3::hash(sample).as_bytes().as_chunks().0[0]);
            if let Some(stored) = compress(b"", sample) {
                by_sizes
                    .entry([sample.len(), stored.len()].map(|it| it as u64))
                    .or_default()
                    .push((content, stored));
            }
        }
        let content_of = |sizes: &[u64; 2], key: &[u8], hash: [u8; 32]| {
            let has_it = |stored: &[u8]| blake3::hash(&under_another_key(key, stored)) == hash;
            by_sizes.get(sizes)?.iter().find(|it| has_it(&it.1)).map(|it| it.0)
        };
        let found = all.matching(all.all_ids(), |it, entry| {
            it.content.is_none() && content_of(&it.sizes, &entry.key, entry.hash).is_some()
        })?;
        let mut contents = FxHashMap::default();
        for it in found {
            let (_, entry) = all.entry(it.id)?;
            contents.extend(content_of(&it.sizes, &entry.key, entry.hash).map(|content| (it.id, content)));
        }
        _ = self.0.contents.set(contents);
        Ok(())
    }

    /// Adds the samples with these keys to `read`. Returns why the `corpus` no longer has the others.
    pub fn read_from_the_corpus(
        &self,
        mut keys: Vec<Vec<u8>>,
        corpus: &Location,
        read: &mut Vec<Vec<u8>>,
    ) -> Result<Vec<CorpusError>, CorpusError> {
        let (mut inspector, mut lost) = (Inspector::with_manifest(corpus, self, None)?, Vec::new());
        // In this order few files are read twice.
        keys.sort_by_cached_key(|key| {
            (
                key.iter().rposition(|it| !it.is_ascii_digit()).map(|at| key[..at].to_vec()),
                key.len(),
                key.clone(),
            )
        });
        for key in keys {
            match inspector.read_all(&[key]) {
                Err(error @ CorpusError::Changed { .. }) => lost.push(error),
                outcome => read.extend(outcome?.into_iter().flatten()),
            }
        }
        Ok(lost)
    }

    /// Each of these samples of a whole manifest, if the user's cache has a sound staged copy of it.
    pub fn read_from_the_cache(&self, samples: &[SampleId]) -> Vec<Option<Vec<u8>>> {
        let folders = fs::read_dir(default_staging_root()).into_iter().flatten().flatten();
        let folders = Vec::from_iter(folders.map(|it| StagingFolder::new(&it.path())));
        let read = |&sample: &SampleId| {
            let part = locate(self.parts().iter().map(|it| it.manifest.sizes()), sample);
            let (source, id) = part.map_or((self, sample), |(part, id)| (&self.parts()[part].manifest, id));
            let (Origin::Files(files), entry) = (source.origin(), source.entry(id).ok()?) else {
                return None;
            };
            let (place, mut stored) = (entry.place?, vec![0; entry.size as usize]);
            let copy = files.staged_file(&entry.key[..place.path_bytes])?.copy;
            let mut copies = folders.iter().flat_map(|it| fs::File::open(it.path_of(&copy)));
            copies.find(|it| {
                it.read_exact_at(&mut stored, place.offset).is_ok() && blake3::hash(&stored) == entry.hash
            })?;
            Some(decompress(&entry.key, &stored).ok()?.unwrap_or(stored))
        };
        samples.iter().map(read).collect()
    }
}
