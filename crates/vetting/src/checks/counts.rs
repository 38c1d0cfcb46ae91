//! Holds tar shards to the numbers of samples that the corpus's lists give, and else to the way in which the others
//! end. A tar file does not count its own.

use std::collections::BTreeMap;

use reshuffle_corpus::{
    CorpusError,
    vet::{
        Doubt, DoubtKind, Excluded, Exclusions, FileKind, IndexedFile, Source, UsualEnds, counted_by,
        on_threads,
    },
};
use serde::Deserialize;

use super::{Vetting, if_readable};

/// By a shard's path, its number of samples and the name of the list that gives it.
pub struct Counts(pub(super) BTreeMap<Vec<u8>, (u64, String)>);

/// Finds a shard whose end looks like that of a download that stopped.
pub fn find_cut(
    source: &dyn Source,
    files: &[IndexedFile],
    is_waived: impl Fn(&[u8]) -> bool,
) -> Option<Doubt> {
    let shards = || files.iter().filter(|it| FileKind::by_name(&it.file.path).is_shard());
    let mut usual = UsualEnds::default();
    shards().for_each(|shard| usual.add(shard.note.end, shard.samples.count));
    shards().filter(|shard| !is_waived(&shard.file.path)).find_map(|shard| {
        let problem = format!("looks cut short: {}", usual.sign_of_a_cut(shard.note.end)?);
        Some(Doubt::new(DoubtKind::ShortShard, source.name(&shard.file.path), problem))
    })
}

impl Counts {
    /// Adds those that img2dataset has written beside each shard.
    pub(super) fn with_stats(mut self, corpus: &Vetting) -> Result<Self, CorpusError> {
        #[derive(Deserialize)]
        struct Stats {
            successes: u64,
        }
        let is_judged = |shard: &Vec<u8>| {
            corpus.file(shard).is_some() && corpus.kind(shard).is_shard() && !corpus.is_waived(shard)
        };
        let stats =
            corpus.records.iter().filter_map(|it| Some((it, counted_by(&it.path).filter(is_judged)?)));
        let counts = on_threads(corpus.source.useful_concurrency(), stats.collect(), |(file, shard)| {
            let json = if_readable(corpus.source, corpus.input(file).read(0..file.stamp.bytes))?;
            let stats = json.and_then(|json| serde_json::from_slice::<Stats>(&json).ok());
            Ok::<_, CorpusError>(stats.map(|it| (shard, (it.successes, corpus.source.name(&file.path)))))
        })?;
        // A list may have been made after the shards were filtered.
        counts.into_iter().flatten().for_each(|(shard, count)| _ = self.0.entry(shard).or_insert(count));
        self.0.retain(|shard, _| !corpus.accepted.contains(shard));
        Ok(self)
    }

    /// A shard with more samples than its list counts has lost none. Other readers may count the entries that are no data.
    pub fn find_short(
        &self,
        source: &dyn Source,
        files: &[IndexedFile],
        exclusions: &Exclusions,
    ) -> Option<Doubt> {
        let mut read = files.iter().filter(|it| exclusions.get(&it.file.path) != Some(&Excluded::All));
        read.find_map(|shard| {
            let (count, list) = self.0.get(&shard.file.path)?;
            let found = shard.samples.count + shard.note.excluded + shard.bad_rows.len() as u64;
            (found + shard.note.left_out < *count).then(|| {
                let problem = format!("has only {found} of the {count} samples that {list} counts");
                Doubt::new(DoubtKind::ShortShard, source.name(&shard.file.path), problem)
            })
        })
    }
}
