//! Holds tar shards to the numbers of samples that the corpus's lists give. A tar file does not count its own.

use std::collections::BTreeMap;

use crate::{
    doubt::{Doubt, DoubtKind},
    index::indexed_file::IndexedFile,
    source::Source,
};

/// By a shard's path, its number of samples and the name of the list that gives it.
pub struct Counts(pub(super) BTreeMap<Vec<u8>, (u64, String)>);

impl Counts {
    /// A shard with more samples than its list counts has lost none. Other readers may count the entries that are no data.
    pub fn find_short(&self, source: &dyn Source, files: &[IndexedFile]) -> Option<Doubt> {
        files.iter().find_map(|shard| {
            let ((count, list), found) = (self.0.get(&shard.file.path)?, shard.samples.count);
            (found + shard.note.left_out < *count).then(|| {
                let problem = format!("has only {found} of the {count} samples that {list} counts");
                Doubt::new(DoubtKind::ShortShard, source.name(&shard.file.path), problem)
            })
        })
    }
}
