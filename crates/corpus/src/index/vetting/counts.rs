//! Holds tar shards to the numbers of samples that the corpus's lists give, and else to the way in which the others
//! end. A tar file does not count its own.

use std::collections::BTreeMap;

use crate::{
    doubt::{Doubt, DoubtKind},
    file_kind::FileKind,
    formats::{Excluded, Exclusions, UsualEnds},
    hashing::IndexedFile,
    source::Source,
};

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
            let found = shard.samples.count + shard.note.excluded;
            (found + shard.note.left_out < *count).then(|| {
                let problem = format!("has only {found} of the {count} samples that {list} counts");
                Doubt::new(DoubtKind::ShortShard, source.name(&shard.file.path), problem)
            })
        })
    }
}
