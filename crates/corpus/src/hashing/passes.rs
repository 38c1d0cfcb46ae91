//! How many files are read at once.

use crate::{
    Selection,
    file_kind::FileKind,
    source::{File, Source},
    staging::FILES_AT_ONCE,
};

/// Hundreds of threads can each hold a file of this size.
pub const SMALL_FILE_BYTES: u64 = 256 << 10;

/// Groups the files by how many may be read at once, which their need for memory decides.
pub fn passes(source: &dyn Source, mut files: Vec<File>, selection: &Selection) -> Vec<(usize, Vec<File>)> {
    let staged =
        files.extract_if(.., |file| FileKind::of(&file.path, selection.format).is_staged()).collect();
    let mut passes = vec![(FILES_AT_ONCE, staged)];
    if let Some(source) = source.remote() {
        passes.push((
            source.max_reads(),
            files.extract_if(.., |it| it.stamp.bytes <= SMALL_FILE_BYTES).collect(),
        ));
    }
    passes.push((source.useful_concurrency().max(rayon::current_num_threads()), files));
    passes
}
